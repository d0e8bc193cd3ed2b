package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
)

// RestoredFileName is in a data directory from its restore until the next start, which records that in the store.
const RestoredFileName = "RESTORED"

// MarkRestored records that dataDirectory may be older than what the validator in directory has signed.
func MarkRestored(directory, dataDirectory string) error {
	err := durable.CreateSubdirectory(directory, dataDirectory, 0o700)
	if err != nil {
		return err
	}
	const content = "This data is from a backup. The validator deletes this file when it starts.\n"
	return durable.ReplaceFile(filepath.Join(dataDirectory, RestoredFileName), []byte(content), 0o600)
}

// TakeRestoredMark calls record if MarkRestored is in effect, and then undoes that.
func TakeRestoredMark(dataDirectory string, record func()) error {
	path := filepath.Join(dataDirectory, RestoredFileName)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	record()
	return durable.RemoveFile(path)
}
