package wire

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func hashWithLibrary(domain Domain, purpose string, values ...any) Digest {
	return HashBytes(Encode(append([]any{1, "fedledger/" + purpose, domain}, values...)))
}

func TestHashEqualsThatOfTheLibrarysEncoding(t *testing.T) {
	integers := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{
		0, 23, 24, math.MaxUint8, 1 << 8, math.MaxUint16, 1 << 16, math.MaxUint32, 1 << 32,
	}))
	digests := rapid.Map(rapid.SliceOf(rapid.Byte()), HashBytes)
	values := rapid.OneOf(
		integers.AsAny(),
		digests.AsAny(),
		rapid.String().AsAny(),
		rapid.SliceOf(rapid.Byte()).AsAny(),
		rapid.Just([]byte(nil)).AsAny(),
		rapid.Map(integers, func(value uint64) any { return uint32(value) }),
		rapid.Map(integers, func(length uint64) any { return make([]byte, length%(1<<17)) }),
	)
	rapid.Check(t, func(t *rapid.T) {
		domain := Domain{
			Ledger: digests.Draw(t, "ledger"), Epoch: integers.Draw(t, "epoch"), Round: integers.Draw(t, "round"),
		}
		purpose := rapid.String().Draw(t, "purpose")
		hashed := rapid.SliceOfN(values, 0, 30).Draw(t, "values")
		expected := hashWithLibrary(domain, purpose, hashed...)
		if actual := domain.Hash(purpose, hashed...); actual != expected {
			t.Fatalf("Hash is %v, expected %v", actual, expected)
		}
	})
}

func BenchmarkHash(b *testing.B) {
	for name, hash := range map[string]func(Domain, string, ...any) Digest{
		"direct": Domain.Hash, "library": hashWithLibrary,
	} {
		b.Run(name, func(b *testing.B) {
			var digest Digest
			for b.Loop() {
				digest = hash(Domain{Round: 7}, "contribution", uint32(1000), digest, digest)
			}
		})
	}
}
