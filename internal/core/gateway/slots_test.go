package gateway_test

import (
	"testing"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestMembersReduceTheStoredBatchesButNotTheSlots(t *testing.T) {
	const validatorCount = 60
	for _, test := range []struct{ hospitalCount, expectedSlotCount, expectedStoredCount int }{
		{61, 12, 55}, {120, 12, 30}, {600, 12, 15},
	} {
		hospitals := make([]membership.Hospital, test.hospitalCount)
		for index := validatorCount; index < len(hospitals); index++ {
			hospitals[index].IsMember = true
		}
		context := &round.Context{
			Committee:  &identity.Committee{Keys: make([]identity.PublicKey, validatorCount)},
			Membership: &membership.Membership{Hospitals: hospitals},
			Study:      &membership.Study{Settings: membership.GetDefaultSettings(membership.PrivacyExact)},
		}
		index := identity.HospitalIndex(validatorCount).GetGateway()
		usage := gateway.Account{Phase: protocol.PhaseSubmit, Gateway: index}.NewUsage(context)
		slotCount := usage.CountFreeSlots()
		storedCount := 0
		for ; usage.CountFreeSlots() > 0; storedCount++ {
			usage.Add(true)
		}
		if slotCount != test.expectedSlotCount || storedCount != test.expectedStoredCount {
			t.Errorf("a member has %d slots and can store %d batches, expected %+v", slotCount, storedCount, test)
		}
	}
}
