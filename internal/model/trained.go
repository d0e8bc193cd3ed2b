package model

import (
	"bytes"
	"cmp"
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
	var sources []safetensors.Tensor
	for _, tensor := range tensors {
		if isListed(tensor) {
			sources = append(sources, tensor)
		}
	}
	if len(sources) == len(tensors) {
		return tensors
	}
	slices.SortStableFunc(sources, compareContents)
	return slices.DeleteFunc(slices.Clone(tensors), func(alias safetensors.Tensor) bool {
		if isListed(alias) {
			return false
		}
		_, hasSource := slices.BinarySearchFunc(sources, alias, compareContents)
		return hasSource
	})
}

func compareContents(left, right safetensors.Tensor) int {
	if order := cmp.Or(cmp.Compare(left.DType, right.DType), slices.Compare(left.Shape, right.Shape)); order != 0 {
		return order
	}
	return bytes.Compare(left.Data, right.Data)
}
