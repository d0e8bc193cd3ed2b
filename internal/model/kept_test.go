package model

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// newBytesTensor returns a vector of any dtype whose first byte is firstByte.
func newBytesTensor(name string, dtype safetensors.DType, length int, firstByte byte) safetensors.Tensor {
	data := make([]byte, length*dtype.GetSize())
	data[0] = firstByte
	return safetensors.Tensor{Name: name, DType: dtype, Shape: []int{length}, Data: data}
}

func newComplex(name string, shape []int, components ...float64) safetensors.Tensor {
	return safetensors.Tensor{Name: name, DType: safetensors.C64, Shape: shape, Data: newF32(name, components...).Data}
}

func TestComplexTensorsAreAveraged(t *testing.T) {
	build := func(value float64) []byte {
		return buildFile(map[string]string{TiedKey: `{"alias": "filter"}`}, newF32("bias", value),
			newComplex("filter", []int{2, 1}, value, -value, 2, 3), newComplex("gain", []int{}, -value, value),
			newComplex("norm.running_var", []int{1}, value, -value))
	}
	manifest, global := inferModel(build(1))
	if manifest.CountParameters() != 9 || len(manifest.ListStatistics()) != 0 {
		t.Fatalf("manifest is %+v, expected 9 coordinates and no statistics", manifest)
	}
	next := requireValue(safetensors.Parse(applyTrained(manifest, global, build(1.25)))).IndexByName()
	for _, expected := range requireValue(safetensors.Parse(build(1.25))).Tensors {
		actual := next[expected.Name]
		if actual.DType != expected.DType || !slices.Equal(actual.Shape, expected.Shape) {
			t.Fatalf("tensor is %+v, expected the type of %+v", actual, expected)
		}
		values := make([]float64, len(expected.Data)/2)
		safetensors.F32.DecodeFloats(values, slices.Concat(actual.Data, expected.Data))
		for index, value := range values[:len(values)/2] {
			if difference := value - values[len(values)/2+index]; difference*difference > 1e-8 {
				t.Errorf("%s: actual and expected components are %v", expected.Name, values)
			}
		}
	}
}

func TestTrainingOfATensorThatCannotBeAveragedIsRefused(t *testing.T) {
	for _, dtype := range []safetensors.DType{"BOOL", "U8", "I8", "I16", "I32", "U32", "I64", "F8_E4M3", "F8_E5M2"} {
		build := func(firstByte byte) []byte {
			return buildFile(nil, newF32("bias", 1), newBytesTensor("table", dtype, 2, firstByte))
		}
		encode := func(trained []byte, overrides ...Override) error {
			manifest, global := inferModel(build(0), overrides...)
			_, err := encodeUpdate(manifest, global, trained, newPlainEncoding(1, 1), Weight{1, 1, 0})
			return err
		}
		checkError(t, encode(build(1)), `tensor "table" has changed, but dtype `+string(dtype))
		for name, err := range map[string]error{
			"unchanged": encode(build(0)),
			"omitted":   encode(buildFile(nil, newF32("bias", 1))),
			"chosen":    encode(build(1), Override{Pattern: "table", Rule: Kept}),
		} {
			if err != nil {
				t.Errorf("%s, %s: %v", dtype, name, err)
			}
		}
	}
}

func TestIgnoredChangesAreListed(t *testing.T) {
	build := func(value byte) []byte {
		return buildFile(nil, newF32("bias", float64(value)), newF32("frozen", 1), newF32("local", float64(value)),
			newCounter("norm.num_batches_tracked", uint64(value)), newCounter("step", uint64(value)))
	}
	manifest, global := inferModel(build(0), Override{"frozen", Kept}, Override{"local", Kept})
	requireValue(encodeUpdate(manifest, global, build(1), newPlainEncoding(4, 1), Weight{1, 1, 0}))
	actual := requireValue(manifest.ListIgnoredTensors(global, build(1)))
	if expected := []string{"local", "step"}; !slices.Equal(actual, expected) {
		t.Errorf("ignored tensors are %q, expected %q", actual, expected)
	}
}

func TestOnlyAChosenRuleOfAnIntegerTensorCarriesOver(t *testing.T) {
	file := buildFile(nil, newF32("bias", 1), newBytesTensor("chosen", "U8", 2, 0), newBytesTensor("other", "U8", 2, 0))
	previous, _ := inferModel(file, Override{"chosen", Kept})
	next := requireValue(InferManifest(file, InferOptions{Previous: previous}))
	if next.Tensors[1].IsConstant || !next.Tensors[2].IsConstant {
		t.Errorf("tensors are %+v, expected only the last to be constant", next.Tensors)
	}
}
