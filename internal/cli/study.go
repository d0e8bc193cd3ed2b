package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func newStudyCommand() *cobra.Command {
	return newGroupCommand("study", "Join and leave studies, and steer one as its lead",
		newStudyListCommand(), newStudyShowCommand(), newStudyJoinCommand(), newStudyLeaveCommand(),
		newLeadCommand("configure NAME KEY=VALUE...", "As the lead, change delegated keys of the configuration",
			governance.SetConfiguration, parseChange),
		newLeadCommand("pause NAME", "As the lead, pause a study", governance.PauseTraining, parseChange),
		newLeadCommand("resume NAME", "As the lead, end its pause", governance.ResumeTraining, parseChange),
		newLeadCommand("rollback NAME ROUND|DIGEST|"+bestModelArgument,
			"As the lead, restore a model of 'model list --study NAME'", governance.RollBack, parseLeadRollback))
}

func addStudyFlag(command *cobra.Command) *string {
	return command.Flags().String("study", membership.FoundingStudyName, "the `NAME` of a study of 'study list'")
}

// studyAction is a command on the study that its first argument names.
type studyAction func(
	ctx context.Context, client *operator.Client, overview *governance.Overview, arguments []string,
) (*report, error)

// configureStudyCommand passes run the arguments after the name, and refuses study 0.
func configureStudyCommand(command *cobra.Command, run studyAction) *cobra.Command {
	command.Args = newArgumentCheck(command.Use)
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		overview, err := client.SelectGovernedStudy(ctx, arguments[0])
		if err != nil {
			return nil, err
		}
		return run(ctx, client, overview, arguments[1:])
	})
}

func addConsentWaitFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("wait", false, "return only once the round has ended")
}

// newEffectReport describes an action on study that has effect once round has ended.
func newEffectReport(study *governance.StudyDetail, round uint64, effect string) *report {
	value := map[string]any{"study": study.Terms.Name, "terms_digest": study.TermsDigest, "from_round": round + 1}
	return newReport(value, "study %s, from round %d on: %s", study.Terms.Name, round+1, effect)
}

func newStudyJoinCommand() *cobra.Command {
	command := &cobra.Command{Use: "join NAME", Short: "Sign a study's terms and privacy policy for this hospital"}
	names := command.Flags().StringArray("workstations", nil,
		"the `NAMES` that take part, separated by commas (default: those named before, or else all, later ones too)")
	includesAll := command.Flags().Bool("all-workstations", false, "join with all, also after a choice of some")
	command.MarkFlagsMutuallyExclusive("workstations", "all-workstations")
	digest := command.Flags().String("digest", "",
		"the digest that 'study show NAME' printed (required once the terms have changed)")
	waits := addConsentWaitFlag(command)
	return configureStudyCommand(command, func(
		ctx context.Context, client *operator.Client, overview *governance.Overview, _ []string,
	) (*report, error) {
		study := overview.Study
		consent := membership.Consent{Workstations: parseNameLists(*names)}
		// An operator may have read earlier terms, so only the first ones are safe to sign without their digest.
		needsDigest := study.Terms.Version > 1 && study.Consent.Terms != study.TermsDigest
		switch {
		case (needsDigest || command.Flags().Changed("digest")) &&
			!strings.EqualFold(*digest, study.TermsDigest.String()):
			return nil, fmt.Errorf("--digest is %q, expected that of version %d of the terms; read 'fedledger study "+
				"show %s', which prints it", *digest, study.Terms.Version, study.Terms.Name)
		case command.Flags().Changed("workstations") && len(consent.Workstations) == 0:
			return nil, errors.New("--workstations is empty, expected at least one name")
		}
		if len(consent.Workstations) == 0 && !*includesAll {
			var err error
			consent.Workstations, err = client.GetChosenWorkstations(study)
			if err != nil {
				return nil, err
			}
		}
		if _, err := decodeQuery(study.Terms.Query, study.Terms.Manifest); err != nil {
			return nil, err
		}
		table := newTable(command.ErrOrStderr())
		writeTerms(table, overview)
		if err := table.Flush(); err != nil {
			return nil, err
		}
		outcome, err := client.SubmitConsent(ctx, study, consent)
		if err == nil && *waits {
			err = client.WaitUntilJoined(ctx, outcome.Round)
		}
		if err != nil {
			return nil, err
		}
		return newEffectReport(study, outcome.Round, "joined with "+describeWorkstations(&consent)), nil
	})
}

func describeWorkstations(consent *membership.Consent) string {
	if len(consent.Workstations) == 0 {
		return "all workstations"
	}
	return fmt.Sprintf("the workstations %q", consent.Workstations)
}

func newStudyLeaveCommand() *cobra.Command {
	command := &cobra.Command{Use: "leave NAME", Short: "Leave or decline a study, which ends access to its models"}
	waits := addConsentWaitFlag(command)
	return configureStudyCommand(command, func(
		ctx context.Context, client *operator.Client, overview *governance.Overview, _ []string,
	) (*report, error) {
		outcome, err := client.SubmitConsent(ctx, overview.Study, membership.Consent{HasLeft: true})
		if err == nil && *waits {
			err = client.WaitForRoundEnd(ctx, outcome.Round)
		}
		if err != nil {
			return nil, err
		}
		return newEffectReport(overview.Study, outcome.Round, "left"), nil
	})
}

// newLeadCommand returns the command by which a study's lead makes a change of kind without a vote.
func newLeadCommand(usage, summary string, kind governance.Kind, parse changeParser) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary}
	return configureStudyCommand(command, func(
		ctx context.Context, client *operator.Client, overview *governance.Overview, arguments []string,
	) (*report, error) {
		draft := &proposalDraft{Change: governance.Change{Kind: kind}, client: client}
		if err := parse(ctx, draft, arguments); err != nil {
			return nil, err
		}
		draft.Study = client.GetStudyID()
		round, err := client.SubmitLeadChange(ctx, &draft.Change)
		if err != nil {
			return nil, err
		}
		draft.Study = 0 // The report names the study.
		effect := formatChange(draft.Change)
		members := &membership.Membership{Study: membership.Study{Configuration: overview.Configuration}}
		if values := draft.ListCurrentValues(members); len(values) > 0 {
			effect += "; replaces " + formatAssignments(values)
		}
		return newEffectReport(overview.Study, round, effect), nil
	})
}

func parseLeadRollback(ctx context.Context, draft *proposalDraft, arguments []string) error {
	err := parseRollback(ctx, draft, arguments)
	draft.Change = governance.NewLeadRollback(draft.client.GetStudyID(), draft.GetModelReference())
	return err
}
