package cli

import (
	"fmt"
	"io"
	"time"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/validator/dashboard"
	"tavora.example/fedledger/workstation"
)

func writeFailingTasks(output io.Writer, failures []host.TaskFailure) {
	for _, failure := range failures {
		fmt.Fprintf(output, "failing task\t%s, since %s: %s. %s\n",
			failure.FormatTitle(), failure.Since.UTC().Format(time.RFC3339), failure.Cause, failure.Fix)
	}
}

// writeAgentMetrics writes the Prometheus text format. The metric must not pass through the gateway, which may be the
// one that withholds a proof.
func writeAgentMetrics(output io.Writer, failures []host.TaskFailure) {
	const name = "fedledger_task_failing"
	fmt.Fprintf(output, "# HELP %s %s\n# TYPE %s gauge\n", name, dashboard.TaskMetricHelp, name)
	for _, task := range host.AgentTasks {
		value := 0
		if task.IsFailing(failures) {
			value = 1
		}
		fmt.Fprintf(output, "%s{task=%q} %d\n", name, task.Name, value)
	}
}

// writeBudgetMetrics states what only the workstation knows: max_epsilon, and the costs that the ledger lacks.
func writeBudgetMetrics(output io.Writer, directory agent.Directory, studies []string) {
	writeGauge := func(name, help string, getValue func(*workstation.PrivacyBudget) uint64) {
		fmt.Fprintf(output, "# HELP %s %s\n# TYPE %s gauge\n", name, help, name)
		for _, study := range studies {
			if budget := directory.GetStudyDirectory(study).FindTaskBudget(); budget != nil {
				fmt.Fprintf(output, "%s{study=%q} %d\n", name, study, getValue(budget))
			}
		}
	}
	writeGauge("fedledger_workstation_remaining_rounds", "Rounds that fit this workstation's own privacy budget.",
		func(budget *workstation.PrivacyBudget) uint64 { return budget.RemainingRoundCount })
	writeGauge("fedledger_workstation_study_rounds", "Rounds that the ledger's budget and the terms leave the study.",
		func(budget *workstation.PrivacyBudget) uint64 { return budget.StudyRoundCount })
}
