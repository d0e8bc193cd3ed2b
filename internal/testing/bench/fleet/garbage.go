package fleet

import (
	"math/rand/v2"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/workstation"
)

// maskGarbage returns an update far above its norm budget. The library refuses such values, so they replace zeros after
// its check, and before the upload masks them. Two mask layers follow the update in the same buffer. A copy there makes
// the garbage count as a mask, which gives a valid proof and a false commitment. Odd hospitals send an invalid proof.
func (current *turn) maskGarbage() (*workstation.Update, error) {
	var encoded []int32
	update, err := current.round.MaskEncoded(func(buffer []int32) { encoded = buffer })
	if err != nil {
		return nil, err
	}
	current.fleet.Scenario.FillGarbage(encoded, current.number, current.Index, 0)
	layers := field.AsVector[uint32](field.AsBytes(encoded[len(encoded):cap(encoded)]))
	if len(layers) == 0 {
		return update, nil
	}
	if current.Hospital%2 == 1 {
		current.interceptor.setTampering(&tampering{round: uint64(current.number), fault: current.fault})
	}
	layer := rand.IntN(2)
	hiding := layers[layer*len(encoded):][:len(encoded)]
	field.ReduceSigned(hiding, encoded)
	if current.Hospital%4 == 0 {
		// The other commitment hides one unit of the first coordinate.
		layers[(1-layer)*len(encoded)] = 1
		field.SubtractVector(hiding[:1], []uint32{1})
	}
	return update, nil
}
