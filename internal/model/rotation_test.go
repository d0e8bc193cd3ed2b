package model

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

func TestHadamardTransformMatchesItsMatrix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for length := 1; length <= maxBlockLength; length *= 2 {
		values := make([]int32, length)
		for index := range values {
			values[index] = random.Int32N(packingBase) - maxPackedSum
		}
		actual := slices.Clone(values)
		transformHadamard(actual)
		for range 64 {
			row, expected := random.IntN(length), int32(0)
			for column, value := range values {
				expected += value * int32(1-2*(bits.OnesCount(uint(row&column))%2))
			}
			if actual[row] != expected {
				t.Fatalf("length %d: result %d is %d, expected %d", length, row, actual[row], expected)
			}
		}
	}
}

// Every machine must rotate an aggregate back to the same model.
func TestRotatedAggregateGivesAFixedModel(t *testing.T) {
	manifest, global := NewFlatModel(maxBlockLength + 3*minBlockLength + 5)
	aggregate := make([]int32, manifest.CountParameters())
	for index := range aggregate {
		aggregate[index] = int32(hashIndex(uint64(index))>>50) - 1<<13
	}
	encoding := newPackedEncoding(500)
	encoding.NormLevels = NormLevels{UnitNormLevel}
	next, _ := manifest.ApplyAggregate(global, aggregate, encoding, Weight{499, 500, 0}, passedTest)
	const expected = "5fb26e194d0c8273cab296bf838a14d9b1ec800c62df57ed5fcde40344e9e94a"
	if actual := wire.HashBytes(next).String(); actual != expected {
		t.Errorf("the next model has the digest %s, expected %s", actual, expected)
	}
}

func TestLargestUnpackedSumsRotateBackWithoutOverflow(t *testing.T) {
	manifest, global := NewFlatModel(maxBlockLength)
	encoding := newPackedEncoding(4)
	elements := slices.Repeat([]int32{field.Modulus/2 - field.Modulus/2%packingBase + maxPackedSum - packingBase},
		maxBlockLength/2)
	aggregate := make([]int32, maxBlockLength)
	manifest.NewPacking(encoding).Unpack(aggregate, elements, 0)
	next, _ := manifest.ApplyAggregate(global, aggregate, encoding, Weight{4, 4, 0}, passedTest)
	name := manifest.Tensors[0].Name
	expected := float64(ComputeNorm(aggregate)) * requireValue(manifest.ListNormLimits(global, encoding))[name] /
		float64(manifest.NewBudgets(encoding).scale)
	if actual := computeDistance(readValues(next, name), readValues(global, name)); math.Abs(actual/expected-1) > 1e-5 {
		t.Errorf("the model has moved by %g, expected the aggregate's norm of %g", actual, expected)
	}
}

// drawShapes returns updates of length elements, from dense to a single outlier.
func drawShapes(length int) map[string][]float64 {
	random := rand.New(rand.NewPCG(5, 6))
	shapes := map[string][]float64{}
	for name, draw := range map[string]func(index int) float64{
		"constant":    func(int) float64 { return 1 },
		"alternating": func(index int) float64 { return float64(1 - index%2*2) },
		"one element": func(index int) float64 { return float64(1 - min(1, index^12345)) },
		"one row":     func(index int) float64 { return float64(1-min(1, index/64^100)) * math.Sin(float64(index)) },
	} {
		for index := range length {
			shapes[name] = append(shapes[name], 1e-3*draw(index))
		}
	}
	for range length {
		shapes["normal"] = append(shapes["normal"], 1e-3*random.NormFloat64())
		shapes["heavy tails"] = append(shapes["heavy tails"], 1e-3*random.NormFloat64()*math.Exp(random.NormFloat64()))
	}
	return shapes
}

func TestPackedUpdateOfAnyShapeIsUnclippedAndHasThePredictedError(t *testing.T) {
	const length = 2*maxBlockLength + 5*minBlockLength + 100
	manifest, global := inferModel(buildFile(nil, newF32("table", make([]float64, length)...)))
	for name, values := range drawShapes(length) {
		trained := buildTable(values)
		for _, memberCount := range []int{4, 500, 2400, MaxPackedMemberCount} {
			encoding, weight := newPackedEncoding(memberCount), Weight{1, uint64(memberCount), 0}
			_, clipping, _ := manifest.ReportUpdate(global, trained, encoding, weight)
			encoding.NormLevels = clipping.Levels
			update := make([]int32, length)
			clipping = requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight,
				rand.NewChaCha8([32]byte{})))
			if err := manifest.NewBudgets(encoding).CheckEncoded(update, weight); err != nil || clipping.IsClipped() {
				t.Errorf("%s, %d members: clipping %+v, and the check gives %v", name, memberCount, clipping, err)
			}
			next, _ := manifest.ApplyAggregate(global, update, encoding, weight, passedTest)
			actual := math.Pow(computeDistance(readValues(next, "table"), values)/clipping.Norm, 2)
			reports, _, _ := manifest.ReportUpdate(global, trained, encoding, weight)
			if math.Abs(actual-reports[0].RoundingError) > 0.05*actual+1e-9 {
				t.Errorf("%s, %d members: the squared error is %.3g of the squared norm, but the report says %.3g",
					name, memberCount, actual, reports[0].RoundingError)
			}
		}
	}
}

func TestMeanOfPackedUpdatesHasNoBias(t *testing.T) {
	const length, memberCount = 17 * minBlockLength, 2400
	manifest, global := inferModel(buildFile(nil, newF32("table", make([]float64, length)...)))
	values := drawShapes(length)["heavy tails"]
	encoding := newPackedEncoding(memberCount)
	_, clipping, _ := manifest.ReportUpdate(global, buildTable(values), encoding, Weight{1, memberCount, 0})
	encoding.NormLevels = clipping.Levels
	next, _ := runRound(manifest, global, buildTable(values), encoding)
	// One update has a squared error of up to 40%, which the mean divides by memberCount.
	actual := math.Pow(computeDistance(readValues(next, "table"), values)/clipping.Norm, 2)
	if actual > 0.4/memberCount {
		t.Errorf("the mean has a squared error of %.3g of the squared norm, expected at most %.3g", actual,
			0.4/memberCount)
	}
}

func TestBlockBeyondThePackedRangeIsClippedInItsDirection(t *testing.T) {
	const length = 16 * maxBlockLength
	manifest, global := inferModel(buildFile(nil, newF32("table", make([]float64, length)...)))
	values := make([]float64, length)
	copy(values[maxBlockLength:], drawShapes(maxBlockLength)["heavy tails"])
	encoding, weight := newPackedEncoding(500), Weight{1, 500, 0}
	// This level is that of the norm, which the limit admits. But all of it is in one block.
	encoding.NormLevels = NormLevels{ComputeNormLevel(computeDistance(values, make([]float64, length))) - 1}
	update := make([]int32, length)
	clipping := requireValue(manifest.EncodeUpdate(update, global, buildTable(values), encoding, weight,
		rand.NewChaCha8([32]byte{})))
	if !clipping.IsClipped() || !clipping.Levels.ExceedsHeadroom(encoding.NormLevels) {
		t.Fatalf("the clipping is %+v, expected one that can repeat the round", clipping)
	}
	next, _ := manifest.ApplyAggregate(global, update, encoding, weight, passedTest)
	actual := readValues(next, "table")
	for index := range values {
		values[index] *= clipping.Factor
	}
	if ratio := computeDistance(actual, values) / (clipping.Factor * clipping.Norm); ratio > 0.06 {
		t.Errorf("the update is %.3g of its norm from the scaled one, expected at most 0.06", ratio)
	}
	if slices.ContainsFunc(actual[2*maxBlockLength:], func(value float64) bool { return value != 0 }) {
		t.Error("a block without a difference has changed")
	}
}

func TestFixedLimitClipsAllWeightsAlikeInsteadOfClampingThem(t *testing.T) {
	const length = 17 * minBlockLength
	build := func(values []float64) []byte {
		return buildFile(nil, newF32("table", values...), newF32("bias", values[0]))
	}
	manifest, global := inferModel(build(make([]float64, length)))
	values := drawShapes(length)["normal"]
	encoding, weight := newPackedEncoding(500), Weight{1, 500, 0}
	encoding.NormLimit = 1.1 * computeDistance(values, make([]float64, length))
	update := make([]int32, manifest.GetUpdateLength(nil))
	clipping := requireValue(manifest.EncodeUpdate(update, global, build(values), encoding, weight,
		rand.NewChaCha8([32]byte{})))
	if factors := clipping.TensorFactors; len(factors) != 2 || factors["table"] != factors["bias"] {
		t.Errorf("the factors are %v, expected the same for both tensors", factors)
	}
	limit := manifest.NewBudgets(encoding).ComputePackedLimit(weight)
	if largest := max(slices.Max(update[:length]), -slices.Min(update[:length])); largest >= limit {
		t.Errorf("the largest coordinate is %d, expected less than the limit of %d", largest, limit)
	}
}

func TestFirstPackedRoundResolvesASmallStepOrIsClipped(t *testing.T) {
	const length = 17 * minBlockLength
	shapes := drawShapes(length)
	manifest, global := inferModel(buildTable(shapes["normal"]))
	for relativeStep, isClipped := range map[float64]bool{0.003: false, 0.3: true} {
		values := readValues(global, "table")
		for index, step := range shapes["alternating"] {
			values[index] += relativeStep * step
		}
		trained := buildTable(values)
		reports, clipping, _ := manifest.ReportUpdate(global, trained, newPackedEncoding(500), Weight{1, 500, 0})
		if clipping.IsClipped() != isClipped || reports[0].RoundingError > 0.3 {
			t.Errorf("a step of %g of the values has the clipping %+v and the error %.3g, expected isClipped=%t and "+
				"at most 0.3", relativeStep, clipping, reports[0].RoundingError, isClipped)
		}
	}
}

func TestTensorsThatAreNotPackedKeepTheirPrecision(t *testing.T) {
	const length = 1 << 18
	build := func(scale float64) []byte {
		weights := drawShapes(length)["normal"]
		for index := range weights {
			weights[index] *= scale
		}
		return buildFile(nil, newF32("weight", weights...), newF32("bias", 0.1*scale, -0.2*scale, 7),
			newTensor("norm.running_var", safetensors.F32, slices.Repeat([]float64{2 - scale, 1e-7}, 9000)...))
	}
	consortium := newTestConsortium(build(0))
	consortium.encoding.IsPacked = true
	first, trained := consortium.global, build(1)
	for range 2 {
		consortium.global = first
		consortium.applyRound(trained, trained, trained, trained)
	}
	for name, tolerance := range map[string]float64{"bias": 1e-7, "norm.running_var": 0.03} {
		expected := readValues(trained, name)
		for index, actual := range readValues(consortium.global, name) {
			if math.Abs(actual/expected[index]-1) > tolerance {
				t.Fatalf("%s[%d] is %g, expected %g", name, index, actual, expected[index])
			}
		}
	}
}

func BenchmarkPackedRound(b *testing.B) {
	manifest, global := NewFlatModel(100e6)
	values := make([]float64, manifest.CountParameters())
	for index := range values {
		values[index] = 1e-4 * rand.NormFloat64()
	}
	trained := buildFile(nil, newF32(manifest.Tensors[0].Name, values...))
	update := make([]int32, len(values))
	for name, isPacked := range map[string]bool{"31 bits": false, "15 bits": true} {
		encoding, weight := Encoding{MemberCount: 500, IsPacked: isPacked}, Weight{1, 500, 0}
		budgets := manifest.NewBudgets(encoding)
		elementCount := len(update) - budgets.packing.CountPackedCoordinates()/2
		runStep := func(step string, run func()) {
			b.Run(name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
		runStep("encode", func() {
			requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, rand.NewChaCha8([32]byte{})))
		})
		runStep("check", func() { _ = budgets.CheckEncoded(update, weight) })
		runStep("apply", func() { manifest.ApplyAggregate(global, update, encoding, weight, passedTest) })
		runStep("pack", func() { budgets.packing.Pack(update) })
		runStep("unpack", func() { budgets.packing.Unpack(update, update[:elementCount], 0) })
	}
}
