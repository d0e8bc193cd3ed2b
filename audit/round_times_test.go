package audit

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
)

// publishRoundAt publishes a round with one contribution, of the first hospital.
func (log *testLog) publishRoundAt(agreedTime time.Time) *testLog {
	log.sealRoster(0)
	return log.appendEntry(auditlog.RoundResult{
		Header: log.newHeader(auditlog.TypeRoundResult), Outcome: auditlog.OutcomePublished, Time: agreedTime,
		ContributionCount: 1, DropoutCount: log.getRosterSize() - 1, SampleCount: testSampleCount,
	}).openRound()
}

func TestStatementsSurviveWrongClocks(t *testing.T) {
	// In each case, three rounds truly end before hour 10 and two before hour 20.
	expected := []uint64{3, 2}
	for name, hours := range map[string][]int{
		"correct":               {0, 1, 2, 3, 11, 12, 21},
		"ahead":                 {0, 1, 9002, 9003, 11, 12, 21},
		"ahead twice":           {0, 9001, 2, 3, 11, 9012, 21},
		"stepping back":         {0, 1, 2, 3, 11, 12, 21, 22, 23, 22, 21, 12, 11, 3},
		"behind":                {0, 1, 2, 3, 11, 1, 21},
		"before the founding":   {0, 1, -9002, 3, 11, 12, 21},
		"founded in the future": {9000, 9000, 9000, 3, 11, 12, 21},
	} {
		genesis := newTestGenesis(4)
		genesis.parsed.Version = firstCorrectingProtocol
		genesis.parsed.FoundedUnixMillis = getTestHour(hours[0]).UnixMilli()
		log := newTestLog(genesis)
		for _, hour := range hours[1:] {
			log.publishRoundAt(getTestHour(hour))
		}
		log.publishRoundAt(getTestHour(40)) // No gap before hour 23 can hold the rounds up to this one.
		var actual []uint64
		for _, hour := range []int{0, 10} {
			period := Period{getTestHour(hour), getTestHour(hour + 10)}
			statement, err := ComputeStatement(t.Context(), genesis, log.writeDirectory(t), period)
			requireSuccess(t, err)
			if statement.IsFinal {
				actual = append(actual, statement.Credits[0].PublishedContributions)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: the final statements have %v contributions, expected %v", name, actual, expected)
		}
	}
}

func TestTimeCannotMoveBackInProtocol2(t *testing.T) {
	genesis := newTestGenesis(4)
	genesis.parsed.Version = 2
	log := newTestLog(genesis).publishRoundAt(testStartTime)
	log.publishRoundAt(getTestHour(-1))
	_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireError(t, err, ErrTampered, "before the previous round")
}
