package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

func (directory Directory) getTrustPath() string    { return directory.joinPath("trust.json") }
func (directory Directory) getConflictPath() string { return directory.joinPath("conflict.json") }

// loadTrust returns the saved trust. A directory without one, such as one of format version 1, has its epochs in its
// last receipt.
func (directory Directory) loadTrust() (trust []byte, lastReceipt *workstation.Receipt, err error) {
	trust, err = os.ReadFile(directory.getTrustPath())
	if !errors.Is(err, fs.ErrNotExist) {
		return trust, nil, err
	}
	firstRound, last, err := directory.findRecordRange()
	if last == nil {
		return nil, nil, err
	}
	for round := last.Round; round >= firstRound; round-- {
		record, err := directory.LoadRecord(round)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		if record != nil && record.Receipt != nil {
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
