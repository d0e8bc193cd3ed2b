package dashboard

import (
	"slices"
	"sync"

	"tavora.example/fedledger/internal/membership"
)

// seriesRound is a round of one study. It extends the study's series of faults, or else ends it.
type seriesRound struct {
	number   uint64
	isFaulty bool
}

// seriesCounter counts each study's latest consecutive rounds with one kind of fault. It remembers them, because the
// other studies' rounds displace those of a slow or aborting one from the history. The zero value is empty.
type seriesCounter struct {
	mutex sync.Mutex
	// currentRound is the latest argument of countSeries.
	currentRound  uint64
	roundsByStudy map[membership.StudyID][]seriesRound
}

// countSeries takes the rounds of study id that the history holds in currentRound, oldest first.
func (counter *seriesCounter) countSeries(id membership.StudyID, currentRound uint64, recent []seriesRound) int {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	// A round that has left the history unobserved may have ended any series.
	if counter.roundsByStudy == nil || currentRound > counter.currentRound+historyRoundCount {
		counter.roundsByStudy = map[membership.StudyID][]seriesRound{}
	}
	counter.currentRound = max(counter.currentRound, currentRound)
	earlier := slices.DeleteFunc(counter.roundsByStudy[id], func(kept seriesRound) bool {
		return len(recent) > 0 && kept.number >= recent[0].number
	})
	rounds := append(earlier, recent...)
	count := min(historyRoundCount, countLatest(rounds, func(round seriesRound) bool { return round.isFaulty }))
	counter.roundsByStudy[id] = rounds[len(rounds)-count:]
	return count
}
