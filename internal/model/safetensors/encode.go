package safetensors

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"tavora.example/fedledger/internal/wire/canonical"
)

// Layout is the arrangement of a canonical file. Header keys are sorted, the header is padded with spaces to a
// multiple of 8 bytes, and data is sorted by descending element size and then by name, so every tensor is aligned.
type Layout struct {
	Header   []byte // the size prefix and the JSON header
	Offsets  []int  // the file offset of each tensor, indexed like the argument of NewLayout
	FileSize int
}

type encodedEntry struct {
	DType       DType  `json:"dtype"`
	Shape       []int  `json:"shape"`
	DataOffsets [2]int `json:"data_offsets"`
}

// NewLayout returns the canonical layout of tensors and metadata. It ignores the tensors' Data.
func NewLayout(tensors []Tensor, metadata map[string]string) (*Layout, error) {
	members := make(map[string]any, len(tensors)+1)
	for key, value := range metadata {
		if !utf8.ValidString(key) || !utf8.ValidString(value) {
			return nil, fmt.Errorf("metadata key %q or its value is invalid UTF-8", key)
		}
		members[metadataKey] = metadata
	}
	offsets, dataSize := make([]int, len(tensors)), 0
	for _, index := range getDataOrder(tensors) {
		tensor := tensors[index]
		size, err := GetDataSize(tensor.DType, tensor.Shape)
		switch {
		case err != nil:
			return nil, fmt.Errorf("tensor %q: %w", tensor.Name, err)
		case tensor.Name == metadataKey || !utf8.ValidString(tensor.Name):
			return nil, fmt.Errorf("tensor name %q is reserved or invalid UTF-8", tensor.Name)
		case members[tensor.Name] != nil:
			return nil, fmt.Errorf("duplicate name %q", tensor.Name)
		case size > math.MaxInt/2-dataSize:
			return nil, fmt.Errorf("tensor %q: %d bytes overflow the file size", tensor.Name, size)
		}
		// The copy turns a nil shape into [] instead of null.
		members[tensor.Name] = encodedEntry{
			tensor.DType, append([]int{}, tensor.Shape...), [2]int{dataSize, dataSize + size},
		}
		offsets[index] = dataSize
		dataSize += size
	}
	text := canonical.EncodeJSON(members)
	text = append(text, "       "[:-len(text)&7]...)
	if len(text) > MaxHeaderSize {
		return nil, fmt.Errorf("header size %d exceeds %d bytes", len(text), MaxHeaderSize)
	}
	header := append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
	for index := range offsets {
		offsets[index] += len(header)
	}
	return &Layout{Header: header, Offsets: offsets, FileSize: len(header) + dataSize}, nil
}

func getDataOrder(tensors []Tensor) []int {
	order := make([]int, len(tensors))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(left, right int) int {
		return cmp.Or(tensors[right].DType.GetSize()-tensors[left].DType.GetSize(),
			cmp.Compare(tensors[left].Name, tensors[right].Name))
	})
	return order
}

// Encode returns the canonical bytes of file.
func Encode(file *File) ([]byte, error) {
	for _, tensor := range file.Tensors {
		if size, err := GetDataSize(tensor.DType, tensor.Shape); err == nil && len(tensor.Data) != size {
			return nil, fmt.Errorf("tensor %q: len(Data)=%d, expected %d", tensor.Name, len(tensor.Data), size)
		}
	}
	layout, err := NewLayout(file.Tensors, file.Metadata)
	if err != nil {
		return nil, err
	}
	data := make([]byte, layout.FileSize)
	copy(data, layout.Header)
	for index, tensor := range file.Tensors {
		copy(data[layout.Offsets[index]:], tensor.Data)
	}
	return data, nil
}
