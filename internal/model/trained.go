package model

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
)

// matchTrainedTensors is matchTensors for a trainer's file. The data of a kept tensor that the file omits is nil.
func (manifest *Manifest) matchTrainedTensors(data []byte) ([][]byte, error) {
	file, err := safetensors.Parse(data)
	if err != nil {
		return nil, err
	}
	if _, isSum := file.Metadata[PatientClipNormKey]; isSum {
		return nil, errors.New("the file is a sum of patients' steps, which needs privacy_unit=patient")
	}
	tensors, err := manifest.orderTensors(manifest.removeAliases(file.Tensors))
	if err != nil {
		return nil, err
	}
	for index, spec := range manifest.Tensors {
		if tensors[index] == nil && spec.Rule != Kept {
			return nil, fmt.Errorf("tensor %q is missing; only a tensor with the rule %q may be omitted",
				spec.Name, Kept)
		}
	}
	return tensors, nil
}

// removeAliases drops each tensor that is not in the manifest but equals one that is. Hugging Face files omit tied
// weights without a record, whereas the state_dict of the trained network has them.
func (manifest *Manifest) removeAliases(tensors []safetensors.Tensor) []safetensors.Tensor {
	indexes := manifest.indexByName()
	isListed := func(tensor safetensors.Tensor) bool {
		_, exists := indexes[tensor.Name]
		return exists
	}
	return slices.DeleteFunc(slices.Clone(tensors), func(alias safetensors.Tensor) bool {
		return !isListed(alias) && slices.ContainsFunc(tensors, func(source safetensors.Tensor) bool {
			return isListed(source) && source.DType == alias.DType && slices.Equal(source.Shape, alias.Shape) &&
				bytes.Equal(source.Data, alias.Data)
		})
	})
}
