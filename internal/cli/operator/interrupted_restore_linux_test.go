package operator

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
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
	knownissue.ExpectFailure(t, "a repeated restore advises keeping the partial data of a failed one", func() error {
		err := restoreBackup(backupPath, restored)
		if err != nil && !strings.Contains(err.Error(), "keep it with --include-data=false") {
			t.Fatalf("error is %v, expected none or the advice to keep the data", err)
		}
		return err
	})
}
