package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
)

func TestGatewayReportsLostRoundsOnlyOnceTheLedgerContinuesWithoutThem(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		fixture := newFixture(t).startMember()
		fixture.RunRound(fixture.Workstations...)
		restored := fixture.Validators[1:validatorCount]
		var backups []*memorystore.Store
		for _, validator := range restored {
			backups = append(backups, validator.Disk.Clone())
		}
		fixture.RunRound(fixture.Workstations...)
		fixture.RunFor(time.Second)
		lostSize := fixture.Validators[0].Node.GetStatus().CheckpointSize
		for _, validator := range fixture.Validators[:validatorCount] {
			validator.Stop()
		}
		fixture.RunFor(time.Second)
		for index, validator := range restored {
			validator.Disk = backups[index]
			ledger.SetRestored(validator.Disk, true)
			validator.Start()
		}
		if restartsGateway {
			fixture.member.Start()
		}
		fixture.RunFor(time.Minute)
		if conflict := fixture.member.TrustStore.Conflict; conflict != nil {
			t.Fatalf("the gateway reports %q while the validators wait for the survivor", conflict.Reason)
		}
		for _, validator := range restored {
			request := protocol.Request{Operation: protocol.ConfirmLoss, Hospitals: []string{"hospital-0"}}
			validator.Call(validator.Key, request)
		}
		fixture.WaitUntil("the gateway's report", func() bool { return fixture.member.TrustStore.Conflict != nil })
		checkpoint := fixture.member.TrustStore.Conflict.OwnCheckpoint
		head, err := auditlog.NewVerifier(fixture.Committee).VerifyCheckpoint(checkpoint)
		if err != nil || head.Size != lostSize || fixture.member.Core.IsReady() {
			t.Fatalf("the evidence certifies %d entries with error %v, expected %d and a gateway that is not ready",
				head.Size, err, lostSize)
		}
	}
}
