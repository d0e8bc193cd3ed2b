package audit

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// newDatedGenesis returns a genesis that is founded at testStartTime, an hour before the end of round 1.
func newDatedGenesis() *Genesis {
	genesis := newTestGenesis(8)
	genesis.parsed.FoundedUnixMillis = testStartTime.UnixMilli()
	return genesis
}

func TestFinalStatementSurvivesLaterRounds(t *testing.T) {
	const weekMinutes, yearMinutes = 7 * 24 * 60, 365 * 24 * 60
	period := Period{To: getTestHour(10)}
	for name, test := range map[string]struct {
		minutes         []int
		firstFinalRound int
	}{
		"two earlier gaps":          {[]int{300, 597, 601, 893, 894}, 5},
		"clocks 9 hours ahead":      {[]int{60, 660, 180, 600, 1019, 1020}, 6},
		"clocks a year ahead":       {[]int{60, yearMinutes, 180, 600, 1020}, 5},
		"clocks behind after a gap": {[]int{60, 660, 300, 662, 1024}, 5},
		"gap before the last round": {[]int{60, 598, 601, 590, 900, 1210}, 6},
		"outage of a year": {
			[]int{60, yearMinutes, yearMinutes + weekMinutes - 1, yearMinutes + weekMinutes, 120}, 4,
		},
		"no gap above 5 minutes": {append(listMinutes(5, 600), 597, 10), 120},
	} {
		genesis := newDatedGenesis()
		genesis.parsed.Version = firstCorrectingProtocol
		log := newTestLog(genesis)
		var final *Statement
		for index, minute := range test.minutes {
			log.publishRoundAt(testStartTime.Add(time.Duration(minute) * time.Minute))
			statement, err := ComputeStatement(t.Context(), log.genesis, log.writeDirectory(t), period)
			requireSuccess(t, err)
			if final != nil && !reflect.DeepEqual(statement, final) {
				t.Errorf("%s: round %d changes the final statement from %+v to %+v", name, index+1, final, statement)
			}
			if expected := index+1 >= test.firstFinalRound; statement.IsFinal != expected {
				t.Errorf("%s: IsFinal is %t after round %d, expected %t", name, statement.IsFinal, index+1, expected)
			}
			if statement.IsFinal {
				final = statement
			}
		}
	}
}

func listMinutes(step, last int) (minutes []int) {
	for minute := step; minute <= last; minute += step {
		minutes = append(minutes, minute)
	}
	return minutes
}

func TestNoAgreedTimeMovesASettledRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := roundTimes{byRound: []time.Time{testStartTime}}
		var settled []time.Time
		for _, minute := range rapid.SliceOf(rapid.IntRange(-10, 40)).Draw(t, "minutes") {
			times.addResult(testStartTime.Add(time.Duration(minute) * time.Minute))
			if !slices.Equal(times.byRound[:len(settled)], settled) {
				t.Fatalf("the times are %v, expected the prefix %v", times.byRound, settled)
			}
			if len(settled) > 0 && !times.isSettled(uint64(len(settled)-1)) {
				t.Fatalf("round %d of %v is no longer settled", len(settled)-1, times.byRound)
			}
			for times.isSettled(uint64(len(settled))) {
				settled = append(settled, times.byRound[len(settled)])
			}
		}
	})
}
