package normproof

import (
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// Commitment is a compressed vector Pedersen commitment to a sketch. Equal openings give equal bytes.
type Commitment [encodingLength]byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (commitment Commitment) MarshalBinary() ([]byte, error) { return commitment[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks the length only.
func (commitment *Commitment) UnmarshalBinary(data []byte) error {
	return wire.CopyExact(commitment[:], data)
}

// Opening is the secret behind a Commitment. Both ends of an edge derive the same one.
type Opening struct {
	Sketch sketch.Sketch
	// BlindingSeed must be uniformly random. The blinding is the first scalar of its stream "blinding".
	BlindingSeed [32]byte
}

func (opening *Opening) deriveBlinding() *scalar {
	return newStream("blinding", opening.BlindingSeed[:]).readScalars(1)[0]
}

// ComputeCommitment returns the commitment to opening.
func (opening *Opening) ComputeCommitment() Commitment {
	return Commitment(commitElements(opening.Sketch[:], opening.deriveBlinding()).Bytes())
}

// Edge is the commitment to the sketch of one pair mask, and the sign with which the masked sketch contains it.
type Edge struct {
	Commitment Commitment
	IsNegative bool
}

// Statement says that MaskedSketch, without the sketches behind Edges, passes the norm test for Budget.
type Statement struct {
	// Context binds a proof to one ledger, round, seed and workstation.
	Context wire.Digest
	// Budget is at most sketch.MaxBudget.
	Budget       uint64
	MaskedSketch sketch.Sketch
	Edges        []Edge
}

// encode returns the input of the hashes: the fields in order, with '+' or '-' before each commitment.
func (statement *Statement) encode() []byte {
	data := binary.LittleEndian.AppendUint64(append([]byte(nil), statement.Context[:]...), statement.Budget)
	data = append(data, field.AsBytes(statement.MaskedSketch[:])...)
	for _, edge := range statement.Edges {
		sign := byte('+')
		if edge.IsNegative {
			sign = '-'
		}
		data = append(append(data, sign), edge.Commitment[:]...)
	}
	return data
}

// sumEdgeCommitments returns Σ±E.
func (statement *Statement) sumEdgeCommitments() (*point, error) {
	sum := edwards25519.NewIdentityPoint()
	for index, edge := range statement.Edges {
		commitment, err := new(point).SetBytes(edge.Commitment[:])
		if err != nil {
			return nil, fmt.Errorf("commitment of edge %d: %w", index, err)
		}
		if edge.IsNegative {
			commitment.Negate(commitment)
		}
		sum.Add(sum, commitment)
	}
	return sum, nil
}
