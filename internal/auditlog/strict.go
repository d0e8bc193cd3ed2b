package auditlog

// A signer can make a signature that ZIP-215 accepts and other Ed25519 verifiers refuse. This file refuses such
// signatures in received data that is stored or forwarded. Data that is already stored stays valid.

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
)

// CanonicalizeCheckpointStrict is CanonicalizeCheckpoint whose result must also pass OpenCheckpointStrict.
func (verifier *Verifier) CanonicalizeCheckpointStrict(checkpoint string) (string, error) {
	canonical, err := verifier.CanonicalizeCheckpoint(checkpoint)
	if err != nil {
		return "", err
	}
	return canonical, verifier.requireStrictSignatures(canonical)
}

// CanonicalizeProofStrict is CanonicalizeProof whose result's checkpoint must also pass OpenCheckpointStrict.
func (verifier *Verifier) CanonicalizeProofStrict(proof Proof) (Proof, error) {
	canonical, err := verifier.CanonicalizeProof(proof)
	if err != nil {
		return Proof{}, err
	}
	return canonical, verifier.requireStrictSignatures(canonical.GetCheckpoint())
}

// ExtendStrict is Extend for proofs from the network. The checkpoint of each new one must pass OpenCheckpointStrict.
func (verifier *Verifier) ExtendStrict(proofs []Proof) (*Verifier, error) {
	extended, err := verifier.Extend(proofs)
	if err != nil {
		return nil, err
	}
	for _, change := range extended.changes[len(verifier.changes):] {
		if err := extended.requireStrictSignatures(change.proof.GetCheckpoint()); err != nil {
			return nil, fmt.Errorf("follow epoch %d: %w", change.lastHead.Epoch+1, err)
		}
	}
	return extended, nil
}

// requireStrictSignatures takes a verified checkpoint in canonical form.
func (verifier *Verifier) requireStrictSignatures(checkpoint string) error {
	head, _ := ParseHead(checkpoint) // OpenCheckpointStrict reports a malformed head.
	if _, err := verifier.committees[verifier.countChanges(head.Epoch)].openCheckpointStrict(checkpoint); err != nil {
		return fmt.Errorf("%w, except under ZIP-215", err)
	}
	return nil
}

// NewStrictGenesisVerifier also applies ExtendStrict, because no fingerprint covers signatures.
func NewStrictGenesisVerifier(genesis *membership.Genesis) (*Verifier, error) {
	verifier, err := NewGenesisVerifier(genesis)
	if err != nil {
		return nil, err
	}
	if _, err := NewVerifier(genesis.GetCommittee()).ExtendStrict(verifier.ListEpochProofs(0)); err != nil {
		return nil, fmt.Errorf("genesis file: %w; use the export of another hospital", err)
	}
	return verifier, nil
}
