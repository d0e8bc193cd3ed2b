package light_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func (fixture *fixture) waitForEndedRounds(count int) []statistics.Participation {
	fixture.WaitUntil("ended rounds", func() bool { return len(fixture.member.Core.Inspect().EndedRounds) >= count })
	return fixture.member.Core.Inspect().EndedRounds
}

func TestRoundThatEndsForAChangeIsIdleAtALightGateway(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	if actual := fixture.waitForEndedRounds(1)[0]; !actual.IsIdle {
		t.Errorf("round 1 is %+v, expected an idle round", actual)
	}
}

func TestLightGatewayLearnsOnlyItsOwnSamples(t *testing.T) {
	fixture := newFixture(t).startMember()
	result := fixture.RunRound(fixture.Workstations...)
	actual := fixture.waitForEndedRounds(1)[0]
	hospitalCount := uint64(len(fixture.Workstations) / hospitalSize)
	expected := map[string]uint64{fixture.member.Core.GetStatus().Hospital: result.SampleCount / hospitalCount}
	if actual.Outcome != result.Outcome || !maps.Equal(actual.SampleCounts, expected) {
		t.Errorf("round 1 is %+v, expected the outcome %q and the samples %v", actual, result.Outcome, expected)
	}
}

func TestFaultyValidatorCannotFalsifyMissedRounds(t *testing.T) {
	for faultyIndex := range validatorCount {
		fixture := newFixture(t)
		fixture.RunRound(fixture.others...)
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.From != faultyIndex || envelope.Message.Kind != wire.KindParticipationReport {
				return
			}
			report := nodetest.Decode[statistics.Report](envelope.Message.Header)
			for _, record := range report.Records {
				record.Participation.States[0] = statistics.StateCredited
			}
			report.Records = slices.Repeat(report.Records, 2)
			envelope.Message = wire.NewMessage(wire.KindParticipationReport, report)
		}
		actual := fixture.startMember().waitForEndedRounds(1)[0]
		absentCount := actual.CountWorkstations(statistics.StateAbsent)
		if absentCount != hospitalSize || actual.CountWorkstations(statistics.StateCredited) != 0 {
			t.Errorf("faultyIndex=%d: round 1 is %+v, expected only %d absences", faultyIndex, actual, hospitalSize)
		}
	}
}

func TestGatewayWithoutARoundReportsNoRoundAge(t *testing.T) {
	fixture := newFixture(t)
	fixture.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.To == memberIndex }
	fixture.member.Start()
	fixture.RunFor(time.Second)
	if status := fixture.member.Core.Inspect().Status; !status.Rounds[0].OpenedAt.Equal(status.Time) {
		t.Errorf("OpenedAt is %v, expected %v", status.Rounds[0].OpenedAt, status.Time)
	}
}
