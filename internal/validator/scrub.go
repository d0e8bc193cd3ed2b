package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// scrubPauseFactor is the ratio of each pause to the step before it, so a scrub uses a tenth of one core at most.
const scrubPauseFactor = 9

// quarantinePollInterval is less than the time in which a refill fetches one segment.
const quarantinePollInterval = 200 * time.Millisecond

// readRetryDelay outlasts a brief outage of the disk, such as the failover of a storage path.
const readRetryDelay = time.Minute

// scrubber reads the whole data directory in the background, and has the node refill what is damaged. It reads through
// a store.View, which bypasses the running store's caches and includes the files that only a restart would read.
type scrubber struct {
	loop          *eventLoop
	core          *node.Node
	disk          *store.Disk
	dataDirectory string
	logger        *slog.Logger
	tasks         *host.TaskMonitor
	openView      func() (*store.View, error)
	// checkedSegments holds the sorted starts of the segments that have been read since the latest scrub began.
	checkedSegments []int64
}

// scrubPeriodically scrubs at once, and again interval after the end of each scrub, until the loop stops.
func (scrubber *scrubber) scrubPeriodically(interval time.Duration) {
	scrubber.loop.runGuarded(scrubber.freeQuarantinedSpace)
	for ctx := scrubber.loop.ctx; ctx.Err() == nil; scrubber.checkNewSegments(ctx, interval) {
		switch err := scrubber.scrubOnce(ctx); {
		case errors.Is(err, store.ErrCorrupt):
			scrubber.disk.ReportCorruption(err)
		case errors.Is(err, store.ErrRolledBack):
			// The files lack what this process has synced, so later writes to them would be lost as well.
			scrubber.disk.ReportCorruption(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
		case err != nil && ctx.Err() == nil:
			scrubber.logger.Error("cannot scrub the data directory", "error", err)
			scrubber.tasks.RecordResult(host.TaskScrub, err)
		case err == nil:
			scrubber.tasks.RecordResult(host.TaskScrub, nil)
		}
	}
}

// checkNewSegments reads each segment that joins the log within duration. After a loss of the records, the existing
// files join it unread, once a peer has proven their indexes.
func (scrubber *scrubber) checkNewSegments(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, time.Second) {
		starts := scrubber.core.GetLog().ListSegments()
		for _, start := range starts {
			if _, isChecked := slices.BinarySearch(scrubber.checkedSegments, start); !isChecked && ctx.Err() == nil {
				startedAt := time.Now()
				scrubber.core.RepairSegment(start)
				sleepUnlessDone(ctx, scrubPauseFactor*time.Since(startedAt))
			}
		}
		scrubber.checkedSegments = starts
	}
}

func (scrubber *scrubber) scrubOnce(ctx context.Context) error {
	scrubber.waitForMigration(ctx)
	stepStartedAt := time.Now()
	yield := func() error {
		sleepUnlessDone(ctx, scrubPauseFactor*time.Since(stepStartedAt))
		stepStartedAt = time.Now()
		return ctx.Err()
	}
	err := scrubber.repeatAfterReadError(ctx, func() error {
		stepStartedAt = time.Now() // The delay before a repetition is no step.
		return scrubber.scrubView(yield)
	})
	if err != nil {
		return err
	}
	scrubber.checkedSegments = scrubber.core.GetLog().ListSegments()
	for _, start := range scrubber.checkedSegments {
		scrubber.core.RepairSegment(start)
		err := yield()
		if err != nil {
			return err
		}
	}
	scrubber.logger.Debug("scrub finished", "log_size", scrubber.core.GetLog().GetSize())
	return nil
}

// repeatAfterReadError returns store.ErrCorrupt if scrub fails with EIO in the same file of the records before and
// after readRetryDelay. An unreadable sector there would otherwise end every scrub, and never be replaced.
func (scrubber *scrubber) repeatAfterReadError(ctx context.Context, scrub func() error) error {
	err := scrub()
	path := store.FindUnreadableRecordFile(scrubber.dataDirectory, err)
	if path == "" {
		return err
	}
	scrubber.logger.Warn("cannot read the records; the scrub will be repeated", "delay", readRetryDelay, "error", err)
	sleepUnlessDone(ctx, readRetryDelay)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err = scrub()
	if store.FindUnreadableRecordFile(scrubber.dataDirectory, err) == path {
		return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return err
}

// freeQuarantinedSpace deletes the log's entries from corrupt records while the refill replaces them. Records that were
// not yet migrated hold the whole log, for which the disk may have no room twice.
func (scrubber *scrubber) freeQuarantinedSpace() {
	if names, _ := fs.Glob(os.DirFS(scrubber.dataDirectory), store.QuarantinePrefix+"*"); len(names) == 0 {
		return
	}
	ctx := scrubber.loop.ctx
	log := scrubber.core.GetLog()
	for checkedSize := int64(0); ctx.Err() == nil; sleepUnlessDone(ctx, quarantinePollInterval) {
		size := log.GetCompleteSize()
		if size >= checkedSize+segment.EntryCount || size > checkedSize && log.CountMissing() > 0 {
			checkedSize = size
			isReplaced := log.NewReplacementCheck()
			store.DeleteReplacedTables(scrubber.dataDirectory, func(key, value []byte) bool {
				return ctx.Err() == nil && isReplaced(key, value)
			})
		}
	}
}

// waitForMigration waits while old entries move to segments. A view would keep the space of their records in use.
func (scrubber *scrubber) waitForMigration(ctx context.Context) {
	for log := scrubber.core.GetLog(); ctx.Err() == nil; sleepUnlessDone(ctx, time.Second) {
		if _, isPending := log.FindUnsealed(log.GetSize() - segment.EntryCount); !isPending {
			return
		}
	}
}

func (scrubber *scrubber) openCurrentView() (*store.View, error) {
	scrubber.disk.SaveBatchCount()
	return store.OpenView(scrubber.dataDirectory)
}

func (scrubber *scrubber) scrubView(yield func() error) error {
	view, err := scrubber.openView()
	if err != nil {
		return err
	}
	defer view.Close()
	report, err := integrity.Check(view, yield)
	if err != nil {
		return err
	}
	// The running store checks each finding again, because the node may have replaced the data since the view opened.
	for _, start := range report.DamagedStepStarts {
		if count := scrubber.core.GetLog().DiscardDamaged(start, start+integrity.StepEntryCount); count > 0 {
			scrubber.logger.Warn("log entries are damaged; fetching them from peers", "count", count, "start", start)
		}
	}
	for _, start := range report.DamagedSegmentStarts {
		scrubber.core.RepairSegment(start)
	}
	for _, name := range report.DamagedBlobs {
		if _, isIntact := scrubber.disk.ReadBlob(name); !isIntact {
			scrubber.logger.Warn("deleted a blob that fails its checksum", "name", name)
		}
	}
	scrubber.loop.post(classClient, scrubber.core.RefetchLostArtifacts)
	return nil
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
