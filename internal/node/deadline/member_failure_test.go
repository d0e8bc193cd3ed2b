package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The member and validator 3 may announce work without end. The member interrupts its heartbeats for 4 s at each of
// failureTimes after the deadline.
func TestMemberFailureRestartsOnlyItsOwnBoundByAtMostOneBound(t *testing.T) {
	const member, validator, second, bound = outageValidatorCount, 3, time.Second, 19 * time.Second
	for name, test := range map[string]struct {
		failureTimes []time.Duration
		// memberBusyTime is the time after the deadline from which the member is drained.
		memberBusyTime, expected time.Duration
	}{
		"no failure":        {nil, time.Hour, bound},
		"one failure":       {[]time.Duration{10 * second}, time.Hour, 10*second + bound},
		"repeated failures": {[]time.Duration{10 * second, 25 * second, 35 * second}, time.Hour, 2 * bound},
		"drained member":    {[]time.Duration{10 * second}, 16 * second, bound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newOutageCluster(t)
			_, deadline := cluster.startUploads()
			cluster.Upload(cluster.active[1:member]...)
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				if envelope.From < validator || envelope.Message.Kind != wire.KindPeerStatus {
					return
				}
				elapsed := cluster.GetTime().Sub(deadline)
				status := nodetest.Decode[peers.Status](envelope.Message.Header)
				status.IsBusy = envelope.From == validator || elapsed < test.memberBusyTime
				envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
				for _, failureTime := range test.failureTimes {
					if envelope.From == member && elapsed >= failureTime && elapsed < failureTime+4*second {
						envelope.IsDropped = true
					}
				}
			}
			observer := cluster.Validators[0].Node
			cluster.RunFor(deadline.Sub(cluster.GetTime()))
			cluster.WaitUntil("the close", func() bool { return observer.GetStatus().Phase != protocol.PhaseSubmit })
			if actual := cluster.GetTime().Sub(deadline); (actual - test.expected).Abs() > 1500*time.Millisecond {
				t.Errorf("the phase ends %v after its deadline, expected %v", actual, test.expected)
			}
		})
	}
}
