package aggregator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

func TestDecodedSketchesIgnorePaddingAndWrongShards(t *testing.T) {
	const validatorCount = 7
	random := rand.New(rand.NewPCG(1, 2))
	matrix := sketch.NewMatrix(wire.Digest{1})
	for _, parameterCount := range []int{1, 10, 3*prg.TileLength + 4} {
		code := newSketchCode(dispersal.NewLayout(parameterCount, validatorCount))
		padded := dispersal.NewLayout(code.update.RowCount*code.update.GetShardLength(), validatorCount)
		expected := make([]sketch.Sketch, validatorCount)
		var held [validatorCount][validatorCount][][]uint32
		for _, hospital := range []int{0, 2, 2, 6} {
			vector := make([]uint32, padded.ParameterCount)
			for index := range vector {
				vector[index] = random.Uint32N(field.Modulus)
			}
			sources := []sketch.Source{sketch.NewVectorSource(vector)}
			expected[hospital] = expected[hospital].Add(matrix.ComputeSketches(sources, 0, parameterCount)[0])
			for validator, shard := range padded.Encode(vector) {
				held[validator][hospital] = append(held[validator][hospital], shard)
			}
		}
		shards := make([][]uint32, validatorCount)
		for validator := range shards {
			shards[validator] = code.computeShard(matrix, held[validator][:])
		}
		shards[0][5] ^= 1
		shards[1][0] = field.Modulus
		if actual := code.decodeSketches(shards, wire.Digest{2}); !slices.Equal(actual, expected) {
			t.Errorf("%d parameters: the decoded sketches differ from those of the sums", parameterCount)
		}
		shards[2] = nil
		if code.decodeSketches(shards, wire.Digest{2}) != nil {
			t.Errorf("%d parameters: 4 consistent shards decode, expected at least k+f = 5", parameterCount)
		}
	}
}

// BenchmarkHospitalSketches is a validator's work for 60 hospitals, 5,000,000 parameters and 5% of 2,400 dropping out.
func BenchmarkHospitalSketches(b *testing.B) {
	const hospitalCount, parameterCount, termsPerHospital = 60, 5_000_000, 38 + 112
	code := newSketchCode(dispersal.NewLayout(parameterCount, hospitalCount))
	matrix := sketch.NewMatrix(wire.Digest{})
	var held [][][]uint32
	terms := make([][]prg.Term, hospitalCount)
	for hospital := range byte(hospitalCount) {
		held = append(held, [][]uint32{slices.Repeat([]uint32{1}, code.update.GetShardLength())})
		for index := range byte(termsPerHospital) {
			terms[hospital] = append(terms[hospital], prg.Term{Seed: prg.Seed{hospital, index}})
		}
	}
	b.Run("shards", func(b *testing.B) {
		for b.Loop() {
			shard := code.computeShard(matrix, held)
			code.decodeSketches(slices.Repeat([][]uint32{shard}, hospitalCount), wire.Digest{})
		}
	})
	b.Run("masks", func(b *testing.B) {
		for b.Loop() {
			stripes := newStripes(parameterCount, hospitalCount)
			newMaskSketcher(wire.Digest{}, terms, 1).completeSketches(stripes, make([][]sketch.Sketch, len(stripes)))
		}
	})
}
