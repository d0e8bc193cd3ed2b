package identity

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/wire"
)

func TestQuorumIsTheSmallestSafeOne(t *testing.T) {
	for count := 4; count <= 200; count++ {
		faultLimit, quorum := GetFaultLimit(count), GetQuorum(count)
		// The overlap also gives k shards or shares from any quorum of acknowledgements to any quorum of honest
		// validators.
		if overlap := 2*quorum - count; overlap < GetThreshold(count) || overlap-2 > faultLimit ||
			quorum > count-faultLimit || 3*faultLimit >= count {
			t.Errorf("n=%d, f=%d: quorums of %d overlap in %d", count, faultLimit, quorum, overlap)
		}
	}
}

func TestVerifyQuorumCountsDistinctValidSigners(t *testing.T) {
	committee, digest := &Committee{}, wire.Digest{1}
	var valid []Attestation
	for index := range 60 {
		key := NewKeyFromSeed([32]byte{byte(index)})
		committee.Keys = append(committee.Keys, key.GetPublicKey())
		valid = append(valid, Attestation{Signer: ValidatorIndex(index), Signature: key.Sign(digest)})
	}
	verify := func(attestations []Attestation) error {
		return committee.VerifyQuorum(attestations, func(int) wire.Digest { return digest })
	}
	if err := verify(valid[:40]); err != nil {
		t.Fatal(err)
	}
	for name, last := range map[string][]Attestation{
		"39 signers": nil, "repeated last": {valid[38]}, "repeated first": {valid[0]},
		"unknown signer": {{Signer: 60}}, "another's signature": {{Signer: 39, Signature: valid[0].Signature}},
	} {
		if err := verify(slices.Concat(valid[:39], last)); !errors.Is(err, ErrInvalidCertificate) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidCertificate)
		}
	}
}

// edgePoints encodes points of order 1, 2, 4 and 8, and then the identity twice in non-canonical form.
var edgePoints = []string{
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0100000000000000000000000000000000000000000000000000000000000080",
}

func TestVerdictIsTheSameSinglyAndInABatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var claims []Claim
		var expected []int
		for index := range rapid.IntRange(1, 6).Draw(t, "count") {
			key := NewKeyFromSeed([32]byte{byte(index)})
			claim := Claim{Key: key.GetPublicKey(), Digest: wire.Digest{byte(index)}}
			switch claim.Signature = key.Sign(claim.Digest); rapid.IntRange(0, 3).Draw(t, "variant") {
			case 0:
				claim.Signature[rapid.IntRange(0, 63).Draw(t, "offset")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
				expected = append(expected, index)
			case 1, 2:
				// ZIP-215 accepts a zero scalar with any two of these points; other rules accept only some.
				claim.Signature = Signature{}
				for _, point := range [][]byte{claim.Key[:], claim.Signature[:32]} {
					if _, err := hex.Decode(point, []byte(rapid.SampledFrom(edgePoints).Draw(t, "point"))); err != nil {
						t.Fatal(err)
					}
				}
			}
			if isValid := claim.Key.Verify(claim.Digest, claim.Signature); isValid == slices.Contains(expected, index) {
				t.Fatalf("claim %d verifies singly: %t, expected the opposite", index, isValid)
			}
			claims = append(claims, claim)
		}
		isBatchValid := VerifyBatch(len(claims), func(index int) (PublicKey, []byte, Signature) {
			return claims[index].Key, claims[index].Digest[:], claims[index].Signature
		})
		if actual := FindInvalidClaims(claims); isBatchValid != (len(expected) == 0) ||
			!slices.Equal(actual, expected) {
			t.Fatalf("the batch verifies: %t, with invalid claims %v; expected %v", isBatchValid, actual, expected)
		}
	})
}

// The library changes its algorithm at 94 signatures, and the window width at 250 and 400.
func TestLargeBatchHasTheSameVerdict(t *testing.T) {
	claims := make([]Claim, 401)
	for index := range claims {
		key, claim := NewKeyFromSeed([32]byte{byte(index), byte(index >> 8)}), &claims[index]
		if claim.Digest[0] = byte(index); index%2 == 0 {
			claim.Key, claim.Signature = key.GetPublicKey(), key.Sign(claim.Digest)
			continue
		}
		pairIndex := index / 2
		if err := errors.Join(wire.DecodeHex(claim.Key[:], []byte(edgePoints[pairIndex%len(edgePoints)])),
			wire.DecodeHex(claim.Signature[:32],
				[]byte(edgePoints[pairIndex/len(edgePoints)%len(edgePoints)]))); err != nil {
			t.Fatal(err)
		}
	}
	for _, count := range []int{93, 94, 95, 250, len(claims)} {
		for _, invalidIndex := range []int{-1, 0, count - 1} {
			isValid := VerifyBatch(count, func(index int) (PublicKey, []byte, Signature) {
				claim := claims[index]
				if index == invalidIndex {
					claim.Signature[32] ^= 1
				}
				return claim.Key, claim.Digest[:], claim.Signature
			})
			if isValid != (invalidIndex < 0) {
				t.Errorf("count=%d, invalidIndex=%d: the batch verifies: %t", count, invalidIndex, isValid)
			}
		}
	}
}
