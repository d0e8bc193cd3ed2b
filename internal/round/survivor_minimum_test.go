package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// f hospitals need no vote to revoke their workstations, or to be suspended by a verdict.
func TestFaultyHospitalsCannotLowerTheSurvivorMinimum(t *testing.T) {
	const honestHospitalCount, checkInCount, expectedCount = 41, 6, 410
	for _, action := range []string{"control", "suspended", "revoked"} {
		t.Run(action, func(t *testing.T) {
			members := *newSizedFixture(slices.Repeat([]int{40}, 60)).Membership
			for id := honestHospitalCount * 40; id < len(members.Workstations); id++ {
				members.Hospitals[id/40].IsSuspended = action == "suspended"
				members.Workstations[id].IsRevoked = action == "revoked"
			}
			charter := membership.Charter{Membership: members}
			snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: charter})
			state, _ := round.Open(snapshot)
			consortium := &fixture{State: state}
			if actual := state.Directory.ComputeMinSurvivorCount(); actual != expectedCount {
				t.Errorf("s is %d, expected %d", actual, expectedCount)
			}
			sampleCounts := slices.Repeat([]uint32{1250}, checkInCount)
			consortium.sealRoster(slices.Repeat([][]uint32{sampleCounts}, honestHospitalCount))
			if consortium.closeUploads(selectAll) == "" {
				t.Errorf("a round of %d updates is unmasked, expected an abort", state.CountCredits())
			}
		})
	}
}
