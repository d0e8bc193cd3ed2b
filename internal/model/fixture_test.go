package model

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

var floatTypes = []safetensors.DType{safetensors.F16, safetensors.BF16, safetensors.F32, safetensors.F64}

func newTensor(name string, dtype safetensors.DType, values ...float64) safetensors.Tensor {
	data := make([]byte, len(values)*dtype.GetSize())
	if !dtype.EncodeFloats(data, values) {
		panic("non-finite test value")
	}
	return safetensors.Tensor{Name: name, DType: dtype, Shape: []int{len(values)}, Data: data}
}

// newF32 accepts non-finite values.
func newF32(name string, values ...float64) safetensors.Tensor {
	tensor := safetensors.Tensor{Name: name, DType: safetensors.F32, Shape: []int{len(values)}}
	for _, value := range values {
		tensor.Data = binary.LittleEndian.AppendUint32(tensor.Data, math.Float32bits(float32(value)))
	}
	return tensor
}

func newCounter(name string, value uint64) safetensors.Tensor {
	return safetensors.Tensor{
		Name: name, DType: safetensors.I64, Shape: []int{}, Data: binary.LittleEndian.AppendUint64(nil, value),
	}
}

func buildFile(metadata map[string]string, tensors ...safetensors.Tensor) []byte {
	return requireValue(safetensors.Encode(&safetensors.File{Tensors: tensors, Metadata: metadata}))
}

func inferModel(file []byte, overrides ...Override) (*Manifest, []byte) {
	manifest := requireValue(InferManifest(file, InferOptions{Overrides: overrides}))
	return manifest, requireValue(manifest.Canonicalize(file))
}

func readValues(file []byte, name string) []float64 {
	tensor := requireValue(safetensors.Parse(file)).IndexByName()[name]
	values := make([]float64, len(tensor.Data)/tensor.DType.GetSize())
	tensor.DType.DecodeFloats(values, tensor.Data)
	return values
}

func encodeUpdate(manifest *Manifest, global, trained []byte, weight Weight) ([]int32, error) {
	update := make([]int32, manifest.CountParameters())
	return update, manifest.EncodeUpdate(update, global, trained, weight)
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}
