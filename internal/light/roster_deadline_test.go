package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 0 overstates its deadline or states none, and the heartbeats of validators 2 and 3 are the last to arrive.
func TestOneValidatorDoesNotSelectTheStatedUploadDeadline(t *testing.T) {
	// A stated deadline is late by the delay of its heartbeat.
	const honestDelay, tolerance = 1300 * time.Millisecond, 100 * time.Millisecond
	for name, falseRemaining := range map[string]time.Duration{"late": time.Hour, "absent": 0} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t).startMember()
			fixture.Intercept = func(envelope *nodetest.Envelope) {
				if envelope.To != memberIndex || envelope.Message.Kind != wire.KindPeerStatus {
					return
				}
				status := nodetest.Decode[peers.Status](envelope.Message.Header)
				switch {
				case status.Phase != protocol.PhaseSubmit:
				case envelope.From == 0:
					status.Remaining = falseRemaining
					envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
				case envelope.From == 2:
					envelope.Delay = honestDelay
				case envelope.From == 3:
					envelope.IsDropped = true
				}
			}
			fixture.CheckIn(fixture.Workstations...)
			stated := fixture.own[0].FetchRoster(fixture.member).Remaining
			actual := fixture.Validators[1].Node.Inspect().Deadline.Sub(fixture.GetTime())
			if (stated-actual).Abs() > honestDelay+tolerance || actual < nodetest.PhaseTimeout/2 {
				t.Errorf("the gateway states that %v remain, and %v do", stated, actual)
			}
		})
	}
}
