package model

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// The tensors are a pretrained layer with a tiny step, a new layer, and the cluster sizes of a vector quantizer.
func TestErrorOfEachTensorFollowsItsOwnDifferences(t *testing.T) {
	disableF32Digits(t)
	initialValues := []float64{0.3, 0, 0}
	steps := []float64{1e-5, -0.005, 250}
	buildModel := func(stepCount float64) []byte {
		var tensors []safetensors.Tensor
		for index, step := range steps {
			value := initialValues[index] + stepCount*step
			values := slices.Repeat([]float64{value, -value}, 100)
			tensors = append(tensors, newTensor(strconv.Itoa(index), safetensors.F64, values...))
		}
		return buildFile(nil, tensors...)
	}
	manifest, global := inferModel(buildModel(0))
	trained := buildModel(1)
	for memberCount, maxError := range map[int]float64{4: 1e-3, 2400: 0.02} {
		encoding := newDefaultEncoding()
		encoding.MemberCount = memberCount
		computeError := func(next []byte, name string) float64 {
			expected := readValues(trained, name)
			stepNorm := computeDistance(readValues(global, name), expected)
			return computeDistance(readValues(next, name), expected) / stepNorm
		}
		// Before any report, only the last tensor is clipped, and the first is resolved to 10⁻⁴ of its values.
		next, clipping := runRound(manifest, global, trained, encoding)
		if first, second := computeError(next, "0"), computeError(next, "1"); first > 3 || second > maxError {
			t.Errorf("memberCount=%d, round 1: the relative errors are %.2g and %.2g, expected at most 3 and %g",
				memberCount, first, second, maxError)
		}
		encoding.NormLevels = clipping.Levels
		next, _ = runRound(manifest, global, trained, encoding)
		for _, spec := range manifest.Tensors {
			if actual := computeError(next, spec.Name); actual > maxError {
				t.Errorf("memberCount=%d, tensor %s: the relative error is %.2g, expected at most %g",
					memberCount, spec.Name, actual, maxError)
			}
		}
	}
}

// The variances have no telling name. In each round, a third of them falls to a tenth and a third grows by half.
func TestUnnamedVariancesKeepTheirSignAndScale(t *testing.T) {
	disableF32Digits(t)
	for _, memberCount := range []int{4, 2400} {
		var initial []float64
		for index := range 63 {
			initial = append(initial, math.Pow(10, float64(index%7-2)))
		}
		manifest, global := inferModel(buildFile(nil, newF32("3", initial...)))
		encoding := newDefaultEncoding()
		encoding.MemberCount = memberCount
		for round := 1; round <= 8; round++ {
			trained := readValues(global, "3")
			for index := range trained {
				trained[index] *= []float64{0.1, 1, 1.5}[index%3]
			}
			var clipping Clipping
			global, clipping = runRound(manifest, global, buildFile(nil, newF32("3", trained...)), encoding)
			encoding.NormLevels = clipping.Levels
			for index, actual := range readValues(global, "3") {
				if actual < 0 || math.Abs(actual-trained[index]) > 0.01*trained[index]+0.001*slices.Max(trained) {
					t.Fatalf("memberCount=%d, round %d: variance %d is %g, expected about %g",
						memberCount, round, index, actual, trained[index])
				}
			}
		}
	}
}
