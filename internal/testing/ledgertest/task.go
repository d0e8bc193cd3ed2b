package ledgertest

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// IssueTask certifies a task of study 0 with trainingTime, and returns the answer to protocol.GetTask without its time.
func (ledger *Ledger) IssueTask(trainingTime time.Duration) protocol.Response {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	round := ledger.getCurrentRound()
	task := round.opening
	task.Task = task.Domain.Round
	task.Settings.TrainingTime = membership.Duration(trainingTime)
	content := wire.Encode(task)
	index := ledger.appendEntry(auditlog.Task{
		Header: round.makeHeader(auditlog.TypeTask), Task: task.Task, TaskDigest: wire.HashBytes(content),
	})
	return protocol.Response{Task: content, Proof: ledger.proveEntry(index)}
}
