package dispersal

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// encodeFingerprints returns the codeword of fingerprints whose first k are the rows of vector.
func encodeFingerprints(layout Layout, vector []uint32) [][]uint32 {
	return NewLayout(layout.GetFingerprintLength(), layout.ShardCount).Encode(vector)
}

func checkFindConsistent(t *rapid.T) {
	layout := NewLayout(1, rapid.OneOf(rapid.IntRange(4, 100), rapid.Just(60)).Draw(t, "validatorCount"))
	rowCount, projectionCount := layout.RowCount, layout.getProjectionCount()
	order := rapid.Permutation(listIndexes(layout.ShardCount)).Draw(t, "order")
	errorCount := rapid.OneOf(rapid.IntRange(0, rowCount-1), rapid.Just(rowCount-1)).Draw(t, "errorCount")
	correctCount := rapid.OneOf(rapid.IntRange(0, layout.ShardCount-errorCount),
		rapid.IntRange(2*rowCount-2, 2*rowCount-1)).Draw(t, "correctCount")
	correct, wrong := order[:correctCount], order[correctCount:][:errorCount]

	codeword := encodeFingerprints(layout,
		generateVector(rapid.Uint64().Draw(t, "seed"), layout.GetFingerprintLength()))
	fingerprints := make([][]uint32, layout.ShardCount)
	for _, index := range correct {
		fingerprints[index] = codeword[index]
	}
	// Colluding errors lie on a second codeword that shares k−1 correct values, the most that it can.
	isColluding := rapid.Bool().Draw(t, "isColluding")
	for _, index := range wrong {
		fingerprints[index] = slices.Clone(codeword[index])
		columnMask := rapid.IntRange(1, 1<<projectionCount-1).Draw(t, "columnMask")
		for column, value := range codeword[index] {
			if isColluding && correctCount >= rowCount-1 {
				fingerprints[index][column] = field.AddElements(value,
					multiplyDifferences(index, order[:rowCount-1], -1))
			} else if columnMask>>column&1 == 1 {
				fingerprints[index][column] = field.AddElements(value,
					rapid.Uint32Range(1, field.Modulus-1).Draw(t, "error"))
			}
		}
	}

	var expected []int
	requiredCount := rapid.SampledFrom([]int{rowCount + errorCount, 2*rowCount - 1}).Draw(t, "requiredCount")
	if correctCount >= requiredCount {
		expected = slices.Sorted(slices.Values(correct))
	}
	actual, isFound := layout.NewSumDecoder(wire.Digest{1}).FindConsistent(fingerprints, requiredCount)
	if isFound != (expected != nil) || !slices.Equal(actual, expected) {
		t.Fatalf("indexes=%v, isFound=%t, expected %v", actual, isFound, expected)
	}
}

func TestFindConsistentSucceedsExactlyAtThreshold(t *testing.T) {
	for range 5 {
		rapid.Check(t, checkFindConsistent)
	}
}

func FuzzFindConsistent(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkFindConsistent)) }

func TestFindConsistentFailsWithTooManyErrors(t *testing.T) {
	layout := NewLayout(1, 60)
	for errorCount := 22; errorCount <= 60; errorCount++ {
		fingerprints := encodeFingerprints(layout, generateVector(1, layout.GetFingerprintLength()))
		for index := range errorCount {
			fingerprints[index] = generateVector(uint64(index+2), layout.getProjectionCount())
		}
		if indexes, isFound := layout.NewSumDecoder(wire.Digest{1}).FindConsistent(fingerprints, 39); isFound {
			t.Errorf("errorCount=%d: found %v, expected none", errorCount, indexes)
		}
	}
}

func TestSumDecoderExcludesAlteredShards(t *testing.T) {
	layout, vector := NewLayout(100_003, 60), generateVector(1, 100_003)
	shards, decoder := layout.Encode(vector), layout.NewSumDecoder(wire.Digest{1})
	fingerprints, accepted := make([][]uint32, 60), make([][]uint32, 60)
	for index := range 58 {
		if index < 19 {
			shards[index] = alterElement(shards[index], layout.GetShardLength()-1-index*277)
		}
		var err error
		if fingerprints[index], err = decoder.Fingerprint(shards[index], layout.GetShardLength()); err != nil {
			t.Fatal(err)
		}
	}
	indexes, _ := decoder.FindConsistent(fingerprints, 39)
	if expected := listIndexes(58)[19:]; !slices.Equal(indexes, expected) {
		t.Fatalf("indexes=%v, expected %v", indexes, expected)
	}
	for _, index := range indexes {
		accepted[index] = shards[index]
	}
	requireEqualVectors(t, "decoded vector", layout.Decode(accepted), vector)
}

func TestSumFingerprintChecksShardAndDependsOnSecret(t *testing.T) {
	layout := NewLayout(4, 4)
	decoder := layout.NewSumDecoder(wire.Digest{1})
	for _, shard := range [][]uint32{nil, {1}, {1, 2, 3}, {1, field.Modulus}} {
		if _, err := decoder.Fingerprint(shard, 2); !errors.Is(err, ErrInvalidShard) {
			t.Errorf("shard=%v: error is %v, expected ErrInvalidShard", shard, err)
		}
	}
	first, _ := decoder.Fingerprint([]uint32{1, 2}, 2)
	second, _ := layout.NewSumDecoder(wire.Digest{2}).Fingerprint([]uint32{1, 2}, 2)
	if slices.Equal(first, second) {
		t.Error("two secrets give the same fingerprint")
	}
}
