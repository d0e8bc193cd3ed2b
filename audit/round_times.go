package audit

import (
	"slices"
	"time"
)

// firstCorrectingProtocol is the first protocol version whose agreed time can move back.
const firstCorrectingProtocol = 3

// maxIgnoredGap is the longest gap that no round moves into. The agreed time moves back only by more than that.
const maxIgnoredGap = 5 * time.Minute

// maxMovedDuration limits the span of the rounds that one correction moves, and thus the wait for a final statement.
const maxMovedDuration = 7 * 24 * time.Hour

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
	if hasMoved || !canMoveIntoGap(gapStart, firstTime, lastTime) ||
		lastTime.Sub(firstTime) > agreedTime.Sub(gapStart) {
		times.byRound[round] = lastTime
		return
	}
	for index := firstRound; index < round; index++ {
		times.byRound[index] = gapStart.Add(times.byRound[index].Sub(firstTime))
	}
	times.lastCorrectionRound = round
}

// canMoveIntoGap reports whether some agreed time would move the rounds from firstTime to lastTime back to gapStart.
func canMoveIntoGap(gapStart, firstTime, lastTime time.Time) bool {
	gap := firstTime.Sub(gapStart)
	return gap > maxIgnoredGap && lastTime.Sub(firstTime) < min(gap, maxMovedDuration)
}

func (times *roundTimes) addResults(results []roundEnd) {
	for _, result := range results {
		times.addResult(result.Time)
	}
}

// findFirstRound returns the first round whose time is not before limit, or else the round after the last.
func (times *roundTimes) findFirstRound(limit time.Time) uint64 {
	position, _ := slices.BinarySearchFunc(times.byRound[1:], limit, time.Time.Compare)
	return uint64(position + 1)
}

// isSettled reports whether round has ended, and no later result can change its time or that of an earlier round.
// That holds once the rounds after each gap no longer fit into it.
func (times *roundTimes) isSettled(round uint64) bool {
	lastTime := times.byRound[len(times.byRound)-1]
	if round >= uint64(len(times.byRound)) || times.lastCorrectionRound == 0 && lastTime.Equal(times.byRound[0]) {
		return false
	}
	for index := times.lastCorrectionRound + 1; index <= int(round); index++ {
		if canMoveIntoGap(times.byRound[index-1], times.byRound[index], lastTime) {
			return false
		}
	}
	return true
}
