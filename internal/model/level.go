package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	// MinNormLimit is the smallest fixed norm limit.
	MinNormLimit = 0x1p-40
	// MaxNormLimit is the largest fixed norm limit.
	MaxNormLimit = 0x1p40
	// MaxLevelNorm is the norm of the highest level, and its inverse that of the lowest. Their squares fit a float64.
	MaxLevelNorm = 0x1p400
	// UnitNormLevel is the level of the norm 1.
	UnitNormLevel NormLevel = 401
	// MaxNormLevel is the level of MaxLevelNorm.
	MaxNormLevel = UnitNormLevel + 400
	// MaxLevelCount bounds the size of levels and formats in requests, batches and snapshots. No manifest within
	// MaxManifestSize has that many tensors.
	MaxLevelCount = 25_000

	// A level above shortLevelOffset by at most maxShortLevel is encoded in one byte, and any other but 0 in two.
	shortLevelOffset, maxShortLevel = UnitNormLevel - 41, 169
)

// NormLevel is a norm that is rounded up to a power of two. 0 stands for no value.
type NormLevel uint16

// ComputeNormLevel returns 0 for a norm of 0, because a trainer that did nothing says nothing about the next update.
func ComputeNormLevel(norm float64) NormLevel {
	if norm == 0 {
		return 0
	}
	_, exponent := math.Frexp(math.Nextafter(clampValue(norm, 1/MaxLevelNorm, MaxLevelNorm), 0))
	return NormLevel(int(UnitNormLevel) + exponent)
}

// getNorm returns the power of two of level, or 0 for no value.
func (level NormLevel) getNorm() float64 {
	if level == 0 {
		return 0
	}
	return math.Ldexp(1, int(level)-int(UnitNormLevel))
}

func (level NormLevel) isShort() bool {
	return level > shortLevelOffset && level <= shortLevelOffset+maxShortLevel
}

// NormLevels has the level of the differences of each tensor, in manifest order, or is empty if none has a value.
// A value is never modified.
type NormLevels []NormLevel

// MarshalBinary implements encoding.BinaryMarshaler. Protocol 5 had only the levels of one byte.
func (levels NormLevels) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(levels))
	for _, level := range levels {
		switch {
		case level == 0:
			data = append(data, 0)
		case level.isShort():
			data = append(data, byte(level-shortLevelOffset))
		default:
			data = append(data, byte(maxShortLevel+1+level>>8), byte(level))
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler, and accepts only results of MarshalBinary.
func (levels *NormLevels) UnmarshalBinary(data []byte) error {
	*levels = nil
	for index := 0; index < len(data); index++ {
		level := NormLevel(data[index])
		switch {
		case level > maxShortLevel && index == len(data)-1:
			return errors.New("the last norm level has 1 byte, expected 2")
		case level > maxShortLevel:
			index++
			level = (level-maxShortLevel-1)<<8 | NormLevel(data[index])
			if level == 0 || level.isShort() {
				return fmt.Errorf("the norm level %d has 2 bytes, expected 1", level)
			}
		case level != 0:
			level += shortLevelOffset
		}
		*levels = append(*levels, level)
	}
	return nil
}

// Validate checks levels from any source.
func (levels NormLevels) Validate() error {
	if len(levels) > MaxLevelCount || levels.getMax() > MaxNormLevel {
		return fmt.Errorf("there are %d norm levels up to %d, expected at most %d up to %d",
			len(levels), levels.getMax(), MaxLevelCount, MaxNormLevel)
	}
	return nil
}

// GetLevel returns the level of the tensor with tensorIndex.
func (levels NormLevels) GetLevel(tensorIndex int) NormLevel {
	if tensorIndex < len(levels) {
		return levels[tensorIndex]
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
	return mapEncodedTensors(manifest, computeLevel)
}

// mapEncodedTensors returns nil if all results of computeValue are 0.
func mapEncodedTensors[T ~uint8 | ~uint16](manifest *Manifest, computeValue func(tensorIndex int) T) []T {
	values := make([]T, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			values[index] = computeValue(index)
		}
	}
	if !slices.ContainsFunc(values, func(value T) bool { return value != 0 }) {
		return nil
	}
	return values
}

// NormReport is what one workstation tells its hospital about its update before clipping.
type NormReport struct {
	Levels  NormLevels
	Formats TensorFormats
	// SampleCount is that of the workstation's Weight.
	SampleCount uint64
}

// ComputeMedianLevels returns the median of each tensor's reported levels, weighted as the updates are. Workstations
// with more samples take more steps, so an unweighted median would clip the updates that count most.
func (manifest *Manifest) ComputeMedianLevels(reports []NormReport) NormLevels {
	return manifest.BuildNormLevels(func(tensorIndex int) NormLevel {
		return NormLevel(computeMedian(reports, func(report *NormReport) (int, bool) {
			level := report.Levels.GetLevel(tensorIndex)
			return int(level), level != 0
		}))
	})
}

// computeMedian returns the upper weighted median of the values that are present, or 0 if none is.
func computeMedian(reports []NormReport, getValue func(*NormReport) (value int, isPresent bool)) int {
	type sample struct {
		value int
		count uint64
	}
	samples := make([]sample, 0, len(reports))
	var totalCount, lowerCount uint64
	for index := range reports {
		if value, isPresent := getValue(&reports[index]); isPresent {
			samples = append(samples, sample{value, reports[index].SampleCount})
			totalCount += reports[index].SampleCount
		}
	}
	slices.SortStableFunc(samples, func(left, right sample) int { return cmp.Compare(left.value, right.value) })
	for _, sample := range samples {
		if lowerCount += sample.count; 2*lowerCount > totalCount {
			return sample.value
		}
	}
	return 0
}
