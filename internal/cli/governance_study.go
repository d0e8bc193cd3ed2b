package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tavora.example/fedledger/internal/agent/trainerarchive"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// planFlags holds the options that state a study's terms.
type planFlags struct {
	flags                      *pflag.FlagSet
	lead, trainerPath          string
	collusionLimit, queryLimit int
	roundLimit                 uint64
	hospitals, delegations     []string
}

// addPlanFlags adds those that a query has too.
func addPlanFlags(command *cobra.Command) *planFlags {
	options := &planFlags{flags: command.Flags()}
	options.flags.StringArrayVar(&options.hospitals, "hospitals", nil, "the `NAMES` that may join, separated by commas")
	options.flags.StringVar(&options.lead, "lead", "", "the `HOSPITAL` that steers the study without a vote")
	options.flags.IntVar(&options.collusionLimit, "collusion-limit", 0,
		"the number of participants that are assumed to collude; a round needs 2 more")
	options.flags.StringVar(&options.trainerPath, "trainer", "", "a tar `FILE` with the trainer's code")
	return options
}

func (options *planFlags) addTrainingFlags() {
	options.flags.Uint64Var(&options.roundLimit, "rounds", 0, "end the study after this many releases; 0 for never")
	options.flags.StringArrayVar(&options.delegations, "delegate", nil,
		"let the lead set a configuration key: `KEY=MIN:MAX` or KEY=CHOICE,CHOICE (repeatable)")
	options.flags.IntVar(&options.queryLimit, "delegate-queries", 0, "let the lead create this many queries")
}

// updatePlan changes what the given options state. It returns the trainer's archive if --trainer names one.
func (options *planFlags) updatePlan(plan *membership.Plan) (archive []byte, err error) {
	isGiven := options.flags.Changed
	if isGiven("hospitals") {
		plan.Participants = parseNameLists(options.hospitals)
	}
	if isGiven("lead") {
		plan.Lead = options.lead
	}
	if isGiven("collusion-limit") {
		plan.CollusionLimit = options.collusionLimit
	}
	if isGiven("rounds") {
		plan.RoundLimit = options.roundLimit
	}
	if isGiven("delegate-queries") {
		plan.QueryLimit = options.queryLimit
	}
	if isGiven("delegate") {
		if plan.Delegations, err = parseDelegations(options.delegations); err != nil {
			return nil, fmt.Errorf("--delegate: %w", err)
		}
	}
	if isGiven("trainer") {
		if archive, err = setTrainer(plan, options.trainerPath); err != nil {
			return nil, fmt.Errorf("--trainer: %w", err)
		}
	}
	return archive, plan.Validate()
}

// parseNameLists returns the sorted names of all occurrences of a flag.
func parseNameLists(lists []string) []string { return membership.ParseCohort(strings.Join(lists, ",")) }

// parseDelegations skips empty assignments, so that new terms can delegate nothing.
func parseDelegations(assignments []string) (delegations []membership.Delegation, err error) {
	ranges, err := parseAssignments(slices.DeleteFunc(assignments, func(text string) bool { return text == "" }))
	for _, key := range slices.Sorted(maps.Keys(ranges)) {
		delegation := membership.Delegation{Key: key}
		if low, high, isRange := strings.Cut(ranges[key], ":"); isRange && !strings.Contains(ranges[key], ",") {
			delegation.Min = low
			delegation.Max = high
		} else {
			delegation.Choices = membership.ParseCohort(ranges[key])
		}
		if len(delegation.Choices) == 1 || strings.Contains(ranges[key], "=") {
			return nil, fmt.Errorf("%s is %q, expected MIN:MAX or at least two choices, and one option for each key",
				key, ranges[key])
		}
		delegations = append(delegations, delegation)
	}
	return delegations, err
}

// setTrainer makes the archive at path the trainer of plan. An empty path removes the trainer.
func setTrainer(plan *membership.Plan, path string) (archive []byte, err error) {
	plan.Trainer = wire.Digest{}
	plan.TrainerSizeBytes = 0
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	archive, err = io.ReadAll(io.LimitReader(file, membership.MaxTrainerBytes+1))
	if err != nil {
		return nil, err
	}
	if len(archive) > membership.MaxTrainerBytes {
		return nil, fmt.Errorf("%s is too large, expected at most %d bytes", path, membership.MaxTrainerBytes)
	}
	plan.Trainer = wire.HashBytes(archive)
	plan.TrainerSizeBytes = len(archive)
	return archive, trainerarchive.Validate(archive)
}

func newProposeStudyCommand() *cobra.Command {
	var options *planFlags
	var loadModel modelLoader
	var modelPath string
	var settingTexts, configurationTexts []string
	parse := func(_ context.Context, draft *proposalDraft, arguments []string) error {
		plan := membership.Plan{Name: arguments[0]}
		archive, err := options.updatePlan(&plan)
		if err != nil {
			return err
		}
		settings, err := parseStudySettings(settingTexts, plan.RoundLimit)
		if err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		configuration, err := parseAssignments(configurationTexts)
		if err != nil {
			return fmt.Errorf("--configuration: %w", err)
		}
		manifest, file, err := loadModel(modelPath, nil)
		if err != nil {
			return err
		}
		draft.Change = governance.NewStudyChange(plan, manifest, file, settings, configuration)
		draft.modelFile = append(file, archive...)
		return nil
	}
	command := newChangeCommand("study NAME", "Create a study with its own hospitals, model and lead",
		governance.CreateStudy, parse)
	command.Long = command.Short + ". It needs --set with one of:\n" + membership.DescribePrivacyChoices()
	options = addPlanFlags(command)
	options.addTrainingFlags()
	loadModel = addManifestFlags(command)
	flags := command.Flags()
	flags.StringVar(&modelPath, "model", "", "the first model, a safetensors `FILE`")
	flags.StringArrayVar(&settingTexts, "set", nil, "a setting of the study, as `NAME=VALUE` (repeatable)")
	flags.StringArrayVar(&configurationTexts, "configuration", nil,
		"a value for all trainers, as `KEY=VALUE` (repeatable)")
	requireFlags(command, "model", "hospitals", "collusion-limit")
	return command
}

// parseStudySettings shares the budget of differential privacy among roundLimit rounds, unless assignments say how.
func parseStudySettings(assignments []string, roundLimit uint64) (map[string]string, error) {
	values, err := parseAssignments(assignments)
	if err != nil {
		return nil, err
	}
	if values["privacy"] == string(membership.PrivacyDifferential) && values["rounds"]+values["round_rho"] == "" &&
		roundLimit > 0 {
		values["rounds"] = fmt.Sprint(roundLimit)
	}
	defaults := membership.GetDefaultSettings(membership.PrivacyExact)
	return defaults.ExpandBudget(values, 0)
}

// copyPlan omits the participants that are not among hospitals, because new terms cannot name them.
func copyPlan(terms *membership.Terms, hospitals []membership.Hospital) *membership.Plan {
	hasLeft := func(name string) bool { return membership.FindHospital(hospitals, name) < 0 }
	plan := terms.Plan
	plan.Participants = slices.DeleteFunc(slices.Clone(plan.Participants), hasLeft)
	if hasLeft(plan.Lead) {
		plan.Lead = ""
	}
	return &plan
}

func newProposeTermsCommand() *cobra.Command {
	var options *planFlags
	parse := func(ctx context.Context, draft *proposalDraft, arguments []string) error {
		overview, err := draft.client.SelectGovernedStudy(ctx, arguments[0])
		if err != nil {
			return err
		}
		draft.Plan = copyPlan(overview.Study.Terms, overview.Hospitals)
		draft.Preconditions = governance.NewPreconditions(&membership.Study{Terms: overview.Study.Terms},
			governance.PreconditionTerms)
		draft.modelFile, err = options.updatePlan(draft.Plan)
		if err == nil && bytes.Equal(wire.Encode(draft.Plan), wire.Encode(overview.Study.Terms.Plan)) {
			return errors.New("the options change none of the study's terms")
		}
		return err
	}
	command := newChangeCommand("terms NAME", "Change the given terms of a study; every hospital must then join again",
		governance.SetTerms, parse)
	options = addPlanFlags(command)
	options.addTrainingFlags()
	return command
}

func parseStudyName(ctx context.Context, draft *proposalDraft, arguments []string) error {
	_, err := draft.client.SelectGovernedStudy(ctx, arguments[0])
	return err
}

// describeNewStudy states by how much the study that change creates and the running ones can delay each other, and
// its budget and noise under differential privacy.
func describeNewStudy(change *governance.Change, overview *governance.Overview) (wait, budget string) {
	if change.Manifest == nil {
		return "", "" // A member does not get it.
	}
	settings, err := membership.NewStudySettings(&overview.Settings, change.Manifest, change.Settings)
	if err != nil {
		return "", "" // The ledger rejects the change.
	}
	members := membership.Membership{Hospitals: overview.Hospitals, Study: membership.Study{
		Terms: &membership.Terms{Plan: *change.Plan}, Settings: settings, Manifest: *change.Manifest,
	}}
	var waitTime time.Duration
	for _, study := range overview.Studies {
		if study.State == governance.StudyActive || study.State == governance.StudyWaiting {
			waitTime += time.Duration(study.RoundSchedule)
		}
	}
	wait = fmt.Sprintf("a due round waits at most %v for the current studies, and delays them by at most %v; "+
		"the unmasking of each round adds to that", waitTime.Round(time.Second),
		members.ComputeRoundSchedule().Round(time.Second))
	return wait, members.DescribeNoise(0, 0, overview.EnrolledSamples, overview.EnrolledCounts)
}
