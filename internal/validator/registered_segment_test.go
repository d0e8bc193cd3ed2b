package validator_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/store"
)

// The segments join the log only after a peer has proven them, which here is later than the first scrub.
func TestDamagedSegmentIsRepairedAfterTheRecordsAreLost(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.writeUnsealedLog(t)
	consortium.startValidators(t)
	consortium.runRound(t)
	consortium.waitForSegments(t, 0)
	for index := range validatorCount {
		consortium.terminateValidator(t, index)
	}
	dataDirectory := consortium.GetDataDirectory(0)
	flipMiddleBit(t, filepath.Join(dataDirectory, store.SegmentDirectoryName, segment.FormatName(0)))
	for _, name := range []string{"records", "BATCH_COUNT"} {
		requireSuccess(t, os.RemoveAll(filepath.Join(dataDirectory, name)))
	}
	configuration, err := config.Load(filepath.Dir(dataDirectory))
	configuration.LogLevel = slog.LevelDebug
	requireSuccess(t, errors.Join(err, config.Write(filepath.Dir(dataDirectory), configuration)))
	consortium.startValidator(t, 0)
	deadline := time.Now().Add(testTimeout)
	for !strings.Contains(readFile(t, consortium.GetLogPath(0)), "scrub finished") {
		if time.Now().After(deadline) {
			t.Fatal("the first scrub has not finished")
		}
		time.Sleep(store.SyncDelay)
	}
	for index := 1; index < validatorCount; index++ {
		consortium.startValidator(t, index)
	}
	consortium.waitForSegments(t, 0)
}
