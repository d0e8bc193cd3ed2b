package model

import (
	"math"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// encodeScalarModel returns a model of F32 scalars. The tensor "mask" is infinite, which only the rule Kept accepts.
func encodeScalarModel(names ...string) []byte {
	var file safetensors.File
	for _, name := range names {
		tensor := safetensors.Tensor{Name: name, DType: safetensors.F32, Shape: []int{1}, Data: make([]byte, 4)}
		if name == "mask" {
			tensor.DType.EncodeFloats(tensor.Data, []float64{math.Inf(-1)})
		}
		file.Tensors = append(file.Tensors, tensor)
	}
	return requireValue(safetensors.Encode(&file))
}

func TestRulesCarryOverAndDifferencesAreListed(t *testing.T) {
	previous := requireValue(InferManifest(encodeScalarModel("bias", "frozen", "head", "mask", "old"), InferOptions{
		Overrides: []Override{
			{Pattern: "frozen", Rule: Kept}, {Pattern: "mask", Rule: Kept},
		},
	}))
	next, err := InferManifest(encodeScalarModel("bias", "frozen", "head", "mask", "new"), InferOptions{
		Previous: previous, Overrides: []Override{{Pattern: "frozen", Rule: Averaged}, {Pattern: "head", Rule: Kept}},
	})
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{
		`"frozen" changes from F32 [1] kept to F32 [1] averaged`,
		`"head" changes from F32 [1] averaged to F32 [1] kept`,
		`"new" is added: F32 [1] averaged`,
		`"old" is removed: F32 [1] averaged`,
	}
	if actual := next.ListDifferences(previous); !slices.Equal(actual, expected) {
		t.Errorf("differences are %q, expected %q", actual, expected)
	}
	reordered := &Manifest{Tensors: slices.Clone(next.Tensors)}
	slices.Reverse(reordered.Tensors)
	if actual := reordered.ListDifferences(next); !slices.Equal(actual, []string{"the order of the tensors changes"}) {
		t.Errorf("differences of a reordered manifest are %q, expected only the order", actual)
	}
}

func TestRuleCarriesOverToTheNewSourceOfATensor(t *testing.T) {
	previous := requireValue(InferManifest(encodeScalarModel("other", "shared"), InferOptions{
		Overrides: []Override{{Pattern: "shared", Rule: Kept}},
	}))
	for source, expected := range map[string]Rule{"head": Kept, "other": Averaged} {
		file := safetensors.File{
			Tensors: []safetensors.Tensor{
				{Name: source, DType: safetensors.F32, Shape: []int{1}, Data: make([]byte, 4)},
				{Name: "bias", DType: safetensors.F32, Shape: []int{1}, Data: make([]byte, 4)},
			},
			Metadata: map[string]string{TiedKey: `{"shared": "` + source + `"}`},
		}
		next := requireValue(InferManifest(requireValue(safetensors.Encode(&file)), InferOptions{Previous: previous}))
		for _, spec := range next.Tensors {
			if spec.Name != "bias" && spec.Rule != expected {
				t.Errorf("with source %q, %q is %s, expected %s", source, spec.Name, spec.Rule, expected)
			}
		}
	}
}
