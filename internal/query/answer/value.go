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
	return Value{function(value.Estimate), function(value.Low), function(value.High), value.IsSuppressed}
}

func (value Value) clamp(lowest, highest float64) Value {
	return value.transform(func(number float64) float64 { return min(max(number, lowest), highest) })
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
	return value.Low != value.High && (IsKnown(value.Low) || IsKnown(value.High))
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
