package dispersal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

func generateVector(seed uint64, length int) []uint32 {
	source, vector := rand.New(rand.NewPCG(seed, 1)), make([]uint32, length)
	for index := range vector {
		vector[index] = source.Uint32N(field.Modulus)
	}
	return vector
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// drawVector returns a layout and a vector for it. Lengths range from below k to several parallel tasks.
func drawVector(t *rapid.T) (Layout, []uint32) {
	validatorCount := rapid.SampledFrom([]int{1, 4, 5, 6, 7, 10, 60, 100}).Draw(t, "validatorCount")
	parameterCount := rapid.OneOf(rapid.IntRange(1, 100), rapid.IntRange(1, 40_000)).Draw(t, "parameterCount")
	return NewLayout(parameterCount, validatorCount), generateVector(rapid.Uint64().Draw(t, "seed"), parameterCount)
}

// drawSubset returns shards with all but k of them absent.
func drawSubset(t *rapid.T, layout Layout, shards [][]uint32) [][]uint32 {
	subset := make([][]uint32, len(shards))
	for _, index := range rapid.Permutation(listIndexes(len(shards))).Draw(t, "order")[:layout.RowCount] {
		subset[index] = shards[index]
	}
	return subset
}

func requireEqualVectors(t rapid.TB, name string, actual, expected []uint32) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s of %d elements differs from the expected one of %d", name, len(actual), len(expected))
	}
}

// alterElement returns a copy of vector that differs at index.
func alterElement(vector []uint32, index int) []uint32 {
	altered := slices.Clone(vector)
	altered[index] = field.AddElements(altered[index], 1)
	return altered
}

func TestLayoutSizes(t *testing.T) {
	for layout, expected := range map[Layout][2]int{
		NewLayout(5_000_000, 60): {250_000, 20 * 6}, NewLayout(5, 4): {3, 2 * 5}, NewLayout(1, 100): {1, 34 * 8},
	} {
		if actual := [2]int{layout.GetShardLength(), layout.GetFingerprintLength()}; actual != expected {
			t.Errorf("%+v: shard and fingerprint lengths are %v, expected %v", layout, actual, expected)
		}
	}
}

func TestEncodeEvaluatesPolynomial(t *testing.T) {
	shards := NewLayout(3, 7).Encode([]uint32{9, 6, 1}) // 10 − x² at x = 1, 2, 3.
	const modulus = field.Modulus
	requireEqualVectors(t, "codeword", slices.Concat(shards...), []uint32{
		9, 6, 1, modulus - 6, modulus - 15, modulus - 26, modulus - 39,
	})
}

func TestAnyThresholdOfShardsDecodesAndRepairs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, vector := drawVector(t)
		// Capacity beyond the length must not be used for padding.
		backing := append(slices.Clone(vector), 7)
		shards := layout.Encode(backing[:len(vector)])
		requireEqualVectors(t, "input", backing, append(slices.Clone(vector), 7))
		padding := make([]uint32, layout.RowCount*layout.GetShardLength()-len(vector))
		requireEqualVectors(t, "systematic part", slices.Concat(shards[:layout.RowCount]...),
			slices.Concat(vector, padding))
		subset, index := drawSubset(t, layout, shards), rapid.IntRange(0, layout.ShardCount-1).Draw(t, "index")
		requireEqualVectors(t, "decoded vector", layout.Decode(subset), vector)
		requireEqualVectors(t, "repaired shard", layout.RepairShard(subset, index), shards[index])
	})
}

func TestDecodePanicsBelowThreshold(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("Decode returned, expected a panic")
		}
	}()
	NewLayout(2, 4).Decode([][]uint32{nil, {1}, nil, nil})
}

func TestShardsAndFingerprintsAreLinear(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, first := drawVector(t)
		second, challenge := generateVector(99, len(first)), rapid.Make[wire.Digest]().Draw(t, "challenge")
		index := rapid.IntRange(0, layout.ShardCount-1).Draw(t, "index")
		shard, fingerprint := slices.Clone(layout.Encode(first)[index]), layout.FingerprintVector(challenge, first)
		field.AddVector(shard, layout.Encode(second)[index])
		field.AddVector(fingerprint, layout.FingerprintVector(challenge, second))
		field.AddVector(second, first)
		requireEqualVectors(t, "shard sum", shard, layout.Encode(second)[index])
		requireEqualVectors(t, "fingerprint sum", fingerprint, layout.FingerprintVector(challenge, second))
		if !layout.MatchesFingerprint(challenge, index, shard, fingerprint) {
			t.Fatal("a correct shard does not match")
		}
		if layout.MatchesFingerprint(challenge, index,
			alterElement(shard, rapid.IntRange(0, len(shard)-1).Draw(t, "column")), fingerprint) {
			t.Fatal("an altered shard matches")
		}
	})
}

// The fingerprint of a unit vector is the coefficients of its column. Reuse of a range of the stream would repeat them.
func TestCoefficientsAreIndependent(t *testing.T) {
	layout := NewLayout(2*projectionTileLength+50, 1)
	vector, columns := make([]uint32, layout.ParameterCount), map[uint32]int{}
	for column := 0; column < len(vector); column += projectionTileLength / 128 {
		vector[column] = 1
		for _, challenge := range []wire.Digest{{1}, {2}} {
			for _, coefficient := range layout.FingerprintVector(challenge, vector) {
				if previous, isRepeated := columns[coefficient]; isRepeated {
					t.Fatalf("columns %d and %d share coefficient %d", previous, column, coefficient)
				}
				columns[coefficient] = column
			}
		}
		vector[column] = 0
	}
}

func TestParallelRangesAddUpToOneProjection(t *testing.T) {
	layout := NewLayout(4*projectionRangeLength+3, 4)
	vector := generateVector(1, layout.ParameterCount)
	expected := layout.projectColumns(newChallengeCoefficients(wire.Digest{}), layout.splitRows(vector), 0,
		layout.GetShardLength())
	requireEqualVectors(t, "fingerprint", layout.FingerprintVector(wire.Digest{}, vector), expected)
}

func TestNonzeroPadding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := NewLayout(rapid.SampledFrom([]int{1, 19, 21, 1001}).Draw(t, "parameterCount"), 60)
		challenge := wire.Digest{1}
		paddedLayout := NewLayout(layout.RowCount*layout.GetShardLength(), 60)
		padded := generateVector(rapid.Uint64().Draw(t, "seed"), paddedLayout.ParameterCount)
		vector, shards := padded[:layout.ParameterCount], paddedLayout.Encode(padded)
		subset, index := drawSubset(t, layout, shards), rapid.IntRange(0, 59).Draw(t, "index")
		requireEqualVectors(t, "decoded vector", layout.Decode(subset), vector)
		requireEqualVectors(t, "repaired shard", layout.RepairShard(subset, index), shards[index])
		if index >= layout.RowCount-1 &&
			layout.MatchesFingerprint(challenge, index, shards[index], layout.FingerprintVector(challenge, vector)) {
			t.Fatal("a shard with nonzero padding matches the fingerprint of an honest member")
		}
	})
}

func TestInvalidShardsAreRejected(t *testing.T) {
	type input struct {
		round       uint64
		index       int
		shard       []uint32
		fingerprint []uint32
	}
	layout, vector := NewLayout(100, 7), generateVector(1, 100)
	vector[0] = 0
	shards, fingerprint := layout.Encode(vector), layout.FingerprintVector(wire.Digest{1}, vector)
	// Modulus is congruent to the zero that it replaces, so only the check of canonical form detects it.
	noncanonical := append([]uint32{field.Modulus}, shards[0][1:]...)
	extended := append(slices.Clone(shards[0]), 0)
	for name, test := range map[string]struct {
		input
		committed           []uint32
		isVerified, matches bool
	}{
		"valid":           {input{1, 0, shards[0], fingerprint}, shards[0], true, true},
		"other round":     {input{2, 0, shards[0], fingerprint}, shards[0], false, false},
		"other index":     {input{1, 1, shards[0], fingerprint}, shards[0], false, false},
		"negative index":  {input{1, -1, shards[0], fingerprint}, shards[0], false, false},
		"index too large": {input{1, 7, shards[0], fingerprint}, shards[0], false, false},
		"altered shard":   {input{1, 0, alterElement(shards[0], 33), fingerprint}, shards[0], false, false},
		"committed altered shard": {
			input{1, 0, alterElement(shards[0], 33), fingerprint}, alterElement(shards[0], 33), true, false,
		},
		"noncanonical shard": {input{1, 0, noncanonical, fingerprint}, noncanonical, false, false},
		"long shard":         {input{1, 0, extended, fingerprint}, extended, false, false},
		"empty shard":        {input{1, 0, nil, fingerprint}, nil, false, false},
		"altered fingerprint": {
			input{1, 0, shards[0], alterElement(fingerprint, len(fingerprint)/3-1)}, shards[0], true, false,
		},
		"short fingerprint": {input{1, 0, shards[0], fingerprint[:len(fingerprint)-1]}, shards[0], true, false},
		"noncanonical fingerprint": {
			input{
				1, 0, shards[0], append(slices.Clone(fingerprint[:len(fingerprint)-1]), field.Modulus),
			}, shards[0], true, false,
		},
	} {
		tree := CommitShards(wire.Domain{Round: 1}, append([][]uint32{test.committed}, shards[1:]...))
		err := layout.VerifyShard(wire.Domain{Round: test.round}, tree.GetRoot(), test.index, test.shard,
			tree.ProveLeaf(0))
		if (err == nil) != test.isVerified || err != nil && !errors.Is(err, ErrInvalidShard) {
			t.Errorf("%s: VerifyShard returned %v, expected isVerified=%t", name, err, test.isVerified)
		}
		if actual := layout.MatchesFingerprint(wire.Digest{byte(test.round)}, test.index, test.shard,
			test.fingerprint); actual != test.matches {
			t.Errorf("%s: MatchesFingerprint returned %t", name, actual)
		}
	}
}

func FuzzVerifyShard(f *testing.F) {
	layout := NewLayout(9, 7)
	shards := layout.Encode(generateVector(1, 9))
	tree := CommitShards(wire.Domain{}, shards)
	f.Add(4, field.AsBytes(shards[4]), []byte(tree.ProveLeaf(4)))
	f.Fuzz(func(t *testing.T, index int, data, proof []byte) {
		shard := make([]uint32, len(data)/field.ElementSize)
		copy(field.AsBytes(shard), data)
		if layout.VerifyShard(wire.Domain{}, tree.GetRoot(), index, shard, proof) == nil {
			requireEqualVectors(t, "accepted shard", shard, shards[index])
		}
	})
}
