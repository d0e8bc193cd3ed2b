package model

import (
	"bytes"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/model/safetensors"
)

// isAveragable reports whether a file's tensor of dtype can have the rule Averaged.
func isAveragable(dtype safetensors.DType) bool {
	return dtype.IsFloat() || dtype == safetensors.C64
}

// isCounter reports whether spec is a single integer or flag, such as the num_batches_tracked of BatchNorm. Training
// changes those as a side effect.
func (spec TensorSpec) isCounter() bool {
	return spec.CountElements() == 1 && !isAveragable(spec.DType) && !strings.HasPrefix(string(spec.DType), "F8")
}

// checkConstants refuses trained tensors whose training no round could apply. Both lists are in manifest order.
func (manifest *Manifest) checkConstants(global, trained [][]byte) error {
	for index, spec := range manifest.Tensors {
		if spec.IsConstant && trained[index] != nil && !bytes.Equal(trained[index], global[index]) {
			return fmt.Errorf("tensor %q has changed, but dtype %s cannot be averaged: store it as F32, or have the "+
				"consortium ignore its changes with --tensor '%s=kept'", spec.Name, spec.DType, spec.Name)
		}
	}
	return nil
}

// ListIgnoredTensors returns the kept tensors in which the file trained differs from the canonical file global,
// except for the counters of BatchNorm.
func (manifest *Manifest) ListIgnoredTensors(global, trained []byte) ([]string, error) {
	globalTensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil {
		return nil, fmt.Errorf("global model: %w", err)
	}
	trainedTensors, err := manifest.matchTrainedTensors(trained)
	if err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	var names []string
	for index, spec := range manifest.Tensors {
		isChanged := spec.Rule == Kept && trainedTensors[index] != nil &&
			!bytes.Equal(trainedTensors[index], globalTensors[index])
		if isChanged && spec.TiedTo == "" && !strings.HasSuffix(spec.Name, "num_batches_tracked") {
			names = append(names, spec.Name)
		}
	}
	return names, nil
}
