package auditlog

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// TrustPeriod is how long a node may be out of contact before it asks all validators whether its epoch has ended. It
// exceeds the default round period, so a restart or a failover within a running consortium waits for nobody.
const TrustPeriod = time.Hour

// epochChange is the verified end of one epoch.
type epochChange struct {
	// proof is in canonical form, and lastHead is the head of its checkpoint.
	proof    Proof
	lastHead Head
	// validators are those of the next epoch.
	validators []EpochValidator
}

// BranchError reports that the validators of one epoch have signed two different ends of it.
type BranchError struct {
	// Epoch is the one that Known and Other both start.
	Epoch        uint64
	Known, Other Proof
}

func (branch *BranchError) Error() string {
	return fmt.Sprintf("the validators of epoch %d have signed a start of epoch %d that differs from the known one",
		branch.Epoch-1, branch.Epoch)
}

// NewGenesisVerifier returns a verifier that has followed the epochs in genesis.
func NewGenesisVerifier(genesis *membership.Genesis) (*Verifier, error) {
	proofs := make([]Proof, len(genesis.Epochs))
	for index, proof := range genesis.Epochs {
		proofs[index] = Proof(proof)
	}
	verifier, err := NewVerifier(genesis.GetCommittee()).Extend(proofs)
	if err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return verifier, nil
}

// Extend returns a verifier that has also followed the epoch entries of proofs. A proof of a known epoch must agree
// with the known one; if it does not and is validly signed, the error wraps a *BranchError.
func (verifier *Verifier) Extend(proofs []Proof) (*Verifier, error) {
	var previousEpoch uint64
	for _, proof := range proofs {
		if len(proof.Entry) > MaxEntryBytes {
			return nil, fmt.Errorf("an epoch entry has %d bytes, expected at most %d", len(proof.Entry), MaxEntryBytes)
		}
		entry, err := ParseEntry[Epoch]([]byte(proof.Entry), TypeEpoch)
		if err != nil {
			return nil, err
		}
		switch minEpoch := max(previousEpoch, verifier.committees[0].Epoch) + 1; {
		case entry.Epoch < minEpoch:
			err = fmt.Errorf("it is out of order, expected epoch %d or later", minEpoch)
		case entry.Epoch <= verifier.GetEpoch():
			err = verifier.requireKnownEpoch(entry, proof)
		default:
			verifier, err = verifier.appendEpoch(entry, proof)
		}
		if err != nil {
			return nil, fmt.Errorf("follow epoch %d: %w", entry.Epoch, err)
		}
		previousEpoch = entry.Epoch
	}
	return verifier, nil
}

func (verifier *Verifier) requireKnownEpoch(entry *Epoch, proof Proof) error {
	previous := verifier.Rewind(entry.Epoch - 1)
	known := verifier.changes[len(previous.changes)]
	head, err := ParseHead(proof.GetCheckpoint())
	if err != nil || head == known.lastHead && proof.Entry == known.proof.Entry {
		return err
	}
	branch, err := previous.appendEpoch(entry, proof)
	if err != nil {
		return err
	}
	return &BranchError{Epoch: entry.Epoch, Known: known.proof, Other: branch.changes[len(previous.changes)].proof}
}

// appendEpoch requires proof to show entry, that of the next epoch, under a checkpoint of the latest one.
func (verifier *Verifier) appendEpoch(entry *Epoch, proof Proof) (*Verifier, error) {
	_, head, err := verifier.VerifyProof(proof)
	if err != nil {
		return nil, err
	}
	if current := verifier.GetEpoch(); head.Epoch != current || entry.Epoch != current+1 || len(entry.Validators) == 0 {
		return nil, fmt.Errorf("the entry of epoch %d has %d validators and is signed in epoch %d, "+
			"expected the validators of epoch %d signed in epoch %d",
			entry.Epoch, len(entry.Validators), head.Epoch, current+1, current)
	}
	canonical, err := verifier.CanonicalizeProof(proof)
	if err != nil {
		return nil, err
	}
	committee := &identity.Committee{Ledger: head.Ledger, Epoch: entry.Epoch}
	for _, validator := range entry.Validators {
		committee.Keys = append(committee.Keys, validator.Key)
	}
	return &Verifier{
		committees: append(slices.Clip(verifier.committees), newSigningCommittee(committee)),
		changes:    append(slices.Clip(verifier.changes), epochChange{canonical, head, entry.Validators}),
	}, nil
}

// Rewind returns a verifier without the epochs after epoch. It trusts the keys of epoch again, so it is only for data
// that was stored while epoch was current, or that is compared with the log afterwards.
func (verifier *Verifier) Rewind(epoch uint64) *Verifier {
	changeCount := verifier.countChanges(epoch)
	return &Verifier{committees: verifier.committees[:changeCount+1], changes: verifier.changes[:changeCount]}
}

// countChanges returns the number of known changes that lead to epoch.
func (verifier *Verifier) countChanges(epoch uint64) int {
	firstEpoch := verifier.committees[0].Epoch
	return int(min(max(epoch, firstEpoch), verifier.GetEpoch()) - firstEpoch)
}

// ListEpochProofs returns the canonical proofs of the epochs after knownEpoch.
func (verifier *Verifier) ListEpochProofs(knownEpoch uint64) (proofs []Proof) {
	for _, change := range verifier.changes[verifier.countChanges(knownEpoch):] {
		proofs = append(proofs, change.proof)
	}
	return proofs
}

// GetEpochStart returns the head that started the latest epoch, and the validators that it names. Both are zero in
// the first epoch.
func (verifier *Verifier) GetEpochStart() (Head, []EpochValidator) {
	if len(verifier.changes) == 0 {
		return Head{}, nil
	}
	change := verifier.changes[len(verifier.changes)-1]
	return change.lastHead, change.validators
}

// ComputeFingerprint identifies the ledger together with the start of each known epoch. In the first epoch it is the
// ledger ID.
func (verifier *Verifier) ComputeFingerprint() wire.Digest {
	fingerprint := verifier.GetCommittee().Ledger
	for _, change := range verifier.changes {
		fingerprint = wire.HashBytes(append(fingerprint[:], change.lastHead.formatText()...))
	}
	return fingerprint
}
