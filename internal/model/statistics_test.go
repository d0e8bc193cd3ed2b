package model

import (
	"slices"
	"testing"
)

func TestListStatisticsPairsEachVarianceWithItsMean(t *testing.T) {
	ties := map[string]string{TiedKey: `{"t.running_var": "a.running_var", "u.running_mean": "a.running_mean"}`}
	manifest, _ := inferModel(buildFile(ties,
		newF32("0", 0), newF32("1", 1), newCounter("2", 0),
		newF32("a.running_mean", 0), newF32("a.running_var", 1), newF32("a.weight", 1),
		newF32("b.moving_mean", 0), newF32("b.moving_variance", 1),
		newF32("c.running_var", 1),
		newF32("d.running_mean", 0), newF32("d.running_var", 1),
		newF32("e.running_mean", 0), newF32("e.running_var", 1),
		newF32("f.running_mean", 0, 0), newF32("f.running_var", 1),
		newF32("u.running_var", 1),
	), Override{Pattern: "d.running_mean", Rule: Kept}, Override{Pattern: "e.running_var", Rule: Kept})
	var actual [][2]string
	for _, layer := range manifest.ListStatistics() {
		names := [2]string{manifest.Tensors[layer.VarianceIndex].Name}
		if layer.MeanIndex >= 0 {
			names[1] = manifest.Tensors[layer.MeanIndex].Name
		}
		actual = append(actual, names)
	}
	expected := [][2]string{
		{"1", "0"},
		{"a.running_var", "a.running_mean"},
		{"b.moving_variance", "b.moving_mean"},
		{"c.running_var"},
		{"d.running_var"},
		{"f.running_var"},
		{"u.running_var"},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("variances and means=%q, expected %q", actual, expected)
	}
}
