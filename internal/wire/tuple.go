package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Tuple is an array whose elements are still encoded, because the types of later elements follow from earlier ones.
type Tuple []cbor.RawMessage

// DecodeInto decodes each element into the pointer at the same index of targets.
func (tuple Tuple) DecodeInto(targets ...any) error {
	if len(tuple) != len(targets) {
		return fmt.Errorf("array has %d elements, expected %d", len(tuple), len(targets))
	}
	for index, element := range tuple {
		if err := decodingMode.Unmarshal(element, targets[index]); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
	}
	return nil
}
