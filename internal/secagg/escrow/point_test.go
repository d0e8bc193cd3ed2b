package escrow

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// offCurvePoint has a y coordinate for which no x exists.
var offCurvePoint = Point{2}

// addTorsion adds a point of order 4 to each commitment.
func addTorsion(commitments Commitments) (result Commitments) {
	torsion := requireValue(new(edwards25519.Point).SetBytes(make([]byte, PointLength)))
	for encoding := range slices.Chunk(commitments, PointLength) {
		point := requireValue(new(edwards25519.Point).SetBytes(encoding))
		result = append(result, point.Add(point, torsion).Bytes()...)
	}
	return result
}

// A dealer could otherwise have its shares accepted and its secrets fail in recovery, which would stall the round.
func TestTorsionChangesNeitherVerificationNorRecovery(t *testing.T) {
	committee := newTestCommittee(7, 3)
	maskKey, seed := committee.newPolynomial(), committee.newPolynomial()
	commitments := addTorsion(seed.appendCommitments(maskKey.appendCommitments(nil)))
	var messages [][]byte
	for index := range committee.publicKeys {
		shares := Shares{maskKey.computeShare(index), seed.computeShare(index)}
		ciphertext := committee.encryptShares(1, commitments, shares)[index]
		if committee.openShares(index, SealedShares{1, commitments, ciphertext, commitments.ComputeHints()})[0] == nil {
			t.Errorf("validatorIndex=%d rejected valid shares", index)
		}
		messages = append(messages, slices.Concat(shares[MaskKey][:], shares[SelfMaskSeed][:]))
	}
	messages[0][0] ^= 1 // Forces the verification of single shares.
	secrets, _ := RecoverSecrets(3, []RecoveryTarget{{commitments, MaskKey}, {commitments, SelfMaskSeed}}, messages)
	if !slices.Equal(secrets, []Scalar{maskKey.getSecret(), seed.getSecret()}) {
		t.Error("the secrets differ from the dealt ones")
	}
}

func TestComputedHintsReplaceEveryDecompression(t *testing.T) {
	commitments := newTestCommittee(7, 7).newDeal(1).Commitments
	hints := commitments.ComputeHints()
	for offset := 0; offset < len(commitments); offset += PointLength {
		if !decompressWithHint(new(edwards25519.Point), commitments[offset:][:PointLength],
			hints[offset:][:PointLength]) {
			t.Errorf("the hint at offset %d was rejected", offset)
		}
	}
	if hints := Commitments(offCurvePoint[:]).ComputeHints(); hints != nil {
		t.Errorf("hints=%x for an invalid point, expected none", hints)
	}
}

func FuzzHintsDoNotChangePoints(f *testing.F) {
	commitments := newTestCommittee(2, 2).newDeal(1).Commitments
	hints, negated := []byte(commitments.ComputeHints()), slices.Clone([]byte(commitments))
	negated[PointLength-1] ^= 0x80
	f.Add([]byte(commitments), hints)
	f.Add(negated, hints)
	f.Add([]byte(commitments), hints[1:])
	f.Add([]byte(commitments), []byte(addTorsion(commitments).ComputeHints()))
	f.Add(offCurvePoint[:], hints[:PointLength])
	f.Fuzz(func(t *testing.T, encoding, hints []byte) {
		expected, expectedErr := decodeCommittedPolynomial(encoding, nil)
		actual, err := decodeCommittedPolynomial(encoding, hints)
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("error is %v with hints and %v without", err, expectedErr)
		}
		for index := range expected {
			if !bytes.Equal(actual[index].Bytes(), expected[index].Bytes()) {
				t.Fatalf("point %d is %x with hints, expected %x",
					index, actual[index].Bytes(), expected[index].Bytes())
			}
		}
	})
}
