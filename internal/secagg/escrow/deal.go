package escrow

import (
	"fmt"
	"io"

	"tavora.example/fedledger/internal/wire"
)

// Deal is one workstation's sharing for one round. Secrets stay with the workstation; the rest is public.
type Deal struct {
	Secrets     Secrets
	Commitments Commitments
	// Ciphertexts has at most CiphertextLength bytes for each validator index.
	Ciphertexts [][]byte
}

// NewDeal draws fresh secrets from random and shares them among recipients, which are ordered by validator index.
// A malformed recipient key gets a ciphertext of zero bytes. Ephemeral keys come from crypto/rand, so random
// determines Secrets and Commitments but not Ciphertexts.
func NewDeal(
	random io.Reader, domain wire.Domain, workstation uint32, threshold int, recipients []PublicShareKey,
) (*Deal, error) {
	if threshold < 1 || threshold > len(recipients) {
		return nil, fmt.Errorf("threshold=%d, expected 1 to len(recipients)=%d", threshold, len(recipients))
	}
	maskKey, err := newRandomPolynomial(random, threshold)
	if err != nil {
		return nil, fmt.Errorf("share the mask key: %w", err)
	}
	selfMaskSeed, err := newRandomPolynomial(random, threshold)
	if err != nil {
		return nil, fmt.Errorf("share the self-mask seed: %w", err)
	}
	return dealPolynomials(domain, workstation, maskKey, selfMaskSeed, recipients)
}

func dealPolynomials(
	domain wire.Domain, workstation uint32, maskKey, selfMaskSeed polynomial, recipients []PublicShareKey,
) (*Deal, error) {
	deal := &Deal{
		Secrets:     Secrets{MaskKey: maskKey.getSecret(), SelfMaskSeed: selfMaskSeed.getSecret()},
		Commitments: selfMaskSeed.appendCommitments(maskKey.appendCommitments(nil)),
	}
	context := newEncryptionContext(domain, workstation, deal.Commitments)
	shares := make([]Shares, len(recipients))
	for index := range shares {
		shares[index] = Shares{MaskKey: maskKey.computeShare(index), SelfMaskSeed: selfMaskSeed.computeShare(index)}
	}
	var err error
	deal.Ciphertexts, err = context.encryptShares(recipients, shares)
	if err != nil {
		return nil, err
	}
	return deal, nil
}
