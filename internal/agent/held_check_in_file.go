package agent

import (
	"errors"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/durable"
)

// The file exists from the check-in of a held update until that round has ended. It has the encrypted content of
// workstation.Round.StoreCheckIn.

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
	work.logger.Warn("cannot store the check-in of the repetition", "round", work.record.Round, "error", err)
	return removeIfPresent(path)
}

// storeHeldCheckIn lets a later process submit the held update in this round.
func (work *participation) storeHeldCheckIn() {
	if err := work.round.StoreCheckIn(work.held.trained, work.checkedInCount, work.saveHeldCheckIn); err != nil {
		work.logger.Warn("cannot store the check-in of the repetition", "round", work.record.Round, "error", err)
	}
}

// restoreHeldCheckIn sets restoredCount if an earlier process has checked in for the held update in this round.
func (work *participation) restoreHeldCheckIn() {
	if work.held == nil {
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
		work.restoredCount, err = work.round.RestoreCheckIn(work.held.trained, content, work.saveHeldCheckIn)
	}
	if err != nil {
		work.logger.Warn("cannot restore the check-in of the repetition", "round", work.record.Round, "error", err)
	}
}

// removeHeldCheckIn only logs an error, because no other round accepts the file.
func (agent *agent) removeHeldCheckIn() {
	if err := removeIfPresent(agent.Directory.getHeldCheckInPath()); err != nil {
		agent.logger.Warn("cannot remove the stored check-in", "error", err)
	}
}
