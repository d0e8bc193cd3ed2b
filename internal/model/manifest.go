// Package model converts between safetensors models and the integer vectors that a round adds up.
//
// A Manifest fixes the tensors of a model. An update has one int32 for each coordinate of the averaged tensors, in
// manifest order: the difference from the global model, relative to its tensor's limit, and scaled by the
// workstation's share of the roster's samples. The next model is bit-identical on every CPU. The package has no I/O and
// no clock.
//
// All methods except Validate require a manifest that passed Validate, and are safe for concurrent use.
package model

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

const (
	// MaxParameterCount limits the elements of the canonical file, kept ones included, and thereby those of an update.
	MaxParameterCount = 400_000_000
	// MaxDataSize limits the bytes of those elements, so that a model fits one frame of 2 GiB.
	MaxDataSize = 2_000_000_000
	// MaxManifestSize limits the wire encoding of a manifest, in bytes, because the ledger orders it.
	MaxManifestSize = 1 << 20

	maxRank = 32 // NumPy 1 supports no more
)

// ErrNoParameters reports a model that no round could change.
var ErrNoParameters = errors.New("model has no averaged coordinate")

// Rule states how a round changes a tensor.
type Rule string

const (
	// Averaged tensors become the mean of the trained values, weighted by sample count.
	Averaged Rule = "averaged"
	// Kept tensors retain their global values; trained values are ignored.
	Kept Rule = "kept"
	// Summed tensors become the unweighted total of the workstations' sums over their rows.
	Summed Rule = "summed"
)

// TensorSpec describes one tensor of a model.
type TensorSpec struct {
	Name  string            `json:"name"`
	DType safetensors.DType `json:"dtype"`
	Shape []int             `json:"shape"`
	// Bound is the most that a row adds to a summed tensor, in one element. Under another rule it has no effect, but
	// manifests of format version 1 have one, and their digests cover it.
	Bound float64 `json:"bound"`
	Rule  Rule    `json:"rule"`
	// RoundsTowardZero marks a variance. Its name is that of format version 1, which rounded variances so.
	RoundsTowardZero bool `json:"rounds_toward_zero,omitempty"`
	// TiedTo names the tensor whose values this one shares. A tied tensor adds no coordinate to an update.
	TiedTo string `json:"tied_to,omitempty"`
	// IsComplex marks an averaged tensor of C64 in files. DType is then F32, and Shape ends with its 2 components.
	IsComplex bool `json:"complex,omitempty"`
	// IsConstant marks a tensor that is kept only because its dtype cannot be averaged. An update must not change it.
	IsConstant bool `json:"constant,omitempty"`
}

// Manifest lists the tensors of a model in the order that positional clients use.
type Manifest struct {
	Tensors []TensorSpec `json:"tensors"`
	// OmitsTiedTensors states that the canonical file holds tied values once. Up to format 4, it held each name.
	OmitsTiedTensors bool `json:"omits_tied_tensors,omitempty"`
	// MaxRowCount limits the rows in the sums of one workstation. It is 0 unless the tensors are summed.
	MaxRowCount uint32 `json:"max_row_count,omitempty"`
}

// Validate checks a manifest from any source.
func (manifest *Manifest) Validate() error {
	if manifest == nil {
		return errors.New("model manifest is missing")
	}
	if size := len(wire.Encode(manifest)); size > MaxManifestSize {
		return fmt.Errorf("encoded manifest has %d bytes, expected at most %d; it lists %d tensors",
			size, MaxManifestSize, len(manifest.Tensors))
	}
	if _, err := manifest.newLayout(); err != nil {
		return err
	}
	indexes := manifest.indexByName()
	for _, spec := range manifest.Tensors {
		err := spec.validate()
		if err == nil && spec.TiedTo != "" {
			err = manifest.validateTie(spec, indexes)
		}
		if err != nil {
			return fmt.Errorf("tensor %q: %w", spec.Name, err)
		}
	}
	if err := manifest.checkSize(); err != nil {
		return err
	}
	if manifest.CountParameters() == 0 {
		return ErrNoParameters
	}
	return manifest.validateSums()
}

func (spec TensorSpec) validate() error {
	switch {
	case spec.Name == "":
		return errors.New("name is empty")
	case len(spec.Shape) > maxRank:
		return fmt.Errorf("shape has %d dimensions, expected at most %d", len(spec.Shape), maxRank)
	case !isFinite(spec.Bound):
		return fmt.Errorf("bound=%g, expected a finite value", spec.Bound)
	case spec.IsComplex && (spec.DType != safetensors.F32 || !spec.hasComponentAxis() || spec.Rule != Averaged):
		return fmt.Errorf("complex=true with %s %v %s, expected an averaged F32 tensor whose last dimension is 2",
			spec.DType, spec.Shape, spec.Rule)
	case spec.IsConstant && spec.Rule != Kept:
		return fmt.Errorf("constant=true with rule %q, expected %q", spec.Rule, Kept)
	case spec.Rule == Kept && spec.RoundsTowardZero:
		return fmt.Errorf("rounds_toward_zero=true, expected false for rule %q", Kept)
	case spec.Rule == Kept || spec.Rule == Summed:
		return nil
	case spec.Rule != Averaged:
		return fmt.Errorf("rule=%q, expected %q or %q", spec.Rule, Averaged, Kept)
	case !spec.DType.IsFloat():
		return fmt.Errorf("dtype %s cannot be averaged, expected F16, BF16, F32, F64 or C64", spec.DType)
	}
	return nil
}

func (manifest *Manifest) validateTie(spec TensorSpec, indexes map[string]int) error {
	index, exists := indexes[spec.TiedTo]
	if !exists || manifest.Tensors[index].TiedTo != "" {
		return fmt.Errorf("tied_to=%q, expected the name of a tensor that is not tied itself", spec.TiedTo)
	}
	target := manifest.Tensors[index]
	if spec.DType != target.DType || !slices.Equal(spec.Shape, target.Shape) || spec.Rule != target.Rule ||
		spec.RoundsTowardZero != target.RoundsTowardZero || spec.IsComplex != target.IsComplex ||
		spec.IsConstant != target.IsConstant {
		return fmt.Errorf("tied to %q but differs from it: %+v, expected the settings of %+v",
			spec.TiedTo, spec, target)
	}
	return nil
}

func (spec TensorSpec) hasComponentAxis() bool {
	return len(spec.Shape) > 0 && spec.Shape[len(spec.Shape)-1] == 2
}

// GetFileTensor returns the name, dtype and shape that the tensor has in files.
func (spec TensorSpec) GetFileTensor() safetensors.Tensor {
	if spec.IsComplex && spec.hasComponentAxis() {
		return safetensors.Tensor{Name: spec.Name, DType: safetensors.C64, Shape: spec.Shape[:len(spec.Shape)-1]}
	}
	return safetensors.Tensor{Name: spec.Name, DType: spec.DType, Shape: spec.Shape}
}

// CountElements returns the product of the dimensions.
func (spec TensorSpec) CountElements() int {
	count := 1
	for _, dimension := range spec.Shape {
		count *= dimension
	}
	return count
}

// isEncoded reports whether updates hold the coordinates of the tensor.
func (spec TensorSpec) isEncoded() bool {
	return (spec.Rule == Averaged || spec.Rule == Summed) && spec.TiedTo == ""
}

// CountParameters returns the number of averaged coordinates, with which an update starts.
func (manifest *Manifest) CountParameters() int {
	count := 0
	for _, spec := range manifest.Tensors {
		if spec.isEncoded() {
			count += spec.CountElements()
		}
	}
	return count
}

func (manifest *Manifest) indexByName() map[string]int {
	indexes := make(map[string]int, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		indexes[spec.Name] = index
	}
	return indexes
}
