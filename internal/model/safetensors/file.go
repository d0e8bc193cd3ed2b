// Package safetensors reads and writes the safetensors format without I/O.
//
// A file is a little-endian uint64 header size, a JSON header of that size, and the row-major little-endian data of
// all tensors without gap or overlap. Parse does not copy tensor data. Encode is canonical: its output depends only
// on the set of tensors and the metadata.
package safetensors

import (
	"fmt"
	"math"
)

const (
	// MaxHeaderSize is the format's limit on the JSON header, in bytes.
	MaxHeaderSize = 100_000_000

	prefixSize  = 8
	metadataKey = "__metadata__"
)

// DType is an element type, spelled as in the header.
type DType string

// The element types that training code commonly saves.
const (
	F16  DType = "F16"
	BF16 DType = "BF16"
	F32  DType = "F32"
	F64  DType = "F64"
	C64  DType = "C64"
	I64  DType = "I64"
	Bool DType = "BOOL"
)

// GetSize returns the size of one element in bytes, or 0 if the type is unknown or smaller than a byte.
func (dtype DType) GetSize() int {
	switch dtype {
	case Bool, "U8", "I8", "F8_E5M2", "F8_E4M3", "F8_E8M0", "F8_E5M2FNUZ", "F8_E4M3FNUZ":
		return 1
	case F16, BF16, "U16", "I16":
		return 2
	case F32, "U32", "I32":
		return 4
	case F64, I64, "U64", C64:
		return 8
	}
	return 0
}

// Tensor is a named array. An empty Shape is a scalar, and a zero dimension makes an empty tensor.
type Tensor struct {
	Name  string
	DType DType
	Shape []int
	Data  []byte
}

// File is the content of a safetensors file. Parse lists Tensors in the order of their data.
type File struct {
	Tensors  []Tensor
	Metadata map[string]string
}

// IndexByName returns a map from each name to its element of file.Tensors.
func (file *File) IndexByName() map[string]*Tensor {
	tensors := make(map[string]*Tensor, len(file.Tensors))
	for index := range file.Tensors {
		tensors[file.Tensors[index].Name] = &file.Tensors[index]
	}
	return tensors
}

// GetDataSize returns the size in bytes of a tensor, or an error if dtype or shape is invalid.
func GetDataSize(dtype DType, shape []int) (int, error) {
	size, isEmpty := dtype.GetSize(), false
	if size == 0 {
		return 0, fmt.Errorf("unsupported dtype %.32q", dtype)
	}
	for axis, dimension := range shape {
		switch {
		case dimension < 0:
			return 0, fmt.Errorf("shape[%d]=%d is negative", axis, dimension)
		case dimension == 0:
			isEmpty = true
		case size > math.MaxInt/dimension:
			return 0, fmt.Errorf("shape[%d]=%d overflows the tensor size", axis, dimension)
		default:
			size *= dimension
		}
	}
	if isEmpty {
		return 0, nil
	}
	return size, nil
}
