package model

import "math"

const (
	// InitialNormLimit applies to a new, replaced or migrated model until enough hospitals have reported their norms.
	InitialNormLimit = 1
	// MinNormLimit is the smallest norm limit.
	MinNormLimit = 0x1p-40
	// MaxNormLimit is the largest norm limit.
	MaxNormLimit = 0x1p40
	// unitLevel is the level of the norm 1.
	unitLevel = 41
	// MaxNormLevel is the level of MaxNormLimit.
	MaxNormLevel NormLevel = 2*unitLevel - 1
)

// NormLevel is a norm that is rounded up to a power of two, from 1 for MinNormLimit on. 0 stands for no value.
type NormLevel uint8

// ComputeNormLevel returns 0 for a norm of 0, because a trainer that did nothing says nothing about the next update.
func ComputeNormLevel(norm float64) NormLevel {
	if norm == 0 {
		return 0
	}
	_, exponent := math.Frexp(math.Nextafter(clampValue(norm, MinNormLimit, MaxNormLimit), 0))
	return NormLevel(unitLevel + exponent)
}

// GetLimit returns the power of two of level, or InitialNormLimit for no value.
func (level NormLevel) GetLimit() float64 {
	if level == 0 {
		return InitialNormLimit
	}
	return math.Ldexp(1, int(level)-unitLevel)
}
