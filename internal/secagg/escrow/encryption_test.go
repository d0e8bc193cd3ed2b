package escrow

import (
	"bytes"
	"slices"
	"testing"
)

func TestAlteredCiphertextDoesNotDecrypt(t *testing.T) {
	committee := newTestCommittee(4, 2)
	key := committee.privateKeys[0]
	original := committee.encryptShares(1, nil, Shares{})[0]
	info := newEncryptionContext(testDomain, 1, nil).getInfo(0)
	ciphertexts := [][]byte{
		original,
		nil,
		original[1:],
		slices.Concat(original, make([]byte, publicShareKeyLength-PointLength)),
		slices.Concat([]byte(addTorsion(original[:PointLength])), original[PointLength:]),
	}
	// These ephemeral keys give a shared point that everybody knows.
	for _, ephemeralKey := range []Point{{}, {1}, offCurvePoint} {
		sealer := deriveCipher(info, ephemeralKey, key.publicKey, SharedPoint{1})
		ciphertexts = append(ciphertexts, sealer.Seal(ephemeralKey[:], zeroNonce, make([]byte, 2*ScalarLength), nil))
	}
	for bit := range 8 * len(original) {
		altered := slices.Clone(original)
		altered[bit/8] ^= 1 << (bit % 8)
		ciphertexts = append(ciphertexts, altered)
	}
	for index, ciphertext := range ciphertexts {
		shares := key.decryptShares(testDomain, Scheme{2, 1}, 0, SealedShares{Workstation: 1, Ciphertext: ciphertext})
		if (shares != nil) != (index == 0) {
			t.Errorf("ciphertext %d: isDecrypted=%t, expected that of the original only", index, shares != nil)
		}
	}
}

// All validators get the same ephemeral key, and a faulty one may announce another's share key as its own.
func TestRecipientsOfOneDealGetUnrelatedCiphertexts(t *testing.T) {
	committee := newTestCommittee(4, 2)
	committee.publicKeys[1] = committee.publicKeys[0]
	ciphertexts := slices.Concat(committee.encryptShares(1, nil, Shares{}), committee.encryptShares(1, nil, Shares{}))
	for index, ciphertext := range ciphertexts {
		if index > 0 && bytes.Equal(ciphertext[PointLength:][:8], ciphertexts[0][PointLength:][:8]) {
			t.Errorf("ciphertext %d has the key stream of ciphertext 0", index)
		}
	}
	sealed := SealedShares{Workstation: 1, Ciphertext: ciphertexts[0]}
	if committee.privateKeys[2].decryptShares(testDomain, Scheme{2, 1}, 0, sealed) != nil {
		t.Error("validator 2 decrypted the shares of validator 0")
	}
}

func TestDealServesKeysOfBothFormatVersions(t *testing.T) {
	committee := newTestCommittee(7, 3)
	for _, index := range []int{0, 3, 6} {
		committee.publicKeys[index] = committee.privateKeys[index].getP256PublicKey()
	}
	deal := committee.newDeal(1)
	for index, publicKey := range committee.publicKeys {
		shares := committee.openShares(index, SealedShares{1, deal.Commitments, deal.Ciphertexts[index], nil})[0]
		if shares == nil || publicKey.Validate() != nil {
			t.Errorf("index=%d: shares=%v, Validate()=%v", index, shares, publicKey.Validate())
		}
		for owner, key := range committee.privateKeys {
			if key.HasPublicKey(publicKey) != (owner == index) {
				t.Errorf("private key %d: HasPublicKey of key %d is %t", owner, index, owner != index)
			}
		}
	}
}
