package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const liarIndex = 1

// falsifyTimes adds offset to the times that the liar states, and lets its messages arrive first.
func falsifyTimes(envelope *nodetest.Envelope, offset time.Duration) {
	switch {
	case envelope.From != liarIndex:
	case envelope.Message.Kind == wire.KindTaskTimeReport:
		report := nodetest.Decode[core.TaskTimeReport](envelope.Message.Header)
		for index := range report.Times {
			report.Times[index].Remaining += offset
			report.Times[index].IsConfirmed = true
		}
		envelope.Message = wire.NewMessage(wire.KindTaskTimeReport, report)
		envelope.Delay = 0
	case envelope.Message.Kind == wire.KindPeerStatus:
		status := nodetest.Decode[peers.Status](envelope.Message.Header)
		status.Remaining += offset
		envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
	}
}

func TestLiarMovesNoDueTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -time.Minute, time.Minute, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			fixture := newTaskFixture(t)
			fixture.Intercept = func(envelope *nodetest.Envelope) { falsifyTimes(envelope, offset) }
			fixture.issueTask(0)
			fixture.requireStatedTime(trainingTime, 0, memberIndex)
			fixture.restart(20*time.Second, 2)
			fixture.restart(20*time.Second, 3)
			fixture.requireStatedTime(trainingTime, 0, 2, 3, memberIndex)
			fixture.requireCheckInEnd(trainingTime, 2*maxTimeError)
		})
	}
}

// Two honest validators restart together, so that only validator 0 has the first time. The liar supports their later
// time until the member has stated it, and then that of validator 0.
func TestLiarCannotRevertAStatedTime(t *testing.T) {
	// Only the earlier outage starts the training time again.
	for _, outageStart := range []time.Duration{time.Second, 20 * time.Second} {
		t.Run(outageStart.String(), func(t *testing.T) { checkLiarAfterOutage(t, outageStart) })
	}
}

func checkLiarAfterOutage(t *testing.T, outageStart time.Duration) {
	const downtime = time.Minute
	fixture := newTaskFixture(t)
	fixture.issueTask(0)
	fixture.RunFor(outageStart)
	offset := downtime
	fixture.Intercept = func(envelope *nodetest.Envelope) { falsifyTimes(envelope, offset) }
	fixture.restart(downtime, 2, 3)
	stated := fixture.getStatedTime(memberIndex)
	if stated < trainingTime+downtime/2 {
		t.Fatalf("the training time is %v, expected the later one of the restarted validators", stated)
	}
	offset = -time.Hour
	fixture.restart(0, 2)
	fixture.requireCheckInEnd(stated, downtime)
}

// A report that waits in a queue, or for a paused process, would otherwise make the due time late by that wait.
func TestDelayedReportsMakeNoStatedTimeLate(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 20 * time.Second} {
		fixture := newTaskFixture(t)
		fixture.issueTask(0)
		fixture.RunFor(time.Second)
		askedAt := fixture.Elapsed
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			// The reports of the first polls arrive after delay, and before any newer one.
			switch elapsed := fixture.Elapsed - askedAt; {
			case envelope.To != memberIndex || envelope.Message.Kind != wire.KindTaskTimeReport:
			case elapsed < time.Second/4:
				envelope.Delay = delay
			case elapsed < delay+time.Second/2:
				envelope.IsDropped = true
			}
		}
		fixture.requireStatedTime(trainingTime, memberIndex)
	}
}

func TestGatewayRepeatsAStatedTimeInAnOutage(t *testing.T) {
	fixture := newTaskFixture(t)
	fixture.issueTask(0)
	fixture.requireStatedTime(trainingTime, 0)
	fixture.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = true }
	fixture.RunFor(time.Minute)
	if actual := fixture.fetchStatedTime(0); (actual - trainingTime).Abs() > maxTimeError {
		t.Errorf("the training time is %v, expected %v", actual, trainingTime)
	}
}
