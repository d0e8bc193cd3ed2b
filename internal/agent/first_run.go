package agent

// Until a run has finished, only the age of an unfinished one tells how long the trainer needs. This file keeps its
// start across a restart.

import (
	"encoding/json"
	"os"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire/canonical"
	"tavora.example/fedledger/workstation"
)

type firstRun struct {
	Task              uint64 `json:"task"`
	StartedUnixMillis int64  `json:"started_unix_millis"`
}

// trackFirstRun precedes a run in advance, and reports whether a socket trainer has yet to earn a credit. A failure of
// the file only loses the estimate.
func (agent *agent) trackFirstRun(source *workstation.Task) (isFirstRun bool) {
	path := agent.Directory.joinPath("first-run.json")
	if len(agent.Command) > 0 || source.GetQuery() != nil || agent.client.GetLastReceiptRound() != 0 {
		_ = removeIfPresent(path)
		return false
	}
	var stored firstRun
	content, _ := os.ReadFile(path)
	if json.Unmarshal(content, &stored) != nil || stored.Task != source.GetTaskNumber() {
		started := firstRun{source.GetTaskNumber(), time.Now().UnixMilli()}
		_ = durable.ReplaceFile(path, canonical.EncodeJSON(started), 0o600)
		return true
	}
	agent.trainer.accessTimer(func(timer *runTimer) {
		timer.round = stored.Task
		timer.startedAt = time.UnixMilli(stored.StartedUnixMillis)
	})
	return true
}
