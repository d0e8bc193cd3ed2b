package operator

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
)

// appendSegment pads the log to the end of its last segment, and seals that.
func appendSegment(disk *store.Disk) {
	log := logstore.New(disk)
	var frontier auditlog.Frontier
	for _, entry := range log.ReadEntries(0, auditlog.MaxSize) {
		frontier.Append(entry)
	}
	end := segment.ComputeEnd(frontier.Size)
	log.Append(frontier, slices.Repeat([][]byte{fmt.Appendf(nil, `{"end":%d}`, end)}, int(end-frontier.Size)))
	log.SealSegment(end - segment.EntryCount)
	disk.WriteSynced(new(store.Batch))
}

// createKeyring returns the keyring of a new key, which it puts in the environment.
func createKeyring(t *testing.T) *encryption.Keyring {
	path := filepath.Join(t.TempDir(), "backup.key")
	_, err := encryption.CreateKeyFile(path)
	requireNoError(t, err)
	t.Setenv(encryption.KeyFileVariable, path)
	keyring, err := encryption.LoadKeyring()
	requireNoError(t, err)
	return keyring
}

func listPaths(pattern ...string) []string {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	return paths
}

func flipLastBit(t *testing.T, path string) {
	content := readFile(t, path)
	content[len(content)-1] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func requireRestorable(t *testing.T, saved BackupContents) {
	t.Helper()
	restored := t.TempDir()
	_, backupError := VerifyBackup(t.Context(), saved.Path, false)
	requireNoError(t, errors.Join(backupError, restoreBackup(saved.Path, restored)))
	contents, err := VerifyData(t.Context(), restored, false)
	if err != nil || contents.EntryCount != saved.EntryCount || contents.EntryCount < segment.EntryCount {
		t.Errorf("the restored data has %v with error %v, expected %v", contents, err, saved)
	}
}

func TestIncrementalBackup(t *testing.T) {
	directory, disk := createValidator(t)
	backupDirectory := filepath.Join(t.TempDir(), "backups")
	options := BackupOptions{Keyring: createKeyring(t)}
	writeIncrement := func(expectedCopyCount int) BackupContents {
		t.Helper()
		contents, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, 2, options)
		if paths := listPaths(backupDirectory, "segments", "*"); err != nil || len(paths) != expectedCopyCount {
			t.Fatalf("the backup has segments %q with error %v, expected %d", paths, err, expectedCopyCount)
		}
		return contents
	}
	appendSegment(disk)
	first := writeIncrement(1)
	firstCopy := listPaths(backupDirectory, "segments", "*")[0]
	if isEncrypted, _ := encryption.IsEncrypted(bytes.NewReader(readFile(t, firstCopy))); !isEncrypted {
		t.Error("a segment of the backup is not encrypted")
	}

	// Only a backup that copies the first segment again reads its damage.
	appendSegment(disk)
	requireNoError(t, disk.Close())
	firstSegment := filepath.Join(directory, "data", "segments", segment.FormatName(0))
	flipLastBit(t, firstSegment)
	second := writeIncrement(2)
	fullPath := filepath.Join(t.TempDir(), "full.age")
	requireError(t, writeBackup(t, directory, fullPath, true), segment.FormatName(0))
	flipLastBit(t, firstSegment)
	full, err := WriteBackup(t.Context(), directory, fullPath, options)
	requireNoError(t, err)
	for _, saved := range []BackupContents{first, second, full} {
		requireRestorable(t, saved)
	}

	flipLastBit(t, firstCopy)
	_, err = VerifyBackup(t.Context(), second.Path, false)
	requireError(t, err, segment.FormatName(0))
	if contents, err := RestoreBackup(second.Path, t.TempDir(), false); err != nil || contents.LostSegmentCount != 1 {
		t.Errorf("a restore loses %d segments with error %v, expected 1", contents.LostSegmentCount, err)
	}

	// A new key must open every segment of its backup.
	options.Keyring = createKeyring(t)
	third := writeIncrement(4)
	requireRestorable(t, third)

	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "data")), config.AllowFirstStart(directory)))
	expectedPaths := []string{writeIncrement(4).Path, writeIncrement(4).Path, second.Path, third.Path}
	if paths := listPaths(backupDirectory, "*"+archiveSuffix); !slices.Equal(paths, expectedPaths) {
		t.Errorf("after two backups without a ledger the archives are %q, expected %q", paths, expectedPaths)
	}
}
