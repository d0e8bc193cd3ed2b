package operator

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/store"
)

// restoreWithFileSizeLimit limits the whole process, so its test must not be parallel.
func restoreWithFileSizeLimit(t *testing.T, backupPath, directory string, limitBytes uint64) error {
	var previous syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limitBytes, Max: previous.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous)) }()
	return restoreBackup(backupPath, directory)
}

func TestRestoreCanBeRepeatedAfterAFailedWrite(t *testing.T) {
	// The limit also applies to the log of file accesses that 'go test' writes, and must exceed its size.
	const limitBytes = 32 << 20
	directory, disk := createValidator(t)
	disk.WriteBlob("models/large", make([]byte, limitBytes+1))
	backupPath := filepath.Join(t.TempDir(), "backup.zip")
	requireNoError(t, errors.Join(writeBackup(t, directory, backupPath, true), disk.Close()))
	requireNoError(t, restoreBackup(backupPath, t.TempDir()))

	restored := t.TempDir()
	if err := restoreWithFileSizeLimit(t, backupPath, restored, limitBytes); !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("error is %v with limitBytes=%d, expected EFBIG", err, limitBytes)
	}
	dataDirectory := filepath.Join(restored, "data")
	const expected = "holds an unfinished restore"
	_, err := store.Open(dataDirectory)
	requireError(t, err, expected)
	_, err = ExportLog(t.Context(), restored, t.TempDir())
	requireError(t, err, expected)
	_, err = RestoreBackup(backupPath, restored, true)
	requireError(t, err, expected)

	// A file of other data is neither overwritten nor mixed with the backup's.
	for _, name := range []string{"FORMAT", "other"} {
		path := filepath.Join(dataDirectory, name)
		saved, readErr := os.ReadFile(path)
		requireNoError(t, os.WriteFile(path, []byte("5\n"), 0o600))
		requireError(t, restoreBackup(backupPath, restored), path+" is not from this backup")
		if readErr == nil {
			requireNoError(t, os.WriteFile(path, saved, 0o600))
		} else {
			requireNoError(t, os.Remove(path))
		}
	}

	requireNoError(t, restoreBackup(backupPath, restored))
	requireError(t, restoreBackup(backupPath, restored), "is not empty")
	// A restore that is killed after its last file lacks only the removal of its mark.
	requireNoError(t, beginDataRestore(restored, dataDirectory))
	requireNoError(t, restoreBackup(backupPath, restored))
	disk, err = store.Open(dataDirectory)
	requireNoError(t, err)
	if blob, _ := disk.ReadBlob("models/large"); len(blob) != limitBytes+1 {
		t.Errorf("the restored blob has %d bytes, expected %d", len(blob), limitBytes+1)
	}
	requireNoError(t, disk.Close())
}
