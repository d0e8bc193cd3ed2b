package cli

import (
	"fmt"
	"io"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/validator/dashboard"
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
