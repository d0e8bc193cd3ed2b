package auditlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/identity"
)

// ErrEndedEpoch reports a checkpoint whose signers have since been replaced. The fault limit no longer covers their
// keys, so it proves nothing, even if it is true.
var ErrEndedEpoch = errors.New("its epoch has ended")

// Verifier checks checkpoints and proofs against the validators of the latest epoch that it has followed. It is
// immutable.
type Verifier struct {
	// committees holds consecutive epochs, the current one last, and changes holds the end of each of the others.
	committees []signingCommittee
	changes    []epochChange
}

// NewVerifier returns a verifier that trusts genesisCommittee.
func NewVerifier(genesisCommittee *identity.Committee) *Verifier {
	return &Verifier{committees: []signingCommittee{newSigningCommittee(genesisCommittee)}}
}

// GetCommittee returns the validators of the latest epoch that verifier knows.
func (verifier *Verifier) GetCommittee() *identity.Committee {
	return verifier.committees[len(verifier.committees)-1].Committee
}

// GetEpoch returns the latest epoch that verifier knows.
func (verifier *Verifier) GetEpoch() uint64 { return verifier.GetCommittee().Epoch }

// VerifyCheckpoint returns the head of checkpoint if a quorum of the latest epoch has signed it. Of an ended epoch it
// accepts only the last head, which the verifier already knows.
func (verifier *Verifier) VerifyCheckpoint(checkpoint string) (Head, error) {
	head, err := ParseHead(checkpoint)
	if err != nil {
		return Head{}, err
	}
	firstEpoch := verifier.committees[0].Epoch
	if head.Epoch < firstEpoch || head.Epoch > verifier.GetEpoch() {
		return Head{}, fmt.Errorf("%w: epoch is %d, expected %d to %d",
			ErrInvalidCheckpoint, head.Epoch, firstEpoch, verifier.GetEpoch())
	}
	position := int(head.Epoch - firstEpoch)
	if position < len(verifier.changes) && head != verifier.changes[position].lastHead {
		return Head{}, fmt.Errorf("%w: %w: epoch is %d, expected %d",
			ErrInvalidCheckpoint, ErrEndedEpoch, head.Epoch, verifier.GetEpoch())
	}
	return verifier.committees[position].openCheckpoint(checkpoint)
}

// VerifyProof checks that the entry of proof is under a valid checkpoint, and returns its index and that head.
func (verifier *Verifier) VerifyProof(proof Proof) (index int64, head Head, err error) {
	index, checkpoint, err := proof.VerifyInclusion()
	if err != nil {
		return 0, Head{}, err
	}
	if head, err = verifier.VerifyCheckpoint(checkpoint); err != nil {
		return 0, Head{}, err
	}
	return index, head, nil
}

// CanonicalizeProof returns a verified proof without what its sender could add freely: the extra line, the signatures
// of other keys, and those beyond a quorum.
func (verifier *Verifier) CanonicalizeProof(proof Proof) (Proof, error) {
	header, checkpoint, _ := strings.Cut(proof.Text, "\n\n")
	index, path, err := parseProofHeader(header)
	if err != nil {
		return Proof{}, err
	}
	checkpoint, err = verifier.CanonicalizeCheckpoint(checkpoint)
	if err != nil {
		return Proof{}, err
	}
	return *NewProof([]byte(proof.Entry), index, path, checkpoint), nil
}

// CanonicalizeCheckpoint is CanonicalizeProof for a verified checkpoint.
func (verifier *Verifier) CanonicalizeCheckpoint(checkpoint string) (string, error) {
	head, err := ParseHead(checkpoint)
	if err != nil {
		return "", err
	}
	committee := verifier.committees[verifier.countChanges(head.Epoch)]
	_, attestations, err := committee.parseCheckpoint(checkpoint)
	if err != nil {
		return "", err
	}
	return committee.formatCheckpoint(head, attestations), nil
}

// VerifyEntry verifies proof and returns its entry, which must be of entryType.
func VerifyEntry[T any](verifier *Verifier, proof Proof, entryType string) (*T, error) {
	if _, _, err := verifier.VerifyProof(proof); err != nil {
		return nil, err
	}
	return ParseEntry[T]([]byte(proof.Entry), entryType)
}

// ParseEntry decodes data, which must be an entry of entryType.
func ParseEntry[T any](data []byte, entryType string) (*T, error) {
	var header Header
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("parse log entry: %w", err)
	}
	if header.Type != entryType {
		return nil, fmt.Errorf("log entry has type %q, expected %q", header.Type, entryType)
	}
	entry := new(T)
	if err := json.Unmarshal(data, entry); err != nil {
		return nil, fmt.Errorf("parse %s entry: %w", entryType, err)
	}
	return entry, nil
}
