package answer

import (
	"encoding/json"
	"math"
)

// Value is a statistic with the interval that noise, bins or the protection of small cells leave for it. A field that
// is not finite is unknown. The interval does not cover sampling error.
type Value struct {
	Estimate, Low, High float64
	// IsSuppressed marks a statistic of a small cell, whose Estimate is unknown.
	IsSuppressed bool
	// hasNoise gives the value an interval even if its bounds are equal, so that it does not look exact.
	hasNoise bool
	clamping clamping
}

// clamping records a value's limits and its bounds before they were applied. Noise can put all bounds beyond a limit.
type clamping struct {
	isApplied       bool
	lowest, highest float64
	low, high       float64
}

var suppressed = Value{Estimate: math.NaN(), Low: math.NaN(), High: math.NaN(), IsSuppressed: true}

func newValue(estimate float64) Value {
	return Value{Estimate: estimate, Low: estimate, High: estimate}
}

func getEstimate(value Value) float64 { return value.Estimate }
func getLow(value Value) float64      { return value.Low }
func getHigh(value Value) float64     { return value.High }

// transform applies a non-decreasing function.
func (value Value) transform(function func(float64) float64) Value {
	return Value{
		Estimate: function(value.Estimate), Low: function(value.Low), High: function(value.High),
		IsSuppressed: value.IsSuppressed,
	}
}

func (value Value) clamp(lowest, highest float64) Value {
	clamped := value.transform(func(number float64) float64 { return min(max(number, lowest), highest) })
	clamped.clamping = clamping{true, lowest, highest, value.Low, value.High}
	return clamped
}

// getUnclampedBounds returns Low and High as they were before clamp.
func (value Value) getUnclampedBounds() (low, high float64) {
	if value.clamping.isApplied {
		return value.clamping.low, value.clamping.high
	}
	return value.Low, value.High
}

// setNoiseBounds sets the interval from unclamped bounds. One that reaches beyond a limit keeps half of its width
// inside, as it would for an estimate at that limit. It also holds the estimate.
func (value *Value) setNoiseBounds(low, high float64) {
	if limits := value.clamping; limits.isApplied {
		if halfWidth := (high - low) / 2; IsKnown(halfWidth) {
			low, high = min(low, limits.highest-halfWidth), max(high, limits.lowest+halfWidth)
		}
		low, high = min(max(low, limits.lowest), limits.highest), min(max(high, limits.lowest), limits.highest)
	}
	if math.IsNaN(low) {
		value.Estimate = math.NaN()
	}
	if !math.IsNaN(value.Estimate) {
		low, high = min(low, value.Estimate), max(high, value.Estimate)
	}
	value.Low, value.High, value.hasNoise = low, high, true
}

// computeSignedRoot extends the square root to the negative variances that noise can cause.
func computeSignedRoot(number float64) float64 {
	return math.Copysign(math.Sqrt(math.Abs(number)), number)
}

// divide returns NaN unless divisor is positive, which noise may prevent even for a count.
func divide(dividend, divisor float64) float64 {
	if divisor > 0 {
		return dividend / divisor
	}
	return math.NaN()
}

// HasInterval reports whether the value is not known exactly, but has a bound.
func (value Value) HasInterval() bool {
	return (value.Low != value.High || value.hasNoise) && (IsKnown(value.Low) || IsKnown(value.High))
}

// IsKnown reports whether a field of a Value is finite.
func IsKnown(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }

// MarshalJSON writes an unknown estimate as null, and omits an unknown bound and the bounds of an exact value.
func (value Value) MarshalJSON() ([]byte, error) {
	convert := func(number float64, isPresent bool) *float64 {
		if isPresent && IsKnown(number) {
			return &number
		}
		return nil
	}
	return json.Marshal(struct {
		Value        *float64 `json:"value"`
		Low          *float64 `json:"low,omitempty"`
		High         *float64 `json:"high,omitempty"`
		IsSuppressed bool     `json:"suppressed,omitempty"`
	}{
		convert(value.Estimate, true), convert(value.Low, value.HasInterval()),
		convert(value.High, value.HasInterval()), value.IsSuppressed,
	})
}
