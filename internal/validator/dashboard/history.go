package dashboard

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	// historyRoundCount is the number of ended rounds that credits cover.
	historyRoundCount = statistics.HistoryRoundCount
	// maxEntriesPerRequest bounds the work of a request that finds the cache empty. Later requests extend the period.
	maxEntriesPerRequest = 100_000
)

// roundResult is the part of a round_result entry that the page shows.
type roundResult struct {
	Round             uint64             `json:"round"`
	Study             membership.StudyID `json:"study,omitempty"`
	Outcome           string             `json:"outcome"`
	ContributionCount int                `json:"contribution_count"`
	DropoutCount      int                `json:"dropout_count"`
	AbortReason       string             `json:"abort_reason,omitempty"`
	Time              time.Time          `json:"time"`
	AggregateNorm     uint64             `json:"aggregate_norm"`
	NormBudget        uint64             `json:"norm_budget"`
	IsSkipped         bool               `json:"skipped"`
	IsInvestigated    bool               `json:"investigated"`
	IsRepeated        bool               `json:"repeated"`
	IsInexact         bool               `json:"inexact"`
	ClippedCount      int                `json:"clipped_count"`
	WeightCappedCount int                `json:"weight_capped_count"`
	WeightRaisedCount int                `json:"weight_raised_count"`
	// IsIdle is that of statistics.Participation.
	IsIdle bool `json:"idle"`

	ModelDigest wire.Digest          `json:"model_digest"`
	Evaluation  *auditlog.Evaluation `json:"evaluation,omitempty"`
	// previousRound is the study's round before this one, or 0.
	previousRound uint64
}

// isInconclusive reports a round that does not show whether training works: an idle one, or a repeated one, of which
// only a bounded number follow each other.
func (result roundResult) isInconclusive() bool { return result.IsIdle || result.IsRepeated }

// hospitalCredit counts a hospital's contributions and samples by the outcome of their rounds, as a statement does.
type hospitalCredit struct {
	Hospital             string `json:"hospital"`
	PublishedCount       int    `json:"published_contributions"`
	AbortedCount         int    `json:"aborted_contributions"`
	FailedCount          int    `json:"failed_contributions"`
	PublishedSampleCount uint64 `json:"published_samples"`
	AbortedSampleCount   uint64 `json:"aborted_samples"`
	FailedSampleCount    uint64 `json:"failed_samples"`
}

// roundCredit is a hospital's credit in one round.
type roundCredit struct {
	contributionCount int
	sampleCount       uint64
}

func (credit *hospitalCredit) addRound(outcome string, added roundCredit) {
	switch outcome {
	case auditlog.OutcomePublished:
		credit.PublishedCount += added.contributionCount
		credit.PublishedSampleCount += added.sampleCount
	case auditlog.OutcomeFailed:
		credit.FailedCount += added.contributionCount
		credit.FailedSampleCount += added.sampleCount
	default:
		credit.AbortedCount += added.contributionCount
		credit.AbortedSampleCount += added.sampleCount
	}
}

// recentRounds describes the latest consecutive ended rounds.
type recentRounds struct {
	// Results is oldest first.
	Results []roundResult `json:"results"`
	// Credits has the members in index order, and then former members.
	Credits []hospitalCredit `json:"credits"`
	// Findings is latest first.
	Findings []finding `json:"findings"`
}

type roundSummary struct {
	result            roundResult
	creditsByHospital map[string]roundCredit
	// findings holds those that the round has logged, in order.
	findings []finding
}

// history caches the summaries of the latest ended rounds and of each study's, which never change. The zero value
// is empty.
type history struct {
	mutex          sync.Mutex
	summaries      map[uint64]*roundSummary
	studySummaries map[uint64]*roundSummary
}

func (history *history) summarizeRounds(inspection *core.Inspection) recentRounds {
	results, credits, indexes := []roundResult{}, []hospitalCredit{}, map[string]int{}
	getCredit := func(hospital string) *hospitalCredit {
		if _, isListed := indexes[hospital]; !isListed {
			indexes[hospital], credits = len(credits), append(credits, hospitalCredit{Hospital: hospital})
		}
		return &credits[indexes[hospital]]
	}
	for _, hospital := range inspection.Membership.Hospitals {
		getCredit(hospital.Name)
	}
	summaries := history.loadSummaries(inspection.Log, inspection.Status.Round-1, inspection.Status.IsLightGateway)
	findings := []finding{}
	for _, hospital := range inspection.GuiltyHospitals {
		findings = append(findings, finding{inspection.Status.Round - 1, hospital})
	}
	for _, summary := range summaries {
		findings = append(findings, summary.findings...)
	}
	for _, summary := range slices.Backward(summaries) {
		result := summary.getResult(inspection)
		results = append(results, result)
		for _, hospital := range slices.Sorted(maps.Keys(summary.creditsByHospital)) {
			getCredit(hospital).addRound(result.Outcome, summary.creditsByHospital[hospital])
		}
	}
	return recentRounds{results, credits, findings}
}

func (summary *roundSummary) getResult(inspection *core.Inspection) roundResult {
	result := summary.result
	participation := findParticipation(inspection, result.Round)
	result.IsIdle = participation != nil && participation.IsIdle || round.HasEndedForChange(result.AbortReason)
	return result
}

// loadStudyResults gives each of studies its latest results, however many rounds of others lie between them. It reads
// the log only for those with isRead, and only as far as one request may.
func (history *history) loadStudyResults(
	inspection *core.Inspection, studies []*studyObservation, isRead func(*studyObservation) bool,
) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	retained, readCount := map[uint64]*roundSummary{}, 0
	for _, study := range studies {
		var results []roundResult
		for study.unreadRound > 0 && len(results) < historyRoundCount {
			summary := cmp.Or(history.summaries[study.unreadRound], history.studySummaries[study.unreadRound])
			if summary == nil && readCount < maxEntriesPerRequest && isRead(study) {
				_, entries := inspection.Log.ListRound(study.unreadRound)
				summary, readCount = summarizeRound(entries), readCount+len(entries)
			}
			if summary == nil || summary.result.Study != study.ID {
				break
			}
			retained[study.unreadRound] = summary
			results = append(results, summary.getResult(inspection))
			study.unreadRound = summary.result.previousRound
		}
		slices.Reverse(results)
		study.results = results
	}
	history.studySummaries = retained
}

// loadSummaries returns the summaries from lastRound backwards, up to either limit or a gap in the log. skipsGaps is
// for a light gateway, which reads each result after its round, and none of a study that its hospital has not joined.
func (history *history) loadSummaries(
	log core.LogReader, lastRound uint64, skipsGaps bool,
) (summaries []*roundSummary) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	retained, readCount := map[uint64]*roundSummary{}, 0
	for round := lastRound; round > 0 && lastRound-round < historyRoundCount; round-- {
		summary := history.summaries[round]
		if summary == nil && readCount < maxEntriesPerRequest {
			_, entries := log.ListRound(round)
			summary, readCount = summarizeRound(entries), readCount+len(entries)
		}
		if summary != nil {
			retained[round] = summary
			summaries = append(summaries, summary)
		} else if !skipsGaps {
			break
		}
	}
	history.summaries = retained
	return summaries
}

// summarizeRound returns nil unless entries is valid JSON up to the round's result.
func summarizeRound(entries [][]byte) *roundSummary {
	summary := &roundSummary{creditsByHospital: map[string]roundCredit{}}
	for _, entry := range entries {
		var fields struct {
			Round                   uint64
			Type, Hospital, Verdict string
			SampleCount             uint64 `json:"sample_count"`
		}
		if json.Unmarshal(entry, &fields) != nil {
			return nil
		}
		switch {
		case fields.Type == auditlog.TypeContribution:
			credit := summary.creditsByHospital[fields.Hospital]
			credit.contributionCount++
			credit.sampleCount += fields.SampleCount
			summary.creditsByHospital[fields.Hospital] = credit
		case fields.Verdict == auditlog.VerdictGuilty:
			summary.findings = append(summary.findings, finding{fields.Round, fields.Hospital})
		case fields.Type == auditlog.TypeRoundResult:
			var result auditlog.RoundResult
			err := errors.Join(json.Unmarshal(entry, &result), json.Unmarshal(entry, &summary.result))
			if err != nil {
				return nil
			}
			summary.result.IsSkipped = result.IsSkipped()
			summary.result.previousRound = statistics.FindPreviousRound(result.RoundStudy, result.Round)
		}
	}
	if summary.result.Outcome == "" {
		return nil
	}
	return summary
}
