package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

func newAuditLineageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lineage MODEL DIRECTORY",
		Args:  cobra.ExactArgs(2),
		Short: "Verify a copy of the log and show which rounds, hospitals and code made a model file",
		Long: `Verify a copy of the log and show which rounds, hospitals, code, data versions, configuration and privacy
budget made the safetensors file MODEL. Rounds that a rollback has discarded count only in the privacy budget.`,
	}
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		file, err := readModelFile(paths[0])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[0], err)
		}
		lineage, err := audit.TraceLineage(command.Context(), genesis, paths[1], file)
		if err != nil {
			return nil, err
		}
		return &report{lineage, func(table io.Writer) {
			fmt.Fprintf(table, "model %s\ncheckpoint %s\n", lineage.ModelDigest, lineage.Checkpoint)
			for _, step := range lineage.Steps {
				writeLineageStep(table, &step)
			}
		}}, nil
	})
}

func writeLineageStep(table io.Writer, step *audit.LineageStep) {
	if step.Kind != audit.StepTrained {
		fmt.Fprintf(table, "\n%s model %.12s of study %s, after round %d\n",
			step.Kind, step.ModelDigest, step.Study, step.Rounds[0])
		return
	}
	fmt.Fprintf(table, "\ntrained to model %.12s in study %s, rounds %s\n",
		step.ModelDigest, step.Study, formatRounds(step.Rounds))
	if step.TermsDigest != "" {
		fmt.Fprintf(table, "  terms: %s, with trainer %s\n", step.TermsDigest, cmp.Or(step.TrainerDigest, "-"))
	}
	if step.Privacy != "" {
		fmt.Fprintf(table, "  privacy: %s\n", step.Privacy)
	}
	if step.Budget != nil {
		fmt.Fprintf(table, "  budget: %s\n", describePrivacyReport(step.Budget))
	}
	if len(step.Configuration) > 0 {
		fmt.Fprintf(table, "  configuration: %s\n", formatAssignments(step.Configuration))
	}
	for _, earlier := range step.EarlierConfigurations {
		fmt.Fprintf(table, "  configuration of the updates from a repeated round: %s\n",
			cmp.Or(formatAssignments(earlier), "-"))
	}
	fmt.Fprintln(table, "  hospital\tcontributions\tsamples\ttrainer\tdata version")
	for _, contributor := range step.Contributors {
		fmt.Fprintf(table, "  %s\t%d\t%d\t%.12s\t%q\n", contributor.Hospital, contributor.ContributionCount,
			contributor.SampleCount, cmp.Or(contributor.TrainerDigest, "-"), contributor.DataVersion)
	}
}

// formatRounds writes each run of consecutive rounds as FIRST-LAST.
func formatRounds(rounds []uint64) string {
	var ranges []string
	for start, index := 0, 0; index < len(rounds); index++ {
		if index+1 < len(rounds) && rounds[index+1] == rounds[index]+1 {
			continue
		}
		text := fmt.Sprint(rounds[start])
		if index > start {
			text += fmt.Sprint("-", rounds[index])
		}
		ranges = append(ranges, text)
		start = index + 1
	}
	return strings.Join(ranges, ", ")
}

func describePrivacyReport(privacy *audit.PrivacyReport) string {
	return fmt.Sprintf("epsilon %g at delta %g for each %s, which excludes %d releases without noise",
		privacy.Epsilon, privacy.Delta, privacy.Unit, privacy.UncoveredReleaseCount)
}
