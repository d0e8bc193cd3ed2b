package operator

import (
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/durable"
)

func TestIncrementalBackupDeletesTheCopiesThatNoArchiveNeeds(t *testing.T) {
	const keptCount = 2
	directory, disk := createValidator(t)
	replaceWithAdapterModel(t, directory, disk, 4<<20)
	requireNoError(t, disk.Close())
	backupDirectory := t.TempDir()
	options := BackupOptions{Keyring: createKeyring(t), AllowsMissingArtifacts: true}
	requireCopiesAfterBackup := func(expectedCount int) {
		t.Helper()
		_, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, keptCount, options)
		requireNoError(t, err)
		// Each copy has a checksum file.
		if paths := listPaths(backupDirectory, "segments", "*kept-*"); len(paths) != 2*expectedCount {
			t.Fatalf("the backups share %q, expected %d copies", paths, expectedCount)
		}
	}
	requireCopiesAfterBackup(1)
	requireNoError(t, os.Remove(listPaths(directory, "data", "blobs", "kept-*")[0]))
	requireCopiesAfterBackup(1)

	// An archive of an earlier release has no list, and may need any copy.
	earlierPath := filepath.Join(backupDirectory, "other"+archiveSuffix)
	requireNoError(t, os.WriteFile(earlierPath, nil, 0o600))
	requireCopiesAfterBackup(1)
	requireNoError(t, os.Remove(earlierPath))

	// So may a backup that is still running.
	unlock, err := durable.LockDirectory(backupDirectory, durable.SharedLock)
	requireNoError(t, err)
	requireCopiesAfterBackup(1)
	unlock()
	requireCopiesAfterBackup(0)
}
