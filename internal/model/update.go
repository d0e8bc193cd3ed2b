package model

import (
	"fmt"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

// Adding roundingAddend rounds a float64 to the nearest integer and leaves its two's complement in the low bits.
const roundingAddend = 0x1.8p52

// quantizer converts the differences of one tensor to integers for one workstation.
type quantizer struct {
	bound, scale     float64
	limit            int32
	roundsTowardZero bool
}

func newQuantizer(spec TensorSpec, weight Weight) quantizer {
	return quantizer{spec.Bound, weight.getScale(spec.Bound), weight.GetEncodedLimit(), spec.RoundsTowardZero}
}

// quantize returns an integer within the limit that is less than one unit from the scaled difference, which must be
// within the bound. The limit is the scaled bound rounded down, so it selects the rounding direction and never clips.
func (quantizer quantizer) quantize(difference float64) int32 {
	scaled := float64(difference * quantizer.scale) // the conversion forbids a fused multiply-add
	value := int32(math.Float64bits(scaled + roundingAddend))
	if quantizer.roundsTowardZero {
		value = int32(scaled)
	}
	return max(-quantizer.limit, min(value, quantizer.limit))
}

// quantizeTile encodes trained - global and returns the index of the first difference outside the bound, or -1.
func (quantizer quantizer) quantizeTile(destination []int32, global, trained []float64) int {
	destination, global = destination[:len(trained)], global[:len(trained)]
	for index, value := range trained {
		difference := value - global[index]
		if !(math.Abs(difference) <= quantizer.bound) {
			return index
		}
		destination[index] = quantizer.quantize(difference)
	}
	return -1
}

// EncodeUpdate writes the update from the canonical file global to the safetensors file trained into destination,
// whose length must be CountParameters. It refuses a file that does not match the manifest and names the first
// coordinate that is non-finite or out of bound. After an error, the content of destination is unspecified.
func (manifest *Manifest) EncodeUpdate(destination []int32, global, trained []byte, weight Weight) error {
	if count := manifest.CountParameters(); len(destination) != count {
		return fmt.Errorf("len(destination)=%d, expected %d", len(destination), count)
	}
	globalTensors, trainedTensors, err := manifest.parseUpdate(global, trained, weight)
	if err != nil {
		return err
	}
	return manifest.forEachChunk(func(chunk chunk) error {
		spec := manifest.Tensors[chunk.tensorIndex]
		quantizer := newQuantizer(spec, weight)
		if spec.DType == safetensors.F32 &&
			quantizer.tryQuantizeF32(destination[chunk.updateOffset:][chunk.start:chunk.end],
				globalTensors[chunk.tensorIndex][4*chunk.start:], trainedTensors[chunk.tensorIndex][4*chunk.start:]) {
			return nil
		}
		var globalBuffer, trainedBuffer tile
		for start := chunk.start; start < chunk.end; start += tileLength {
			globalValues := globalBuffer.load(spec.DType, globalTensors[chunk.tensorIndex], start, chunk.end)
			trainedValues := trainedBuffer.load(spec.DType, trainedTensors[chunk.tensorIndex], start, chunk.end)
			if offset := quantizer.quantizeTile(destination[chunk.updateOffset+start:], globalValues,
				trainedValues); offset >= 0 {
				return spec.newCoordinateError(start+offset, globalValues[offset], trainedValues[offset])
			}
		}
		return nil
	})
}

// parseUpdate validates the arguments that describe an update and returns both files' tensors in manifest order.
func (manifest *Manifest) parseUpdate(
	global, trained []byte, weight Weight,
) (globalTensors, trainedTensors [][]byte, err error) {
	if err := weight.validate(); err != nil {
		return nil, nil, err
	}
	if globalTensors, err = manifest.splitCanonical(requireValue(manifest.newLayout()), global); err != nil {
		return nil, nil, fmt.Errorf("global model: %w", err)
	}
	if trainedTensors, err = manifest.matchTensors(trained); err != nil {
		return nil, nil, fmt.Errorf("trained model: %w", err)
	}
	return globalTensors, trainedTensors, nil
}

func (spec TensorSpec) newCoordinateError(index int, global, trained float64) error {
	if !isFinite(trained) {
		return fmt.Errorf("trained model: tensor %q, index %d: value %g is not finite (bound %g)",
			spec.Name, index, trained, spec.Bound)
	}
	return fmt.Errorf("trained model: tensor %q, index %d: value %g differs from the global value %g by %g, which "+
		"exceeds the bound %g",
		spec.Name, index, trained, global, math.Abs(trained-global), spec.Bound)
}
