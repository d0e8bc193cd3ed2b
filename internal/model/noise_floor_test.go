package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// testConsortium runs rounds with equal weights, default noise and adaptive limits.
type testConsortium struct {
	manifest *Manifest
	global   []byte
	encoding Encoding
	source   *rand.ChaCha8
	// histories has one element for each workstation.
	histories      []*History
	optimizer      Optimizer
	optimizerState []byte
}

func newTestConsortium(file []byte) *testConsortium {
	manifest, global := inferModel(file)
	return &testConsortium{
		manifest: manifest, global: global, encoding: newDefaultEncoding(), source: rand.NewChaCha8([32]byte{}),
	}
}

// applyRound takes the next levels from the first workstation.
func (consortium *testConsortium) applyRound(trainedFiles ...[]byte) {
	manifest := consortium.manifest
	encoding := consortium.encoding
	encoding.MemberCount = len(trainedFiles)
	count := uint64(len(trainedFiles))
	update := make([]int32, manifest.CountParameters())
	aggregate := make([]int32, len(update))
	for len(consortium.histories) < len(trainedFiles) {
		consortium.histories = append(consortium.histories, new(History))
	}
	for workstation, trained := range slices.Backward(trainedFiles) {
		history := consortium.histories[workstation]
		consortium.encoding.NormLevels = requireValue(history.EncodeUpdate(manifest, update, consortium.global, trained,
			encoding, Weight{1, count}, consortium.source)).Levels
		for index, value := range update {
			aggregate[index] += value
		}
	}
	next, _ := manifest.ApplyOptimizer(consortium.optimizer,
		TrainingState{consortium.global, consortium.optimizerState}, aggregate, encoding, Weight{count, count},
		passedTest)
	consortium.global, consortium.optimizerState = next.Model, next.OptimizerState
}

func buildTable(rowCount int, values []float64) []byte {
	tensor := newF32("table", values...)
	tensor.Shape = []int{rowCount, len(values) / rowCount}
	return buildFile(nil, tensor)
}

// trainTable runs a round in which train gives each workstation's next value, and returns the change of the table.
func (consortium *testConsortium) trainTable(
	memberCount int, train func(workstation, index int, global float64) float64,
) []float64 {
	before := readValues(consortium.global, "table")
	var files [][]byte
	for workstation := range memberCount {
		values := make([]float64, len(before))
		for index, global := range before {
			values[index] = train(workstation, index, global)
		}
		table := consortium.manifest.Tensors[0]
		files = append(files, buildTypedTable(table.DType, table.Shape[0], values))
	}
	consortium.applyRound(files...)
	subtractFrom(before, readValues(consortium.global, "table"))
	return before
}

// countThresholdErrors returns the fewest errors of any threshold that takes the larger scores for the secret ones.
func countThresholdErrors(scores []float64, isSecret func(index int) bool) int {
	minCount := len(scores)
	for _, threshold := range scores {
		count := 0
		for index, score := range scores {
			if (score > threshold) != isSecret(index) {
				count++
			}
		}
		minCount = min(minCount, count)
	}
	return minCount
}

// All workstations train the first half of a tensor that starts at zero. In the last round, one of them also has every
// fourth element of the second half. With one trainer, the others leave the tensor unchanged.
func TestTwoModelsDoNotShowWhichElementsOneWorkstationHas(t *testing.T) {
	const length, secretCount = 1024, 128
	keepValue := func(global float64) float64 { return global }
	for name, test := range map[string]struct {
		rowCount int
		isCount  bool
		// regularize gives the trained value of an element without data.
		regularize func(global float64) float64
	}{
		"regression":       {1, false, keepValue},
		"class of a layer": {2, false, keepValue},
		"weight decay":     {1, false, func(global float64) float64 { return 0.99 * global }},
		"L1 penalty":       {1, false, func(value float64) float64 { return value - clampValue(value, -0.01, 0.01) }},
		"elastic net": {1, false, func(value float64) float64 {
			return 0.98 * (value - clampValue(value, -0.01, 0.01))
		}},
		"summed counts":   {2, true, keepValue},
		"local counts":    {2, true, func(float64) float64 { return 0 }},
		"smoothed counts": {2, true, func(float64) float64 { return 0.001 }},
		"moving average":  {2, true, func(global float64) float64 { return global / 10 }},
	} {
		for _, trainerCount := range []int{1, 4} {
			for _, roundCount := range []int{1, 12} {
				random := rand.New(rand.NewPCG(1, 1))
				consortium := newTestConsortium(buildTable(test.rowCount, make([]float64, length)))
				var changes []float64
				for round := 1; round <= roundCount; round++ {
					changes = consortium.trainTable(4, func(workstation, index int, global float64) float64 {
						switch {
						case workstation >= trainerCount:
							return global
						case index < length/2 && test.isCount:
							return test.regularize(global) + float64(random.IntN(5))
						case index < length/2:
							return test.regularize(global) + random.NormFloat64()
						case workstation == 0 && round == roundCount && index%4 == 0:
							return test.regularize(global) + 1
						}
						return test.regularize(global)
					})[length/2:]
				}
				errorCount := countThresholdErrors(changes, func(index int) bool { return index%4 == 0 })
				if errorCount < secretCount/4 || slices.Contains(changes, 0) {
					t.Errorf("%s, trainerCount=%d, round %d: errorCount=%d, expected at least %d and no change of 0",
						name, trainerCount, roundCount, errorCount, secretCount/4)
				}
				if lowest := slices.Min(readValues(consortium.global, "table")); test.isCount && lowest < 0 {
					t.Errorf("%s, trainerCount=%d, round %d: a count is %g", name, trainerCount, roundCount, lowest)
				}
			}
		}
	}
}

// Twelve workstations have the first 100 of 4,000 codes, and one of them has 16 more.
func TestRowNormsDoNotShowTheRareCodesOfAnEmbedding(t *testing.T) {
	const rowCount, rowLength, commonCount, secretCount = 4000, 32, 100, 16
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(rowCount, make([]float64, rowCount*rowLength)))
	changes := consortium.trainTable(12, func(workstation, index int, _ float64) float64 {
		if row := index / rowLength; row < commonCount || workstation == 0 && row < commonCount+secretCount {
			return random.NormFloat64()
		}
		return 0
	})
	var norms []float64
	for row := range slices.Chunk(changes[commonCount*rowLength:], rowLength) {
		norms = append(norms, sumFloatSquares(row))
	}
	if count := countThresholdErrors(norms, func(row int) bool { return row < secretCount }); count < secretCount/2 {
		t.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
}

// drawNoise returns drawCount draws of the noise on each element of a vector, and the report on that vector.
func drawNoise(global, trained []float64, drawCount int) ([][]float64, TensorReport) {
	consortium := newTestConsortium(buildTable(1, global))
	consortium.encoding.NormLimit = 64
	initial := consortium.global
	reports, _, err := consortium.manifest.ReportUpdate(initial, buildTable(1, trained), consortium.encoding,
		Weight{1, 1})
	draws := make([][]float64, len(global))
	for range drawCount {
		consortium.global = initial
		consortium.applyRound(buildTable(1, trained))
		for index, value := range readValues(consortium.global, "table") {
			draws[index] = append(draws[index], value-trained[index])
		}
	}
	return draws, requireValue(reports, err)[0]
}

func TestReportedNoiseIsTheMeasuredNoise(t *testing.T) {
	const drawCount = 4000
	for name, test := range map[string]struct{ global, trained []float64 }{
		"weights":           {[]float64{1, -1, 0}, []float64{0.5, -0.7, 0}},
		"falling variances": {[]float64{1, 1, 1}, []float64{0.001, 0.002, 0.003}},
		"growing variances": {[]float64{1, 1, 1}, []float64{1.1, 1.5, 2}},
		"new counts":        {[]float64{0, 0, 0}, []float64{0, 1, 1}},
		"reset counts":      {[]float64{1, 2, 3}, []float64{0, 0, 0}},
	} {
		draws, report := drawNoise(test.global, test.trained, drawCount)
		var deviations []float64
		for _, noise := range draws {
			deviations = append(deviations, math.Sqrt(sumFloatSquares(noise)/drawCount))
		}
		measured := []float64{math.Sqrt(sumFloatSquares(deviations) / 3), slices.Max(deviations)}
		reported := []float64{report.NoiseDeviation, report.MaxNoiseDeviation}
		if computeDistance(reported, measured) >= 0.05*measured[0] {
			t.Errorf("%s: the reported deviations are %.3g, expected %.3g", name, reported, measured)
		}
	}
}

// Noise that a clamp reduces to its two bounds would show the variance exactly, as the middle of two draws.
func TestNoiseOnAFallingVarianceIsContinuous(t *testing.T) {
	const drawCount = 200
	draws, _ := drawNoise([]float64{1, 1}, []float64{0.02, 0.03}, drawCount)
	for index, noise := range draws {
		if count := len(slices.Compact(slices.Sorted(slices.Values(noise)))); count < drawCount*9/10 {
			t.Errorf("variance %d has %d distinct values in %d draws, expected nearly all", index, count, drawCount)
		}
	}
}
