package submission

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// These are all the steps of a workstation's round that grow with the roster, apart from its download.
func BenchmarkRoster(b *testing.B) {
	const hospitalCount = 60
	opening := &Opening{Opening: protocol.Opening{Hospitals: make([]membership.Hospital, hospitalCount)}}
	for _, memberCount := range []int{2400, 24000} {
		members := make([]mask.Member, memberCount)
		for position := range members {
			members[position].Workstation = uint32(position)
			members[position].Hospital = identity.HospitalIndex(position * hospitalCount / memberCount)
		}
		encoded := wire.Encode(protocol.Roster{Members: members})
		digest := wire.HashBytes(encoded)
		b.Run(fmt.Sprintf("verify/members=%d", memberCount), func(b *testing.B) {
			for b.Loop() {
				roster := requireValue(decodeCertified[protocol.Roster]("roster", encoded, digest))
				err := validateRoster(roster, opening)
				if err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("neighbors/members=%d", memberCount), func(b *testing.B) {
			for b.Loop() {
				mask.NewGraph(wire.Domain{}, digest, wire.Digest{}, members, 60).ListNeighbors(memberCount / 2)
			}
		})
	}
}
