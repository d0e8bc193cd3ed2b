package model

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

// maxTensorCount follows from MaxManifestSize, even for empty names.
var maxTensorCount = MaxManifestSize / len(wire.Encode(TensorSpec{}))

// readStructure returns the names, types, shapes and ties of the tensors of file, in positional order.
func readStructure(file *safetensors.File) ([]TensorSpec, error) {
	if len(file.Tensors) > maxTensorCount {
		return nil, fmt.Errorf("model has %d tensors, expected at most as many as fit a manifest of %d bytes, which "+
			"is below %d", len(file.Tensors), MaxManifestSize, maxTensorCount)
	}
	tensors := file.IndexByName()
	ties, err := readTies(file.Metadata, tensors)
	if err != nil {
		return nil, err
	}
	specs := make(map[string]TensorSpec, len(tensors))
	for name, tensor := range tensors {
		specs[name] = TensorSpec{Name: name, DType: tensor.DType, Shape: tensor.Shape}
	}
	for _, name := range slices.Sorted(maps.Keys(ties)) {
		target := tensors[ties[name]]
		if target == nil {
			return nil, fmt.Errorf("metadata %q: tensor %q is tied to %q, which is not in the file",
				TiedKey, name, ties[name])
		}
		specs[name] = TensorSpec{Name: name, DType: target.DType, Shape: target.Shape, TiedTo: target.Name}
	}
	order, err := readOrder(file.Metadata, slices.Collect(maps.Keys(specs)))
	if err != nil {
		return nil, err
	}
	ordered := make([]TensorSpec, len(order))
	for index, name := range order {
		ordered[index] = specs[name]
	}
	return ordered, nil
}

// readTies reads TiedKey. Without it, it follows safetensors.torch.save_model, which omits each tied tensor and adds
// a metadata entry from its name to the name of the tensor that it saved.
func readTies(metadata map[string]string, tensors map[string]*safetensors.Tensor) (map[string]string, error) {
	ties := map[string]string{}
	if text, exists := metadata[TiedKey]; exists {
		if err := json.Unmarshal([]byte(text), &ties); err != nil {
			return nil, fmt.Errorf("metadata %q: expected a JSON object of tensor names: %w", TiedKey, err)
		}
		return ties, nil
	}
	// A file that states its order was not written by save_model, and "version": "1" must not tie to tensor "1".
	if _, hasOrder := metadata[OrderKey]; hasOrder {
		return ties, nil
	}
	for key, value := range metadata {
		if tensors[key] == nil && tensors[value] != nil && strings.Contains(key+value, ".") {
			ties[key] = value
		}
	}
	return ties, nil
}

// readOrder returns names in the order of OrderKey or, without it, in natural order.
func readOrder(metadata map[string]string, names []string) ([]string, error) {
	text, exists := metadata[OrderKey]
	if !exists {
		sortNaturally(names)
		return names, nil
	}
	var order []string
	if err := json.Unmarshal([]byte(text), &order); err != nil {
		return nil, fmt.Errorf("metadata %q: expected a JSON array of tensor names: %w", OrderKey, err)
	}
	isListed := make(map[string]bool, len(order))
	for _, name := range order {
		isListed[name] = true
	}
	slices.Sort(names)
	for _, name := range names {
		if !isListed[name] {
			return nil, fmt.Errorf("metadata %q omits tensor %q", OrderKey, name)
		}
	}
	if len(order) != len(names) {
		return nil, fmt.Errorf("metadata %q lists %d names, expected each of the %d tensors once",
			OrderKey, len(order), len(names))
	}
	return order, nil
}

var digitRun = regexp.MustCompile(`[0-9]+`)

// sortNaturally compares runs of up to 20 digits by value, so that "layer2" precedes "layer10".
func sortNaturally(names []string) {
	type sortKey struct{ padded, name string }
	keys := make([]sortKey, len(names))
	for index, name := range names {
		keys[index] = sortKey{digitRun.ReplaceAllStringFunc(name, padNumber), name}
	}
	slices.SortStableFunc(keys, func(left, right sortKey) int {
		return cmp.Or(cmp.Compare(left.padded, right.padded), cmp.Compare(left.name, right.name))
	})
	for index, key := range keys {
		names[index] = key.name
	}
}

func padNumber(digits string) string { return fmt.Sprintf("%020s", digits) }
