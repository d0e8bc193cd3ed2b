package escrow

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/wire"
)

var testDomain = wire.Domain{Ledger: wire.Digest{1}, Epoch: 2, Round: 3}

type testCommittee struct {
	threshold      int
	maskLayerCount int
	privateKeys    []*PrivateShareKey
	publicKeys     []PublicShareKey
	random         *rand.ChaCha8
}

func newTestCommittee(validatorCount, threshold int) *testCommittee {
	committee := &testCommittee{threshold: threshold, maskLayerCount: 1, random: rand.NewChaCha8([32]byte{})}
	for index := range validatorCount {
		key := DeriveShareKey([32]byte{byte(index)})
		committee.privateKeys = append(committee.privateKeys, key)
		committee.publicKeys = append(committee.publicKeys, key.GetPublicKey())
	}
	return committee
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (committee *testCommittee) newDeal(workstation uint32) *Deal {
	scheme := committee.getScheme()
	return requireValue(NewDeal(committee.random, testDomain, workstation, scheme, committee.publicKeys))
}

func (committee *testCommittee) getScheme() Scheme {
	return Scheme{committee.threshold, committee.maskLayerCount}
}

func (committee *testCommittee) newPolynomial() polynomial {
	return requireValue(newRandomPolynomial(committee.random, committee.threshold))
}

func (committee *testCommittee) openShares(validatorIndex int, sealed ...SealedShares) []*Shares {
	return OpenShares(committee.privateKeys[validatorIndex], testDomain, committee.getScheme(), validatorIndex, sealed)
}

func TestCopiedCiphertextDoesNotOpen(t *testing.T) {
	committee := newTestCommittee(4, 2)
	deal, otherDeal := committee.newDeal(7), committee.newDeal(8)
	original := SealedShares{7, deal.Commitments, deal.Ciphertexts[0], nil}
	opened := committee.openShares(0, original, SealedShares{8, deal.Commitments, deal.Ciphertexts[0], nil})
	if opened[0] == nil || opened[1] != nil {
		t.Fatalf("opened=%v, expected shares for the original workstation only", opened)
	}
	for _, domain := range []wire.Domain{{Epoch: 2, Round: 3}, {Ledger: testDomain.Ledger, Epoch: 2, Round: 4}} {
		if OpenShares(committee.privateKeys[0], domain, Scheme{2, 1}, 0, []SealedShares{original})[0] != nil {
			t.Errorf("ciphertext opened in domain %+v", domain)
		}
	}
	key := committee.privateKeys[0]
	other := SealedShares{7, otherDeal.Commitments, original.Ciphertext, nil}
	if key.decryptShares(testDomain, Scheme{2, 1}, 0, other) != nil {
		t.Error("ciphertext decrypted under other commitments")
	}
	if key.decryptShares(testDomain, Scheme{2, 1}, 1, original) != nil {
		t.Error("ciphertext decrypted under another validator index")
	}
}

// encryptShares encrypts the same shares for each validator.
func (committee *testCommittee) encryptShares(workstation uint32, commitments Commitments, shares Shares) [][]byte {
	context := newEncryptionContext(testDomain, workstation, commitments)
	plaintext := slices.Concat(shares[0][:], shares[1][:], shares[2][:])[:(1+committee.maskLayerCount)*ScalarLength]
	repeated := slices.Repeat([][]byte{plaintext}, len(committee.publicKeys))
	return requireValue(context.encryptShares(committee.publicKeys, repeated))
}

// Each entry is correctly encrypted, so only the check that its name describes can reject it.
func TestOpenSharesRejectsInvalidDeals(t *testing.T) {
	const validatorIndex = 2
	committee := newTestCommittee(7, 3)
	cases := map[string]func(maskKey, seed polynomial) (Commitments, Shares){}
	sharePolynomials := func(maskKey, seed polynomial) (Commitments, Shares) {
		return seed.appendCommitments(maskKey.appendCommitments(nil)),
			Shares{maskKey.computeShare(validatorIndex), seed.computeShare(validatorIndex)}
	}
	addOutputCase := func(name string, modify func(Commitments, *Shares)) {
		cases[name] = func(maskKey, seed polynomial) (Commitments, Shares) {
			commitments, shares := sharePolynomials(maskKey, seed)
			modify(commitments, &shares)
			return commitments, shares
		}
	}
	addOutputCase("wrong mask key share", func(_ Commitments, shares *Shares) { shares[MaskKey][0] ^= 1 })
	addOutputCase("wrong seed share", func(_ Commitments, shares *Shares) { shares[SelfMaskSeed][0] ^= 1 })
	addOutputCase("non-canonical share", func(_ Commitments, shares *Shares) { shares[MaskKey][31] = 0xff })
	addOutputCase("undecodable point", func(commitments Commitments, _ *Shares) {
		copy(commitments[len(commitments)-PointLength:], offCurvePoint[:])
	})
	cases["identity mask key"] = func(maskKey, seed polynomial) (Commitments, Shares) {
		maskKey[0] = edwards25519.Scalar{}
		return sharePolynomials(maskKey, seed)
	}
	cases["mask key of small order"] = func(maskKey, seed polynomial) (Commitments, Shares) {
		commitments, shares := cases["identity mask key"](maskKey, seed)
		return addTorsion(commitments), shares
	}
	cases["zero share on the polynomial"] = func(maskKey, seed polynomial) (Commitments, Shares) {
		seed[0].Subtract(&seed[0], requireScalar(seed.computeShare(validatorIndex)))
		return sharePolynomials(maskKey, seed)
	}
	cases["degree too high"] = func(maskKey, seed polynomial) (Commitments, Shares) {
		return sharePolynomials(append(maskKey, seed[1]), append(seed, maskKey[1]))
	}
	cases["degree too low"] = func(maskKey, seed polynomial) (Commitments, Shares) {
		return sharePolynomials(maskKey[:2], seed[:2])
	}
	sealShares := func(commitments Commitments, shares Shares) SealedShares {
		return SealedShares{1, commitments, committee.encryptShares(1, commitments, shares)[validatorIndex], nil}
	}
	valid := sealShares(sharePolynomials(committee.newPolynomial(), committee.newPolynomial()))
	for name, makeDeal := range cases {
		opened := committee.openShares(validatorIndex, valid,
			sealShares(makeDeal(committee.newPolynomial(), committee.newPolynomial())), valid)
		if opened[0] == nil || opened[1] != nil || opened[2] == nil {
			t.Errorf("%s: opened=%v, expected nil at index 1 only", name, opened)
		}
	}
}

func TestOpenSharesKeepsIndexesAcrossBatches(t *testing.T) {
	committee := newTestCommittee(2, 2)
	var sealed []SealedShares
	for workstation := range uint32(2*batchLength + 3) {
		deal := committee.newDeal(workstation)
		sealed = append(sealed, SealedShares{workstation, deal.Commitments, deal.Ciphertexts[1], nil})
	}
	const invalidIndex = batchLength + 1
	invalid := &sealed[invalidIndex]
	invalid.Ciphertext = committee.encryptShares(invalidIndex, invalid.Commitments, Shares{Scalar{1}, Scalar{1}})[1]
	for index, actual := range committee.openShares(1, sealed...) {
		if (actual == nil) != (index == invalidIndex) ||
			actual != nil && *actual != *committee.openShares(1, sealed[index])[0] {
			t.Errorf("index=%d: the result differs from that of the entry alone", index)
		}
	}
}

func TestNoShareEqualsTheSecretOrAnotherShare(t *testing.T) {
	line := polynomial{*newSmallScalar(1000), *newSmallScalar(1)}
	isUsed := map[Scalar]bool{line.getSecret(): true}
	for validatorIndex := range 256 {
		share := line.computeShare(validatorIndex)
		if isUsed[share] {
			t.Fatalf("validatorIndex=%d has evaluation point 0 or that of another validator", validatorIndex)
		}
		isUsed[share] = true
	}
}

func TestMalformedRecipientDoesNotStopDeal(t *testing.T) {
	committee := newTestCommittee(7, 2)
	committee.publicKeys[0][40] ^= 1
	committee.publicKeys[1] = newPublicShareKey(offCurvePoint)
	committee.publicKeys[2] = newPublicShareKey(Point{}) // This point has order 4.
	deal := committee.newDeal(1)
	for index, ciphertext := range deal.Ciphertexts {
		isOpened := committee.openShares(index, SealedShares{1, deal.Commitments, ciphertext, nil})[0] != nil
		err := committee.publicKeys[index].Validate()
		if isOpened != (index > 2) || isOpened != (err == nil) || isOpened == (slices.Max(ciphertext) == 0) {
			t.Errorf("index=%d: isOpened=%t, Validate()=%v, len(ciphertext)=%d", index, isOpened, err, len(ciphertext))
		}
	}
}

func TestNewDealRejectsInvalidArguments(t *testing.T) {
	committee := newTestCommittee(4, 2)
	for _, threshold := range []int{0, 5} {
		if _, err := NewDeal(committee.random, testDomain, 1, Scheme{threshold, 1}, committee.publicKeys); err == nil {
			t.Errorf("threshold=%d: expected an error", threshold)
		}
	}
	exhausted := bytes.NewReader(make([]byte, 200))
	if _, err := NewDeal(exhausted, testDomain, 1, Scheme{2, 1}, committee.publicKeys); err == nil {
		t.Error("exhausted random source: expected an error")
	}
}

func TestSecretsAreRedacted(t *testing.T) {
	secrets := Secrets{Scalar(bytes.Repeat([]byte{0x77}, ScalarLength)), Scalar{0x77}}
	outputs := []string{string(requireValue(json.Marshal(secrets)))}
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
		outputs = append(outputs, fmt.Sprintf(verb, secrets),
			fmt.Sprintf(verb, []any{DeriveShareKey([32]byte{}), &secrets[MaskKey], secrets[SelfMaskSeed]}))
	}
	for _, output := range outputs {
		if strings.Count(output, redactedText) != 3 {
			t.Errorf("output=%s, expected three placeholders", output)
		}
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	type record struct {
		Scalar Scalar
		Point  Point
		Key    PublicShareKey
	}
	expected := record{Scalar{1}, Point{2}, DeriveShareKey([32]byte{3}).GetPublicKey()}
	if actual := requireValue(wire.Decode[record](wire.Encode(expected))); *actual != expected {
		t.Errorf("binary round trip gave %v, expected %v", actual, expected)
	}
	var key PublicShareKey
	if err := key.UnmarshalText([]byte(expected.Key.String())); err != nil || key != expected.Key {
		t.Errorf("text round trip gave %s, %v", key, err)
	}
	for _, field := range []string{"Scalar", "Point", "Key"} {
		if _, err := wire.Decode[record](wire.Encode(map[string][]byte{field: make([]byte, 31)})); err == nil {
			t.Errorf("%s of 31 bytes: expected an error", field)
		}
	}
}

// The target encrypts the input itself, because mutated ciphertexts would never reach the commitment check.
func FuzzOpenShares(f *testing.F) {
	committee := newTestCommittee(4, 2)
	deal := committee.newDeal(1)
	valid := committee.openShares(0, SealedShares{1, deal.Commitments, deal.Ciphertexts[0], nil})[0]
	f.Add([]byte(deal.Commitments), slices.Concat(valid[MaskKey][:], valid[SelfMaskSeed][:]))
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, commitments, data []byte) {
		padded := slices.Concat(data, make([]byte, 2*ScalarLength))
		shares := Shares{Scalar(padded), Scalar(padded[ScalarLength:])}
		ciphertext := committee.encryptShares(1, commitments, shares)[0]
		opened := committee.openShares(0, SealedShares{1, commitments, ciphertext, nil},
			SealedShares{1, commitments, data, nil})
		if opened[1] != nil {
			t.Fatal("unencrypted data was accepted")
		}
		if opened[0] == nil {
			return
		}
		// At validator index 0, a share commits to the sum of the coefficients.
		for index, share := range []Scalar{shares[MaskKey], shares[SelfMaskSeed]} {
			points := SelectPolynomial(commitments, 2, Secret(index))
			sum := requireValue(Point(points).Decode())
			sum.Add(sum, requireValue(Point(points[PointLength:]).Decode()))
			if new(edwards25519.Point).ScalarBaseMult(requireScalar(share)).Equal(sum) != 1 {
				t.Fatalf("share %d was accepted but is not on the polynomial", index)
			}
		}
	})
}

func BenchmarkNewDeal(b *testing.B) {
	committee := newTestCommittee(60, 20)
	for b.Loop() {
		committee.newDeal(1)
	}
}

// One operation is a group of 40 workstations at each of 60 validators, as much work as one validator has in a round.
func BenchmarkOpenShares(b *testing.B) {
	committee := newTestCommittee(60, 20)
	groups := make([][]SealedShares, 60)
	for workstation := range uint32(40) {
		deal := committee.newDeal(workstation)
		hints := deal.Commitments.ComputeHints()
		for index, ciphertext := range deal.Ciphertexts {
			groups[index] = append(groups[index], SealedShares{workstation, deal.Commitments, ciphertext, hints})
		}
	}
	for b.Loop() {
		for index, group := range groups {
			if slices.Contains(committee.openShares(index, group...), nil) {
				b.Fatalf("validatorIndex=%d rejected valid shares", index)
			}
		}
	}
}
