package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

const recordVersion = 2

// Outcomes of a round besides those of package workstation.
const (
	// OutcomeTrainerFailed means that the trainer returned no model.
	OutcomeTrainerFailed workstation.Outcome = "trainer_failed"
	// OutcomeAbsent means that the workstation did not try to check in.
	OutcomeAbsent workstation.Outcome = "absent"
)

// Record states what became of one round at this workstation.
type Record struct {
	Version  int    `json:"version"`
	LedgerID string `json:"ledger_id"`
	Round    uint64 `json:"round"`
	// Study is empty for study 0. TaskNumber is 0 if it equals Round, or if the agent has missed the round.
	Study      string `json:"study,omitempty"`
	TaskNumber uint64 `json:"task,omitempty"`
	// OtherRoundCount rounds directly before this one are of other studies.
	OtherRoundCount uint64              `json:"other_round_count,omitempty"`
	Outcome         workstation.Outcome `json:"outcome"`
	Reason          string              `json:"reason,omitempty"`
	// ReportedSampleCount is the latest count that the trainer has reported, in this round or an earlier one.
	ReportedSampleCount uint32               `json:"reported_sample_count,omitempty"`
	UpdatedAt           time.Time            `json:"updated_at,omitzero"`
	Receipt             *workstation.Receipt `json:"receipt,omitempty"`
	// RunDuration is the time that the trainer needs for a task with a training time, or 0 if it is not known to be
	// fixed.
	RunDuration time.Duration `json:"run_duration_ns,omitempty"`
	// WeightCap is the most samples that count in the round's mean. It and Clipping are set once the update is masked.
	WeightCap uint64                `json:"weight_cap,omitempty"`
	Clipping  *workstation.Clipping `json:"clipping,omitempty"`
	// PrivacyBudget includes the round's update. It is nil without differential privacy.
	PrivacyBudget *workstation.PrivacyBudget `json:"privacy_budget,omitempty"`
	// Result is nil until the round has ended and Outcome is final.
	Result *workstation.Result `json:"result,omitempty"`
	// PendingRounds lists the earlier rounds whose records had no Result when this round started.
	PendingRounds []uint64 `json:"pending_rounds,omitempty"`
	// PreviousRound is that of the agent's previous record. It distinguishes a lost record from a missed round.
	PreviousRound uint64 `json:"previous_round,omitempty"`
	// UncheckedRounds holds missed rounds that were not yet checked against the ledger when this record was created.
	UncheckedRounds []RoundInterval `json:"unchecked_rounds,omitempty"`
	// IsMissed marks an unknown outcome that becomes OutcomeAbsent unless the ledger has a credit.
	IsMissed bool `json:"missed,omitempty"`

	// isDamaged marks the stand-in for a record that is not intact.
	isDamaged bool
	// epochsError is the failed read of the file of unreadEpochsDigest. Receipt then lacks its epoch proofs.
	epochsError        error
	unreadEpochsDigest wire.Digest
}

// getTaskNumber returns the number by which the trainer knows the round.
func (record *Record) getTaskNumber() uint64 { return cmp.Or(record.TaskNumber, record.Round) }

// getStudyRoundBefore returns the previous round of the record's study, or 0.
func (record *Record) getStudyRoundBefore() uint64 { return record.Round - record.OtherRoundCount - 1 }

// isInterleaved reports that the ledger has rounds of other studies.
func (record *Record) isInterleaved() bool { return record.Study != "" || record.OtherRoundCount != 0 }

// loadTaskRecord is loadRecord for the last round of a task.
func (directory Directory) loadTaskRecord(number uint64) (*Record, error) {
	rounds, err := directory.listRecordRounds()
	start, _ := slices.BinarySearch(rounds, number)
	for _, round := range slices.Backward(rounds[start:]) {
		if record, err := directory.loadRecord(round, nil); err != nil || record.getTaskNumber() == number {
			return record, err
		}
	}
	return nil, cmp.Or(err, fs.ErrNotExist)
}

func (directory Directory) getRecordPath(round uint64) string {
	return filepath.Join(directory.getRoundsPath(), fmt.Sprintf("%09d.json", round))
}

func (directory Directory) saveRecord(record *Record) error {
	record.UpdatedAt = time.Now().UTC().Truncate(time.Millisecond)
	err := writeRecordFile(directory.getRecordPath(record.Round), *record)
	if err != nil {
		return fmt.Errorf("save the record of round %d: %w", record.Round, err)
	}
	return nil
}

// copyDamagedRecord keeps what remains of a record before the ledger's answer replaces it.
func (directory Directory) copyDamagedRecord(round uint64) error {
	path := directory.getRecordPath(round)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path+".damaged", content, 0o600)
}

// LoadRecord reads the record of a recent round. The error wraps fs.ErrNotExist if there is none. A damaged one has
// an unknown outcome and no result, like one that a restart has interrupted.
func (directory Directory) LoadRecord(round uint64) (*Record, error) {
	return requireEpochs(directory.loadRecord(round, nil))
}

// loadRecord also searches archive, unless that is nil. It accepts a record whose epoch proofs are unreadable.
func (directory Directory) loadRecord(round uint64, archive *archiveReader) (*Record, error) {
	path := directory.getRecordPath(round)
	content, err := os.ReadFile(path)
	if archive != nil && errors.Is(err, fs.ErrNotExist) {
		content, err = archive.readLine(round)
	}
	if err != nil {
		return nil, err
	}
	record, err := decodeRecord(path, content)
	if err != nil || record.Round != round || !record.isIntact(content) {
		return newDamagedRecord(round), nil
	}
	if record.Version > recordVersion {
		return nil, fmt.Errorf("%s has version %d, expected at most %d; use the newer fedledger that wrote it",
			path, record.Version, recordVersion)
	}
	return record, nil
}

// IterateRecords yields a record for each round from the first to the last that the agent saw, oldest first, or only
// the last maxCount of them if that is not 0. It ends after an error. It is safe to call while an agent runs.
func (directory Directory) IterateRecords(maxCount uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		firstRound, last, archive, err := directory.findRecordRange(maxCount)
		if err != nil {
			yield(nil, err)
		}
		if last == nil {
			return
		}
		previousRound := firstRound - 1
		for round := firstRound; round <= last.Round; round++ {
			record, err := directory.loadRecord(round, archive)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				yield(nil, err)
				return
			}
			firstMissing := previousRound + 1
			if record.isInterleaved() {
				// Only the last missing round is known to be the study's. The agent's checks find the earlier ones.
				firstMissing = max(firstMissing, record.getStudyRoundBefore())
			}
			for missing := firstMissing; missing <= record.getStudyRoundBefore(); missing++ {
				standIn := describeMissingRecord(missing, record, archive)
				standIn.LedgerID = last.LedgerID
				standIn.Study = last.Study
				if !yield(standIn, nil) {
					return
				}
			}
			if !yield(record, nil) {
				return
			}
			previousRound = round
		}
	}
}

// describeMissingRecord returns the stand-in for a round without a record. next is the first record after it. If that
// states no PreviousRound, as in earlier releases, only nearby damage suggests a loss.
func describeMissingRecord(round uint64, next *Record, archive *archiveReader) *Record {
	if round <= next.PreviousRound || next.PreviousRound == 0 && (next.isDamaged || archive.mayHaveLost(round)) {
		return newDamagedRecord(round)
	}
	if next.hasUncheckedRound(round) {
		return &Record{
			Version: recordVersion, Round: round, Outcome: workstation.OutcomeUnknown, IsMissed: true,
			Reason: missedRoundReason + ", and has not yet asked the ledger",
		}
	}
	return &Record{Version: recordVersion, Round: round, Outcome: OutcomeAbsent, Reason: missedRoundReason}
}

// HasRecords is true unless the directory is known to have none.
func (directory Directory) HasRecords() bool {
	rounds, err := directory.listRecordRounds()
	return len(rounds) > 0 || err != nil
}

// listRecordRounds returns the rounds that have a record file, in ascending order.
func (directory Directory) listRecordRounds() ([]uint64, error) {
	entries, err := os.ReadDir(directory.getRoundsPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var rounds []uint64
	for _, entry := range entries {
		round, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), ".json"), 10, 64)
		if err == nil && round > 0 && entry.Name() == filepath.Base(directory.getRecordPath(round)) {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return rounds, nil
}

// findRecordRange returns the first round of IterateRecords, and the last record, which is nil if there is none.
// archive is nil if the range is too recent for it.
func (directory Directory) findRecordRange(
	maxCount uint64,
) (firstRound uint64, last *Record, archive *archiveReader, err error) {
	rounds, err := directory.listRecordRounds()
	if len(rounds) == 0 {
		return 0, nil, nil, err
	}
	lastRound := rounds[len(rounds)-1]
	last, err = directory.loadRecord(lastRound, nil)
	if err != nil {
		return 0, nil, nil, err
	}
	if maxCount != 0 && maxCount <= lastRound {
		firstRound = lastRound - maxCount + 1
		if last.isInterleaved() {
			firstRound = min(firstRound, rounds[max(len(rounds)-int(maxCount), 0)])
		}
	}
	oldestRound := rounds[0]
	if firstRound < rounds[max(len(rounds)-keptRecordCount, 0)] {
		archive = &archiveReader{path: directory.getArchivePath(), locations: map[uint64]lineLocation{}}
		oldestRound, err = archive.findFirstRound(oldestRound)
		if err != nil {
			return 0, nil, nil, err
		}
	}
	return max(firstRound, oldestRound), last, archive, nil
}
