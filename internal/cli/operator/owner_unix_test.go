//go:build unix

package operator

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/keyfile/encryption"
)

func TestRootCopiesSegmentsForTheOwnerOfTheBackupDirectory(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can change the owner of a file")
	}
	const owner = 65532
	directory, disk := createValidator(t)
	appendSegment(disk)
	backupDirectory := t.TempDir()
	requireNoError(t, errors.Join(disk.Close(), os.Chown(backupDirectory, owner, owner)))
	options := BackupOptions{Keyring: new(encryption.Keyring)}
	_, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, 1, options)
	requireNoError(t, err)
	copyPath := listPaths(backupDirectory, "segments", "*")[0]
	for _, path := range []string{copyPath, filepath.Dir(copyPath)} {
		var actual syscall.Stat_t
		if err := syscall.Stat(path, &actual); err != nil || actual.Uid != owner {
			t.Errorf("%s has owner %d with error %v, expected %d", path, actual.Uid, err, owner)
		}
	}
}
