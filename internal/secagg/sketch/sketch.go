// Package sketch estimates the L2 norm of a vector from a short linear image of it.
//
// A seed expands to a matrix S of RowCount rows whose entries are −1, 0 and +1 with probabilities ¼, ½ and ¼. The
// sketch of x is S·x modulo p = 2³¹−1. Sketches are linear, so masks cancel in them as they do in a sum of updates.
// The package has no I/O or clock.
package sketch

import (
	"fmt"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// RowCount is the number of elements in a sketch.
const RowCount = 64

// Sketch is the image of a vector. Its elements are canonical.
type Sketch [RowCount]uint32

// Add returns the sketch of the sum of two vectors.
func (sketch Sketch) Add(other Sketch) Sketch {
	field.AddVector(sketch[:], other[:])
	return sketch
}

// Subtract returns the sketch of the difference of two vectors.
func (sketch Sketch) Subtract(other Sketch) Sketch {
	field.SubtractVector(sketch[:], other[:])
	return sketch
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (sketch Sketch) MarshalBinary() ([]byte, error) { return field.AsBytes(sketch[:]), nil }

// UnmarshalCBOR refuses an element that is not canonical. With UnmarshalBinary, a CBOR array would bypass that check.
func (sketch *Sketch) UnmarshalCBOR(encoding []byte) error {
	data, err := wire.Decode[[]byte](encoding)
	if err != nil {
		return err
	}
	if err := wire.CopyExact(field.AsBytes(sketch[:]), *data); err != nil {
		return err
	}
	if !field.IsCanonical(sketch[:]) {
		return fmt.Errorf("sketch has an element that is not below %d", field.Modulus)
	}
	return nil
}
