package fleet

import (
	"tavora.example/fedledger/workstation"
)

// maskGarbage returns an update far above its norm budget. The library refuses such values, so they replace
// zeros after its check, and before the upload masks them.
func (current *turn) maskGarbage() (*workstation.Update, error) {
	var buffer []int32
	update, err := current.round.MaskEncoded(func(encoded []int32) { buffer = encoded })
	if err == nil {
		current.fleet.Scenario.FillGarbage(buffer, current.number, current.Index, 0)
	}
	return update, err
}
