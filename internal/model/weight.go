package model

import (
	"fmt"
	"math/bits"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
)

// MaxEncodedSum is the largest absolute coordinate of any honest sum of updates.
const MaxEncodedSum = 1 << 29

// Weight is the share of a workstation, or of a set of workstations, in the samples of a roster. Both counts take
// each workstation's samples only up to the roster's weight cap.
type Weight struct {
	SampleCount, TotalSampleCount uint64
}

func (weight Weight) validate() error {
	if weight.SampleCount == 0 || weight.SampleCount > weight.TotalSampleCount {
		return fmt.Errorf("sample count is %d, expected a value from 1 to the roster's total of %d",
			weight.SampleCount, weight.TotalSampleCount)
	}
	return nil
}

// GetEncodedLimit returns the largest absolute coordinate of an honest update, floor(2^29 * share), or 0 for an
// invalid weight. The limits of a set of workstations add up to at most the limit of their summed weight.
func (weight Weight) GetEncodedLimit() int32 {
	if weight.validate() != nil {
		return 0
	}
	high, low := bits.Mul64(weight.SampleCount, MaxEncodedSum)
	limit, _ := bits.Div64(high, low, weight.TotalSampleCount)
	return int32(limit)
}

// getScale returns the number of integer units for a difference of 1 in a tensor with the given bound.
func (weight Weight) getScale(bound float64) float64 {
	return float64(weight.SampleCount) / float64(weight.TotalSampleCount) * MaxEncodedSum / bound
}

// CheckEncoded returns an error if weight is invalid or a coordinate of update exceeds its limit.
func CheckEncoded(update []int32, weight Weight) error {
	if err := weight.validate(); err != nil {
		return err
	}
	limit := weight.GetEncodedLimit()
	if field.IsBounded(update, limit) {
		return nil
	}
	index := slices.IndexFunc(update, func(value int32) bool { return value < -limit || value > limit })
	return fmt.Errorf("update[%d]=%d exceeds the limit of ±%d for %d of %d samples",
		index, update[index], limit, weight.SampleCount, weight.TotalSampleCount)
}
