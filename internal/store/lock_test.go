//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootCreatesTheLockFileForTheOwnerOfTheRecords(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can change the owner of a file")
	}
	const owner = 65532
	directory := t.TempDir()
	recordDirectory := filepath.Join(directory, recordDirectoryName)
	requireNoError(t, errors.Join(os.Mkdir(recordDirectory, 0o700), os.Chown(recordDirectory, owner, owner)))
	unlock, err := LockRecords(directory)
	requireNoError(t, err)
	unlock()
	var actual syscall.Stat_t
	requireNoError(t, syscall.Stat(filepath.Join(recordDirectory, lockFileName), &actual))
	if actual.Uid != owner {
		t.Errorf("the lock file has owner %d, expected %d", actual.Uid, owner)
	}
}
