package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// takeBackups returns a function that returns all validators to their current state.
func (fixture *fixture) takeBackups() (restoreBackups func()) {
	var backups []*memorystore.Store
	for _, validator := range fixture.Validators[:validatorCount] {
		backups = append(backups, validator.Disk.Clone())
	}
	return func() {
		for _, validator := range fixture.Validators {
			if validator != fixture.member {
				validator.Stop()
			}
		}
		fixture.RunFor(time.Second)
		for index, backup := range backups {
			validator := fixture.Validators[index]
			validator.Disk, validator.TrustStore.Epochs = backup, nil
			validator.Start()
		}
	}
}

func TestGatewayReportsALossThatUndoesTwoMoves(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		fixture := newFixture(t).startMember()
		names := map[int]string{2: "hospital-2", 3: "hospital-3"}
		moveHospitals := func(port string) {
			for _, name := range []string{names[2], names[3]} {
				fixture.ApproveChange(governance.Change{Kind: governance.SetAddress, Name: name, Address: name + port})
				fixture.RunFor(5 * time.Second)
			}
		}
		moveHospitals(":2")
		restoreBackups := fixture.takeBackups()
		moveHospitals(":3")
		restoreBackups()
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if name, isMoved := names[envelope.From]; isMoved && envelope.To == memberIndex {
				key := fixture.Validators[envelope.From].Key.GetPublicKey()
				envelope.IsDropped = fixture.member.Access.Peers[key] != name+":2"
			}
		}
		if restartsGateway {
			fixture.member.Start()
		}
		fixture.RunFor(time.Minute)
		if fixture.member.TrustStore.Conflict == nil {
			t.Errorf("restartsGateway=%t: the gateway has no conflict, expected one", restartsGateway)
		}
	}
}

// Hospital 3 has replaced its key, and hospital 2 is down, so only two keys of the lost epoch answer.
func TestGatewayReportsALossThatUndoesANewKey(t *testing.T) {
	for _, isSecondReachable := range []bool{true, false} {
		fixture := newFixture(t).startMember()
		restoreBackups := fixture.takeBackups()
		key := identity.NewKeyFromSeed([32]byte{1})
		hospital := membership.Hospital{
			Name: "hospital-3", Address: "hospital-3:2", Key: key.GetPublicKey(),
			ShareKey: escrow.DeriveShareKey([32]byte{2}).GetPublicKey(),
		}
		signature := key.Sign(membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil))
		fixture.ApproveChange(governance.NewValidatorChange(governance.ReplaceKey, hospital, signature))
		fixture.WaitUntil("epoch 2", func() bool { return fixture.member.Core.GetStatus().Epoch == 2 })
		restoreBackups()
		fixture.Validators[2].Stop()
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			envelope.IsDropped = !isSecondReachable && envelope.From == 1 && envelope.To == memberIndex
		}
		fixture.RunFor(time.Minute)
		if isHalted := fixture.member.TrustStore.Conflict != nil; isHalted != isSecondReachable {
			t.Errorf("isHalted is %t with isSecondReachable=%t, expected equal values", isHalted, isSecondReachable)
		}
	}
}
