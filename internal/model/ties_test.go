package model

import (
	"bytes"
	"reflect"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

func buildTiedFile(value float64) []byte {
	return buildFile(map[string]string{TiedKey: `{"a": "weight", "z": "weight", "positions2": "positions"}`},
		newF32("weight", value, 2), newF32("bias", 3), newCounter("positions", 4))
}

func TestTiedValuesAreStoredOnceAndExpandedForTrainers(t *testing.T) {
	manifest, global := inferModel(buildTiedFile(1))
	next := applyTrained(manifest, global, buildTiedFile(1.25))
	if count := len(requireValue(safetensors.Parse(next)).Tensors); count != 3 {
		t.Fatalf("the canonical file has %d tensors, expected the 3 sources", count)
	}
	replaced := requireValue(manifest.ReplaceAveraged(global, requireValue(manifest.ExtractAveraged(next))))
	if !bytes.Equal(replaced, next) || bytes.Equal(next, global) {
		t.Error("the averaged tensors do not turn the global model into a different next one")
	}
	format4 := &Manifest{Tensors: manifest.Tensors}
	expanded := requireValue(manifest.ExpandTies(next))
	expected := applyTrained(format4, requireValue(format4.Canonicalize(global)), buildTiedFile(1.25))
	if !bytes.Equal(expanded, expected) || len(requireValue(safetensors.Parse(expanded)).Tensors) != 6 {
		t.Errorf("the expanded file is %q, expected that of format 4, %q", expanded, expected)
	}
}

func TestCanonicalFileOfEitherFormKeepsItsDigest(t *testing.T) {
	manifest, global := inferModel(buildTiedFile(1))
	for _, file := range [][]byte{global, requireValue(manifest.ExpandTies(global))} {
		if _, actual := inferModel(file); !bytes.Equal(actual, file) {
			t.Errorf("the canonical form is %q, expected %q", actual, file)
		}
	}
}

func TestSizeLimitAppliesToTheBytesOfWideDTypes(t *testing.T) {
	manifest := NewFlatManifest(303e6)
	if err := manifest.Validate(); err != nil {
		t.Error(err)
	}
	manifest.Tensors[0].DType = safetensors.F64
	checkError(t, manifest.Validate(), "2424000000 bytes of tensors, expected at most 2000000000")
}

func TestSizeLimitCountsTiedValuesOnce(t *testing.T) {
	source := TensorSpec{Name: "source", DType: safetensors.F16, Shape: []int{MaxParameterCount}, Rule: Averaged}
	alias := source
	alias.Name = "alias"
	alias.TiedTo = source.Name
	manifest := &Manifest{Tensors: []TensorSpec{source, alias}}
	checkError(t, manifest.Validate(), "800000000 parameters")
	manifest.OmitsTiedTensors = true
	if err := manifest.Validate(); err != nil || manifest.GetFileSize() > 2*MaxParameterCount+1024 {
		t.Errorf("error=%v, file size %d, expected the source's data only", err, manifest.GetFileSize())
	}
	if file := requireValue(manifest.ExpandTies([]byte("file"))); string(file) != "file" {
		t.Errorf("ExpandTies returned %d bytes, expected its argument", len(file))
	}
	manifest.Tensors = append(manifest.Tensors, alias)
	checkError(t, manifest.Validate(), "duplicate name")
}

func TestExportHasEveryTensorAndKeepsTheDigest(t *testing.T) {
	manifest, global := inferModel(buildTiedFile(1))
	exported := requireValue(ExportFile(global))
	format4 := requireValue(manifest.ExpandTies(global))
	actual, expected := requireValue(safetensors.Parse(exported)), requireValue(safetensors.Parse(format4))
	if !reflect.DeepEqual(actual.IndexByName(), expected.IndexByName()) {
		t.Errorf("the export is %q, expected the tensors of %q", exported, format4)
	}
	if _, canonical := inferModel(exported); !bytes.Equal(canonical, global) {
		t.Errorf("the export's canonical form is %q, expected %q", canonical, global)
	}
	if !bytes.Equal(requireValue(ExportFile(format4)), format4) {
		t.Error("the export of a canonical file with every tensor differs from it")
	}
}
