package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// scrubPauseFactor is the ratio of each pause to the step before it, so a scrub uses a tenth of one core at most.
const scrubPauseFactor = 9

// scrubber reads the whole data directory in the background, and has the node refill what is damaged. It reads through
// a store.View, which bypasses the running store's caches and includes the files that only a restart would read.
type scrubber struct {
	loop          *eventLoop
	core          *node.Node
	disk          *store.Disk
	dataDirectory string
	logger        *slog.Logger
}

// scrubPeriodically scrubs at once, and again interval after the end of each scrub, until the loop stops.
func (scrubber *scrubber) scrubPeriodically(interval time.Duration) {
	for ctx := scrubber.loop.ctx; ctx.Err() == nil; sleepUnlessDone(ctx, interval) {
		switch err := scrubber.scrubOnce(ctx); {
		case errors.Is(err, store.ErrCorrupt):
			scrubber.disk.ReportCorruption(err)
		case errors.Is(err, store.ErrRolledBack):
			// The files lack what this process has synced, so later writes to them would be lost as well.
			scrubber.disk.ReportCorruption(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
		case err != nil && ctx.Err() == nil:
			scrubber.logger.Error("cannot scrub the data directory", "error", err)
		}
	}
}

func (scrubber *scrubber) scrubOnce(ctx context.Context) error {
	scrubber.disk.SaveBatchCount()
	view, err := store.OpenView(scrubber.dataDirectory)
	if err != nil {
		return err
	}
	defer view.Close()
	stepStartedAt := time.Now()
	report, err := integrity.Check(view, func() error {
		sleepUnlessDone(ctx, scrubPauseFactor*time.Since(stepStartedAt))
		stepStartedAt = time.Now()
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	// The running store checks each finding again, because the node may have replaced the data since the view opened.
	for _, start := range report.DamagedStepStarts {
		if count := scrubber.core.GetLog().DiscardDamaged(start, start+integrity.StepEntryCount); count > 0 {
			scrubber.logger.Warn("log entries are damaged; fetching them from peers", "count", count, "start", start)
		}
	}
	for _, name := range report.DamagedBlobs {
		if _, isIntact := scrubber.disk.ReadBlob(name); !isIntact {
			scrubber.logger.Warn("deleted a blob that fails its checksum", "name", name)
		}
	}
	scrubber.loop.post(classClient, scrubber.core.RefetchLostArtifacts)
	scrubber.logger.Debug("scrub finished", "log_size", report.LogSize)
	return nil
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
