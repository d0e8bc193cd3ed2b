package validator

import (
	"errors"
	"fmt"
	"log/slog"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// openStore opens the store in dataDirectory. It moves corrupt records aside, so that the validator refills an empty
// store from its peers, as after the loss of its disk.
func openStore(dataDirectory string, logger *slog.Logger) (*store.Disk, error) {
	disk, cause := store.Open(dataDirectory)
	if cause == nil {
		if rollback := disk.GetRollback(); rollback != nil {
			logger.Warn("the records are in an earlier state; catching up from peers", "cause", rollback)
		}
		cause = integrity.CheckEpochs(disk)
		if cause == nil {
			return disk, nil
		}
		if err := disk.Close(); err != nil {
			return nil, err
		}
	}
	if !errors.Is(cause, store.ErrCorrupt) {
		return nil, cause
	}
	quarantinePath, err := store.Quarantine(dataDirectory)
	if err != nil && errors.Is(cause, store.ErrMayStayLocked) {
		return nil, cause
	}
	if err != nil {
		// The result does not wrap cause, because a restart would fail in the same way.
		return nil, fmt.Errorf("%s; move the records aside: %w", cause.Error(), err)
	}
	logger.Warn("moved corrupt records aside; refilling from peers", "cause", cause, "directory", quarantinePath)
	return store.Open(dataDirectory)
}

// recordDataLoss tells the ledger if disk is from a backup or was rolled back. It runs on the event loop, which
// handles a storage failure.
func recordDataLoss(disk *store.Disk, dataDirectory string) error {
	setRestored := func() { ledger.SetRestored(disk, true) }
	if disk.GetRollback() != nil {
		setRestored()
		disk.SaveBatchCount()
	}
	return config.TakeRestoredMark(dataDirectory, setRestored)
}
