package dashboard

import (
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
	// Replacement is nil unless a proposal has replaced that model at the round's end.
	Replacement *modelReplacement `json:"replacement,omitempty"`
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
	openingModel      wire.Digest
	result            roundResult
	creditsByHospital map[string]roundCredit
	// findings holds those that the round has logged, in order.
	findings []finding
}

// history caches the summaries of the latest ended rounds, which never change. The zero value is empty.
type history struct {
	mutex     sync.Mutex
	summaries map[uint64]*roundSummary

	unpublished, uncredited seriesCounter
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
	nextModels := listNextModels(inspection, summaries)
	for index, summary := range slices.Backward(summaries) {
		result := summary.result
		hasModelChanged := nextModels[index] != result.ModelDigest ||
			result.Study == inspection.Membership.GetID() && wasModelReplaced(inspection.Models, result.Round)
		result.Replacement = newModelReplacement(inspection.ClosedProposals, &result, hasModelChanged)
		participation := findParticipation(inspection, result.Round)
		result.IsIdle = participation != nil && participation.IsIdle ||
			round.HasEndedForChange(result.AbortReason)
		results = append(results, result)
		for _, hospital := range slices.Sorted(maps.Keys(summary.creditsByHospital)) {
			getCredit(hospital).addRound(result.Outcome, summary.creditsByHospital[hospital])
		}
	}
	return recentRounds{results, credits, findings}
}

// listNextModels returns, for each of summaries, the model with which its study went on. Where that is unknown, it is
// the round's result.
func listNextModels(inspection *core.Inspection, summaries []*roundSummary) (digests []wire.Digest) {
	modelsByStudy := map[membership.StudyID]wire.Digest{}
	if inspection.Snapshot != nil {
		for _, study := range inspection.Snapshot.ListStudies() {
			modelsByStudy[study.Membership.GetID()] = study.Model
		}
	}
	if count := len(inspection.Models); count > 0 {
		modelsByStudy[inspection.Membership.GetID()] = inspection.Models[count-1].Digest
	}
	nextRound := inspection.Status.Round
	for _, summary := range summaries {
		if summary.result.Round+1 != nextRound {
			clear(modelsByStudy) // A round in the gap may have changed a model.
		}
		nextRound = summary.result.Round
		digest, isKnown := modelsByStudy[summary.result.Study]
		if !isKnown {
			digest = summary.result.ModelDigest
		}
		digests = append(digests, digest)
		modelsByStudy[summary.result.Study] = summary.openingModel
	}
	return digests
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
			SampleCount             uint64      `json:"sample_count"`
			ModelDigest             wire.Digest `json:"model_digest"`
		}
		if json.Unmarshal(entry, &fields) != nil {
			return nil
		}
		switch {
		case fields.Type == auditlog.TypeRoundOpen:
			summary.openingModel = fields.ModelDigest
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
		}
	}
	if summary.result.Outcome == "" {
		return nil
	}
	return summary
}
