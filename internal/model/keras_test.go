package model

import (
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// In a layout, k is a kernel, 0 and 1 are vectors of that value, s has both signs, and g is mostly positive.
func buildPositionalModel(layout string) []byte {
	values := map[rune][]float64{'k': {1, -1, 1, -1}, '0': {0, 0}, '1': {1, 1}, 's': {-1, 1}, 'g': {-0.01, 1}}
	var tensors []safetensors.Tensor
	for index, kind := range layout {
		tensors = append(tensors, newF32(strconv.Itoa(index), values[kind]...))
	}
	return buildFile(nil, tensors...)
}

func TestStatisticsInKerasOrderAreInferred(t *testing.T) {
	for name, test := range map[string]struct {
		layout   string
		expected []Statistics
	}{
		"new BatchNorm":     {"k01001k0", []Statistics{{VarianceIndex: 5, MeanIndex: 4}}},
		"trained BatchNorm": {"k1s11", []Statistics{{VarianceIndex: 4, MeanIndex: 3}}},
		"adjacent BatchNorms": {
			"10011001", []Statistics{{VarianceIndex: 3, MeanIndex: 2}, {VarianceIndex: 7, MeanIndex: 6}},
		},
		"negative gamma":    {"kgss1", []Statistics{{VarianceIndex: 4, MeanIndex: 3}}},
		"LayerNorms":        {"k0101010k", nil},
		"RMSNorms":          {"k1111k", nil},
		"bias and RMSNorms": {"ks11k", nil},
	} {
		manifest, _ := inferModel(buildPositionalModel(test.layout))
		if actual := manifest.ListStatistics(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: statistics=%+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestServerMomentumKeepsAKerasVariancePositive(t *testing.T) {
	manifest, global := inferModel(buildPositionalModel("1001"))
	trained := buildFile(nil, newF32("0", 1, 1), newF32("1", 0, 0), newF32("2", 0, 0), newF32("3", 0.1, 0.2))
	state := TrainingState{Model: global}
	encoding := newPlainEncoding(0, 1)
	optimizer := Optimizer{Algorithm: FedAvgM, LearningRate: 1, Momentum: 0.9}
	for range 2 {
		update := requireValue(encodeUpdate(manifest, state.Model, trained, encoding, Weight{1, 1, 0}))
		state, _ = manifest.ApplyOptimizer(optimizer, state, update, encoding, Weight{1, 1, 0}, passedTest)
	}
	if actual := readValues(state.Model, "3"); computeDistance(actual, []float64{0.1, 0.2}) > 1e-6 {
		t.Errorf("variances=%g, expected [0.1 0.2]", actual)
	}
}
