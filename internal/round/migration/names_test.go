package migration_test

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestBlocksOfVersion1AddOnlyNamesOfUnicode15(t *testing.T) {
	const version1GovernanceKind = 8
	for name, expectedCount := range map[string]int{"北": 1, "\U0002ebf0": 0} {
		chain := (*readFixture[[]chain](1, "blocks.cbor.gz"))[0]
		members := &chain.Charter.Membership
		members.Hospitals[0].Quota++
		members.Auditors = append(members.Auditors, membership.Auditor{
			Name: "\U0002ebf1", Key: identity.NewKeyFromSeed(wire.HashBytes([]byte("auditor key"))).GetPublicKey(),
		})
		key := identity.NewKeyFromSeed(wire.HashBytes([]byte(name))).GetPublicKey()
		enrollment := map[string]any{"Action": map[string]any{"Enroll": [][]any{{name, key, 1}}}}
		state := chain.openFirstRound()
		state.ExecuteBlock(&protocol.FinalizedBlock{Height: 1, Payloads: []*protocol.Payload{
			{Epoch: 1, Round: 1, Kind: version1GovernanceKind, Body: wire.Encode(enrollment)},
		}})
		upgrade := &protocol.Payload{Epoch: 1, Round: 1, Kind: protocol.PayloadUpgrade}
		_, next := state.ExecuteBlock(&protocol.FinalizedBlock{Height: 2, Payloads: []*protocol.Payload{upgrade}})
		if count := len(next.Membership.Workstations) - len(members.Workstations); count != expectedCount {
			t.Errorf("enrolling %+q adds %d workstations, expected %d", name, count, expectedCount)
		}
	}
}
