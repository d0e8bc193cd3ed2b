package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
)

func getInstant(seconds float64) time.Time { return time.UnixMilli(1_000_000 + int64(seconds*1000)) }

// newValidator has one observation of round 2 for each list of the times opened, last check-in, check-in due,
// roster, last credit, submit due, ended and served.
func newValidator(index int, faults []record.Fault, observed ...[8]float64) *record.Validator {
	validator := &record.Validator{Index: index, Faults: faults, Rounds: map[int][]protocol.RoundStatistics{}}
	for _, seconds := range observed {
		var round protocol.RoundStatistics
		for position, field := range []*time.Time{
			&round.OpenedAt, &round.LastCheckInAt, &round.CheckInDueAt, &round.RosterAt, &round.LastCreditAt,
			&round.SubmitDueAt, &round.EndedAt, &round.ServedAt,
		} {
			if seconds[position] > 0 {
				*field = getInstant(seconds[position])
			}
		}
		validator.Rounds[2] = append(validator.Rounds[2], round)
	}
	return validator
}

func requireSeconds(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 1e-6 {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestRoundTimes(t *testing.T) {
	crash := []record.Fault{{StartedAt: getInstant(13), EndedAt: getInstant(15)}}
	restarted := newValidator(2, crash, [8]float64{1, 2, 11, 12}, [8]float64{16, 16, 0, 16, 16, 36, 40, 41})
	run := &mergedRun{validators: []*record.Validator{
		newValidator(0, nil, [8]float64{1, 2, 11, 12, 14, 22, 24, 25}),
		newValidator(1, nil, [8]float64{1.5, 3, 11.5, 12.5, 14, 23, 24, 26}),
		restarted,
		newValidator(3, []record.Fault{{StartedAt: getInstant(24.5)}}, [8]float64{1, 2, 11, 12, 14, 22, 24}),
	}}
	times, err := run.computeRoundTimes(2)
	if err != nil || !slices.Equal(times.faultyValidators, []int{2}) {
		t.Fatalf("times are %+v with error %v, expected that validator 2 is faulty", times, err)
	}
	requireSeconds(t, "check_in_s without the idle time from 3 to 11", times.computeCheckInSeconds(), 3)
	lastReceipt := record.GetUnixSeconds(getInstant(22.5))
	requireSeconds(t, "close_s with a dropout", times.computeCloseSeconds(1, lastReceipt, 100), 4)
	requireSeconds(t, "close_s without dropouts", times.computeCloseSeconds(0, lastReceipt, 100), 3.5)
	round := Round{CheckInSeconds: 3, DropoutCount: 1}
	round.setDurations(times, lastReceipt-10, []float64{lastReceipt, lastReceipt - 9, lastReceipt - 8})
	requireSeconds(t, "round_s with one slow hospital", round.RoundSeconds, 3+10+4)
	requireSeconds(t, "median_round_s with one slow hospital", round.MedianRoundSeconds, 3+2+3)

	run.validators = []*record.Validator{restarted}
	if times, err = run.computeRoundTimes(2); err != nil {
		t.Fatal(err)
	}
	requireSeconds(t, "check_in_s from before the restart", times.computeCheckInSeconds(), 2)
	requireSeconds(t, "close_s after the restart", times.computeCloseSeconds(1, lastReceipt, 100), 5)

	run.validators = append(run.validators, newValidator(0, nil, [8]float64{1, 2, 11, 12, 14, 22, 24}))
	times, err = run.computeRoundTimes(2)
	if err != nil || !slices.Equal(times.unfinishedValidators, []int{0}) {
		t.Errorf("times are %+v with error %v, expected that validator 0 is unfinished", times, err)
	}
}

func TestNetRoundCountsTheTimeAfterTheDeadlineOnce(t *testing.T) {
	validator := newValidator(0, nil, [8]float64{1, 2, 11, 12, 50, 22, 54, 55})
	times, err := (&mergedRun{validators: []*record.Validator{validator}}).computeRoundTimes(2)
	if err != nil {
		t.Fatal(err)
	}
	for receiptSeconds, expected := range map[float64]float64{20: 2 + 5 + 33, 50: 2 + 40, 60: 2 + 45} {
		round := Round{CheckInSeconds: 2, DropoutCount: 1}
		round.setDurations(times, record.GetUnixSeconds(getInstant(15)),
			[]float64{record.GetUnixSeconds(getInstant(receiptSeconds))})
		requireSeconds(t, "net_round_s", round.NetRoundSeconds, expected)
	}
}

func TestCloseIncludesAValidatorThatServesOnlyALaterRound(t *testing.T) {
	slow := newValidator(1, nil, [8]float64{1, 2, 11, 12, 14, 22, 24})
	slow.Rounds[3] = []protocol.RoundStatistics{{OpenedAt: getInstant(24), ServedAt: getInstant(60)}}
	run := &mergedRun{validators: []*record.Validator{
		newValidator(0, nil, [8]float64{1, 2, 11, 12, 14, 22, 24, 25}), slow,
	}}
	times, err := run.computeRoundTimes(2)
	if err != nil {
		t.Fatal(err)
	}
	requireSeconds(t, "close_s", times.computeCloseSeconds(1, 0, 100), 38)
}

func TestCloseIncludesACrashOfAllValidatorsAfterTheResult(t *testing.T) {
	crash := []record.Fault{{StartedAt: getInstant(24.1), EndedAt: getInstant(27)}}
	validator := newValidator(0, crash, [8]float64{1, 2, 11, 12, 14, 22, 24})
	validator.Rounds[3] = []protocol.RoundStatistics{
		{OpenedAt: getInstant(24)}, {OpenedAt: getInstant(27), LastCheckInAt: getInstant(28)},
	}
	times, err := (&mergedRun{validators: []*record.Validator{validator}}).computeRoundTimes(2)
	if err != nil {
		t.Fatal(err)
	}
	requireSeconds(t, "close_s", times.computeCloseSeconds(1, 0, 100), 6)
}
