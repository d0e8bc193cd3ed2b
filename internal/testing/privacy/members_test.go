package privacy

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// memberCount makes the neighbor graph a ring.
const memberCount = 58

// startUploadsWithMembers returns a coalition of size validators, the workstations of each member, and the roster.
func startUploadsWithMembers(t *testing.T, size int) (*coalition, [][]*nodetest.Workstation, []byte) {
	cluster := nodetest.NewClusterWithMembers(t, hospitalCount, memberCount, workstationsPerHospital,
		nodetest.ParameterCount, func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	cluster.CheckInWithMembers()
	attacker := &coalition{
		Cluster: cluster, size: size, scalars: map[escrow.Point]escrow.Scalar{}, isSeen: map[escrow.Scalar]bool{},
	}
	hospitals := slices.Collect(slices.Chunk(cluster.Workstations, workstationsPerHospital))
	return attacker, hospitals[hospitalCount:], cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Roster
}

// addMembers gives the coalition the secrets of the members' workstations, and all that their gateways have received.
func (coalition *coalition) addMembers(members [][]*nodetest.Workstation) {
	for _, workstations := range members {
		for _, workstation := range workstations {
			for _, secret := range coalition.repeatDeal(workstation, workstation.ID).Secrets {
				coalition.addScalar(secret)
			}
		}
		for _, envelope := range coalition.Delivered {
			if envelope.To == workstations[0].Home.Index {
				coalition.scanBytes(envelope.Message.Header)
				coalition.scanBytes(envelope.Message.Body)
			}
		}
	}
}

// One validator and some members control the network, and let only themselves and a victim member be credited.
func TestMembersCountTowardTheCoalitionAroundAVictim(t *testing.T) {
	runWithControl(t, "f+1 hospitals", func(t *testing.T, isControl bool) bool {
		attacker, members, roster := startUploadsWithMembers(t, 1)
		decoded := nodetest.Decode[protocol.Roster](roster)
		graph := decoded.NewGraph(wire.HashBytes(roster), members[0][0].Opening.Model)
		// The attack needs hospitals that are all adjacent to each other.
		credited := [][]*nodetest.Workstation{attacker.Workstations[:workstationsPerHospital]}
		for _, member := range members {
			isAdjacent := !slices.ContainsFunc(credited, func(other []*nodetest.Workstation) bool {
				neighbors := graph.ListNeighbors(int(member[0].ID))
				return !slices.Contains(neighbors, int(other[0].ID)) && !slices.Contains(neighbors, int(other[1].ID))
			})
			if isAdjacent && len(credited) <= selectValue(isControl, faultLimit+1, faultLimit) {
				credited = append(credited, member)
				attacker.UploadAsMember(member...)
			}
		}
		attacker.Upload(credited[0]...)
		attacker.WaitForResult(credited[0][0])
		// The coalition also has the secrets of the victim's colleague, so that only the neighbor rule stops it.
		attacker.addMembers(credited[2:])
		attacker.addScalar(attacker.repeatDeal(credited[1][1], credited[1][1].ID).Secrets[escrow.MaskKey])
		victim := credited[1][0]
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}

// Members hold no share, so f validators gain no secret from any number of them.
func TestAllMembersAddNoShareToACoalition(t *testing.T) {
	runWithControl(t, "f+1 validators", func(t *testing.T, isControl bool) bool {
		attacker, members, roster := startUploadsWithMembers(t, selectValue(isControl, faultLimit+1, faultLimit))
		for _, member := range members {
			attacker.UploadAsMember(member...)
		}
		attacker.Upload(attacker.Workstations[:hospitalCount*workstationsPerHospital]...)
		attacker.RequirePublished(attacker.Workstations...)
		attacker.addMembers(members[1:])
		victim := members[0][0]
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}
