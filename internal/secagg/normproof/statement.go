package normproof

import (
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// SketchLength is the number of elements of a Sketch.
const SketchLength = 2 * sketch.RowCount

// MaxBudget is an eighth of the modulus, so the squared limit fits an int64. Any vector of six budgets or more, also
// one whose sketch wraps around p, passes with a probability below 2⁻⁶⁴ (journal/soundness-of-the-norm-test.md).
const MaxBudget = 1<<28 - 1

// Sketch is a linear image of a vector. Its elements are canonical, unless it is untrusted.
type Sketch [SketchLength]uint32

// Add returns the sketch of the sum of two vectors.
func (elements Sketch) Add(other Sketch) Sketch {
	field.AddVector(elements[:], other[:])
	return elements
}

// Subtract returns the sketch of the difference of two vectors.
func (elements Sketch) Subtract(other Sketch) Sketch {
	field.SubtractVector(elements[:], other[:])
	return elements
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (elements Sketch) MarshalBinary() ([]byte, error) { return field.AsBytes(elements[:]), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks the length only.
func (elements *Sketch) UnmarshalBinary(data []byte) error {
	return wire.CopyExact(field.AsBytes(elements[:]), data)
}

// Commitment is a compressed vector Pedersen commitment to a sketch. Equal openings give equal bytes.
type Commitment [encodingLength]byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (commitment Commitment) MarshalBinary() ([]byte, error) { return commitment[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks the length only.
func (commitment *Commitment) UnmarshalBinary(data []byte) error {
	return wire.CopyExact(commitment[:], data)
}

// Opening is the secret behind a Commitment.
type Opening struct {
	Sketch Sketch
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

// Statement says that MaskedSketch, without the sketches behind Masks, has a squared norm of at most 128·Budget².
type Statement struct {
	// Context binds a proof to one ledger, round, batch and workstation.
	Context wire.Digest
	// Budget is at most MaxBudget.
	Budget       uint64
	MaskedSketch Sketch
	Masks        []Commitment
}

func (statement *Statement) getSquaredLimit() int64 {
	return int64(SketchLength * statement.Budget * statement.Budget)
}

// encode returns the input of the hashes: the fields in order.
func (statement *Statement) encode() []byte {
	data := binary.LittleEndian.AppendUint64(append([]byte(nil), statement.Context[:]...), statement.Budget)
	data = append(data, field.AsBytes(statement.MaskedSketch[:])...)
	for _, commitment := range statement.Masks {
		data = append(data, commitment[:]...)
	}
	return data
}

// sumMasks returns ΣE.
func (statement *Statement) sumMasks() (*point, error) {
	sum := edwards25519.NewIdentityPoint()
	for index, encoding := range statement.Masks {
		commitment, err := new(point).SetBytes(encoding[:])
		if err != nil {
			return nil, fmt.Errorf("commitment %d: %w", index, err)
		}
		sum.Add(sum, commitment)
	}
	return sum, nil
}
