package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func (fixture *fixture) backUpValidators() (backups []*memorystore.Store) {
	fixture.RunFor(time.Second)
	for _, validator := range fixture.Validators[:validatorCount] {
		backups = append(backups, validator.Disk.Clone())
	}
	return backups
}

func (fixture *fixture) restoreValidators(backups []*memorystore.Store) {
	for _, validator := range fixture.Validators[:validatorCount] {
		validator.Stop()
	}
	fixture.RunFor(time.Second)
	for index, validator := range fixture.Validators[:validatorCount] {
		validator.Disk = backups[index]
		ledger.SetRestored(validator.Disk, true)
		validator.Start()
	}
	fixture.WaitUntil("a restored validator's readiness", fixture.Validators[0].Core.IsReady)
}

func TestGatewayReportsLostRoster(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	backups := fixture.backUpValidators()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	lostSize := fixture.Validators[0].Node.GetStatus().CheckpointSize
	fixture.restoreValidators(backups)
	fixture.WaitUntil("the gateway's report", func() bool { return fixture.member.TrustStore.Conflict != nil })
	checkpoint := fixture.member.TrustStore.Conflict.OwnCheckpoint
	head, err := auditlog.NewVerifier(fixture.Committee).VerifyCheckpoint(checkpoint)
	if err != nil || head.Size != lostSize {
		t.Fatalf("the evidence certifies %d entries with error %v, expected %d", head.Size, err, lostSize)
	}
}

func TestStaleHeartbeatsAndRestartsDoNotProveLostRoster(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == memberIndex && envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			status.Round, status.Phase = fixture.own[0].GetRound(), protocol.PhaseCheckIn
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	}
	fixture.Delivered = nil
	for range 5 {
		fixture.RunFor(3 * peers.IdleInterval)
		for _, validator := range fixture.Validators[:validatorCount] {
			validator.Start()
		}
	}
	if count := fixture.countReceived(wire.KindQueryAnswer); count < validatorCount {
		t.Errorf("the gateway has received %d answers, expected at least %d", count, validatorCount)
	}
	if conflict := fixture.member.TrustStore.Conflict; conflict != nil {
		t.Errorf("the gateway reports %q, expected no conflict", conflict.Reason)
	}
}
