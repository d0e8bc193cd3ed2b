package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAgentWithAStandbyOutlastsItsStudies(t *testing.T) {
	for _, test := range []struct {
		hasStandby bool
		lastRound  uint64
		expected   time.Duration
	}{{true, 0, time.Hour}, {true, 5, 0}, {false, 0, 0}} {
		options := Options{Directory: Directory(t.TempDir()), LastRound: test.lastRound}
		if directory := options.Directory.GetStandbyDirectory(); test.hasStandby {
			requireNoError(t, os.Mkdir(directory, 0o700))
			requireNoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), nil, 0o600))
		}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			startedAt := time.Now()
			waitWhileStandbyRuns(ctx, options, slog.New(slog.DiscardHandler))
			if actual := time.Since(startedAt); actual != test.expected {
				t.Errorf("%+v: the agent goes on for %v", test, actual)
			}
		})
	}
}
