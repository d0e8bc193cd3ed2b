package statistics

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const participationTable = "statistics/v1/participation"

// History holds the participations of the latest HistoryRoundCount ended rounds. Its methods run on the event loop.
type History struct {
	// records is nil at a light gateway, which fetches its history after each start.
	records        store.Store
	participations map[uint64]Participation
	currentRound   uint64
	// EarlierRounds lists rounds that a HistoryFetcher fetches however old they are.
	EarlierRounds []uint64
}

// LoadHistory returns the history in records, which may be nil.
func LoadHistory(records store.Store) *History {
	history := &History{records: records, participations: map[uint64]Participation{}}
	if records == nil {
		return history
	}
	records.Scan(newParticipationKey(0), newParticipationKey(math.MaxUint64), func(_, value []byte) bool {
		// A HistoryFetcher replaces a record that does not decode.
		if participation, err := wire.Decode[Participation](value); err == nil {
			history.participations[participation.Round] = *participation
		}
		return true
	})
	return history
}

func newParticipationKey(roundNumber uint64) []byte {
	return store.NewKey(participationTable, roundNumber)
}

func (history *History) getFirstRound() uint64 {
	return max(history.currentRound, HistoryRoundCount+1) - HistoryRoundCount
}

// SetCurrentRound drops the participations that are more than HistoryRoundCount rounds before roundNumber, except for
// StudyRoundCount of each study that has not ended.
func (history *History) SetCurrentRound(roundNumber uint64, isEnded func(membership.StudyID) bool) {
	history.currentRound = roundNumber
	isKept := history.findKeptRounds(isEnded)
	var deletions *store.Batch
	for _, held := range slices.Sorted(maps.Keys(history.participations)) {
		if held < history.getFirstRound() && !isKept[held] {
			delete(history.participations, held)
			deletions = cmp.Or(deletions, new(store.Batch)).DeleteRange(
				newParticipationKey(held), newParticipationKey(held+1))
		}
	}
	if history.records != nil && deletions != nil {
		history.records.Write(deletions)
	}
}

// addParticipation needs no sync, because a validator that loses the write executes the round again.
func (history *History) addParticipation(participation Participation) {
	history.participations[participation.Round] = participation
	if history.records != nil {
		key := newParticipationKey(participation.Round)
		history.records.Write(new(store.Batch).Set(key, wire.Encode(participation)))
	}
}

// ListParticipations returns the latest consecutive ones, oldest first. Figures across a gap would hide its losses.
func (history *History) ListParticipations() (participations []Participation) {
	for next := history.currentRound; next > history.getFirstRound(); next-- {
		participation, isKnown := history.participations[next-1]
		if isKnown {
			participations = append(participations, participation)
		} else if len(participations) > 0 {
			break
		}
	}
	slices.Reverse(participations)
	return participations
}

// listMissingRounds returns the latest first.
func (history *History) listMissingRounds() (roundNumbers []uint64) {
	for next := history.currentRound; next > history.getFirstRound(); next-- {
		if _, isKnown := history.participations[next-1]; !isKnown {
			roundNumbers = append(roundNumbers, next-1)
		}
	}
	for _, earlier := range history.EarlierRounds {
		if _, isKnown := history.participations[earlier]; !isKnown && earlier < history.getFirstRound() {
			roundNumbers = append(roundNumbers, earlier)
		}
	}
	return roundNumbers
}
