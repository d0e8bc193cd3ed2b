package config

import (
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
)

// firstStartFileName is in a validator directory from the creation of its key until its first block, and in no backup.
// It tells a validator that has never run from one that has lost its data. The loss of this file is the safe case.
const firstStartFileName = "first-start"

// AllowFirstStart lets the validator in directory begin the ledger from the genesis file.
func AllowFirstStart(directory string) error {
	const content = "This validator has executed no block yet. It deletes this file after the first. Do not copy it.\n"
	return durable.ReplaceFile(filepath.Join(directory, firstStartFileName), []byte(content), 0o644)
}

// IsFirstStartAllowed reports whether AllowFirstStart is in effect.
func IsFirstStartAllowed(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, firstStartFileName))
	return err == nil
}

// ForbidFirstStart undoes AllowFirstStart.
func ForbidFirstStart(directory string) error {
	return durable.RemoveFile(filepath.Join(directory, firstStartFileName))
}
