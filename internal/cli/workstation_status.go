package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

func newWorkstationStatusCommand() *cobra.Command {
	var directory agent.Directory
	var isJSON, printsMetrics bool
	var maxCount uint64
	var study string
	command := &cobra.Command{
		Use:   "status",
		Short: "Print what became of the latest rounds, whether or not the agent is running",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := directory.LoadConfig(); err != nil {
				return err
			}
			names, err := selectStatusStudies(directory, study)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			var failures []host.TaskFailure
			for _, name := range names {
				studyFailures, err := directory.GetStudyDirectory(name).ListFailingTasks()
				if err != nil {
					return err
				}
				failures = append(failures, studyFailures...)
			}
			switch {
			case printsMetrics:
				writeAgentMetrics(output, failures)
				writeBudgetMetrics(output, directory, names)
				return nil
			case isJSON:
				return writeWorkstationRecords(output, directory, names, maxCount, failures)
			}
			defer writeFailingTasks(output, failures)
			return printWorkstationStudies(output, directory, names, maxCount)
		},
	}
	command.Flags().StringVar(&study, "study", "", "print only this study")
	addWorkstationDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with the receipts")
	command.Flags().BoolVar(&printsMetrics, "metrics", false,
		"print the failing tasks and the privacy budgets in the Prometheus text format")
	command.MarkFlagsMutuallyExclusive("json", "metrics")
	command.Flags().Uint64Var(&maxCount, "last", 20, "print only this many of the latest rounds; 0 for all")
	return command
}

// selectStatusStudies returns study, or else study 0 and all others that the agent has served.
func selectStatusStudies(directory agent.Directory, study string) ([]string, error) {
	names, err := directory.ListStudies()
	names = slices.Insert(names, 0, membership.FoundingStudyName)
	switch {
	case study == "" || err != nil:
		return names, err
	case !slices.Contains(names, study):
		return nil, fmt.Errorf("--study is %q, but the agent of %s has served only %q", study, directory, names)
	}
	return []string{study}, nil
}

// printWorkstationStudies omits study 0 if it has no records and is not the only one.
func printWorkstationStudies(output io.Writer, directory agent.Directory, names []string, maxCount uint64) error {
	for _, name := range names {
		studyDirectory := directory.GetStudyDirectory(name)
		state, err := studyDirectory.LoadStudyState()
		if err != nil {
			return err
		}
		switch {
		case name != membership.FoundingStudyName || state != "":
			fmt.Fprintf(output, "\nStudy %s: %s\n", name, cmp.Or(state, "no validator has answered"))
		case len(names) > 1 && !studyDirectory.HasRecords():
			continue
		}
		budget, err := printWorkstationRecords(output, studyDirectory.IterateRecords(maxCount))
		if err == nil {
			err = printPrivacyBudget(output, directory, name, budget)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeWorkstationRecords writes JSON with one record on each line. It streams, because a year of receipts has 400 MB.
func writeWorkstationRecords(
	output io.Writer, directory agent.Directory, names []string, maxCount uint64, failures []host.TaskFailure,
) error {
	writer, separator := bufio.NewWriter(output), "\n"
	fmt.Fprint(writer, `{"rounds": [`)
	states := map[string]string{}
	budgets := map[string]*workstation.PrivacyBudget{}
	for _, name := range names {
		var recorded *workstation.PrivacyBudget
		for record, err := range directory.GetStudyDirectory(name).IterateRecords(maxCount) {
			if err != nil {
				return err
			}
			removeUnitlessTotal(record.PrivacyBudget)
			recorded = cmp.Or(record.PrivacyBudget, recorded)
			line, err := json.Marshal(record)
			if err != nil {
				return err
			}
			fmt.Fprintf(writer, "%s%s", separator, line)
			separator = ",\n"
		}
		if budget, err := directory.RefreshBudget(name, recorded); err != nil {
			return err
		} else if budget != nil {
			budgets[name] = budget
		}
		if state, err := directory.GetStudyDirectory(name).LoadStudyState(); err != nil {
			return err
		} else if state != "" {
			states[name] = state
		}
	}
	fmt.Fprint(writer, "]")
	if len(states) > 0 {
		encoded, _ := json.Marshal(states) // It has only strings.
		fmt.Fprintf(writer, ",\n\"studies\": %s", encoded)
	}
	if len(budgets) > 0 {
		encoded, _ := json.Marshal(budgets) // Its floats are finite.
		fmt.Fprintf(writer, ",\n\"privacy_budgets\": %s", encoded)
	}
	if len(failures) > 0 {
		encoded, _ := json.Marshal(failures) // They have been decoded from JSON.
		fmt.Fprintf(writer, ",\n\"failing_tasks\": %s", encoded)
	}
	fmt.Fprintln(writer, "}")
	return writer.Flush()
}

// printWorkstationRecords returns the latest budget of records, or nil.
func printWorkstationRecords(
	output io.Writer, records iter.Seq2[*agent.Record, error],
) (budget *workstation.PrivacyBudget, err error) {
	table := newTable(output)
	fmt.Fprintln(table, "round\toutcome\tsamples\tresult\tclipping factor\tweight cap\treason")
	for record, err := range records {
		if err != nil {
			return nil, err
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
	return budget, table.Flush()
}

// removeUnitlessTotal drops the total in the record of an earlier release, which may be a sum over both units. budget
// may be nil.
func removeUnitlessTotal(budget *workstation.PrivacyBudget) {
	if budget != nil && budget.TotalUnit == "" {
		budget.TotalEpsilon = 0
	}
}

func printPrivacyBudget(
	output io.Writer, directory agent.Directory, study string, recorded *workstation.PrivacyBudget,
) error {
	removeUnitlessTotal(recorded)
	budget, err := directory.RefreshBudget(study, recorded)
	if err != nil || budget == nil {
		return err
	}
	fmt.Fprintf(output, "\nPrivacy budget: %s.\n", differential.DescribeEpsilon(budget.SpentEpsilon,
		budget.MaxEpsilon, budget.Delta, differential.Unit(budget.Unit), budget.RemainingRoundCount))
	if budget.TotalEpsilon > budget.SpentEpsilon {
		fmt.Fprintf(output, "With the workstation's other studies, epsilon is %g for each %s.\n",
			budget.TotalEpsilon, budget.TotalUnit)
	}
	return nil
}

func describeRoundResult(result *workstation.Result) string {
	switch {
	case result == nil:
		return "-"
	case result.IsFailed:
		return "failed"
	case result.IsRepeated:
		return "repeated with the reported limits"
	case !result.IsPublished:
		return "aborted"
	case !result.IsModelApplied:
		return "published, model unchanged"
	}
	return fmt.Sprintf("published, %d credited, %d dropped", result.ContributionCount, result.DropoutCount)
}
