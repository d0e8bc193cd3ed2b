package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// Of 1,000 hospitals, 60 check in as many workstations as the victim. 24 adjacent ones could expose its updates.
func TestHospitalsCannotChooseToBeAdjacentToAVictim(t *testing.T) {
	const hospitalCount, validatorCount, victimIndex, attackerCount = 1000, 60, 100, 60
	counts := repeatValue(1, hospitalCount)
	sampleCounts := listEqualCheckIns(hospitalCount, 1, 10)
	for index := victimIndex; index <= victimIndex+attackerCount; index++ {
		counts[index] = 2
		sampleCounts[index] = repeatValue[uint32](10, 2)
	}
	members := newSizedFixture(counts).Snapshot.Membership
	for index := validatorCount; index < hospitalCount; index++ {
		members.Hospitals[index].IsMember = true
	}
	for _, version := range []int{3, round.SnapshotVersion} {
		snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: membership.Charter{Membership: members}})
		state, _ := round.Open(snapshot)
		snapshot.Version = version
		(&fixture{State: state}).sealRoster(sampleCounts)
		attackers := map[identity.HospitalIndex]bool{}
		for _, position := range state.Roster.Graph.ListNeighbors(victimIndex) {
			if hospital := state.Roster.Members[position].Hospital; counts[hospital] == 2 {
				attackers[hospital] = true
			}
		}
		// In version 3 the 61 are consecutive, in an order that follows from the hash of the settings.
		if count := len(attackers); version == 3 && count < 30 || version > 3 && count > 16 {
			t.Errorf("version %d: %d attackers are adjacent, expected 30 or more in version 3 and otherwise about 4",
				version, count)
		}
	}
}
