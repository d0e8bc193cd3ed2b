// Package integrity finds what is damaged or missing in a validator's data directory. The validator's scrub, the
// doctor and the backup command share it.
package integrity

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// StepEntryCount is the number of log entries that Check reads between two calls of yield.
const StepEntryCount = 4096

// Report describes a store whose records are readable.
type Report struct {
	// Snapshot is that of the round from which the validator would start. It is nil in an empty store.
	Snapshot *round.Snapshot
	// LogSize counts all entries, and MissingEntryCount those in known gaps.
	LogSize, MissingEntryCount int64
	// DamagedEntryCount counts the entries that the validator takes to be stored, but are not intact.
	DamagedEntryCount int
	// DamagedStepStarts holds the first index of each run of StepEntryCount entries with a damaged one.
	DamagedStepStarts []int64
	// DamagedSegmentStarts holds the first index of each segment that is absent or is known to be damaged.
	DamagedSegmentStarts []int64
	// UnreadSegmentCount counts the segments that exist, but were not read.
	UnreadSegmentCount int
	// DamagedBlobs names the blobs that fail their checksums.
	DamagedBlobs []string
	// MissingArtifacts lists the retained models and aggregates that have no intact blob.
	MissingArtifacts []wire.Digest
}

// Check reads all records and blobs of view, and the latest segment. Of the other segments it checks only that they
// exist, so that its time does not grow with the log. It calls yield after each step, and stops at its first error.
// Records that cannot be repaired in place give store.ErrCorrupt or store.ErrRolledBack.
func Check(view *store.View, yield func() error) (_ *Report, err error) {
	defer store.RecoverFailure(&err)
	if err := view.VerifyBatches(); err != nil {
		return nil, err
	}
	if err := CheckEpochs(view); err != nil {
		return nil, err
	}
	report := &Report{}
	report.Snapshot, err = node.ReadSnapshot(view)
	if err != nil {
		return nil, err
	}
	if err := report.checkBlobs(view, yield); err != nil {
		return nil, err
	}
	if err := view.VerifyTables(yield); err != nil {
		return nil, err
	}
	if err := report.checkLog(view, yield); err != nil {
		return nil, err
	}
	return report, nil
}

// CheckEpochs returns store.ErrCorrupt if the proof of an epoch is missing. Batch markers do not reveal records that
// format version 1 has lost.
func CheckEpochs(records store.Store) (err error) {
	defer store.RecoverFailure(&err)
	provenEpoch := uint64(membership.FirstEpoch)
	for _, proof := range checkpoint.New(checkpoint.Config{Store: records}).ListEpochs(0) {
		_, text, _ := proof.VerifyInclusion() // An invalid proof has no text, which ParseHead refuses.
		if head, err := auditlog.ParseHead(text); err != nil || head.Epoch != provenEpoch {
			return newMissingEpochError(provenEpoch + 1)
		}
		provenEpoch++
	}
	snapshot, err := node.ReadSnapshot(records)
	if snapshot != nil && snapshot.Certifier.Epoch > provenEpoch {
		return newMissingEpochError(provenEpoch + 1)
	}
	return err
}

func newMissingEpochError(epoch uint64) error {
	return fmt.Errorf("%w: the proof of epoch %d is missing", store.ErrCorrupt, epoch)
}

func (report *Report) checkLog(view *store.View, yield func() error) error {
	log := logstore.New(view)
	report.LogSize = log.GetSize()
	report.MissingEntryCount = log.CountMissing()
	report.checkSegments(log, view.ListSegments())
	for start := int64(0); start < report.LogSize; start += StepEntryCount {
		if log.IsSealed(start) {
			continue
		}
		if damaged := log.FindDamaged(start, start+StepEntryCount); len(damaged) > 0 {
			report.DamagedEntryCount += len(damaged)
			report.DamagedStepStarts = append(report.DamagedStepStarts, start)
		}
		if err := yield(); err != nil {
			return err
		}
	}
	text, size := checkpoint.New(checkpoint.Config{Store: view}).GetLatest()
	if size == 0 || report.DamagedEntryCount > 0 || report.MissingEntryCount > 0 {
		return nil
	}
	head, err := auditlog.ParseHead(text)
	if err != nil {
		return err
	}
	return log.VerifyRoot(head)
}

func (report *Report) checkSegments(log *logstore.Log, fileNames []string) {
	starts := log.ListSegments()
	for position, start := range starts {
		_, isPresent := slices.BinarySearch(fileNames, segment.FormatName(start))
		switch {
		case isPresent && position < len(starts)-1:
			report.UnreadSegmentCount++
		case log.VerifySegment(start) != nil:
			report.DamagedEntryCount += segment.EntryCount
			report.DamagedSegmentStarts = append(report.DamagedSegmentStarts, start)
		}
	}
}

func (report *Report) checkBlobs(view *store.View, yield func() error) error {
	for _, name := range view.ListAllBlobs() {
		isDamaged, err := view.VerifyBlob(name)
		if err != nil {
			return err
		}
		if isDamaged {
			report.DamagedBlobs = append(report.DamagedBlobs, name)
		}
		if err := yield(); err != nil {
			return err
		}
	}
	if report.Snapshot != nil {
		state, _ := round.Open(report.Snapshot)
		cache := artifact.NewCache(nil, view)
		for _, digest := range state.ListArtifacts() {
			if !cache.Has(digest) && !slices.Contains(report.MissingArtifacts, digest) {
				report.MissingArtifacts = append(report.MissingArtifacts, digest)
			}
		}
	}
	return nil
}
