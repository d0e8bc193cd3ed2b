package model

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

func readReferenceFile() []byte {
	return requireValue(os.ReadFile("safetensors/testdata/all_types.safetensors"))
}

func TestValidateNamesCause(t *testing.T) {
	for expected, mutate := range map[string]func(first, second *TensorSpec){
		"bound=NaN":              func(first, _ *TensorSpec) { first.Bound = math.NaN() },
		"bound=+Inf":             func(first, _ *TensorSpec) { first.Bound = math.Inf(1) },
		"expected false":         func(first, _ *TensorSpec) { first.Rule, first.RoundsTowardZero = Kept, true },
		`rule="median"`:          func(first, _ *TensorSpec) { first.Rule = "median" },
		"I64 cannot be averaged": func(first, _ *TensorSpec) { first.DType = safetensors.I64 },
		"unsupported dtype":      func(first, _ *TensorSpec) { first.DType = "float" },
		"name is empty":          func(first, _ *TensorSpec) { first.Name = "" },
		"duplicate name":         func(first, second *TensorSpec) { first.Name = second.Name },
		"negative":               func(first, _ *TensorSpec) { first.Shape = []int{-2, -2} },
		"overflows":              func(first, _ *TensorSpec) { first.Shape = []int{1 << 32, 1 << 32} },
		"33 dimensions":          func(first, _ *TensorSpec) { first.Shape = make([]int, 33) },
		"400000001 parameters":   func(first, _ *TensorSpec) { first.Shape = []int{MaxParameterCount} },
		"at most 1048576":        func(first, _ *TensorSpec) { first.Name = strings.Repeat("a", MaxManifestSize) },
		"no averaged coordinate": func(first, second *TensorSpec) { first.Shape, second.Shape = []int{0}, []int{0} },
		`tied_to="c"`:            func(first, _ *TensorSpec) { first.TiedTo = "c" },
		`tied_to="b"`:            func(first, second *TensorSpec) { first.TiedTo, second.TiedTo = "b", "a" },
		"differs from it":        func(first, _ *TensorSpec) { first.TiedTo, first.Shape = "b", []int{1} },
	} {
		manifest := &Manifest{Tensors: []TensorSpec{
			{Name: "a", DType: safetensors.F32, Rule: Averaged},
			{Name: "b", DType: safetensors.F32, Rule: Averaged},
		}}
		requireValue(0, manifest.Validate())
		mutate(&manifest.Tensors[0], &manifest.Tensors[1])
		checkError(t, manifest.Validate(), expected)
	}
	checkError(t, (*Manifest)(nil).Validate(), "missing")
}

func TestReferenceFileSurvivesRound(t *testing.T) {
	file := readReferenceFile()
	manifest, global := inferModel(file)
	if manifest.CountParameters() != 25 || manifest.GetFileSize() != len(global) {
		t.Errorf("CountParameters=%d, GetFileSize=%d, expected 25 and %d",
			manifest.CountParameters(), manifest.GetFileSize(), len(global))
	}
	next := applyTrained(manifest, global, file)
	actual := requireValue(safetensors.Parse(next)).IndexByName()
	expected := requireValue(safetensors.Parse(file)).IndexByName()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("next=%q", next)
	}
	var fromJSON Manifest
	requireValue(0, json.Unmarshal(requireValue(json.Marshal(manifest)), &fromJSON))
	if fromCBOR := requireValue(wire.Decode[Manifest](wire.Encode(manifest))); !reflect.DeepEqual(fromCBOR, manifest) ||
		!reflect.DeepEqual(&fromJSON, manifest) {
		t.Errorf("fromCBOR=%+v, fromJSON=%+v, expected %+v", fromCBOR, fromJSON, manifest)
	}
}

func TestInferOrder(t *testing.T) {
	tensors := []safetensors.Tensor{newF32("layer10", 1), newF32("layer2", 1), newCounter("step", 1)}
	for expected, metadata := range map[string]map[string]string{
		"layer2 layer10 step": nil,
		"step layer10 layer2": {OrderKey: `["step","layer10","layer2"]`},
	} {
		manifest, _ := inferModel(buildFile(metadata, tensors...))
		var names []string
		for _, spec := range manifest.Tensors {
			names = append(names, spec.Name)
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("order=%q, expected %q", actual, expected)
		}
	}
}

func TestInferDefaults(t *testing.T) {
	for _, names := range [][]string{
		{"conv.weight", "norm.running_mean", "norm.running_var", "norm.num_batches_tracked", "embedding"},
		{"0", "1", "2", "3", "4"},
	} {
		manifest, _ := inferModel(buildFile(map[string]string{OrderKey: string(requireValue(json.Marshal(names)))},
			newF32(names[0], make([]float64, 20_000)...), newF32(names[1], 0), newF32(names[2], 1),
			newCounter(names[3], 0), newF32(names[4], -20)))
		for index, spec := range manifest.Tensors {
			if spec.RoundsTowardZero != (index == 2) || (spec.Rule == Kept) != (index == 3) {
				t.Errorf("tensor %d has spec=%+v, expected only 2 as a variance and only 3 as kept", index, spec)
			}
		}
	}
}

func TestInferOverrides(t *testing.T) {
	file := buildFile(nil, newF32("a.bias", 0), newF32("a.weight", 0), newF32("b[0]", 0), newF32("mask", math.Inf(-1)))
	manifest, _ := inferModel(file, Override{"*", Kept}, Override{"a.*t", Averaged}, Override{"b[0]", Averaged})
	for index, expected := range []Rule{Kept, Averaged, Averaged, Kept} {
		if spec := manifest.Tensors[index]; spec.Rule != expected {
			t.Errorf("spec=%+v, expected rule %q", spec, expected)
		}
	}
}

func TestInferNamesCause(t *testing.T) {
	for _, test := range []struct {
		metadata  map[string]string
		overrides []Override
		expected  string
	}{
		{map[string]string{OrderKey: `a,step`}, nil, "JSON array"},
		{map[string]string{OrderKey: `["a","a"]`}, nil, `omits tensor "step"`},
		{map[string]string{OrderKey: `["a","step","b"]`}, nil, "lists 3 names"},
		{map[string]string{TiedKey: `[]`}, nil, "JSON object"},
		{map[string]string{TiedKey: `{"b":"c"}`}, nil, "not in the file"},
		{nil, []Override{{Pattern: "ste", Rule: Kept}}, "matches no tensor"},
		{nil, []Override{{Pattern: "step", Rule: Averaged}}, "cannot be averaged"},
		{nil, []Override{{Pattern: "a", Rule: Kept}}, "no averaged coordinate"},
	} {
		_, err := InferManifest(buildFile(test.metadata, newF32("a", 1), newCounter("step", 0)),
			InferOptions{Overrides: test.overrides})
		checkError(t, err, test.expected)
	}
	manifest, _ := inferModel(buildFile(nil, newF32("a", 1, 2)))
	_, err := manifest.Canonicalize(buildFile(nil, newF32("a", 1, math.NaN())))
	checkError(t, err, `tensor "a", index 1: value NaN is not finite`)
}

func TestTiedTensors(t *testing.T) {
	const source, alias = "embedding.weight", "head.weight"
	manifest, global := inferModel(buildFile(map[string]string{alias: source, "format": "pt"}, newF32(source, 1, 2)))
	other, otherGlobal := inferModel(buildFile(map[string]string{TiedKey: `{"` + alias + `":"` + source + `"}`},
		newF32(source, 1, 2), newF32(alias, 1, 2)))
	if !reflect.DeepEqual(manifest, other) || !bytes.Equal(global, otherGlobal) || manifest.CountParameters() != 2 {
		t.Fatalf("manifests %+v and %+v, expected equal ones with 2 parameters", manifest, other)
	}
	for _, tensors := range [][]safetensors.Tensor{
		{newF32(source, 3, 4)}, {newF32(alias, 3, 4)}, {newF32(source, 3, 4), newF32(alias, 3, 4)},
	} {
		next := applyTrained(manifest, global, buildFile(nil, tensors...))
		if actual := slices.Concat(readValues(next, source), readValues(next, alias)); !slices.Equal(actual,
			[]float64{3, 4, 3, 4}) {
			t.Errorf("next=%v, expected [3 4 3 4]", actual)
		}
	}
	trained := buildFile(nil, newF32(source, 3, 4), newF32(alias, 3, 5))
	_, err := encodeUpdate(manifest, global, trained, newPlainEncoding(1, 1), Weight{1, 1, 0})
	checkError(t, err, "are tied, but their values differ")
}

func FuzzInferManifest(f *testing.F) {
	f.Add(readReferenceFile())
	f.Add(buildFile(map[string]string{OrderKey: `["b","a"]`, TiedKey: `{"b":"a"}`}, newF32("a", 1)))
	f.Fuzz(func(t *testing.T, file []byte) {
		manifest, err := InferManifest(file, InferOptions{})
		if err != nil {
			return
		}
		canonical := requireValue(manifest.Canonicalize(file))
		if second, secondCanonical := inferModel(canonical); !reflect.DeepEqual(second, manifest) ||
			!bytes.Equal(secondCanonical, canonical) {
			t.Fatalf("the canonical file gives manifest %+v, expected %+v", second, manifest)
		}
	})
}

func FuzzValidate(f *testing.F) {
	seed, _ := inferModel(readReferenceFile())
	f.Add(wire.Encode(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		manifest, err := wire.Decode[Manifest](data)
		if err != nil || manifest.Validate() != nil || manifest.GetFileSize() > 1<<20 {
			return
		}
		global, _ := manifest.newFile(requireValue(manifest.newLayout()))
		if len(manifest.ListStatistics()) == 0 && !bytes.Equal(applyTrained(manifest, global, global), global) {
			t.Fatalf("a zero update changed the model of %+v", manifest)
		}
	})
}
