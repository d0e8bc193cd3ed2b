package identity

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/wire"
)

// ErrInvalidCertificate reports a set of signatures that is not a quorum.
var ErrInvalidCertificate = errors.New("invalid certificate")

// Committee is the immutable validator set of one epoch. A validator's index is its position in Keys.
type Committee struct {
	Ledger wire.Digest
	Epoch  uint64
	Keys   []PublicKey
	// KeysDigest is zero until BindKeys. Only the ledger's votes and timeouts depend on it.
	KeysDigest wire.Digest `cbor:",omitzero"`
}

// BindKeys makes votes and timeouts sign Keys and startRoot, the log's root at the start of the epoch. After a quorum's
// return to backups, two histories can have epochs of one number, and the certificates of one must not verify in the
// other.
func (committee *Committee) BindKeys(startRoot wire.Digest) {
	committee.KeysDigest = wire.HashBytes(wire.Encode([]any{committee.Keys, startRoot}))
}

// GetFaultLimit returns f, the number of Byzantine validators that validatorCount validators tolerate.
func GetFaultLimit(validatorCount int) int { return (validatorCount - 1) / 3 }

// GetQuorum returns the smallest q for which two sets of q validators share an honest one: ⌈(n+f+1)/2⌉.
func GetQuorum(validatorCount int) int {
	return (validatorCount + GetFaultLimit(validatorCount) + 2) / 2
}

// GetThreshold returns k = f+1, the number of shares that open a secret and of shards that rebuild a batch.
func GetThreshold(validatorCount int) int { return GetFaultLimit(validatorCount) + 1 }

// GetQuorum returns the quorum size of committee.
func (committee *Committee) GetQuorum() int { return GetQuorum(len(committee.Keys)) }

// GetThreshold returns f+1 for committee.
func (committee *Committee) GetThreshold() int { return GetThreshold(len(committee.Keys)) }

// FindIndex returns the index of key, or -1.
func (committee *Committee) FindIndex(key PublicKey) int { return slices.Index(committee.Keys, key) }

// GetDomain returns the domain of round in the epoch of committee.
func (committee *Committee) GetDomain(round uint64) wire.Domain {
	return wire.Domain{Ledger: committee.Ledger, Epoch: committee.Epoch, Round: round}
}

// Attestation is one validator's signature in a certificate.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Signer    ValidatorIndex
	Signature Signature
}

// VerifyQuorum requires valid attestations by at least a quorum, in strictly increasing order of signer.
// getDigest returns what the attestation at a position signs.
func (committee *Committee) VerifyQuorum(attestations []Attestation, getDigest func(position int) wire.Digest) error {
	return committee.VerifyAttestations(attestations, committee.GetQuorum(), getDigest)
}

// VerifyAttestations is VerifyQuorum for at least minCount signers.
func (committee *Committee) VerifyAttestations(
	attestations []Attestation, minCount int, getDigest func(position int) wire.Digest,
) error {
	if len(attestations) < minCount {
		return fmt.Errorf("%w: %d signatures, expected at least %d", ErrInvalidCertificate, len(attestations), minCount)
	}
	var claims []Claim
	for position, attestation := range attestations {
		if int(attestation.Signer) >= len(committee.Keys) ||
			position > 0 && attestation.Signer <= attestations[position-1].Signer {
			return fmt.Errorf("%w: signer %d at position %d is unknown, repeated or out of order",
				ErrInvalidCertificate, attestation.Signer, position)
		}
		claims = append(claims, Claim{committee.Keys[attestation.Signer], getDigest(position), attestation.Signature})
	}
	if invalid := FindInvalidClaims(claims); len(invalid) > 0 {
		return fmt.Errorf("%w: the signature of validator %d does not verify",
			ErrInvalidCertificate, attestations[invalid[0]].Signer)
	}
	return nil
}
