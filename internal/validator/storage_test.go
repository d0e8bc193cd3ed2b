package validator_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// addDamagedCompactionInput leaves so many overlapping tables in recordDirectory that Pebble stalls the next flush
// until it has compacted them, and flips a bit in the oldest. No read before that compaction covers their keys.
func addDamagedCompactionInput(t *testing.T, recordDirectory string) {
	const tableCount = 20
	database, err := pebble.Open(recordDirectory, &pebble.Options{
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 10 * tableCount,
	})
	requireSuccess(t, err)
	requireSuccess(t, database.Flush())
	for range tableCount {
		requireSuccess(t, database.Set([]byte("\x00unused"), []byte("value"), pebble.NoSync))
		requireSuccess(t, database.Flush())
	}
	requireSuccess(t, database.Close())
	paths, err := filepath.Glob(filepath.Join(recordDirectory, "*.sst"))
	requireSuccess(t, err)
	path := paths[len(paths)-tableCount]
	content := []byte(readFile(t, path))
	content[0] ^= 1
	requireSuccess(t, os.WriteFile(path, content, 0o600))
}

func TestCorruptionFoundWhileTheRecordsOpenIsRefilled(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.startValidators(t)
	consortium.runRound(t)
	requireSuccess(t, consortium.commands[0].Process.Signal(syscall.SIGTERM))
	requireSuccess(t, consortium.commands[0].Wait())
	addDamagedCompactionInput(t, filepath.Join(consortium.GetDataDirectory(0), "records"))

	consortium.startValidator(t, 0)
	consortium.waitForStatusCode(t, 0, "/api/receipt?round=1&workstation=workstation-0", http.StatusOK)
	log := readFile(t, consortium.GetLogPath(0))
	for _, expected := range []string{"may stay locked", "restarting to refill", "moved corrupt records aside"} {
		if !strings.Contains(log, expected) {
			t.Errorf("the log lacks %q:\n%s", expected, log)
		}
	}
}
