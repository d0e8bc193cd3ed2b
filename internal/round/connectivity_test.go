package round_test

import (
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
)

// listHonestNeighbors omits those in the first f hospitals, whose pair masks the coalition knows.
func listHonestNeighbors(roster *round.Roster, position int) []int {
	return slices.DeleteFunc(roster.Graph.ListNeighbors(position), func(neighbor int) bool {
		return int(roster.Members[neighbor].Hospital) < identity.GetFaultLimit(roster.ValidatorCount)
	})
}

// findClique extends clique to size members of different hospitals by candidates, which are adjacent to all of it.
func findClique(roster *round.Roster, clique, candidates []int, size int) []int {
	if len(clique) == size {
		return clique
	}
	for index, position := range candidates {
		neighbors := listHonestNeighbors(roster, position)
		remaining := slices.DeleteFunc(slices.Clone(candidates[index+1:]), func(other int) bool {
			return roster.Members[other].Hospital == roster.Members[position].Hospital ||
				!slices.Contains(neighbors, other)
		})
		if found := findClique(roster, append(clique, position), remaining, size); found != nil {
			return found
		}
	}
	return nil
}

// The first f hospitals delay all other honest neighbors of the smallest clique that passes the neighbor rule. If the
// round is released, they know every mask that does not cancel in the clique's sum. Protocol 4 is the control.
func TestCoalitionCannotUnmaskAPartOfTheSum(t *testing.T) {
	for _, test := range []struct{ hospitalCount, hospitalSize, cliqueSize int }{
		{4, 600, 2}, {7, 100, 2}, {13, 100, 3}, {25, 40, 4},
	} {
		for _, version := range []int{4, round.SnapshotVersion} {
			state := newSizedFixture(repeatValue(test.hospitalSize, test.hospitalCount))
			state.Snapshot.Version = version
			state.sealRoster(listEqualCheckIns(test.hospitalCount, test.hospitalSize, 1250))
			var honest, delayed []int
			for position := range state.Roster.Members {
				if position >= identity.GetFaultLimit(test.hospitalCount)*test.hospitalSize {
					honest = append(honest, position)
				}
			}
			clique := findClique(state.Roster, nil, honest, test.cliqueSize)
			for _, position := range clique {
				delayed = append(delayed, listHonestNeighbors(state.Roster, position)...)
			}
			reason := state.closeUploads(func(position int) bool {
				return slices.Contains(clique, position) || !slices.Contains(delayed, position)
			})
			if clique == nil || version == 4 && reason != "" ||
				version > 4 && !strings.Contains(reason, "might not connect") {
				t.Errorf("%+v, version %d: the clique is %v and the abort reason %q", test, version, clique, reason)
			}
		}
	}
}

// Faulty hospitals split themselves into many groups, and the first group of the rule is one of theirs.
func TestFragmentedFaultyHospitalsCannotForceAnAbort(t *testing.T) {
	for _, size := range [][2]int{{4, 300}, {7, 100}, {60, 40}} {
		state := newSizedFixture(repeatValue(size[1], size[0]))
		state.sealRoster(listEqualCheckIns(size[0], size[1], 1250))
		reason := state.closeUploads(func(position int) bool {
			return position >= identity.GetFaultLimit(size[0])*size[1] || position%13 == 0
		})
		if reason != "" {
			t.Errorf("%d hospitals of %d abort: %s", size[0], size[1], reason)
		}
	}
}
