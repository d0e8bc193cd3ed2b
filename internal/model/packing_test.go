package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
)

func newPackedEncoding(memberCount int) Encoding {
	return Encoding{StatisticsLimit: 0.25, MemberCount: memberCount, IsPacked: true}
}

// newMixedManifest has packed tensors between all kinds of tensors that are not packed.
func newMixedManifest() *Manifest {
	newSpec := func(name string, dtype safetensors.DType, count int, rule Rule) TensorSpec {
		return TensorSpec{Name: name, DType: dtype, Shape: []int{count}, Rule: rule}
	}
	tied := newSpec("tied", safetensors.BF16, 3000, Averaged)
	tied.TiedTo = "odd"
	return &Manifest{Tensors: []TensorSpec{
		newSpec("bias", safetensors.F32, 7, Averaged),
		newSpec("odd", safetensors.BF16, 3000, Averaged),
		newSpec("frozen", safetensors.F32, 20_000, Kept),
		tied,
		newSpec("whole", safetensors.F16, 2048, Averaged),
		newSpec("adjacent", safetensors.F32, 17_409, Averaged),
		newSpec("norm.running_mean", safetensors.F16, 2048, Averaged),
		newSpec("norm.running_var", safetensors.F16, 2048, Averaged),
		newSpec("digits", safetensors.F64, 1500, Averaged),
	}}
}

func TestOnlyLargeWeightsArePacked(t *testing.T) {
	manifest := newMixedManifest()
	expected := []int{0, 2048, 0, 0, 2048, 17_408, 0, 0, 0}
	if actual := manifest.NewPacking(newPackedEncoding(4)).packedCounts; !slices.Equal(actual, expected) {
		t.Errorf("packed counts are %v, expected %v", actual, expected)
	}
	small := NewFlatManifest(minBlockLength - 1)
	packed, plain := small.NewBudgets(newPackedEncoding(4)), small.NewBudgets(newDefaultEncoding())
	if packed.scale != plain.scale || packed.ComputePackedLimit(Weight{1, 4, 0}) != math.MaxInt32 {
		t.Errorf("a model without a block has the budgets %+v, expected those of 31 bits, %+v", packed, plain)
	}
}

func TestSumOfPackedUpdatesUnpacksExactlyInAnyRanges(t *testing.T) {
	manifest := newMixedManifest()
	length := manifest.GetUpdateLength(nil)
	random := rand.New(rand.NewPCG(1, 2))
	rosters := [][]uint64{{1}, {1, 1, 1}, {1, 1, 99_999, 100_000, 7}, slices.Repeat([]uint64{3}, 97)}
	for _, sampleCounts := range rosters {
		budgets := manifest.NewBudgets(newPackedEncoding(len(sampleCounts)))
		packing := budgets.GetPacking()
		var totalCount uint64
		for _, count := range sampleCounts {
			totalCount += count
		}
		// All members reach their limits at once, with each pair of signs.
		signs := make([]int32, length)
		for index := range signs {
			signs[index] = random.Int32N(3) - 1
		}
		expected := make([]int32, length)
		sum := make([]uint32, length-packing.CountPackedCoordinates()/2)
		for _, count := range sampleCounts {
			update := make([]int32, length)
			for index, sign := range signs {
				update[index] = sign * budgets.ComputePackedLimit(Weight{count, totalCount, 0})
				expected[index] += update[index]
			}
			elements := make([]uint32, len(sum))
			field.ReduceSigned(elements, packing.Pack(update))
			field.AddVector(sum, elements)
		}
		elements := make([]int32, len(sum))
		field.LiftSigned(elements, sum)
		for _, maxRangeLength := range []int{1, 50, 3000, 10 * len(sum)} {
			separate, inPlace := make([]int32, length), make([]int32, length)
			for start, end := 0, 0; start < len(sum); start = end {
				end = min(len(sum), start+1+random.IntN(maxRangeLength))
				first, last := packing.GetCoordinateIndex(start), packing.GetCoordinateIndex(end)
				packing.Unpack(separate[first:last], elements[start:end], start)
				packing.Unpack(inPlace[first:last], inPlace[first:][:copy(inPlace[first:], elements[start:end])], start)
			}
			if !slices.Equal(separate, expected) || !slices.Equal(inPlace, expected) {
				t.Fatalf("%d members, ranges of up to %d: the sum differs", len(sampleCounts), maxRangeLength)
			}
		}
	}
}

func TestCoordinateBeyondThePackedRangeIsRefused(t *testing.T) {
	manifest := NewFlatManifest(1<<16 + 1)
	budgets, weight := manifest.NewBudgets(newPackedEncoding(2400)), Weight{1, 2400, 0}
	update := make([]int32, 1<<16+1)
	update[0], update[1], update[1<<16] = 9, -9, 100 // The last coordinate is not packed.
	if err := budgets.CheckEncoded(update, weight); err != nil {
		t.Error(err)
	}
	for _, value := range []int32{10, -10} {
		update[77] = value
		checkError(t, budgets.CheckEncoded(update, weight), "coordinate 77 of the encoded update is packed")
	}
}

func TestUniformGarbageFailsTheNormTestOfAPackedRound(t *testing.T) {
	withScalar := NewFlatManifest(minBlockLength)
	withScalar.Tensors[0].DType = safetensors.F16
	scalar := TensorSpec{Name: "scalar", DType: safetensors.F16, Rule: Averaged}
	withScalar.Tensors = append(withScalar.Tensors, scalar)
	random := rand.New(rand.NewPCG(3, 4))
	for _, manifest := range []*Manifest{NewFlatManifest(minBlockLength), NewFlatManifest(1 << 16), withScalar} {
		for _, memberCount := range []int{2, 40, 500, 1100, 2400, MaxPackedMemberCount} {
			budgets := manifest.NewBudgets(newPackedEncoding(memberCount))
			budget := uint64(memberCount) * budgets.ComputeBudget(Weight{1, uint64(memberCount), 0})
			// A coordinate that is not packed would fail the test by itself, so it stays zero.
			aggregate := make([]int32, manifest.GetUpdateLength(nil))
			elements := make([]int32, budgets.packing.CountPackedCoordinates()/2)
			for index := range elements {
				elements[index] = int32(random.Int64N(field.Modulus) - field.Modulus/2)
			}
			budgets.packing.Unpack(aggregate, elements, 0)
			if norm := ComputeNorm(aggregate); 4*budget > 3*norm {
				t.Errorf("%d parameters, %d members: the budget is %d, expected at most 3/4 of the garbage's norm %d",
					len(aggregate), memberCount, budget, norm)
			}
		}
	}
}

// The scale of a packed round has no room for the digits of that many statistics.
func TestManyStatisticsEndThePackingUnderAFixedLimit(t *testing.T) {
	statistics := slices.Repeat([]float64{1}, 1000)
	manifest, _ := inferModel(buildFile(nil, newF32("weight", make([]float64, 1<<17)...),
		newF32("norm.running_mean", statistics...), newF32("norm.running_var", statistics...)))
	for hasErrorTallies, expected := range map[bool]int{false: 1 << 17, true: 0} { // Protocol 5 has no such digits.
		encoding := Encoding{NormLimit: 1, MemberCount: 4, IsPacked: true, HasErrorTallies: hasErrorTallies}
		if count := manifest.NewPacking(encoding).CountPackedCoordinates(); count != expected {
			t.Errorf("%+v packs %d coordinates, expected %d", encoding, count, expected)
		}
	}
}
