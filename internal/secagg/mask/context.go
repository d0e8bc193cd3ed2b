package mask

import (
	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// Context is what every seed of a round depends on. Members that were shown different rosters or models derive
// unrelated seeds, so their sum reveals nothing.
type Context struct {
	Domain wire.Domain
	Roster wire.Digest
	Model  wire.Digest
}

// DerivePairTerm returns the term of workstation for its edge to neighbor, from their Diffie-Hellman value.
func (context Context) DerivePairTerm(workstation, neighbor uint32, sharedPoint *edwards25519.Point) prg.Term {
	return context.hashPairTerm(workstation, neighbor, escrow.SharedPoint(sharedPoint.Bytes()))
}

func (context Context) hashPairTerm(workstation, neighbor uint32, sharedPoint escrow.SharedPoint) prg.Term {
	seed := context.Domain.Hash("pair-mask", context.Roster, context.Model,
		min(workstation, neighbor), max(workstation, neighbor), sharedPoint[:])
	return prg.Term{Seed: prg.Seed(seed), IsNegative: IsPairMaskSubtracted(workstation, neighbor)}
}

// IsPairMaskSubtracted reports whether workstation subtracts the mask that neighbor adds.
func IsPairMaskSubtracted(workstation, neighbor uint32) bool { return workstation > neighbor }
