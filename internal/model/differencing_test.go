package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func newDefaultEncoding() Encoding {
	return Encoding{StatisticsLimit: 0.25, NoiseRatio: 0.5, MemberCount: 4}
}

// buildNetwork returns a network whose tensors have ResNet-18's proportions. The values of each tensor are normal
// around 1, with its element of deviations.
func buildNetwork(random *rand.Rand, deviations [4]float64) []byte {
	drawValues := func(count int, deviation float64) []float64 {
		values := make([]float64, count)
		for index := range values {
			values[index] = 1 + deviation*random.NormFloat64()
		}
		return values
	}
	return buildFile(nil,
		newF32("backbone", drawValues(1_000_000, deviations[0])...),
		newF32("bn.running_mean", drawValues(1000, deviations[1])...),
		newF32("bn.running_var", drawValues(1000, deviations[2])...),
		newF32("head", drawValues(1000, deviations[3])...))
}

// computeRelativeError returns the error of the best multiple of estimate as an estimate of trained - 1.
func computeRelativeError(estimate []int32, trained []float64) float64 {
	var product, estimateSquare, stepSquare float64
	for index, value := range trained {
		product += float64(estimate[index]) * (value - 1)
		estimateSquare += float64(estimate[index]) * float64(estimate[index])
		stepSquare += (value - 1) * (value - 1)
	}
	return math.Sqrt(max(0, 1-product*product/estimateSquare/stepSquare))
}

// checkRelativeError requires that an attack fails with noise, and succeeds in the control without.
func checkRelativeError(t *testing.T, name string, noiseRatio, relativeError float64) {
	t.Helper()
	t.Logf("%s, noiseRatio=%g: relativeError=%.2g", name, noiseRatio, relativeError)
	if isExpected := noiseRatio > 0 && relativeError > 0.5 || noiseRatio == 0 && relativeError < 0.001; !isExpected {
		t.Error("expected above 0.5 with noise and below 0.001 without")
	}
}

// One of four workstations subtracts the sum of two honest updates from that of the same two and the victim's.
func TestDifferencingExposesNoTensor(t *testing.T) {
	for name, test := range map[string]struct{ victim, others [4]float64 }{
		"fine-tuning":         {[4]float64{5e-4, 0.07, 0.1, 5e-4}, [4]float64{5e-4, 0.07, 0.1, 5e-4}},
		"statistics at limit": {[4]float64{5e-4, 0.5, 0.7, 5e-4}, [4]float64{5e-4, 0.5, 0.7, 5e-4}},
		"victim is unusual":   {[4]float64{5e-4, 0.3, 0.3, 0.01}, [4]float64{5e-4, 0.01, 0.01, 5e-4}},
		"frozen backbone":     {[4]float64{0, 0.07, 0.1, 0.02}, [4]float64{0, 0.07, 0.1, 0.02}},
	} {
		for _, settings := range []struct{ noiseRatio, normLimit float64 }{{0.5, 1}, {0, 1}, {0.5, 0}, {0, 0}} {
			source := rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			manifest, global := inferModel(buildNetwork(random, [4]float64{}))
			encoding := newDefaultEncoding()
			encoding.NoiseRatio = settings.noiseRatio
			encoding.NormLimit = settings.normLimit
			encoding.NormLevels = manifest.BuildNormLevels(func(index int) NormLevel {
				count := manifest.Tensors[index].CountElements()
				return ComputeNormLevel(test.others[index] * math.Sqrt(float64(count)))
			})
			update := make([]int32, manifest.CountParameters())
			difference := make([]int32, len(update))
			victim := buildNetwork(random, test.victim)
			requireValue(manifest.EncodeUpdate(difference, global, victim, encoding, Weight{1, 4}, source))
			other := buildNetwork(random, test.others)
			for _, sign := range []int32{1, 1, -1, -1} {
				requireValue(manifest.EncodeUpdate(update, global, other, encoding, Weight{1, 4}, source))
				for index, value := range update {
					difference[index] += sign * value
				}
			}
			for index, spec := range manifest.Tensors {
				relativeError := computeRelativeError(difference, readValues(victim, spec.Name))
				difference = difference[spec.CountElements():]
				if test.victim[index] == 0 {
					continue
				}
				checkRelativeError(t, name+", "+spec.Name, settings.noiseRatio, relativeError)
			}
		}
	}
}

func TestFrozenTensorsStayBitIdenticalWithDefaultNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	manifest, global := inferModel(buildNetwork(random, [4]float64{}))
	trained := buildNetwork(random, [4]float64{3: 0.001})
	next, _ := runRound(manifest, global, trained, newDefaultEncoding())
	for _, name := range []string{"backbone", "bn.running_mean", "bn.running_var"} {
		if distance := computeDistance(readValues(next, name), readValues(global, name)); distance != 0 {
			t.Errorf("%s has moved by %g, expected 0", name, distance)
		}
	}
	// The head's differences have norm 0.032. The mean of four draws has half the norm of one.
	if norm := computeDistance(readValues(next, "head"), readValues(trained, "head")); math.Abs(norm/0.0112-1) > 0.08 {
		t.Errorf("the head's noise has norm %g, expected 0.0112", norm)
	}
	if next, _ := runRound(manifest, global, global, newDefaultEncoding()); !slices.Equal(next, global) {
		t.Error("a round of unchanged models has changed the model")
	}
}

// A pretrained layer has variances that differ by orders of magnitude. Each one here grows by a tenth.
func TestNoiseOnAStatisticIsProportionalToItsChannel(t *testing.T) {
	buildLayer := func(factor float64) []byte {
		return buildFile(nil, newF32("head", factor),
			newF32("bn.running_mean", slices.Repeat([]float64{0.1 * factor, 10 * factor}, 500)...),
			newF32("bn.running_var", slices.Repeat([]float64{0.01 * factor, 100 * factor}, 500)...))
	}
	manifest, global := inferModel(buildLayer(1))
	next, _ := runRound(manifest, global, buildLayer(1.1), newDefaultEncoding())
	for _, name := range []string{"bn.running_mean", "bn.running_var"} {
		expected := readValues(buildLayer(1.1), name)
		for index, actual := range readValues(next, name) {
			if math.Abs(actual/expected[index]-1) > 0.15 {
				t.Fatalf("%s[%d]=%g, expected %g within 15%%", name, index, actual, expected[index])
			}
		}
	}
}

// Only the channels with a tiny variance change their means, so noise in proportion to the variance would miss them.
func TestMeanOfAChannelWithATinyVarianceGetsNoise(t *testing.T) {
	buildLayer := func(mean float64) []byte {
		return buildFile(nil, newF32("bn.running_mean", slices.Repeat([]float64{mean, 0}, 500)...),
			newF32("bn.running_var", slices.Repeat([]float64{1e-4, 1}, 500)...))
	}
	manifest, global := inferModel(buildLayer(0))
	encoding := newDefaultEncoding()
	encoding.MemberCount = 1
	next, _ := runRound(manifest, global, buildLayer(0.1), encoding)
	squaredNoise := 0.0
	for pair := range slices.Chunk(readValues(next, "bn.running_mean"), 2) {
		squaredNoise += (pair[0] - 0.1) * (pair[0] - 0.1)
	}
	if deviation := math.Sqrt(squaredNoise / 500); math.Abs(deviation-0.053) > 0.005 {
		t.Errorf("a difference of 0.1 has noise with deviation %g, expected 0.053", deviation)
	}
}

// readScoreSum returns the sum of the scores in aggregate, less 1/2 for each report, in units of weight.
func readScoreSum(aggregate []int32, encoding Encoding, weight Weight) float64 {
	return encoding.sumScoreOffsets(SumMetrics(aggregate[1:])[0].Score) / weight.getVoteCount()
}

// The fourth workstation reads raw aggregates, and knows the scores of all but the victim, whose score is uniform. The
// error is that of the best linear estimate, relative to the error of a guess without any aggregate.
func TestAggregatesExposeNoSingleMetric(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	for name, test := range map[string]struct {
		victimSampleCount uint64
		otherReport       string
		otherSigns        []float64
	}{
		"lone report":                          {1, "", []float64{1, 1}},
		"lone report of four times the weight": {4, "", []float64{1, 1}},
		"difference of two rounds":             {1, "0.9", []float64{1, 1, -1, -1}},
		"difference for four times the weight": {4, "0.9", []float64{1, 1, -1, -1}},
	} {
		for _, noiseRatio := range []float64{0.5, 0} {
			source := rand.NewChaCha8([32]byte{})
			encoding := newDefaultEncoding()
			encoding.NoiseRatio = noiseRatio
			encoding.Metrics = testMetrics[:1]
			victimWeight := Weight{test.victimSampleCount, test.victimSampleCount + 3}
			update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
			readReport := func(report string, weight Weight) float64 {
				metadata := map[string]string{}
				if report != "" {
					metadata[MetricKeyPrefix+"accuracy"] = report
				}
				trained := buildFile(metadata, newF32("weight", 0))
				requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, source))
				return readScoreSum(update, encoding, victimWeight)
			}
			const drawCount = 1000
			var product, estimateSquare, scoreSquare float64
			for index := range drawCount {
				score := (float64(index) + 0.5) / drawCount
				estimate := readReport(fmt.Sprint(score), victimWeight)
				for _, sign := range test.otherSigns {
					estimate += sign * readReport(test.otherReport, Weight{1, victimWeight.TotalSampleCount})
				}
				product += estimate * (score - 0.5)
				estimateSquare += estimate * estimate
				scoreSquare += (score - 0.5) * (score - 0.5)
			}
			relativeError := math.Sqrt(max(0, 1-product*product/estimateSquare/scoreSquare))
			checkRelativeError(t, name, noiseRatio, relativeError)
		}
	}
}
