package dispersal

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/wire"
)

func BenchmarkFullSize(b *testing.B) {
	layout, vector, challenge := NewLayout(5_000_000, 60), generateVector(1, 5_000_000), wire.Digest{1}
	shards, fingerprint := layout.Encode(vector), layout.FingerprintVector(challenge, vector)
	parity := slices.Concat(make([][]uint32, 40), shards[40:])
	decoder, fingerprints := layout.NewSumDecoder(challenge), NewLayout(len(fingerprint), 60).Encode(fingerprint)
	for index := range 19 {
		fingerprints[index] = generateVector(uint64(index), len(fingerprints[index]))
	}
	runBenchmark := func(name string, call func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				call()
			}
		})
	}
	runBenchmark("Encode", func() { layout.Encode(vector) })
	runBenchmark("CommitShards", func() { CommitShards(wire.Domain{}, shards) })
	runBenchmark("DecodeRows", func() { layout.Decode(shards) })
	runBenchmark("DecodeParity", func() { layout.Decode(parity) })
	runBenchmark("RepairShard", func() { layout.RepairShard(parity, 30) })
	runBenchmark("FingerprintVector", func() { layout.FingerprintVector(challenge, vector) })
	runBenchmark("MatchesFingerprint", func() { layout.MatchesFingerprint(challenge, 59, shards[59], fingerprint) })
	runBenchmark("FindConsistent", func() { decoder.FindConsistent(fingerprints, 39) })
}
