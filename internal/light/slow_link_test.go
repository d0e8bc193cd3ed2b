package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestMemberWithALongRoundTripIsNotReadyBesideItsStandby(t *testing.T) {
	fixture := newFixture(t).startMember()
	standbyKey := identity.NewKeyFromSeed([32]byte{1})
	enrollment := &governance.StandbyEnrollment{
		Standby:         membership.Standby{Key: standbyKey.GetPublicKey(), Address: "standby:1"},
		PossessionProof: governance.ProvePossession(standbyKey, "hospital-4"),
	}
	fixture.member.BroadcastPayload(1, protocol.PayloadGovernance,
		governance.Submission{Action: governance.Action{EnrollStandby: enrollment}})
	fixture.WaitUntil("round 2", func() bool { return fixture.member.Core.GetStatus().Round == 2 })
	heartbeat := wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: membership.FirstEpoch, Round: 2})

	for _, step := range []struct {
		slowValidatorCount   int
		isStandbyUp, isReady bool
	}{
		{slowValidatorCount: validatorCount, isStandbyUp: false, isReady: true},
		{slowValidatorCount: validatorCount, isStandbyUp: true, isReady: false},
		{slowValidatorCount: 1, isStandbyUp: true, isReady: true},
	} {
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if max(envelope.From, envelope.To) == memberIndex &&
				min(envelope.From, envelope.To) < step.slowValidatorCount {
				envelope.Delay = 1500 * time.Millisecond
			}
		}
		for range 25 {
			if step.isStandbyUp {
				for _, validator := range fixture.Validators[:validatorCount] {
					validator.Core.HandleMessage(standbyKey.GetPublicKey(), heartbeat)
				}
			}
			fixture.RunFor(time.Second)
		}
		if isReady := fixture.member.Core.IsReady(); isReady != step.isReady {
			t.Errorf("IsReady returns %v after step %+v", isReady, step)
		}
	}
}
