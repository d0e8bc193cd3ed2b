package auditlog

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/identity"
)

// ErrInvalidCheckpoint reports a checkpoint that is malformed or that a quorum has not signed.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

// formatKeyName names key by its prefix, which package membership keeps unique among the validators.
func formatKeyName(key identity.PublicKey) string {
	return fmt.Sprintf("fedledger-%x", key.GetPrefix())
}

// FormatVerifierKey returns the signed-note verifier key of key.
func FormatVerifierKey(key identity.PublicKey) string {
	return requireValue(note.NewEd25519VerifierKey(formatKeyName(key), key[:]))
}

func newNoteVerifier(key identity.PublicKey) note.Verifier {
	return requireValue(note.NewVerifier(FormatVerifierKey(key)))
}

// requireValue panics on errors that package note returns only for a malformed key, name or text.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// FormatCheckpoint returns the signed note of head. The attestations must be valid and by distinct validators of
// committee. It keeps the quorum with the lowest indexes, because every client verifies every signature.
func (head Head) FormatCheckpoint(committee *identity.Committee, attestations []identity.Attestation) string {
	return newSigningCommittee(committee).formatCheckpoint(head, attestations)
}

func (committee signingCommittee) formatCheckpoint(head Head, attestations []identity.Attestation) string {
	sorted := slices.SortedStableFunc(slices.Values(attestations), func(left, right identity.Attestation) int {
		return cmp.Compare(left.Signer, right.Signer)
	})
	signed := &note.Note{Text: head.formatText()}
	for _, attestation := range sorted[:min(len(sorted), committee.GetQuorum())] {
		verifier := committee.noteVerifiers[attestation.Signer]
		data := append(binary.BigEndian.AppendUint32(nil, verifier.KeyHash()), attestation.Signature[:]...)
		signed.Sigs = append(signed.Sigs, note.Signature{
			Name: verifier.Name(), Hash: verifier.KeyHash(), Base64: base64.StdEncoding.EncodeToString(data),
		})
	}
	return string(requireValue(note.Sign(signed)))
}

// signingCommittee is a committee with the signed-note verifier of each key.
type signingCommittee struct {
	*identity.Committee
	noteVerifiers []note.Verifier
}

func newSigningCommittee(committee *identity.Committee) signingCommittee {
	signing := signingCommittee{Committee: committee}
	for _, key := range committee.Keys {
		signing.noteVerifiers = append(signing.noteVerifiers, newNoteVerifier(key))
	}
	return signing
}

// openCheckpoint returns the head of checkpoint if a quorum of committee has signed it under ZIP-215.
// It ignores the signatures of other keys, such as witnesses.
func (committee signingCommittee) openCheckpoint(checkpoint string) (Head, error) {
	head, attestations, err := committee.parseCheckpoint(checkpoint)
	if err != nil {
		return Head{}, err
	}
	text := []byte(head.formatText())
	if !identity.VerifyBatch(len(attestations), func(position int) (identity.PublicKey, []byte, identity.Signature) {
		return committee.Keys[attestations[position].Signer], text, attestations[position].Signature
	}) {
		return Head{}, fmt.Errorf("%w: one of %d signatures does not verify", ErrInvalidCheckpoint, len(attestations))
	}
	return head, nil
}

// OpenCheckpointStrict verifies a checkpoint that will be served to others. The text must be as
// FormatCheckpoint writes it, and every signature must pass Head.VerifySignature.
func OpenCheckpointStrict(committee *identity.Committee, checkpoint string) (Head, error) {
	return newSigningCommittee(committee).openCheckpointStrict(checkpoint)
}

func (committee signingCommittee) openCheckpointStrict(checkpoint string) (Head, error) {
	head, attestations, err := committee.parseCheckpoint(checkpoint)
	if err != nil {
		return Head{}, err
	}
	if checkpoint != committee.formatCheckpoint(head, attestations) {
		return Head{}, fmt.Errorf("%w: the signature lines are not exactly a quorum in validator order",
			ErrInvalidCheckpoint)
	}
	for _, attestation := range attestations {
		if !head.VerifySignature(committee.Keys[attestation.Signer], attestation.Signature) {
			return Head{}, fmt.Errorf("%w: the signature of validator %d does not verify",
				ErrInvalidCheckpoint, attestation.Signer)
		}
	}
	return head, nil
}

// ListCheckpointSigners returns the validators that have signed checkpoint, which the caller has verified. The result
// is nil unless it is a checkpoint of committee's epoch.
func ListCheckpointSigners(committee *identity.Committee, checkpoint string) (keys []identity.PublicKey) {
	_, attestations, _ := newSigningCommittee(committee).parseCheckpoint(checkpoint)
	for _, attestation := range attestations {
		keys = append(keys, committee.Keys[attestation.Signer])
	}
	return keys
}

// parseCheckpoint returns the head and the unverified attestations of at least a quorum of distinct validators.
func (committee signingCommittee) parseCheckpoint(checkpoint string) (Head, []identity.Attestation, error) {
	head, err := ParseHead(checkpoint)
	if err != nil {
		return Head{}, nil, err
	}
	if head.Ledger != committee.Ledger || head.Epoch != committee.Epoch {
		return Head{}, nil, fmt.Errorf("%w: it is for ledger %s, epoch %d; expected ledger %s, epoch %d",
			ErrInvalidCheckpoint, head.Ledger, head.Epoch, committee.Ledger, committee.Epoch)
	}
	var attestations []identity.Attestation
	collectors := make([]note.Verifier, len(committee.Keys))
	for index, verifier := range committee.noteVerifiers {
		collectors[index] = signatureCollector{verifier, identity.ValidatorIndex(index), &attestations}
	}
	opened, err := OpenNote(checkpoint, collectors...)
	if err != nil {
		return Head{}, nil, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	if opened.Text != head.formatText() {
		return Head{}, nil, fmt.Errorf("%w: unexpected text follows the epoch line", ErrInvalidCheckpoint)
	}
	if len(attestations) < committee.GetQuorum() {
		return Head{}, nil, fmt.Errorf("%w: %d validators signed, expected at least %d",
			ErrInvalidCheckpoint, len(attestations), committee.GetQuorum())
	}
	return head, attestations, nil
}

// signatureCollector defers verification, so that note.Open only parses. note.Open passes it one signature at most.
type signatureCollector struct {
	note.Verifier
	signer       identity.ValidatorIndex
	attestations *[]identity.Attestation
}

// Verify implements note.Verifier.
func (collector signatureCollector) Verify(_, signature []byte) bool {
	attestation := identity.Attestation{Signer: collector.signer}
	if attestation.Signature.UnmarshalBinary(signature) != nil {
		return false
	}
	*collector.attestations = append(*collector.attestations, attestation)
	return true
}
