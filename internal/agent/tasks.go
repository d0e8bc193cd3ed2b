package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/host"
)

// taskFile mirrors the agent's failing tasks to tasks.json, because `workstation status` reads only files.
type taskFile struct {
	mutex   sync.Mutex
	monitor *host.TaskMonitor
	saved   []host.TaskFailure
}

func (directory Directory) getTasksPath() string { return directory.joinPath("tasks.json") }

// ListFailingTasks returns those of the running agent, or else those that it had at its exit.
func (directory Directory) ListFailingTasks() (failures []host.TaskFailure, err error) {
	content, err := os.ReadFile(directory.getTasksPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &failures)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, which the agent's next start replaces: %w", directory.getTasksPath(), err)
	}
	return failures, nil
}

// recordTaskResult logs each failure, and writes the file at each change. The first call replaces an earlier file.
func (agent *agent) recordTaskResult(task host.Task, result error) {
	tasks := &agent.tasks
	tasks.mutex.Lock()
	defer tasks.mutex.Unlock()
	if result != nil {
		agent.logger.Warn("a background task has failed", "task", task.Name, "error", result, "fix", task.Fix)
	}
	isFirstResult := tasks.monitor == nil
	if isFirstResult {
		tasks.monitor = host.NewTaskMonitor(time.Now)
	}
	tasks.monitor.RecordResult(task, result)
	failures := tasks.monitor.ListFailures()
	if !isFirstResult && slices.Equal(failures, tasks.saved) {
		return
	}
	var err error
	if path := agent.Directory.getTasksPath(); len(failures) == 0 {
		err = os.Remove(path)
	} else {
		content, _ := json.Marshal(failures) // It has only strings and current times.
		err = durable.ReplaceFile(path, content, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		agent.logger.Warn("cannot record the failing tasks", "error", err)
		return
	}
	tasks.saved = failures
}

// recordHistoryCheck follows each opening, and the start.
func (agent *agent) recordHistoryCheck() {
	var err error
	if round := agent.client.GetUnverifiedRound(); round != 0 {
		err = fmt.Errorf("history unverified since round %d: no reachable gateway proves that the log still holds "+
			"the receipts", round)
	}
	agent.recordTaskResult(host.TaskHistoryCheck, err)
}
