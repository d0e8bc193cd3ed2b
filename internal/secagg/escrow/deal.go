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
	random io.Reader, domain wire.Domain, workstation uint32, scheme Scheme, recipients []PublicShareKey,
) (*Deal, error) {
	if scheme.Threshold < 1 || scheme.Threshold > len(recipients) {
		return nil, fmt.Errorf("threshold=%d, expected 1 to len(recipients)=%d", scheme.Threshold, len(recipients))
	}
	if scheme.MaskLayerCount < 1 || scheme.MaskLayerCount > MaxMaskLayerCount {
		return nil, fmt.Errorf("mask_layer_count=%d, expected 1 to %d", scheme.MaskLayerCount, MaxMaskLayerCount)
	}
	polynomials := make([]polynomial, scheme.countSecrets())
	for secret := range polynomials {
		var err error
		polynomials[secret], err = newRandomPolynomial(random, scheme.Threshold)
		if err != nil {
			return nil, fmt.Errorf("share secret %d: %w", secret, err)
		}
	}
	return dealPolynomials(domain, workstation, polynomials, recipients)
}

func dealPolynomials(
	domain wire.Domain, workstation uint32, polynomials []polynomial, recipients []PublicShareKey,
) (*Deal, error) {
	deal := &Deal{}
	plaintexts := make([][]byte, len(recipients))
	for secret, coefficients := range polynomials {
		deal.Secrets[secret] = coefficients.getSecret()
		deal.Commitments = coefficients.appendCommitments(deal.Commitments)
		for index := range plaintexts {
			share := coefficients.computeShare(index)
			plaintexts[index] = append(plaintexts[index], share[:]...)
		}
	}
	context := newEncryptionContext(domain, workstation, deal.Commitments)
	var err error
	deal.Ciphertexts, err = context.encryptShares(recipients, plaintexts)
	if err != nil {
		return nil, err
	}
	return deal, nil
}
