package audit

import (
	"context"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// Report summarizes a valid log.
type Report struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// Epoch is that of the validators that signed the checkpoint.
	Epoch               uint64 `json:"epoch"`
	PublishedRoundCount int64  `json:"published_rounds"`
	AbortedRoundCount   int64  `json:"aborted_rounds"`
	FailedRoundCount    int64  `json:"failed_rounds"`
	// ContributionCount includes those of a round in progress.
	ContributionCount int64 `json:"contributions"`
	// SkippedRoundCount counts the published rounds whose aggregate failed the norm test.
	SkippedRoundCount   int64 `json:"skipped_rounds"`
	GuiltyVerdictCount  int64 `json:"guilty_verdicts"`
	OverdueVerdictCount int64 `json:"overdue_verdicts"`
	// WitnessedEntryCount is the length of the prefix whose cosignatures satisfy the witness policy, if there is one.
	WitnessedEntryCount int64 `json:"witnessed_entries"`
	// Privacy is that of the study "default". It is nil if no round of it had differential privacy.
	Privacy *PrivacyReport `json:"privacy,omitempty"`
	// Studies lists the other studies and the queries, in order of creation.
	Studies []StudyReport `json:"studies,omitempty"`
	// Warning is empty unless some files repeat entries of the log, as after an interrupted Compress.
	Warning string `json:"warning,omitempty"`
}

// StudyReport summarizes one study.
type StudyReport struct {
	Name string `json:"name"`
	// ReleaseCount counts the published and the failed rounds, and those whose close a quorum has lost.
	ReleaseCount uint64 `json:"releases"`
	IsEnded      bool   `json:"ended"`
	// Privacy is nil if no round had differential privacy.
	Privacy *PrivacyReport `json:"privacy,omitempty"`
}

// Verify checks the log in directory: the quorum of its checkpoint across all changes of validators, the Merkle
// root, each contribution's signature under the key that its workstation had in that round, one credit for each
// workstation and round, each round's counts, the terms and the privacy policy of each study, and that the log supports
// each verdict of an investigation. It also checks the indexes, and each other file that holds entries.
// A negative verdict wraps ErrTampered or ErrIncomplete.
func Verify(ctx context.Context, genesis *Genesis, directory string) (*Report, error) {
	report := &Report{}
	countEntry := func(_ *replay, entry entry, _ []byte) {
		switch body := entry.body.(type) {
		case *auditlog.Contribution:
			report.ContributionCount++
		case *auditlog.Verdict:
			if body.Verdict == auditlog.VerdictGuilty {
				report.GuiltyVerdictCount++
			} else {
				report.OverdueVerdictCount++
			}
		case *auditlog.RoundResult:
			if body.IsSkipped() {
				report.SkippedRoundCount++
			}
			switch body.Outcome {
			case auditlog.OutcomePublished:
				report.PublishedRoundCount++
			case auditlog.OutcomeFailed:
				report.FailedRoundCount++
			default:
				report.AbortedRoundCount++
			}
		}
	}
	if err := replayDirectory(ctx, genesis, directory, countEntry, func(replay *replay) error {
		report.Checkpoint, report.Epoch = newCheckpoint(replay.head), replay.head.Epoch
		report.Privacy = replay.state.Studies[0].newPrivacyReport()
		for _, study := range replay.state.listStudies()[1:] {
			report.Studies = append(report.Studies,
				StudyReport{study.getName(), study.ReleaseCount, study.IsEnded, study.newPrivacyReport()})
		}
		report.WitnessedEntryCount = genesis.witnessed.size
		names, err := replay.checkRedundantFiles(ctx)
		if len(names) > 0 {
			report.Warning = fmt.Sprintf("the entries in %q are also in other files; before another program reads "+
				"the log, run 'fedledger audit compress', and delete any segment that is then still named here", names)
		}
		return err
	}); err != nil {
		return nil, err
	}
	return report, nil
}
