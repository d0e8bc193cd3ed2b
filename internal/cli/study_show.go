package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func newStudyListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the studies and queries", Args: cobra.NoArgs}
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, _ []string,
	) (*report, error) {
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return nil, err
		}
		return &report{map[string]any{"studies": overview.Studies}, func(table io.Writer) {
			fmt.Fprintln(table, "study\tstate\tthis hospital\tjoined\trounds\tprivacy\tlead\tid")
			for _, study := range overview.Studies {
				fmt.Fprintf(table, "%s\t%s\t%s\t%d of %d\t%s\t%s\t%s\t%d\n", study.Name, study.State,
					study.Participation, study.JoinedCount, study.ParticipantCount, formatReleases(&study),
					study.Privacy, cmp.Or(study.Lead, "-"), study.ID)
			}
		}}, nil
	})
}

func formatReleases(study *governance.StudySummary) string {
	if study.RoundLimit == 0 {
		return fmt.Sprint(study.ReleaseCount)
	}
	return fmt.Sprintf("%d of %d", study.ReleaseCount, study.RoundLimit)
}

// studyDescription is the JSON output of "study show".
type studyDescription struct {
	governance.StudySummary
	*governance.StudyDetail
	Settings      membership.Settings      `json:"settings"`
	Configuration membership.Configuration `json:"configuration,omitempty"`
	Disclosures   []string                 `json:"disclosures"`
}

func newStudyShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show NAME", Short: "Print a study's terms, hospitals, settings and progress"}
	trainerPath := command.Flags().String("save-trainer", "",
		"write the trainer's archive to this file, once this hospital has joined")
	return configureStudyCommand(command, func(
		ctx context.Context, client *operator.Client, overview *governance.Overview, _ []string,
	) (*report, error) {
		if *trainerPath != "" {
			archive, err := fetchTrainer(ctx, client, &overview.Study.Terms.Plan)
			if err == nil {
				err = writeOutputFile(command, *trainerPath, archive)
			}
			if err != nil {
				return nil, fmt.Errorf("--save-trainer: %w", err)
			}
		}
		summary := overview.Studies[slices.IndexFunc(overview.Studies, func(study governance.StudySummary) bool {
			return study.ID == client.GetStudyID()
		})]
		study := overview.Study
		description := studyDescription{
			summary, study, overview.Settings, overview.Configuration, listDisclosures(overview),
		}
		return &report{description, func(table io.Writer) {
			writeTerms(table, overview)
			fmt.Fprintf(table, "state\t%s\nreleased rounds\t%s\nmodel\t%v\n",
				summary.State, formatReleases(&summary), summary.Model)
			if summary.LacksAnswer {
				fmt.Fprintf(table, "answer\tnone; 'fedledger query result %s' says why\n", summary.Name)
			}
			if summary.Reason != "" {
				fmt.Fprintf(table, "reason\t%s\n", summary.Reason)
			}
			if summary.IsAborting {
				fmt.Fprintln(table, "last round\taborted")
			}
			if summary.DueUnixMillis != 0 {
				dueTime := time.UnixMilli(summary.DueUnixMillis).UTC()
				fmt.Fprintf(table, "next round due\t%s\n", dueTime.Format(time.RFC3339))
			}
			if summary.Participation == governance.ParticipationJoined {
				fmt.Fprintf(table, "this hospital\tjoined with %s\n", describeWorkstations(&study.Consent))
			}
			writeValues(table, "hospital", study.Participations)
			values := overview.Settings.ListValues()
			maps.DeleteFunc(values, func(name, _ string) bool { return !membership.IsStudySetting(name) })
			writeValues(table, "setting", values)
			writeValues(table, "configuration", overview.Configuration)
		}}, nil
	})
}

// fetchTrainer returns the archive that has the digest in plan.
func fetchTrainer(ctx context.Context, client *operator.Client, plan *membership.Plan) ([]byte, error) {
	if plan.TrainerSizeBytes == 0 {
		return nil, fmt.Errorf("the terms of study %q have no trainer", plan.Name)
	}
	reader, err := client.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if _, err := reader.SelectStudy(ctx, plan.Name); err != nil {
		return nil, err
	}
	return reader.GetArtifact(ctx, plan.Trainer)
}

// writeTerms writes all that a hospital signs by joining the study of overview, and what that discloses.
func writeTerms(table io.Writer, overview *governance.Overview) {
	terms := overview.Study.Terms
	fmt.Fprintf(table, "terms\t%s\ndigest\t%v\nversion\t%d\nmanifest\t%v\nprivacy\t%s\n",
		governance.DescribePlan(&terms.Plan), overview.Study.TermsDigest, terms.Version, terms.Manifest,
		describeStudyPrivacy(terms.Policy.Privacy, &terms.Plan))
	if cohort := overview.Settings.Cohort; cohort != "" {
		fmt.Fprintf(table, "cohort\t%s\n", cohort)
	}
	if budget := overview.Settings.GetBudget(overview.SpentRho); budget != nil {
		fmt.Fprintf(table, "budget\t%s\n", budget.DescribeWithAborts(overview.AbortedRho, overview.Settings.GetDelta()))
	}
	writeQuery(table, terms.Query, terms.Manifest)
	for _, disclosure := range listDisclosures(overview) {
		fmt.Fprintf(table, "warning\t%s\n", disclosure)
	}
}

// listDisclosures returns what a hospital must know before it joins the study of overview.
func listDisclosures(overview *governance.Overview) []string {
	validatorCount := len(membership.ListValidators(overview.Hospitals))
	disclosures := []string{
		fmt.Sprintf("all %d hospitals with a validator see the study's aggregates and models, also those outside it",
			validatorCount),
		fmt.Sprintf("%d of those hospitals, or %d participants, can together expose a workstation's update",
			identity.GetThreshold(validatorCount), overview.Study.Terms.CollusionLimit+1),
	}
	switch settings := &overview.Settings; {
	case settings.HasEnoughNoise():
		return disclosures
	case settings.IsDifferential():
		disclosures = append(disclosures, fmt.Sprintf("with round_rho=%v, the noise of a round is smaller than the "+
			"contribution of one %s, so subtracting two rounds can expose it", settings.RoundRho, settings.PrivacyUnit))
	case overview.Study.Terms.Query != nil:
		return append(disclosures, "two exact queries show how the rows have changed between them")
	default:
		disclosures = append(disclosures,
			"a hospital reports the norms of its updates, so those of a hospital's only workstation become known")
	}
	for _, name := range overview.Study.OverlappingCohorts {
		disclosures = append(disclosures, fmt.Sprintf("the cohort of study %q overlaps this study; if both run the "+
			"same trainer, the difference of their aggregates can expose the hospitals that only one has", name))
	}
	return disclosures
}
