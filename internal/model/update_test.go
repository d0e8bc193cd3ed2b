package model

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model/safetensors"
)

func TestEncodedLimits(t *testing.T) {
	if limit := (Weight{1250, 10_000 * 1250}).GetEncodedLimit(); limit != 53687 {
		t.Errorf("limit=%d, expected 53687", limit)
	}
	rapid.Check(t, func(t *rapid.T) {
		sampleCounts := rapid.SliceOfN(rapid.Uint64Range(1, 1<<57), 1, 100).Draw(t, "sampleCounts")
		var subset Weight
		for _, count := range sampleCounts {
			subset.TotalSampleCount += count
		}
		limitSum := int64(0)
		for _, count := range sampleCounts {
			subset.SampleCount += count
			limitSum += int64(Weight{count, subset.TotalSampleCount}.GetEncodedLimit())
			if limit := subset.GetEncodedLimit(); limitSum > int64(limit) || limit > 1<<29 {
				t.Fatalf("limitSum=%d, subset limit=%d", limitSum, limit)
			}
		}
	})
}

func TestCheckEncoded(t *testing.T) {
	weight := Weight{1, 1 << 19}
	if err := CheckEncoded([]int32{-1024, 0, 1024}, weight); err != nil {
		t.Error(err)
	}
	for _, value := range []int32{1025, -1025, math.MinInt32, math.MaxInt32} {
		checkError(t, CheckEncoded([]int32{0, value}, weight),
			fmt.Sprintf("update[1]=%d exceeds the limit of ±1024", value))
	}
	for _, invalid := range []Weight{{0, 5}, {0, 0}, {6, 5}} {
		checkError(t, CheckEncoded([]int32{0}, invalid), "sample count")
	}
}

func TestMeanIsWithinRoundingBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dtype := rapid.SampledFrom(floatTypes).Draw(t, "dtype")
		valueGenerator := rapid.Float64Range(-1000, 1000)
		manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, valueGenerator.Draw(t, "global"))))
		spec, globalValue := &manifest.Tensors[0], readValues(global, "a")[0]
		spec.RoundsTowardZero, spec.Bound = rapid.Bool().Draw(t, "roundsTowardZero"), minBound
		sampleCounts := rapid.SliceOfN(rapid.Uint64Range(1, 1<<32), 1, 20).Draw(t, "sampleCounts")
		credited := Weight{TotalSampleCount: rapid.Uint64Range(0, 1<<34).Draw(t, "dropoutSampleCount")}
		trainedFiles, weightedSum := make([][]byte, len(sampleCounts)), new(big.Rat)
		for index, count := range sampleCounts {
			trainedFiles[index] = buildFile(nil,
				newTensor("a", dtype, globalValue+valueGenerator.Draw(t, "difference")))
			value := readValues(trainedFiles[index], "a")[0]
			spec.Bound = max(spec.Bound, math.Abs(value-globalValue)) // one workstation is exactly at the bound
			credited.SampleCount += count
			credited.TotalSampleCount += count
			weightedSum.Add(weightedSum,
				new(big.Rat).Mul(new(big.Rat).SetFloat64(value), new(big.Rat).SetUint64(count)))
		}
		aggregate := []int32{0}
		for index, count := range sampleCounts {
			weight := Weight{count, credited.TotalSampleCount}
			update := requireValue(encodeUpdate(manifest, global, trainedFiles[index], weight))
			requireValue(0, CheckEncoded(update, weight))
			aggregate[0] += update[0]
		}
		next, isApplied := manifest.ApplyAggregate(global, aggregate, credited)
		mean := weightedSum.Quo(weightedSum, new(big.Rat).SetUint64(credited.SampleCount))
		smallest, _ := dtype.GetPositiveRange()
		floor := new(big.Rat).SetFloat64(max(globalValue/2, smallest))
		if spec.RoundsTowardZero && mean.Cmp(floor) < 0 {
			mean = floor
		}
		expected, _ := mean.Float64()
		distance, _ := mean.Sub(mean, new(big.Rat).SetFloat64(readValues(next, "a")[0])).Float64()
		if bound := manifest.GetRoundingBound(0, credited, len(sampleCounts), math.Abs(expected)); !isApplied ||
			math.Abs(distance) > bound {
			t.Fatalf("isApplied=%t, mean=%g, distance=%g, bound=%g", isApplied, expected, distance, bound)
		}
	})
}

func TestFullRoster(t *testing.T) {
	const rosterSize = 2400
	manifest, global := inferModel(buildFile(nil, newF32("a", 0, 0, 0), newF32("running_var", 0.003),
		newCounter("step", 5)))
	trained := buildFile(nil, newF32("a", 0.05, 64, -64), newF32("running_var", 0), newCounter("step", 9))
	aggregate := requireValue(encodeUpdate(manifest, global, trained, Weight{1250, rosterSize * 1250}))
	for index := range aggregate {
		aggregate[index] *= rosterSize
	}
	credited := Weight{rosterSize * 1250, rosterSize * 1250}
	next, isApplied := manifest.ApplyAggregate(global, aggregate, credited)
	bound := manifest.GetRoundingBound(0, credited, rosterSize, 64)
	if !isApplied || bound > 3e-4 {
		t.Fatalf("isApplied=%t, bound=%g", isApplied, bound)
	}
	for index, expected := range []float64{0.05, 64, -64} {
		if actual := readValues(next, "a")[index]; math.Abs(actual-expected) > bound {
			t.Errorf("a[%d]=%g, expected %g", index, actual, expected)
		}
	}
	// One unit is 0.0046, so rounding to nearest would give -0.0016.
	if variance := readValues(next, "running_var")[0]; variance < 0 {
		t.Errorf("running_var=%g is negative", variance)
	}
	if step := requireValue(safetensors.Parse(next)).IndexByName()["step"]; step.Data[0] != 5 || len(step.Shape) != 0 {
		t.Errorf("kept tensor=%+v, expected the scalar 5", step)
	}
}

func TestEncodeUpdateNamesCause(t *testing.T) {
	step := newCounter("step", 0)
	manifest, global := inferModel(buildFile(nil, newF32("a", 0, 1), step), Override{Pattern: "a", Bound: 2})
	reshapedStep := step
	reshapedStep.Shape = []int{1}
	for expected, trained := range map[string][]byte{
		`"a", index 1: value NaN is not finite`: buildFile(nil,
			newF32("a", 0, math.NaN()), step),
		`"a", index 0: value -Inf is not finite`: buildFile(nil,
			newF32("a", math.Inf(-1), 9), step),
		`"a", index 1: value 3.5 differs from the global value 1 by 2.5, which exceeds the bound 2`: buildFile(nil,
			newF32("a", 2, 3.5), step),
		`"a" has shape [3], expected [2]`: buildFile(nil,
			newF32("a", 0, 1, 2), step),
		`"step" has shape [1], expected []`: buildFile(nil,
			newF32("a", 0, 1), reshapedStep),
		`"a" has dtype F64, expected F32`: buildFile(nil,
			newTensor("a", safetensors.F64, 0, 1), step),
		`"b" is not in the model`: buildFile(nil,
			newF32("b", 0, 1), step),
		`"a" is missing`: buildFile(nil,
			step),
		"trained model: truncated file": global[:len(
			global)-1],
	} {
		_, err := encodeUpdate(manifest, global, trained, Weight{1, 2})
		checkError(t, err, expected)
	}
	update := make([]int32, 2)
	checkError(t, manifest.EncodeUpdate(update, global, global, Weight{0, 2}), "sample count is 0")
	checkError(t, manifest.EncodeUpdate(update[:1], global, global, Weight{1, 2}), "len(destination)=1, expected 2")
	checkError(t, manifest.EncodeUpdate(update, bytes.ReplaceAll(global, []byte("step"), []byte("stop")), global,
		Weight{1, 2}), "global model: not a canonical")
}

func TestApplyAggregateKeepsGlobal(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newTensor("a", safetensors.F16, 0, 65504)))
	original, half := slices.Clone(global), Weight{1, 2}
	manifest.Tensors[0].Bound = 64
	if _, isApplied := manifest.ApplyAggregate(global, []int32{-1 << 28, -1 << 28}, half); !isApplied {
		t.Error("refused an aggregate at the limit")
	}
	for name, test := range map[string]struct {
		aggregate []int32
		credited  Weight
	}{
		"unreachable": {[]int32{1<<28 + 1, 0}, half},
		"minimum":     {[]int32{math.MinInt32, 0}, half},
		"length":      {[]int32{0}, half},
		"no samples":  {[]int32{0, 0}, Weight{0, 2}},
	} {
		if next, isApplied := manifest.ApplyAggregate(global, test.aggregate, test.credited); isApplied ||
			!bytes.Equal(next, original) {
			t.Errorf("%s: isApplied=%t, next=%q", name, isApplied, next)
		}
	}
}

// The digest pins the canonical format and the arithmetic on every CPU. The tensors span several chunks.
func TestNextModelIsBitIdentical(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawFile := func() []byte {
		var tensors []safetensors.Tensor
		for _, dtype := range floatTypes {
			values := make([]float64, chunkLength+tileLength+3)
			for index := range values {
				values[index] = float64(int64(random.Uint64()>>44)-1<<19) / 1_000_003
			}
			tensors = append(tensors, newTensor(string(dtype), dtype, values...))
		}
		return buildFile(nil, tensors...)
	}
	manifest, global := inferModel(drawFile(), Override{Pattern: "*", Bound: 1.7})
	trained, weight := drawFile(), Weight{7, 23}
	next, _ := manifest.ApplyAggregate(global, requireValue(encodeUpdate(manifest, global, trained, weight)), weight)
	for tensorIndex, spec := range manifest.Tensors {
		actual, bound := readValues(next, spec.Name), manifest.GetRoundingBound(tensorIndex, weight, 1, 0.6)
		for index, expected := range readValues(trained, spec.Name) {
			if math.Abs(actual[index]-expected) > bound {
				t.Fatalf("%s[%d]=%g, expected %g", spec.Name, index, actual[index], expected)
			}
		}
	}
	const expected = "69d72f337a0a2b86043fd236fcd53ef9d440d216c16e05d9de2516f45f63795e"
	if actual := fmt.Sprintf("%x", sha256.Sum256(next)); actual != expected {
		t.Errorf("digest=%s, expected %s", actual, expected)
	}
}

func TestReportUpdate(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("a", 1, 1, 1, 1, 1), newF32("empty"), newCounter("step", 0)))
	trained := buildFile(nil, newF32("a", 1.25, 1, -2.125, 101, math.NaN()), newF32("empty"), newCounter("step", 1))
	actual := requireValue(manifest.ReportUpdate(global, trained, Weight{1, 1 << 23}))
	expected := []TensorReport{
		{
			Name: "a", ElementCount: 5, Bound: 64, MinDifference: -3.125, MaxDifference: 100, Resolution: 1,
			MaxRoundingError: 0.25, UnderflowCount: 1, OutOfBoundCount: 1, NonFiniteCount: 1,
		},
		{Name: "empty", Bound: 64, Resolution: 1},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("reports=%+v, expected %+v", actual, expected)
	}
}

func BenchmarkRound(b *testing.B) {
	for _, test := range []struct {
		dtype safetensors.DType
		count int
	}{
		{safetensors.F32, 5e6}, {safetensors.F16, 5e6}, {safetensors.BF16, 5e6}, {safetensors.F64, 5e6},
		{safetensors.F32, 100e6},
	} {
		b.Run(fmt.Sprintf("%s/%d", test.dtype, test.count), func(b *testing.B) {
			drawFile := func() []byte {
				values := make([]float64, test.count)
				for index := range values {
					values[index] = rand.Float64() - 0.5
				}
				return buildFile(nil, newTensor("a", test.dtype, values...))
			}
			manifest, global := inferModel(drawFile())
			trained, weight := drawFile(), Weight{1, 2400}
			update := requireValue(encodeUpdate(manifest, global, trained, weight))
			b.Run("EncodeUpdate", func(b *testing.B) {
				for b.Loop() {
					requireValue(0, manifest.EncodeUpdate(update, global, trained, weight))
				}
			})
			b.Run("ApplyAggregate", func(b *testing.B) {
				for b.Loop() {
					if _, isApplied := manifest.ApplyAggregate(global, update, weight); !isApplied {
						b.Fatal("not applied")
					}
				}
			})
		})
	}
}
