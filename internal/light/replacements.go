package light

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/protocol"
)

// replacementQueryInterval is the minimum time between two queries for the same rounds.
const replacementQueryInterval = time.Minute

// replacementTracker finds the rounds in which a proposal has replaced the model by one with the same digest. Neither
// the result nor the next opening shows that, so it reads the retained models, but only after an inspection.
type replacementTracker struct {
	// unchecked holds the results of the rounds that have kept their opening's digest, in order of arrival.
	unchecked []*auditlog.RoundResult
	// replaced holds only IsReplaced and EndRound of each replaced model.
	replaced    []protocol.RetainedModel
	isRequested bool
	answeredAt  time.Time
}

// addResult takes the log entries of the round of result, which begin with its opening.
func (tracker *replacementTracker) addResult(entries [][]byte, result *auditlog.RoundResult) {
	opening, err := auditlog.ParseEntry[auditlog.RoundOpen](entries[0], auditlog.TypeRoundOpen)
	if err == nil && result.Study == 0 && opening.ModelDigest == result.ModelDigest {
		tracker.unchecked = appendRecent(tracker.unchecked, result)
		tracker.answeredAt = time.Time{}
	}
}

func appendRecent[T any](values []T, added T) []T {
	return append(values[max(0, len(values)+1-statistics.HistoryRoundCount):], added)
}

func (tracker *replacementTracker) requestCheck(now time.Time) {
	tracker.isRequested = len(tracker.unchecked) > 0 && now.Sub(tracker.answeredAt) >= replacementQueryInterval
}

func (tracker *replacementTracker) checkRounds(light *Node) {
	if !tracker.isRequested {
		return
	}
	currentRound := light.context.Domain.Round
	firstRound := currentRound
	for _, result := range tracker.unchecked {
		firstRound = min(firstRound, result.Round)
	}
	fetched := light.reader.readModels(0, firstRound)
	if fetched == nil {
		return
	}
	tracker.isRequested, tracker.answeredAt = false, light.Host.Now()
	if fetched.Refusal != nil {
		return
	}
	// A source may still be in the previous round, so the list is complete only for the rounds before endRound.
	endRound := currentRound - 1
	if count := len(fetched.Models); count >= protocol.ModelsPerResponse {
		endRound = fetched.Models[count-1].Round + 1
	}
	modelCounts := map[uint64]int{}
	for _, listed := range fetched.Models {
		modelCounts[listed.Round]++
	}
	tracker.unchecked = slices.DeleteFunc(tracker.unchecked, func(result *auditlog.RoundResult) bool {
		count := modelCounts[result.Round]
		if count == 0 || count == 1 && result.IsModelApplied {
			return result.Round < endRound
		}
		replaced := protocol.RetainedModel{IsReplaced: true, EndRound: result.Round}
		tracker.replaced = appendRecent(tracker.replaced, replaced)
		return true
	})
}
