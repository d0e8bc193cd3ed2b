package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func describePrivacy(privacy membership.Privacy) string {
	return string(privacy) + ": " + privacy.GetConsequence()
}

func describeFoundingPrivacy(members *membership.Membership) string {
	text := describePrivacy(members.Settings.GetPrivacy())
	noise := members.DescribeNoise(0, 0, members.SumEnrolledSamples(), members.CountEnrolledWorkstations())
	if noise != "" {
		text += "; " + noise
	}
	return text
}

// describeNoise is Membership.DescribeNoise for the ledger of overview after change, which may be nil.
func describeNoise(overview *governance.Overview, change *governance.Change) string {
	if overview.Manifest == nil {
		return ""
	}
	members := membership.Membership{Hospitals: overview.Hospitals}
	members.Settings = overview.Settings
	members.Manifest = *overview.Manifest
	if overview.Study != nil {
		members.Terms = overview.Study.Terms
	}
	if change != nil && change.Manifest != nil {
		members.Manifest = *change.Manifest
	}
	if change != nil && change.Kind != governance.SetConfiguration && members.Settings.Update(change.Settings) != nil {
		return "" // The ledger rejects the change.
	}
	return members.DescribeNoise(overview.SpentRho, overview.AbortedRho, overview.EnrolledSamples,
		overview.EnrolledCounts)
}

func newAcceptPrivacyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-privacy POLICY",
		Short: "Sign the weakest privacy policy under which the hospital's workstations take part",
		Long: "Sign the weakest privacy policy under which the hospital's workstations take part. It replaces the " +
			"earlier acceptance.\n" + membership.DescribePrivacyChoices() + "\nexact covers all policies. cohort and " +
			"differential cover only the cohort or the budget that 'fedledger governance show' now lists.",
		Args: cobra.ExactArgs(1),
	}
	waits := command.Flags().Bool("wait", false, "return only once the acceptance has taken effect")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		privacy := membership.Privacy(arguments[0])
		if err := privacy.CheckIsChoice(); err != nil {
			return nil, err
		}
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return nil, err
		}
		action, err := client.PrepareAcceptance(overview, privacy)
		if err != nil {
			return nil, err
		}
		outcome, err := client.SubmitAction(ctx, action, nil)
		if err != nil {
			return nil, err
		}
		if *waits {
			err = client.WaitForRoundEnd(ctx, outcome.Round)
		}
		text := fmt.Sprintf("from round %d on, the hospital accepts privacy=%s",
			outcome.Round+1, describePrivacy(privacy))
		if current := overview.Settings.GetPolicy(); !action.Accept.Policy.Covers(current) {
			text += fmt.Sprintf("\nthe ledger has privacy=%s, so the hospital's workstations take no part until it "+
				"approves or accepts a voted cohort", current.Privacy)
		} else if privacy == membership.PrivacyCohort {
			text += "\nthe cohort is " + overview.Settings.Cohort
		} else if privacy == membership.PrivacyDifferential {
			text += "\n" + describeNoise(overview, nil)
		}
		return newReport(map[string]any{"privacy": privacy, "from_round": outcome.Round + 1}, "%s", text), err
	})
}

// acceptOnJoining precedes each enrollment.
func acceptOnJoining(ctx context.Context, command *cobra.Command, client *operator.Client) error {
	privacy, err := client.AcceptOnJoining(ctx)
	if privacy != "" {
		fmt.Fprintf(command.ErrOrStderr(), "by joining, the hospital accepts privacy=%s\n", describePrivacy(privacy))
	}
	if err != nil {
		return err
	}
	return warnOfRefusedPolicy(ctx, command, client)
}

func parseSettings(ctx context.Context, draft *proposalDraft, arguments []string) error {
	if err := parseChange(ctx, draft, arguments); err != nil {
		return err
	}
	overview, err := draft.client.GetOverview(ctx)
	if err != nil {
		return err
	}
	return completeSettings(&draft.Change, overview)
}

// completeSettings converts epsilon and rounds, and lets a cohort without a name be all active workstations. Each
// current setting that it copies or computes with becomes a precondition of change.
func completeSettings(change *governance.Change, overview *governance.Overview) (err error) {
	given := maps.Clone(change.Settings)
	current := overview.Settings.ListValues()
	_, setsPolicy := change.GetPolicy()
	privacy := membership.Privacy(cmp.Or(given["privacy"], current["privacy"]))
	if setsPolicy && privacy == membership.PrivacyCohort && given["cohort"] == "" {
		change.Settings["cohort"] = overview.DefaultCohort
	}
	change.Settings, err = overview.Settings.ExpandBudget(change.Settings, overview.SpentRho+overview.PrepaidRho)
	if err != nil {
		return err
	}
	var names []string
	for name, value := range change.Settings {
		if given[name] == "" && value != "" && value == current[name] {
			names = append(names, name)
		}
	}
	if given["rounds"] != "" && change.Settings["max_rho"] == "" {
		names = append(names, "max_rho")
	}
	if given["epsilon"] != "" && given["delta"] == "" && overview.Settings.IsDifferential() {
		names = append(names, "delta")
	}
	change.Preconditions = governance.NewPreconditions(&membership.Study{Settings: overview.Settings}, names...)
	return nil
}

// describeLoweredLimits names the studies whose collusion limit exceeds f after change, or returns "".
func describeLoweredLimits(change *governance.Change, overview *governance.Overview) string {
	validators := membership.ListValidators(overview.Hospitals)
	if change.Kind != governance.RemoveHospital || membership.FindHospital(validators, change.Name) < 0 {
		return ""
	}
	faultLimit := identity.GetFaultLimit(len(validators) - 1)
	var names []string
	for _, study := range overview.Studies {
		if study.State != governance.StudyEnded && study.CollusionLimit > faultLimit {
			names = append(names, study.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("f falls to %d, so the studies %q get new terms with collusion_limit=%[1]d, and stop until "+
		"their hospitals have joined again", faultLimit, names)
}

// describeExposure returns how change can expose members of the current cohort, or "".
func describeExposure(change *governance.Change, settings *membership.Settings) string {
	policy, isSet := change.GetPolicy()
	if !isSet || policy == settings.GetPolicy() {
		return ""
	}
	const consequence = "; subtracting a round before this change from one after it can expose their updates"
	switch {
	case settings.IsDifferential() && policy.Privacy != membership.PrivacyDifferential:
		return "later rounds have no noise, so epsilon no longer bounds what the data of their workstations reveal"
	case settings.Cohort == "" && !settings.IsDifferential() && policy.Privacy == membership.PrivacyDifferential:
		return "epsilon does not cover any earlier rounds without noise"
	case settings.Privacy != membership.PrivacyCohort && policy.Privacy == membership.PrivacyCohort:
		return "any earlier rounds had other workstations or other weights" + consequence
	case settings.Cohort == "":
		return ""
	case policy.Privacy != membership.PrivacyCohort:
		return "the members of the cohort lose its protection, also those whose hospital refuses" + consequence
	}
	current := membership.ParseCohort(settings.Cohort)
	proposed := membership.ParseCohort(change.Settings["cohort"])
	return fmt.Sprintf("%q leave the cohort, %q join it, and all weights are set again%s",
		listMissingNames(current, proposed), listMissingNames(proposed, current), consequence)
}

// describeAcceptance returns what an approval of change signs beyond accepted, or "". A change can also restate the
// current policy beside another setting.
func describeAcceptance(change *governance.Change, accepted membership.Policy) string {
	policy, isSet := change.GetPolicy()
	if !isSet || accepted.Covers(policy) {
		return ""
	}
	return fmt.Sprintf("by approving, this hospital accepts privacy=%s as proposed, which it has not accepted so far",
		policy.Privacy)
}

func listMissingNames(names, others []string) []string {
	sorted := slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isFound := slices.BinarySearch(sorted, name)
		return isFound
	})
}
