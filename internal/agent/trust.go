package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

func (directory Directory) getTrustPath() string    { return directory.joinPath("trust.json") }
func (directory Directory) getConflictPath() string { return directory.joinPath("conflict.json") }

// loadTrust returns the saved trust. If that is absent, as in format version 1, or damaged, the last receipt has the
// epochs.
func (directory Directory) loadTrust(logger *slog.Logger) (trust []byte, lastReceipt *workstation.Receipt, err error) {
	trust, err = os.ReadFile(directory.getTrustPath())
	if err == nil && !json.Valid(trust) {
		logger.Warn("the file is damaged; continuing from the last receipt", "path", directory.getTrustPath())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return trust, nil, err
	}
	rounds, err := directory.listRecordRounds()
	if err != nil {
		return nil, nil, err
	}
	for _, round := range slices.Backward(rounds) {
		record, err := directory.LoadRecord(round)
		if err != nil {
			return nil, nil, err
		}
		if record.Receipt != nil {
			return nil, record.Receipt, nil
		}
	}
	return nil, nil, nil
}

// saveTrust writes only for the agent that holds the directory's lock, so that a command beside it cannot replace a
// later state with its own.
func (options Options) saveTrust(trust []byte) error {
	if !options.isDirectoryOwner {
		return nil
	}
	return durable.ReplaceFile(options.Directory.getTrustPath(), trust, 0o600)
}

// saveConflict stores the evidence in err, if it has any, and returns err.
func (directory Directory) saveConflict(err error) error {
	conflict, isConflict := errors.AsType[*workstation.ConflictError](err)
	if !isConflict {
		return err
	}
	saveErr := durable.ReplaceFile(directory.getConflictPath(), append(conflict.Evidence, '\n'), 0o600)
	if saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w; give %s and %s to the hospital's operator",
		err, directory.getConflictPath(), directory.getRoundsPath())
}
