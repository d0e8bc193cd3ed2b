package dashboard

import "tavora.example/fedledger/internal/host"

// TaskMetricHelp describes fedledger_task_failing, which `workstation status` also prints.
const TaskMetricHelp = "1 if the latest run of the background task has failed."

func (notices *noticeList) addFailingTasks(observed *observation) {
	for _, failure := range observed.Status.FailingTasks {
		notices.addNotice(severityWarning, "Task failing", "%s: %s. %s",
			failure.FormatTitle(), failure.Cause, failure.Fix)
	}
}

func (sink metricSink) addTaskMetrics(failures []host.TaskFailure) {
	for _, task := range host.GatewayTasks {
		sink.addLabeledGauge("task_failing", TaskMetricHelp, "task", task.Name, convertBool(task.IsFailing(failures)))
	}
}
