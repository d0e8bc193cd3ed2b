package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLogOnlyAuditorGetsNoOpeningOrRoster(t *testing.T) {
	for _, canReadModels := range []bool{false, true} {
		fixture := newFixture(t).startMember()
		key := identity.NewKeyFromSeed([32]byte{1})
		fixture.ApproveChange(governance.Change{
			Kind: governance.AddAuditor, Name: "auditor", Key: key.GetPublicKey(), CanReadModels: canReadModels,
		})
		fixture.WaitUntil("round 2", func() bool { return fixture.member.Core.GetStatus().Round == 2 })
		fixture.RunFor(time.Second)
		fixture.CheckIn(fixture.Workstations...)
		for _, gateway := range []*nodetest.Validator{fixture.Validators[0], fixture.member} {
			for _, operation := range []protocol.Operation{protocol.GetOpening, protocol.GetRoster} {
				response := gateway.Call(key, protocol.Request{Operation: operation, Round: 2})
				sizeBytes := len(response.Opening) + len(response.Roster)
				if response.Proof == nil || (sizeBytes > 0) != canReadModels {
					t.Errorf("canReadModels=%t: gateway %d answers operation %d with %d bytes and refusal %v",
						canReadModels, gateway.Index, operation, sizeBytes, response.Refusal)
				}
			}
		}
	}
}
