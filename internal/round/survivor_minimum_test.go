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

// A hospital stays suspended after its repair, so f others may be faulty in the same round.
func TestSuspendedHospitalsDoNotReduceTheFaultLimitOfTheAbortRule(t *testing.T) {
	const faultLimit, honestHospitalCount, hospitalSize = 19, 22, 40
	// The minimum of 410 lies between the honest updates of these two rounds, 396 and 418.
	for checkInCount, expectsAbort := range map[int]bool{18: true, 19: false} {
		members := *newSizedFixture(slices.Repeat([]int{hospitalSize}, 60)).Membership
		for index := faultLimit + honestHospitalCount; index < len(members.Hospitals); index++ {
			members.Hospitals[index].IsSuspended = true
		}
		snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: membership.Charter{Membership: members}})
		state, _ := round.Open(snapshot)
		consortium := &fixture{State: state}
		consortium.sealRoster(slices.Concat(
			slices.Repeat([][]uint32{slices.Repeat([]uint32{1250}, hospitalSize)}, faultLimit),
			slices.Repeat([][]uint32{slices.Repeat([]uint32{1250}, checkInCount)}, honestHospitalCount)))
		if reason := consortium.closeUploads(selectAll); (reason != "") != expectsAbort {
			t.Errorf("with %d honest updates the abort reason is %q, expected an abort: %t",
				checkInCount*honestHospitalCount, reason, expectsAbort)
		}
	}
}

// Only the 3 validators' hospitals that have voted for a policy accept it at first.
func TestHospitalsThatRefuseThePolicyAbortNoRoundFromProtocol6On(t *testing.T) {
	for version, expected := range map[int]bool{5: false, round.SnapshotVersion: true} {
		members := *newSizedFixture(slices.Repeat([]int{40}, 12)).Membership
		members.Hospitals = slices.Clone(members.Hospitals)
		for index := 3; index < len(members.Hospitals); index++ {
			members.Hospitals[index].IsMember = index > 3
			refusal := membership.Acceptance{Policy: membership.Policy{Privacy: membership.PrivacyUndecided}}
			members.Acceptances = members.Acceptances.Insert(members.Hospitals[index].Name, refusal)
		}
		snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: membership.Charter{Membership: members}})
		snapshot.Version = version
		if state, _ := round.Open(snapshot); state.HasEnoughWorkstations() != expected {
			t.Errorf("version=%d: HasEnoughWorkstations is %t with s=%d, expected %t",
				version, !expected, state.Directory.ComputeMinSurvivorCount(), expected)
		}
	}
}
