package escrow

import (
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func TestEachPolynomialOfTwoMaskLayersIsChecked(t *testing.T) {
	const validatorIndex = 2
	committee := newTestCommittee(7, 3)
	committee.maskLayerCount = 2
	for name, modify := range map[string]func(polynomial){
		"valid":    func(polynomial) {},
		"identity": func(coefficients polynomial) { coefficients[0] = edwards25519.Scalar{} },
		"zero share": func(coefficients polynomial) {
			coefficients[0].Subtract(&coefficients[0], requireScalar(coefficients.computeShare(validatorIndex)))
		},
		"wrong share": nil,
	} {
		for modified := range maxSecretCount {
			var commitments Commitments
			var shares Shares
			for secret := range maxSecretCount {
				coefficients := committee.newPolynomial()
				if secret == modified && modify != nil {
					modify(coefficients)
				}
				commitments = coefficients.appendCommitments(commitments)
				shares[secret] = coefficients.computeShare(validatorIndex)
			}
			if modify == nil {
				shares[modified][0] ^= 1
			}
			sealed := SealedShares{1, commitments, committee.encryptShares(1, commitments, shares)[validatorIndex], nil}
			if isOpened := committee.openShares(validatorIndex, sealed)[0] != nil; isOpened != (name == "valid") {
				t.Errorf("%s at secret %d: isOpened=%t", name, modified, isOpened)
			}
		}
	}
}

func TestDealOpensOnlyWithItsOwnMaskLayerCount(t *testing.T) {
	committee := newTestCommittee(4, 2)
	committee.publicKeys[1] = committee.privateKeys[1].getP256PublicKey()
	for _, dealtCount := range []int{1, 2} {
		committee.maskLayerCount = dealtCount
		deal := committee.newDeal(1)
		for _, openedCount := range []int{1, 2} {
			committee.maskLayerCount = openedCount
			resized := slices.Concat(deal.Commitments, deal.Commitments)[:committee.getScheme().GetCommitmentsLength()]
			for index, ciphertext := range deal.Ciphertexts[:2] {
				opened := committee.openShares(index,
					SealedShares{1, deal.Commitments, ciphertext, nil}, SealedShares{1, resized, ciphertext, nil})
				expected := dealtCount == openedCount
				if (opened[0] != nil) != expected || (opened[1] != nil) != expected {
					t.Errorf("dealtCount=%d, openedCount=%d, index=%d: %v", dealtCount, openedCount, index, opened)
				}
			}
		}
	}
}
