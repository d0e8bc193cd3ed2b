package identity

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"tavora.example/fedledger/internal/wire"
)

// Validators that disagree on one signature fork. These tests compare curve25519-voi, which has had no release since
// 2023, with ed25519consensus, an independent implementation of ZIP-215.

func verifyWithReference(claim Claim) bool {
	return ed25519consensus.Verify(claim.Key[:], claim.Digest[:], claim.Signature[:])
}

func verifyClaimBatch(claims []Claim) bool {
	return VerifyBatch(len(claims), func(index int) (PublicKey, []byte, Signature) {
		return claims[index].Key, claims[index].Digest[:], claims[index].Signature
	})
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // It fails only for another length.
	return scalar
}

// signWithTorsion returns a valid claim whose key and commitment R have the given components of small order.
func signWithTorsion(keyTorsion, commitmentTorsion *edwards25519.Point) Claim {
	digest := wire.HashBytes(slices.Concat(keyTorsion.Bytes(), commitmentTorsion.Bytes()))
	secret := hashToScalar([]byte("secret"), digest[:])
	nonce := hashToScalar([]byte("nonce"), digest[:])
	key := new(edwards25519.Point).ScalarBaseMult(secret)
	key.Add(key, keyTorsion)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
	commitment.Add(commitment, commitmentTorsion)
	challenge := hashToScalar(commitment.Bytes(), key.Bytes(), digest[:])
	response := new(edwards25519.Scalar).MultiplyAdd(challenge, secret, nonce)
	return Claim{PublicKey(key.Bytes()), digest, Signature(slices.Concat(commitment.Bytes(), response.Bytes()))}
}

// addGroupOrder returns claim with a non-canonical encoding of the same scalar S.
func addGroupOrder(claim Claim) Claim {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := claim.Signature[32:]
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	return claim
}

func listEdgeClaims(t *testing.T) (claims []Claim) {
	var encodings []PublicKey
	var points []*edwards25519.Point
	for _, encoding := range smallOrderKeys {
		for _, signBit := range []byte{0, 0x80} {
			encoding[len(encoding)-1] ^= signBit
			point, err := new(edwards25519.Point).SetBytes(encoding[:])
			if err != nil {
				t.Fatalf("decode point %v: %v", encoding, err)
			}
			encodings = append(encodings, encoding)
			points = append(points, point)
		}
	}
	for pairIndex := range len(points) * len(points) {
		keyIndex, commitmentIndex := pairIndex/len(points), pairIndex%len(points)
		smallOrder := Claim{Key: encodings[keyIndex]}
		copy(smallOrder.Signature[:], encodings[commitmentIndex][:])
		for _, valid := range []Claim{smallOrder, signWithTorsion(points[keyIndex], points[commitmentIndex])} {
			flippedKey, flippedSignature, flippedDigest := valid, valid, valid
			bit := byte(1) << (pairIndex / 25)
			flippedKey.Key[pairIndex%len(valid.Key)] ^= bit
			flippedSignature.Signature[pairIndex%len(valid.Signature)] ^= bit
			flippedDigest.Digest[0] ^= bit
			claims = append(claims, valid, addGroupOrder(valid), flippedKey, flippedSignature, flippedDigest)
		}
	}
	return claims
}

func TestVerdictsEqualThoseOfAnIndependentLibrary(t *testing.T) {
	claims := listEdgeClaims(t)
	var validClaims []Claim
	for _, claim := range claims {
		expected := verifyWithReference(claim)
		// The first call caches the decompressed key, and the second uses it.
		for range 2 {
			if actual := claim.Key.Verify(claim.Digest, claim.Signature); actual != expected {
				t.Fatalf("Verify is %t for claim %x, expected %t", actual, claim, expected)
			}
		}
		batch := append([]Claim{claim}, validClaims[max(0, len(validClaims)-3):]...)
		if actual := verifyClaimBatch(batch); actual != expected {
			t.Fatalf("VerifyBatch is %t with claim %x, expected %t", actual, claim, expected)
		}
		if expected {
			validClaims = append(validClaims, claim)
		}
	}
	if !verifyClaimBatch(validClaims) {
		t.Errorf("the batch of all %d valid claims does not verify", len(validClaims))
	}
	// Of each five claims, the first is valid and the second invalid by construction.
	if minCount := len(claims) / 5; len(validClaims) < minCount || len(claims)-len(validClaims) < minCount {
		t.Errorf("%d of %d claims are valid, expected at least %d of each verdict",
			len(validClaims), len(claims), minCount)
	}
	t.Logf("%d of %d claims are valid", len(validClaims), len(claims))
}

func TestStrictVerdictsEqualThoseOfTheStandardLibrary(t *testing.T) {
	validCount, torsionCount := 0, 0
	for _, claim := range listEdgeClaims(t) {
		expected := ed25519.Verify(claim.Key[:], claim.Digest[:], claim.Signature[:])
		// The first call caches the decompressed key, and the second uses it.
		for range 2 {
			if actual := claim.Key.VerifyTextStrict(claim.Digest[:], claim.Signature); actual != expected {
				t.Fatalf("VerifyTextStrict is %t for claim %x, expected %t", actual, claim, expected)
			}
		}
		if expected {
			validCount++
		} else if verifyWithReference(claim) {
			torsionCount++
		}
	}
	if validCount == 0 || torsionCount == 0 {
		t.Errorf("%d claims are valid and %d only under ZIP-215, expected some of each", validCount, torsionCount)
	}
}

func BenchmarkVerifyTextStrict(b *testing.B) {
	key, text := NewKeyFromSeed([32]byte{1}), []byte("text")
	publicKey, signature := key.GetPublicKey(), key.SignText(text)
	for b.Loop() {
		if !publicKey.VerifyTextStrict(text, signature) {
			b.Fatal("the signature does not verify")
		}
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	var claims []Claim
	for index := range 40 {
		key := NewKeyFromSeed([32]byte{byte(index)})
		claims = append(claims, Claim{Key: key.GetPublicKey(), Signature: key.Sign(wire.Digest{})})
	}
	verifyReferenceBatch := func(claims []Claim) bool {
		verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(claims))
		for _, claim := range claims {
			verifier.Add(claim.Key[:], claim.Digest[:], claim.Signature[:])
		}
		return verifier.Verify()
	}
	for library, verify := range map[string]func([]Claim) bool{
		"voi": verifyClaimBatch, "reference": verifyReferenceBatch,
	} {
		b.Run(fmt.Sprint("library=", library), func(b *testing.B) {
			for b.Loop() {
				if !verify(claims) {
					b.Fatal("the batch does not verify")
				}
			}
		})
	}
}
