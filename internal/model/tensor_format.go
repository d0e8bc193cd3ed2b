package model

import (
	"fmt"
	"slices"
)

// TensorFormat is what a tensor needs beyond its level: a number of low digits, and the flags below.
type TensorFormat uint8

const (
	// MaxRequestedDigitCount is the largest number of digits, and their mask.
	MaxRequestedDigitCount = 1<<6 - 1
	// FormatSigned lets a variance become negative, because the workstations' values show that it is none.
	FormatSigned TensorFormat = 1 << 6
	// FormatInexact occurs only in a report. The round's encoding has not resolved the tensor.
	FormatInexact TensorFormat = 1 << 7
	// FormatIntermittent occurs only in an encoding. It gives digits to a tensor that hospitals often leave unchanged.
	FormatIntermittent TensorFormat = 1 << 7
)

// GetDigitCount returns the number of low digits of each element.
func (format TensorFormat) GetDigitCount() int { return int(format & MaxRequestedDigitCount) }

// Combine returns the larger number of digits, and the flags of both formats.
func (format TensorFormat) Combine(other TensorFormat) TensorFormat {
	return (format|other)&^MaxRequestedDigitCount | TensorFormat(max(format.GetDigitCount(), other.GetDigitCount()))
}

// TensorFormats is in manifest order, or empty if all are 0. A value is never modified.
type TensorFormats []TensorFormat

// Validate checks formats from any source.
func (formats TensorFormats) Validate() error {
	if len(formats) > MaxLevelCount {
		return fmt.Errorf("there are %d tensor formats, expected at most %d", len(formats), MaxLevelCount)
	}
	return nil
}

// GetFormat returns the format of the tensor with tensorIndex.
func (formats TensorFormats) GetFormat(tensorIndex int) TensorFormat {
	if tensorIndex < len(formats) {
		return formats[tensorIndex]
	}
	return 0
}

// BuildTensorFormats returns the formats that computeFormat gives for the tensors that updates hold.
func (manifest *Manifest) BuildTensorFormats(computeFormat func(tensorIndex int) TensorFormat) TensorFormats {
	return mapEncodedTensors(manifest, computeFormat)
}

// ComputeMedianFormats is ComputeMedianLevels for the number of digits and for each flag.
func (manifest *Manifest) ComputeMedianFormats(reports []NormReport) TensorFormats {
	if !slices.ContainsFunc(reports, func(report NormReport) bool { return len(report.Formats) > 0 }) {
		return nil
	}
	return manifest.BuildTensorFormats(func(tensorIndex int) (median TensorFormat) {
		// A workstation that has left the tensor unchanged counts only if all have.
		isChanged := func(report NormReport) bool { return report.Levels.GetLevel(tensorIndex) != 0 }
		isChangedByAny := slices.ContainsFunc(reports, isChanged)
		for _, mask := range [...]TensorFormat{MaxRequestedDigitCount, FormatSigned, FormatInexact} {
			median |= TensorFormat(computeMedian(reports, func(report *NormReport) (int, bool) {
				return int(report.Formats.GetFormat(tensorIndex) & mask), isChanged(*report) == isChangedByAny
			}))
		}
		return median
	})
}
