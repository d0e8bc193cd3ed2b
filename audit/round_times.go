package audit

import (
	"slices"
	"time"
)

// firstCorrectingProtocol is the first protocol version whose agreed time can move back.
const firstCorrectingProtocol = 3

// roundTimes holds the times that place rounds in periods. They never decrease, and each is the agreed time of the
// round's result unless more than f clocks have been wrong.
type roundTimes struct {
	// byRound has the founding date at index 0.
	byRound []time.Time
	// lastCorrectionRound is the latest round whose time has moved earlier rounds, or 0. No round up to it moves again,
	// or a quorum could move the whole log, one round at a time.
	lastCorrectionRound int
}

// addResult appends the next round.
//
// If the agreed time goes back, either the rounds dated after it or the new round had wrong clocks. Clocks that ran
// ahead have left a gap before those rounds that is long enough to hold them, so they move into it. Without such a gap,
// the new round counts at the time of its predecessor.
func (times *roundTimes) addResult(agreedTime time.Time) {
	round := len(times.byRound)
	lastTime := times.byRound[round-1]
	times.byRound = append(times.byRound, agreedTime)
	if !agreedTime.Before(lastTime) {
		return
	}
	firstRound := slices.IndexFunc(times.byRound, agreedTime.Before)
	firstTime := times.byRound[firstRound]
	gapStart := agreedTime
	if firstRound > 0 {
		gapStart = times.byRound[firstRound-1]
	}
	hasMoved := times.lastCorrectionRound > 0 && firstRound <= times.lastCorrectionRound
	if hasMoved || lastTime.Sub(firstTime) > agreedTime.Sub(gapStart) {
		times.byRound[round] = lastTime
		return
	}
	for index := firstRound; index < round; index++ {
		times.byRound[index] = gapStart.Add(times.byRound[index].Sub(firstTime))
	}
	times.lastCorrectionRound = round
}

// findFirstRound returns the first round whose time is not before limit, or else the round after the last.
func (times *roundTimes) findFirstRound(limit time.Time) uint64 {
	position, _ := slices.BinarySearchFunc(times.byRound[1:], limit, time.Time.Compare)
	return uint64(position + 1)
}
