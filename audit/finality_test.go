package audit

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// computeAroundACorrection returns the statements of hours 0 to 10 before and after clocks that were aheadHours ahead
// in round 2 are corrected. The auditor computes both at nowHour.
func computeAroundACorrection(t *testing.T, aheadHours, nowHour int) (before, after *Statement) {
	genesis := newTestGenesis(4)
	genesis.parsed.Version = firstCorrectingProtocol
	genesis.getTime = func() time.Time { return getTestHour(nowHour) }
	log := newTestLog(genesis).publishRoundAt(getTestHour(1)).publishRoundAt(getTestHour(2 + aheadHours))
	period := Period{getTestHour(0), getTestHour(10)}
	before, err := ComputeStatement(t.Context(), genesis, log.writeDirectory(t), period)
	requireSuccess(t, err)
	log.publishRoundAt(getTestHour(3)).publishRoundAt(getTestHour(10))
	after, err = ComputeStatement(t.Context(), genesis, log.writeDirectory(t), period)
	requireSuccess(t, err)
	return before, after
}

func TestRoundDatedInTheFutureMakesNoStatementFinal(t *testing.T) {
	if before, after := computeAroundACorrection(t, 9000, 11); before.IsFinal || !after.IsFinal {
		t.Errorf("IsFinal is %t before the correction and %t after it", before.IsFinal, after.IsFinal)
	}
}

func TestFinalStatementSurvivesTheCorrectionOfAPastDate(t *testing.T) {
	knownissue.ExpectFailure(t, "a final statement changes after more than f wrong clocks", func() error {
		if before, after := computeAroundACorrection(t, 9, 12); before.IsFinal && !reflect.DeepEqual(before, after) {
			return errors.New("the final statement has changed")
		}
		return nil
	})
}
