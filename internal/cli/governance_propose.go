package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// proposalDraft is the state of a command that proposes a change.
type proposalDraft struct {
	governance.Change
	client *operator.Client
	// modelFile is the file of a proposed model, followed by the archive of a proposed trainer.
	modelFile []byte
	// isByLead creates a query without a vote, as the lead of the selected study.
	isByLead bool
}

// changeParser completes draft, whose Kind is set, from a command's arguments.
type changeParser func(ctx context.Context, draft *proposalDraft, arguments []string) error

func newProposeCommand() *cobra.Command {
	return newGroupCommand("propose", "Propose a change, which counts as this hospital's approval",
		newChangeCommand("add-hospital REQUEST", "Add the hospital of a request.json", governance.AddHospital,
			parseHospitalRequest),
		newChangeCommand("add-member REQUEST", "Add a hospital without a validator, from 'hospital init --member'",
			governance.AddMember, parseHospitalRequest),
		newChangeCommand("promote-member REQUEST", "Replace a member's gateway by the validator of a request.json",
			governance.PromoteMember, parseHospitalRequest),
		newChangeCommand("remove-hospital NAME", "Remove a hospital and revoke its workstations",
			governance.RemoveHospital, parseChange),
		newChangeCommand("suspend-hospital NAME", "Keep a hospital's workstations out of rounds; its validator "+
			"still votes", governance.SuspendHospital, parseChange),
		newChangeCommand("resume-hospital NAME", "End a suspension", governance.ResumeHospital, parseChange),
		newChangeCommand("replace-key REQUEST", "Give a hospital the validator key and address of a new request.json",
			governance.ReplaceKey, parseHospitalRequest),
		newChangeCommand("address NAME HOST:PORT", "Change the address of a hospital's validator",
			governance.SetAddress, parseChange),
		newChangeCommand("quota NAME COUNT", "Change a hospital's quota of workstations", governance.SetQuota,
			parseChange),
		newChangeCommand("sample-quota NAME COUNT", "Change the most samples that a hospital may claim in a round",
			governance.SetSampleQuota, parseChange),
		newChangeCommand("link-rate NAME MBIT_S", "Change the approved rate of a hospital's link",
			governance.SetLinkRate, parseChange),
		newChangeCommand("local-rate NAME MBIT_S", "Approve the total rate of a hospital's local network",
			governance.SetLocalRate, parseChange),
		newChangeCommand("settings NAME=VALUE...", "Change settings", governance.SetSettings, parseSettings),
		newChangeCommand("configuration KEY=VALUE...", "Change what every trainer receives; KEY= removes a key",
			governance.SetConfiguration, parseChange),
		newProposeModelCommand(),
		newChangeCommand("rollback ROUND|DIGEST|"+bestModelArgument,
			"Restore a model of 'model list', with its rules and optimizer state", governance.RollBack, parseRollback),
		newChangeCommand("pin-model DIGEST", "Keep a model whatever its age", governance.PinModel, parseChange),
		newChangeCommand("unpin-model DIGEST", "Remove the pin of a model", governance.UnpinModel, parseChange),
		newChangeCommand("pause", "Pause training", governance.PauseTraining, parseChange),
		newChangeCommand("resume", "Resume training", governance.ResumeTraining, parseChange),
		newChangeCommand("halt", "Halt the ledger for an upgrade", governance.HaltLedger, parseChange),
		newProposeStudyCommand(),
		newProposeQueryCommand(),
		newProposeTermsCommand(),
		newChangeCommand("end-study NAME", "End a study for good; its models stay", governance.EndStudy,
			parseStudyName),
		newChangeCommand("delete-study NAME", "Delete the models of an ended study", governance.DeleteStudy,
			parseStudyName),
		newAddAuditorCommand(),
		newChangeCommand("remove-auditor NAME", "Remove an auditor", governance.RemoveAuditor, parseChange),
	)
}

func newProposeModelCommand() *cobra.Command {
	var loadModel modelLoader
	command := newChangeCommand("model FILE", "Replace the global model and its manifest", governance.SetModel,
		func(ctx context.Context, draft *proposalDraft, arguments []string) error {
			overview, err := draft.client.GetOverview(ctx)
			if err != nil {
				return err
			}
			manifest, file, err := loadModel(arguments[0], overview.Manifest)
			if err != nil {
				return err
			}
			draft.Change = governance.NewModelChange(manifest, file)
			// The tensors have inherited their rules.
			draft.Preconditions = governance.NewPreconditions(&membership.Study{Manifest: *overview.Manifest},
				governance.PreconditionManifest)
			draft.modelFile = file
			return nil
		})
	loadModel = addManifestFlags(command)
	return command
}

func newAddAuditorCommand() *cobra.Command {
	var canReadModels bool
	command := newChangeCommand("add-auditor NAME KEY", "Let an auditor read the log", governance.AddAuditor,
		func(ctx context.Context, draft *proposalDraft, arguments []string) error {
			draft.CanReadModels = canReadModels
			return parseChange(ctx, draft, arguments)
		})
	command.Flags().BoolVar(&canReadModels, "models", false,
		"also let it download the models and aggregates of the study default, but of no other study or query")
	return command
}

// newArgumentCheck requires the arguments that usage names. The last may be repeated if it ends with "...".
func newArgumentCheck(usage string) cobra.PositionalArgs {
	if strings.HasSuffix(usage, "...") {
		return cobra.MinimumNArgs(strings.Count(usage, " "))
	}
	return cobra.ExactArgs(strings.Count(usage, " "))
}

// studyChangeKinds lists the kinds of change that take --study.
var studyChangeKinds = []governance.Kind{
	governance.SetSettings, governance.SetConfiguration, governance.SetModel, governance.RollBack,
	governance.PinModel, governance.UnpinModel, governance.PauseTraining, governance.ResumeTraining,
}

// newChangeCommand returns the command that proposes a change of kind. usage gives the number of its arguments.
func newChangeCommand(usage, summary string, kind governance.Kind, parse changeParser) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: newArgumentCheck(usage)}
	study := new(membership.FoundingStudyName)
	if slices.Contains(studyChangeKinds, kind) {
		study = addStudyFlag(command)
	}
	reason := addReasonFlag(command)
	lifetime := command.Flags().Duration("expires-in", 7*24*time.Hour,
		"the time within which the proposal must be approved and applied")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		draft := &proposalDraft{Change: governance.Change{Kind: kind}, client: client}
		if err := client.SelectStudy(ctx, *study); err != nil {
			return nil, err
		}
		if err := parse(ctx, draft, arguments); err != nil {
			return nil, err
		}
		if kind != governance.CreateStudy || draft.isByLead {
			draft.Study = client.GetStudyID()
		}
		if draft.isByLead {
			return submitLeadQuery(ctx, draft)
		}
		motion := &governance.Motion{
			Change: draft.Change, ExpiresUnixMillis: time.Now().Add(*lifetime).UnixMilli(), Rationale: *reason,
		}
		outcome, err := client.SubmitAction(ctx, &governance.Action{Propose: motion}, draft.modelFile)
		if err != nil {
			return nil, err
		}
		_ = client.WaitForPeers(ctx) // The proposal stands, and the next query reports a failure of the validator.
		return reportProposal(ctx, client, outcome.Proposal, false)
	})
}

// parseChange is the changeParser of each kind whose arguments are the change's own values.
func parseChange(_ context.Context, draft *proposalDraft, arguments []string) (err error) {
	switch draft.Kind {
	case governance.PauseTraining, governance.ResumeTraining, governance.HaltLedger:
		return nil
	case governance.SetSettings, governance.SetConfiguration:
		draft.Settings, err = parseAssignments(arguments)
		return err
	case governance.PinModel, governance.UnpinModel:
		if err := draft.Model.UnmarshalText([]byte(arguments[0])); err != nil {
			return fmt.Errorf("the model's digest: %w", err)
		}
		return nil
	case governance.SetAddress:
		draft.Address = arguments[1]
	case governance.SetQuota:
		if draft.Quota, err = strconv.Atoi(arguments[1]); err != nil {
			return fmt.Errorf("the quota is %q, expected a whole number", arguments[1])
		}
	case governance.SetSampleQuota:
		if draft.SampleQuota, err = strconv.ParseUint(arguments[1], 10, 64); err != nil {
			return fmt.Errorf("the sample quota is %q, expected a positive whole number", arguments[1])
		}
	case governance.SetLinkRate:
		if draft.LinkMbitPerSecond, err = membership.ParseLinkRate(arguments[1]); err != nil {
			return err
		}
	case governance.SetLocalRate:
		if draft.LocalMbitPerSecond, err = membership.ParseLinkRate(arguments[1]); err != nil {
			return err
		}
	case governance.AddAuditor:
		if draft.Key, err = identity.ParsePublicKey(arguments[1]); err != nil {
			return fmt.Errorf("the auditor's key: %w", err)
		}
	}
	draft.Name = arguments[0]
	return nil
}

func parseHospitalRequest(_ context.Context, draft *proposalDraft, arguments []string) error {
	request, err := founding.LoadRequest(arguments[0])
	if err != nil {
		return err
	}
	if count := len(request.Workstations); count > 0 {
		return fmt.Errorf("%s lists %d workstations, which only a founder's request may; run 'fedledger "+
			"hospital init' again without --workstations, and enroll them afterwards", arguments[0], count)
	}
	if draft.Kind != governance.ReplaceKey && request.Hospital.IsMember != (draft.Kind == governance.AddMember) {
		return fmt.Errorf("%s has member=%t; only add-member takes a request from 'hospital init --member', "+
			"and it takes no other", arguments[0], request.Hospital.IsMember)
	}
	draft.Change = governance.NewValidatorChange(draft.Kind, request.Hospital, request.Signature)
	return nil
}
