package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/wire"
)

// defaultQueryTime lets workstations compute their sums before they check in, so that a refused row holds up no round.
const defaultQueryTime = "30s"

func newProposeQueryCommand() *cobra.Command {
	var isLead bool
	var trainerPath string
	parse := func(ctx context.Context, draft *proposalDraft, arguments []string) error {
		content, err := textfile.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		file, definition, err := query.ParseFile(arguments[0], content)
		if err != nil {
			return err
		}
		if isLead && file.Study == "" {
			return fmt.Errorf("%s has no key study, expected the one that this hospital leads", arguments[0])
		}
		plan, planErr := newQueryPlan(ctx, draft, file, definition)
		settings, settingsErr := listQuerySettings(file)
		archive, trainerErr := setTrainer(&plan, trainerPath)
		if err := cmp.Or(planErr, settingsErr, plan.Validate()); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		manifest := definition.NewManifest()
		draft.Change = governance.NewStudyChange(plan, manifest, manifest.NewZeroFile(), settings, nil)
		draft.modelFile = append(manifest.NewZeroFile(), archive...)
		draft.isByLead = isLead
		return trainerErr
	}
	command := newChangeCommand("query FILE", "Ask for the statistics, or the evaluation of a model, in a TOML file",
		governance.CreateStudy, parse)
	command.Flags().BoolVar(&isLead, "as-lead", false, "create it without a vote, as the lead of the file's study")
	command.Flags().StringVar(&trainerPath, "trainer", "", "a tar `FILE` with the code that computes the rows")
	return command
}

// submitLeadQuery returns once the query exists, so that its hospitals can join.
func submitLeadQuery(ctx context.Context, draft *proposalDraft) (*report, error) {
	name := draft.Plan.Name
	if _, err := draft.client.SubmitLeadChange(ctx, &draft.Change); err != nil {
		return nil, err
	}
	return newReport(map[string]any{"query": name},
		"query %[1]s exists; each of its hospitals now runs 'fedledger study join %[1]s'", name), nil
}

// newQueryPlan completes the terms in file from its study, which it selects.
func newQueryPlan(
	ctx context.Context, draft *proposalDraft, file *query.File, definition *query.Definition,
) (plan membership.Plan, err error) {
	if err := draft.client.SelectStudy(ctx, cmp.Or(file.Study, membership.FoundingStudyName)); err != nil {
		return plan, err
	}
	overview, err := draft.client.GetOverview(ctx)
	if err != nil {
		return plan, err
	}
	plan = membership.Plan{
		Name: file.Name, Participants: file.Hospitals, CollusionLimit: file.CollusionLimit, RoundLimit: 1,
		Query: &membership.Query{Definition: definition.Encode(), Workstations: file.Workstations},
	}
	if file.Hospitals == nil {
		plan.Participants = slices.Sorted(maps.Keys(overview.JoinedWorkstations))
	}
	if study := overview.Study; study != nil {
		plan.CollusionLimit = cmp.Or(plan.CollusionLimit, study.Terms.CollusionLimit)
		if slices.Contains(plan.Participants, study.Terms.Lead) {
			plan.Lead = study.Terms.Lead
		}
	}
	faultLimit := identity.GetFaultLimit(len(membership.ListValidators(overview.Hospitals)))
	plan.CollusionLimit = cmp.Or(plan.CollusionLimit,
		max(1, min(faultLimit, len(plan.Participants)-membership.MinSurvivorCount)))
	if file.Workstations == nil && !definition.IsDifferential {
		for _, hospital := range plan.Participants {
			names := overview.JoinedWorkstations[hospital]
			if len(names) == 0 {
				return plan, fmt.Errorf("hospital %q is unknown, has no workstation, or is one of too many to name "+
					"all theirs; check the keys hospitals and study, or list workstations", hospital)
			}
			plan.Query.Workstations = append(plan.Query.Workstations, names...)
		}
	}
	if file.Model != "" {
		plan.Query.EvaluatedStudy = draft.client.GetStudyID()
		plan.Query.EvaluatedModel, err = findEvaluatedModel(ctx, draft, overview, string(file.Model))
	}
	return plan, err
}

// findEvaluatedModel resolves "current" or an argument of a rollback in the selected study.
func findEvaluatedModel(
	ctx context.Context, draft *proposalDraft, overview *governance.Overview, argument string,
) (wire.Digest, error) {
	if argument == "current" {
		return overview.Model, nil
	}
	rollback := &proposalDraft{client: draft.client}
	err := parseRollback(ctx, rollback, []string{argument})
	return rollback.Model, err
}

func listQuerySettings(file *query.File) (map[string]string, error) {
	values := map[string]string{"privacy": file.Privacy, "training_time": cmp.Or(file.TrainingTime, defaultQueryTime)}
	if file.Privacy != string(membership.PrivacyDifferential) {
		return values, nil
	}
	// The manifest scales a row to the norm 1.
	values["clip_norm"] = "1"
	values["privacy_unit"] = string(differential.Patient)
	values["epsilon"] = query.FormatNumber(file.Epsilon)
	values["delta"] = query.FormatNumber(cmp.Or(file.Delta, differential.DefaultDelta))
	values["rounds"] = "1"
	defaults := membership.GetDefaultSettings(membership.PrivacyExact)
	return defaults.ExpandBudget(values, 0)
}

// decodeQuery returns the definition of terms, or nil for another study.
func decodeQuery(terms *membership.Query, manifest wire.Digest) (*query.Definition, error) {
	if terms == nil {
		return nil, nil
	}
	return query.DecodeWithManifest(terms.Definition, manifest)
}

// describeStudyPrivacy is describePrivacy for a study with plan, which may be nil.
func describeStudyPrivacy(privacy membership.Privacy, plan *membership.Plan) string {
	switch {
	case plan == nil || plan.Query == nil:
		return describePrivacy(privacy)
	case privacy == membership.PrivacyDifferential:
		return "differential: hospitals learn totals with noise that bounds what they reveal about one row"
	}
	return "exact: hospitals learn each exact total of the named workstations, also that of a single patient"
}

// writeQuery lists the columns and questions of terms, which may be nil.
func writeQuery(table io.Writer, terms *membership.Query, manifest wire.Digest) {
	definition, err := decodeQuery(terms, manifest)
	if err != nil {
		fmt.Fprintf(table, "warning\t%+q\n", err.Error())
	} else if definition != nil {
		for _, line := range definition.Describe() {
			fmt.Fprintf(table, "%s\t%s\n", line[0], line[1])
		}
	}
}
