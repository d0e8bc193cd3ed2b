package agent

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"tavora.example/fedledger/internal/durable"
)

// The file exists from the check-in of a held update, or of a result that was trained in advance, until that round has
// ended. It has the encrypted content of workstation.Round.StoreCheckIn.

func (directory Directory) getHeldCheckInPath() string {
	return directory.getHeldUpdatePath() + "-check-in"
}

// saveHeldCheckIn fails only if an outdated file stays, because a missing one only matters after a restart.
func (work *participation) saveHeldCheckIn(content []byte) error {
	path := work.Directory.getHeldCheckInPath()
	err := durable.ReplaceFile(path, work.heldKey.newCipher().Seal(nil, nil, content, nil), 0o600)
	if err == nil {
		return nil
	}
	work.logger.Warn("cannot store the check-in", "round", work.record.Round, "error", err)
	return removeIfPresent(path)
}

// storeHeldCheckIn lets a later process submit the update in this round, if that is on the disk. A check-in before the
// due time may wait hours for the roster.
func (work *participation) storeHeldCheckIn() {
	trained := work.advanceResult
	if work.held != nil {
		trained = work.held.trained
	} else if trained == nil || work.round.GetQuery() != nil || work.round.GetPrivacyBudget() != nil ||
		time.Until(work.advance.task.GetDueTime()) <= 0 {
		return
	}
	if err := work.round.StoreCheckIn(trained, work.checkedInCount, work.saveHeldCheckIn); err != nil {
		work.logger.Warn("cannot store the check-in", "round", work.record.Round, "error", err)
	}
}

// restoreHeldCheckIn sets restoredCount if an earlier process has checked in for its update in this round.
func (work *participation) restoreHeldCheckIn() {
	var trained []byte
	switch {
	case work.held != nil:
		trained = work.held.trained
	case work.hasRestoredResult():
		trained = work.advance.trained
	default:
		return
	}
	content, err := os.ReadFile(work.Directory.getHeldCheckInPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		content, err = work.heldKey.newCipher().Open(nil, nil, content, nil)
	}
	if err == nil {
		work.restoredCount, err = work.round.RestoreCheckIn(trained, content, work.saveHeldCheckIn)
	}
	if err != nil {
		work.logger.Warn("cannot restore the check-in", "round", work.record.Round, "error", err)
	}
}

// removeHeldCheckIn only logs an error, because no other round accepts the file.
func (agent *agent) removeHeldCheckIn() {
	if err := removeIfPresent(agent.Directory.getHeldCheckInPath()); err != nil {
		agent.logger.Warn("cannot remove the stored check-in", "error", err)
	}
}
