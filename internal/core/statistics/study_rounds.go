package statistics

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// StudyRoundCount is the number of each study's latest published rounds that a History keeps however old they are.
// Other studies may run many rounds between two of a slow one, whose series of lost credits must not end with that.
const StudyRoundCount = 8

// FindPreviousRound returns the round of its study before roundNumber, or 0.
func FindPreviousRound(study auditlog.RoundStudy, roundNumber uint64) uint64 {
	if study == (auditlog.RoundStudy{}) {
		return roundNumber - 1
	}
	return min(study.PreviousRound, roundNumber-1)
}

// findKeptRounds returns the latest published rounds of each study that has not ended.
func (history *History) findKeptRounds(isEnded func(membership.StudyID) bool) map[uint64]bool {
	isKept := map[uint64]bool{}
	counts := map[membership.StudyID]int{}
	for _, roundNumber := range slices.Backward(slices.Sorted(maps.Keys(history.participations))) {
		held := history.participations[roundNumber]
		if held.Outcome == auditlog.OutcomePublished && counts[held.Study] < StudyRoundCount && !isEnded(held.Study) {
			counts[held.Study]++
			isKept[roundNumber] = true
		}
	}
	return isKept
}

// ListEarlierParticipations returns the kept ones before the latest HistoryRoundCount rounds, oldest first.
func (history *History) ListEarlierParticipations() (participations []Participation) {
	for _, roundNumber := range slices.Sorted(maps.Keys(history.participations)) {
		if roundNumber < history.getFirstRound() {
			participations = append(participations, history.participations[roundNumber])
		}
	}
	return participations
}
