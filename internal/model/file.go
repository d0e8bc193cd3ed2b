package model

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Keys of a file's __metadata__. A canonical file always has OrderKey, and has TiedKey if a tensor is tied.
const (
	// OrderKey holds a JSON array of all tensor names in positional order.
	OrderKey = "fedledger.order"
	// TiedKey holds a JSON object from each tied tensor's name to the name of the tensor whose values it shares.
	TiedKey = "fedledger.tied"
	// DigestKey holds the model digest in an exported file that is not the canonical one.
	DigestKey = "fedledger.digest"
)

// newLayout returns the layout of the canonical file. An omitted tensor has the offset of its source.
func (manifest *Manifest) newLayout() (*safetensors.Layout, error) {
	tensors := make([]safetensors.Tensor, len(manifest.Tensors))
	order, ties := make([]string, len(tensors)), map[string]string{}
	for index, spec := range manifest.Tensors {
		tensors[index] = spec.GetFileTensor()
		order[index] = spec.Name
		if spec.TiedTo != "" {
			ties[spec.Name] = spec.TiedTo
		}
	}
	metadata := map[string]string{OrderKey: string(canonical.EncodeJSON(order))}
	if len(ties) > 0 {
		metadata[TiedKey] = string(canonical.EncodeJSON(ties))
	}
	if !manifest.OmitsTiedTensors {
		return safetensors.NewLayout(tensors, metadata)
	}
	if len(ties) == 0 || len(manifest.indexByName()) != len(tensors) {
		return nil, errors.New("omits_tied_tensors=true, expected a tied tensor and no duplicate name")
	}
	tensors = slices.DeleteFunc(tensors, func(tensor safetensors.Tensor) bool { return ties[tensor.Name] != "" })
	layout, err := safetensors.NewLayout(tensors, metadata)
	if err != nil {
		return nil, err
	}
	offsets := make(map[string]int, len(tensors))
	for index, tensor := range tensors {
		offsets[tensor.Name] = layout.Offsets[index]
	}
	layout.Offsets = make([]int, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		layout.Offsets[index] = offsets[spec.getSourceName()]
	}
	return layout, nil
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("model: invalid manifest: %w", err))
	}
	return value
}

// GetFileSize returns the size of the canonical file in bytes.
func (manifest *Manifest) GetFileSize() int {
	return requireValue(manifest.newLayout()).FileSize
}

// splitCanonical returns the data of each tensor of a canonical file, in manifest order.
func (manifest *Manifest) splitCanonical(layout *safetensors.Layout, file []byte) ([][]byte, error) {
	if len(file) != layout.FileSize {
		return nil, fmt.Errorf("not a canonical file of the manifest: %d bytes, expected %d",
			len(file), layout.FileSize)
	}
	if !bytes.HasPrefix(file, layout.Header) {
		return nil, fmt.Errorf("not a canonical file of the manifest: the %d-byte header differs", len(layout.Header))
	}
	tensors := make([][]byte, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		tensors[index] = file[layout.Offsets[index]:][:spec.CountElements()*spec.DType.GetSize()]
	}
	return tensors, nil
}

// newFile returns a canonical file of zeros and the data of each of its tensors.
func (manifest *Manifest) newFile(layout *safetensors.Layout) (file []byte, tensors [][]byte) {
	file = make([]byte, layout.FileSize)
	copy(file, layout.Header)
	return file, requireValue(manifest.splitCanonical(layout, file))
}

// matchTensors returns the data of each tensor of any safetensors file, in manifest order. Of tensors that are tied
// together, the file must hold at least one, and all that it holds must be equal.
func (manifest *Manifest) matchTensors(data []byte) ([][]byte, error) {
	file, err := safetensors.Parse(data)
	if err != nil {
		return nil, err
	}
	tensors, err := manifest.orderTensors(file.Tensors)
	if err != nil {
		return nil, err
	}
	for index, spec := range manifest.Tensors {
		if tensors[index] == nil {
			return nil, fmt.Errorf("tensor %q is missing", spec.Name)
		}
	}
	return tensors, nil
}

// orderTensors checks the tensors of a parsed file, and returns their data in manifest order. That of a missing tensor
// is nil, and that of an empty one is not.
func (manifest *Manifest) orderTensors(parsed []safetensors.Tensor) ([][]byte, error) {
	indexes := manifest.indexByName()
	sources := make(map[string]safetensors.Tensor, len(parsed))
	for _, tensor := range parsed {
		index, exists := indexes[tensor.Name]
		if !exists {
			return nil, fmt.Errorf("tensor %q is not in the model's manifest", tensor.Name)
		}
		spec := manifest.Tensors[index]
		expected := spec.GetFileTensor()
		source, hasSource := sources[spec.getSourceName()]
		switch {
		case tensor.DType != expected.DType:
			return nil, fmt.Errorf("tensor %q has dtype %s, expected %s", spec.Name, tensor.DType, expected.DType)
		case !slices.Equal(tensor.Shape, expected.Shape) && spec.TiedTo != "":
			return nil, fmt.Errorf("tensor %q has shape %v, expected the %v of %q: a slice is not a tie, so omit it "+
				"or write the model with fedledger.save_model",
				spec.Name, tensor.Shape, expected.Shape, spec.TiedTo)
		case !slices.Equal(tensor.Shape, expected.Shape):
			return nil, fmt.Errorf("tensor %q has shape %v, expected %v", spec.Name, tensor.Shape, expected.Shape)
		case hasSource && !bytes.Equal(tensor.Data, source.Data):
			return nil, fmt.Errorf("tensors %q and %q are tied, but their values differ", source.Name, spec.Name)
		}
		sources[spec.getSourceName()] = tensor
	}
	tensors := make([][]byte, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		tensors[index] = sources[spec.getSourceName()].Data
	}
	return tensors, nil
}

// getSourceName returns the name of the tensor that owns the values of spec.
func (spec TensorSpec) getSourceName() string {
	if spec.TiedTo != "" {
		return spec.TiedTo
	}
	return spec.Name
}

// Canonicalize returns the canonical form of a file that matches the manifest and whose averaged tensors are finite.
// Its SHA-256 is the model digest. It holds none of the input's metadata.
func (manifest *Manifest) Canonicalize(file []byte) ([]byte, error) {
	sources, err := manifest.matchTensors(file)
	if err != nil {
		return nil, err
	}
	canonicalFile, tensors := manifest.newFile(requireValue(manifest.newLayout()))
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() && spec.DType.IsFloat() {
			if err := spec.checkFinite(sources[index]); err != nil {
				return nil, err
			}
		}
		if manifest.isStored(spec) {
			copy(tensors[index], sources[index])
		}
	}
	return canonicalFile, nil
}

func (spec TensorSpec) checkFinite(data []byte) error {
	var buffer tile
	for start, count := 0, spec.CountElements(); start < count; start += tileLength {
		for offset, value := range buffer.load(spec.DType, data, start, count) {
			if !isFinite(value) {
				return fmt.Errorf("tensor %q, index %d: value %g is not finite; such a tensor needs rule %q",
					spec.Name, start+offset, value, Kept)
			}
		}
	}
	return nil
}

// NewFlatModel returns the manifest and canonical file of one F32 tensor of zeros, for benchmarks.
// It panics unless parameterCount is in [1, MaxParameterCount].
func NewFlatModel(parameterCount int) (*Manifest, []byte) {
	manifest := NewFlatManifest(parameterCount)
	return manifest, requireValue(manifest, manifest.Validate()).NewZeroFile()
}

// NewFlatManifest returns the manifest of NewFlatModel, which it does not validate.
func NewFlatManifest(parameterCount int) *Manifest {
	return &Manifest{Tensors: []TensorSpec{
		{Name: flatTensorName, DType: safetensors.F32, Shape: []int{parameterCount}, Rule: Averaged},
	}}
}

const flatTensorName = "parameters"

// isFlat reports a manifest of NewFlatManifest. It has no digits, so a benchmark's update is one integer a parameter.
func (manifest *Manifest) isFlat() bool {
	tensors := manifest.Tensors
	return len(tensors) == 1 && tensors[0].Name == flatTensorName && tensors[0].DType == safetensors.F32
}
