package model

import (
	"fmt"
	"math"
	"slices"
)

const (
	// MinNormLimit is the smallest fixed norm limit, and the norm of the lowest level.
	MinNormLimit = 0x1p-40
	// MaxNormLimit is the largest fixed norm limit.
	MaxNormLimit = 0x1p40
	// MaxLevelNorm is the norm of the highest level. Sums of squares in raw units, such as costs, far exceed 2⁴⁰.
	MaxLevelNorm = 0x1p128
	// UnitNormLevel is the level of the norm 1.
	UnitNormLevel NormLevel = 41
	// MaxNormLevel is the level of MaxLevelNorm.
	MaxNormLevel = UnitNormLevel + 128
	// maxLevelCount bounds the size of NormLevels in requests, batches and snapshots.
	maxLevelCount = 2048
)

// NormLevel is a norm that is rounded up to a power of two, from 1 for MinNormLimit on. 0 stands for no value.
type NormLevel uint8

// ComputeNormLevel returns 0 for a norm of 0, because a trainer that did nothing says nothing about the next update.
func ComputeNormLevel(norm float64) NormLevel {
	if norm == 0 {
		return 0
	}
	_, exponent := math.Frexp(math.Nextafter(clampValue(norm, MinNormLimit, MaxLevelNorm), 0))
	return NormLevel(int(UnitNormLevel) + exponent)
}

// getNorm returns the power of two of level, or 0 for no value.
func (level NormLevel) getNorm() float64 {
	if level == 0 {
		return 0
	}
	return math.Ldexp(1, int(level)-int(UnitNormLevel))
}

// NormLevels has the level of the differences of each tensor, in manifest order, or is empty if none has a value.
// Tensors whose indexes are equal modulo maxLevelCount share the largest of their levels. A value is never modified.
type NormLevels []NormLevel

// Validate checks levels from any source.
func (levels NormLevels) Validate() error {
	if len(levels) > maxLevelCount || levels.getMax() > MaxNormLevel {
		return fmt.Errorf("there are %d norm levels up to %d, expected at most %d up to %d",
			len(levels), levels.getMax(), maxLevelCount, MaxNormLevel)
	}
	return nil
}

// GetLevel returns the level of the tensor with tensorIndex.
func (levels NormLevels) GetLevel(tensorIndex int) NormLevel {
	if index := tensorIndex % maxLevelCount; index < len(levels) {
		return levels[index]
	}
	return 0
}

// ExceedsHeadroom reports whether a tensor has a level only in levels, or one that an update cannot reach in all
// tensors under the limits of previous.
func (levels NormLevels) ExceedsHeadroom(previous NormLevels) bool {
	for index, level := range levels {
		if level.getNorm() > limitHeadroom*previous.GetLevel(index).getNorm() {
			return true
		}
	}
	return false
}

func (levels NormLevels) getMax() NormLevel {
	if len(levels) == 0 {
		return 0
	}
	return slices.Max(levels)
}

// BuildNormLevels returns the levels that computeLevel gives for the tensors that updates hold.
func (manifest *Manifest) BuildNormLevels(computeLevel func(tensorIndex int) NormLevel) NormLevels {
	levels := make(NormLevels, min(len(manifest.Tensors), maxLevelCount))
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			levels[index%maxLevelCount] = max(levels[index%maxLevelCount], computeLevel(index))
		}
	}
	if levels.getMax() == 0 {
		return nil
	}
	return levels
}

// NormReport is what one workstation tells its hospital about its update before clipping.
type NormReport struct {
	Levels NormLevels
	// SampleCount is that of the workstation's Weight.
	SampleCount uint64
}

// ComputeMedianLevels returns the median of each tensor's reported levels, weighted as the updates are. Workstations
// with more samples take more steps, so an unweighted median would clip the updates that count most.
func (manifest *Manifest) ComputeMedianLevels(reports []NormReport) NormLevels {
	if len(reports) == 0 {
		return nil
	}
	return manifest.BuildNormLevels(func(tensorIndex int) NormLevel {
		var sampleCounts [MaxNormLevel + 1]uint64
		var totalCount, lowerCount uint64
		for _, report := range reports {
			if level := report.Levels.GetLevel(tensorIndex); level != 0 {
				sampleCounts[level] += report.SampleCount
				totalCount += report.SampleCount
			}
		}
		for level, count := range sampleCounts {
			lowerCount += count
			if 2*lowerCount > totalCount {
				return NormLevel(level)
			}
		}
		return 0
	})
}
