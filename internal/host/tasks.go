package host

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Task is background work that no caller waits for, so that its failure would otherwise show only in the log.
type Task struct {
	// Name is the label of a metric.
	Name string
	Fix  string
	// Expiry ends a failure that has not recurred. It is for a task that runs only on demand, and so may never succeed.
	Expiry time.Duration
}

// onDemandExpiry exceeds the default round period, and is less than the delay of the alert FedledgerTaskFailing.
const onDemandExpiry = 15 * time.Minute

// maxRecurrenceInterval covers daily rounds. A failure that recurs within it lasts for twice the interval, so that a
// task that fails in each of its rare runs stays visible between them.
const maxRecurrenceInterval = 25 * time.Hour

// The tasks of a validator or light gateway.
var (
	TaskShareKeyRotation = Task{Name: "share_key_rotation", Fix: "Make keys/ writable for the validator's user. " +
		"Until then, a stolen share key opens the shares of all rounds since its creation."}
	TaskSecretDeletion = Task{Name: "secret_deletion", Fix: "Delete the file that the error names, and restart."}
	TaskReleaseRecord  = Task{Name: "release_record", Fix: "Make the validator directory writable for its user."}
	TaskScrub          = Task{Name: "scrub", Fix: "Check the disk and the permissions of data_directory, and restart."}
	TaskSpool          = Task{Name: "spool", Expiry: onDemandExpiry,
		Fix: "Free disk space in data_directory, or raise the limit on open files."}
	TaskAccept = Task{Name: "accept_connections", Expiry: onDemandExpiry, Fix: "Raise the limit on open files."}

	GatewayTasks = []Task{TaskShareKeyRotation, TaskSecretDeletion, TaskReleaseRecord, TaskScrub, TaskSpool, TaskAccept}
)

// The tasks of an agent.
var (
	TaskHistoryCheck = Task{Name: "history_check", Fix: "Run 'fedledger doctor' at the gateway, and check " +
		"the receipts against a copy of the log with 'fedledger audit receipt'."}
	TaskRecordArchive = Task{Name: "record_archive", Fix: "Check the disk and the permissions of rounds/."}

	AgentTasks = []Task{TaskHistoryCheck, TaskRecordArchive}
)

// TaskFailure describes a task whose latest run has failed.
type TaskFailure struct {
	Task  string `json:"task"`
	Cause string `json:"cause"`
	Fix   string `json:"fix"`
	// Since is the time of the first of the consecutive failures in this process.
	Since time.Time `json:"since"`
}

// TaskMonitor holds the failing tasks of one process. It is safe for concurrent use, and a nil one records nothing.
type TaskMonitor struct {
	getTime  func() time.Time
	mutex    sync.Mutex
	failures map[string]recordedFailure
}

type recordedFailure struct {
	TaskFailure
	lastAt time.Time
	// expiry follows lastAt. It is 0 if only a success ends the failure.
	expiry time.Duration
}

// NewTaskMonitor takes a clock that is safe for concurrent use.
func NewTaskMonitor(getTime func() time.Time) *TaskMonitor {
	return &TaskMonitor{getTime: getTime, failures: map[string]recordedFailure{}}
}

// RecordResult takes the result of one run of task, which is nil for a success.
func (monitor *TaskMonitor) RecordResult(task Task, err error) {
	if monitor == nil {
		return
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if err == nil {
		delete(monitor.failures, task.Name)
		return
	}
	now := monitor.getTime()
	failure, isFailing := monitor.failures[task.Name]
	switch interval := now.Sub(failure.lastAt); {
	case !isFailing || failure.isExpired(now) && interval > maxRecurrenceInterval:
		failure.TaskFailure = TaskFailure{Task: task.Name, Fix: task.Fix, Since: now}
		failure.expiry = task.Expiry
	case failure.isExpired(now):
		failure.expiry = 2 * interval
	}
	failure.Cause, failure.lastAt = err.Error(), now
	monitor.failures[task.Name] = failure
}

func (failure recordedFailure) isExpired(now time.Time) bool {
	return failure.expiry > 0 && now.Sub(failure.lastAt) > failure.expiry
}

// ListFailures returns the failing tasks by name.
func (monitor *TaskMonitor) ListFailures() (failures []TaskFailure) {
	if monitor == nil {
		return nil
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(monitor.failures)) {
		if failure := monitor.failures[name]; !failure.isExpired(monitor.getTime()) {
			failures = append(failures, failure.TaskFailure)
		}
	}
	return failures
}

// FormatTitle returns the name of the task as words.
func (failure TaskFailure) FormatTitle() string { return strings.ReplaceAll(failure.Task, "_", " ") }

// IsFailing reports whether failures lists task.
func (task Task) IsFailing(failures []TaskFailure) bool {
	return slices.ContainsFunc(failures, func(failure TaskFailure) bool { return failure.Task == task.Name })
}
