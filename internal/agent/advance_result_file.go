package agent

// The file exists from the end of a run in advance until a round has taken its task, or the task is withdrawn. It has
// the format of the held update, with the task's number as its round. The ledger seals one roster for each number, so a
// stored result cannot reach a second round.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

func (directory Directory) getAdvanceResultPath() string { return directory.joinPath("advance-result") }

// listResultValues returns all that must be unchanged for a later process to use a result of source.
func (agent *agent) listResultValues(source *workstation.Task) []string {
	return append(agent.listStudyValues(source), agent.Command...)
}

// saveAdvanceResult only logs an error, because a later process can train again. A query's answer is not stored, so
// that a restart after a correction of the table computes it again.
func (agent *agent) saveAdvanceResult(source *workstation.Task, trained []byte) {
	if source.GetQuery() != nil {
		return
	}
	result := &heldUpdate{Round: source.GetTaskNumber(), StudyValues: agent.listResultValues(source), trained: trained}
	if err := result.createFile(agent.Directory.getAdvanceResultPath(), agent.heldKey); err != nil {
		agent.logger.Warn("cannot store the result until its round", "task", result.Round, "error", err)
	}
}

// loadAdvanceResult sets agent.storedResult.
func (agent *agent) loadAdvanceResult() {
	content, err := os.ReadFile(agent.Directory.getAdvanceResultPath())
	if err == nil {
		agent.storedResult, _, err = decodeHeldUpdate(content, agent.heldKey)
	}
	if err == nil {
		return
	}
	if !errors.Is(err, fs.ErrNotExist) {
		agent.logger.Warn("cannot load the stored result, so its task is trained again", "error", err)
	}
	agent.removeAdvanceResult()
}

func (agent *agent) isStoredResultOf(source *workstation.Task) bool {
	stored := agent.storedResult
	return stored != nil && stored.Round == source.GetTaskNumber() &&
		slices.Equal(stored.StudyValues, agent.listResultValues(source))
}

func (agent *agent) discardStoredResult() {
	if stored := agent.storedResult; stored != nil {
		agent.storedResult = nil
		agent.removeAdvanceResult()
		agent.trainer.reportOutcome(resultUse{task: stored.Round, withdrawal: workstation.ErrTaskChanged})
	}
}

// removeAdvanceResult only logs an error, because no other task accepts the file.
func (agent *agent) removeAdvanceResult() {
	if err := agent.Directory.removeAdvanceResult(); err != nil {
		agent.logger.Warn("cannot remove the stored result", "error", err)
	}
}

func (directory Directory) removeAdvanceResult() error {
	path := directory.getAdvanceResultPath()
	durable.RemovePartialFiles(string(directory), filepath.Base(path))
	return removeIfPresent(path)
}
