package model

import (
	"slices"
	"testing"
)

func TestUpdateMayOmitKeptTensors(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("backbone", 7), newF32("head", 0), newCounter("steps", 3)),
		Override{"backbone", Kept})
	next := applyTrained(manifest, global, buildFile(nil, newF32("head", 1)))
	actual := slices.Concat(readValues(next, "backbone"), readValues(next, "head"))
	if !slices.Equal(actual, []float64{7, 1}) {
		t.Errorf("backbone and head are %v, expected 7 and 1", actual)
	}
	withoutHead := buildFile(nil, newF32("backbone", 7))
	_, err := encodeUpdate(manifest, global, withoutHead, newPlainEncoding(1, 1), Weight{1, 1, 0})
	checkError(t, err, `tensor "head" is missing; only a tensor with the rule "kept" may be omitted`)
	_, err = manifest.Canonicalize(buildFile(nil, newF32("head", 1)))
	checkError(t, err, `tensor "backbone" is missing`)
}

func TestUpdateMayHoldTiedTensorsThatTheModelOmits(t *testing.T) {
	manifest, global := inferModel(buildFile(map[string]string{"format": "pt"}, newF32("shared.weight", 0, 0)))
	trained := buildFile(nil, newF32("lm_head.weight", 1, 2), newF32("shared.weight", 1, 2))
	actual := readValues(applyTrained(manifest, global, trained), "shared.weight")
	if !slices.Equal(actual, []float64{1, 2}) {
		t.Errorf("shared.weight is %v, expected 1 and 2", actual)
	}
	for _, values := range [][]float64{{1, 3}, {1}} {
		trained = buildFile(nil, newF32("lm_head.weight", values...), newF32("shared.weight", 1, 2))
		_, err := encodeUpdate(manifest, global, trained, newPlainEncoding(1, 1), Weight{1, 1, 0})
		checkError(t, err, `tensor "lm_head.weight" is not in the model's manifest`)
	}
}

func TestSliceIsNotAcceptedAsATie(t *testing.T) {
	fused := newF32("fused.weight", 1, 2, 3)
	manifest, global := inferModel(buildFile(map[string]string{"query.weight": "fused.weight"}, fused))
	trained := buildFile(nil, fused, newF32("query.weight", 1))
	_, err := encodeUpdate(manifest, global, trained, newPlainEncoding(1, 1), Weight{1, 1, 0})
	checkError(t, err, "a slice is not a tie")
	ties := map[string]string{TiedKey: `{"query.weight": "fused.weight"}`}
	_, err = InferManifest(buildFile(ties, fused, newF32("query.weight", 1)), InferOptions{})
	checkError(t, err, "a slice is not a tie")
}
