package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/workstation"
)

func newWorkstationStatusCommand() *cobra.Command {
	var directory agent.Directory
	var isJSON, printsMetrics bool
	var maxCount uint64
	command := &cobra.Command{
		Use:   "status",
		Short: "Print what became of the latest rounds, whether or not the agent is running",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := directory.LoadConfig(); err != nil {
				return err
			}
			failures, err := directory.ListFailingTasks()
			if err != nil {
				return err
			}
			if printsMetrics {
				writeAgentMetrics(command.OutOrStdout(), failures)
				return nil
			}
			records := directory.IterateRecords(maxCount)
			if isJSON {
				return writeWorkstationRecords(command.OutOrStdout(), records, failures)
			}
			defer writeFailingTasks(command.OutOrStdout(), failures)
			return printWorkstationRecords(command.OutOrStdout(), records)
		},
	}
	addWorkstationDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with the receipts")
	command.Flags().BoolVar(&printsMetrics, "metrics", false, "print the failing tasks in the Prometheus text format")
	command.MarkFlagsMutuallyExclusive("json", "metrics")
	command.Flags().Uint64Var(&maxCount, "last", 20, "print only this many of the latest rounds; 0 for all")
	return command
}

// writeWorkstationRecords writes JSON with one record on each line. It streams, because a year of receipts has 400 MB.
func writeWorkstationRecords(
	output io.Writer, records iter.Seq2[*agent.Record, error], failures []host.TaskFailure,
) error {
	writer, separator := bufio.NewWriter(output), "\n"
	fmt.Fprint(writer, `{"rounds": [`)
	for record, err := range records {
		if err != nil {
			return err
		}
		line, err := json.Marshal(record)
		if err != nil {
			return err
		}
		fmt.Fprintf(writer, "%s%s", separator, line)
		separator = ",\n"
	}
	fmt.Fprint(writer, "]")
	if len(failures) > 0 {
		encoded, _ := json.Marshal(failures) // They have been decoded from JSON.
		fmt.Fprintf(writer, ",\n\"failing_tasks\": %s", encoded)
	}
	fmt.Fprintln(writer, "}")
	return writer.Flush()
}

func printWorkstationRecords(output io.Writer, records iter.Seq2[*agent.Record, error]) error {
	table := newTable(output)
	var budget *workstation.PrivacyBudget
	fmt.Fprintln(table, "round\toutcome\tsamples\tresult\tclipping factor\tweight cap\treason")
	for record, err := range records {
		if err != nil {
			return err
		}
		var sampleCount uint32
		if record.Receipt != nil {
			sampleCount = record.Receipt.SampleCount
		}
		budget = cmp.Or(record.PrivacyBudget, budget)
		factor := "-"
		if record.Clipping != nil {
			factor = fmt.Sprintf("%.3g", record.Clipping.Factor)
		}
		weightCap := "-"
		if record.WeightCap != 0 {
			weightCap = fmt.Sprint(record.WeightCap)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\t%s\t%s\n",
			record.Round, record.Outcome, sampleCount, describeRoundResult(record.Result), factor,
			weightCap, record.Reason)
	}
	if budget != nil {
		fmt.Fprintf(table, "\nPrivacy budget: %s.\n", differential.DescribeEpsilon(budget.SpentEpsilon,
			budget.MaxEpsilon, budget.Delta, differential.Unit(budget.Unit), budget.RemainingRoundCount))
	}
	return table.Flush()
}

func describeRoundResult(result *workstation.Result) string {
	switch {
	case result == nil:
		return "-"
	case result.IsFailed:
		return "failed"
	case result.IsRepeated:
		return "repeated with larger limits"
	case !result.IsPublished:
		return "aborted"
	case !result.IsModelApplied:
		return "published, model unchanged"
	}
	return fmt.Sprintf("published, %d credited, %d dropped", result.ContributionCount, result.DropoutCount)
}
