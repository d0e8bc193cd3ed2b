package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRollbackIsReportedUntilTheBatchCountIsSaved(t *testing.T) {
	earlier, later := t.TempDir(), t.TempDir()
	for directory, batchCount := range map[string]int{earlier: 1, later: 5} {
		disk, err := Open(directory)
		requireNoError(t, err)
		for range batchCount {
			disk.WriteSynced(new(Batch).Set([]byte("key"), nil))
		}
		requireNoError(t, disk.Close())
	}
	requireNoError(t, os.Rename(filepath.Join(later, batchCountFileName), filepath.Join(earlier, batchCountFileName)))
	for index, expected := range []error{ErrRolledBack, ErrRolledBack, nil} {
		disk, err := Open(earlier)
		requireNoError(t, err)
		if actual := disk.GetRollback(); !errors.Is(actual, expected) {
			t.Errorf("opening %d reports %v, expected %v", index, actual, expected)
		}
		if index == 1 {
			disk.SaveBatchCount()
		}
		requireNoError(t, disk.Close())
	}
}
