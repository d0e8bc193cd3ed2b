package safety

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Errors of signed statements.
var (
	ErrInvalidVote     = errors.New("invalid vote")
	ErrInvalidEvidence = errors.New("invalid evidence of equivocation")
)

// Vote is one validator's signature of a header. A leader signs its proposal by voting for it.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	Header    Header
	Signer    identity.ValidatorIndex
	Signature identity.Signature
}

// ComputeVoteDigest returns what a vote for header signs.
func ComputeVoteDigest(committee *identity.Committee, header Header) wire.Digest {
	return bindToKeys(committee, header.ComputeDigest(committee))
}

func bindToKeys(committee *identity.Committee, statement wire.Digest) wire.Digest {
	if committee.KeysDigest == (wire.Digest{}) {
		return statement
	}
	return committee.GetDomain(0).Hash("committee-statement", committee.KeysDigest, statement)
}

// NewVote signs header with key, a member of committee, and checks no rule. A validator calls Rules.SignVote.
func NewVote(committee *identity.Committee, key *identity.PrivateKey, header Header) Vote {
	signer := identity.ValidatorIndex(committee.FindIndex(key.GetPublicKey()))
	return Vote{Header: header, Signer: signer, Signature: key.Sign(ComputeVoteDigest(committee, header))}
}

// Verify requires a valid signature by a member of committee.
func (vote *Vote) Verify(committee *identity.Committee) error {
	if int(vote.Signer) >= len(committee.Keys) ||
		!committee.Keys[vote.Signer].Verify(ComputeVoteDigest(committee, vote.Header), vote.Signature) {
		return fmt.Errorf("%w: signer=%d, view=%d: unknown signer or wrong signature",
			ErrInvalidVote, vote.Signer, vote.Header.View)
	}
	return nil
}

// QuorumCertificate holds the votes of a quorum for one header.
type QuorumCertificate struct {
	_            struct{} `cbor:",toarray"`
	Header       Header
	Attestations []identity.Attestation
}

// Verify requires valid votes by a quorum of committee.
func (certificate *QuorumCertificate) Verify(committee *identity.Committee) error {
	digest := ComputeVoteDigest(committee, certificate.Header)
	return committee.VerifyQuorum(certificate.Attestations, func(int) wire.Digest { return digest })
}

// ComputeTimeoutDigest returns what a validator signs to leave view while its highest quorum certificate has lockView.
func ComputeTimeoutDigest(committee *identity.Committee, view, lockView uint64) wire.Digest {
	return bindToKeys(committee, committee.GetDomain(0).Hash("timeout", view, lockView))
}

// TimeoutCertificate holds the timeouts of a quorum for one view.
type TimeoutCertificate struct {
	_            struct{} `cbor:",toarray"`
	View         uint64
	Attestations []identity.Attestation
	// LockViews holds, for each attestation, the view of its signer's highest quorum certificate.
	LockViews []uint64
}

// Verify requires valid timeouts by a quorum of committee.
func (certificate *TimeoutCertificate) Verify(committee *identity.Committee) error {
	if len(certificate.LockViews) != len(certificate.Attestations) {
		return fmt.Errorf("%w: %d lock views for %d timeouts",
			identity.ErrInvalidCertificate, len(certificate.LockViews), len(certificate.Attestations))
	}
	return committee.VerifyQuorum(certificate.Attestations, func(position int) wire.Digest {
		return ComputeTimeoutDigest(committee, certificate.View, certificate.LockViews[position])
	})
}

// GetLockView returns the highest lock view. A proposal in the next view must extend a block of at least that view.
func (certificate *TimeoutCertificate) GetLockView() uint64 {
	var highest uint64
	for _, view := range certificate.LockViews {
		highest = max(highest, view)
	}
	return highest
}

// Certificates is what a validator can prove about the progress of its epoch.
type Certificates struct {
	_ struct{} `cbor:",toarray"`
	// Highest is the quorum certificate of the highest view.
	Highest QuorumCertificate
	// Commit is the highest commit proof, or nil if that is Highest or none exists.
	Commit *QuorumCertificate
	// Timeout entered the current view, or is nil if Highest did.
	Timeout *TimeoutCertificate
}

// GetView returns the view that the certificates enter.
func (certificates *Certificates) GetView() uint64 {
	if certificates.Timeout != nil {
		return max(certificates.Timeout.View, certificates.Highest.Header.View) + 1
	}
	return certificates.Highest.Header.View + 1
}

// GetCommitProof returns the certificate whose header's parent is the highest finalized block, or nil.
func (certificates *Certificates) GetCommitProof() *QuorumCertificate {
	if certificates.Highest.Header.CommitsParent() {
		proof := certificates.Highest
		return &proof
	}
	return certificates.Commit
}

// Evidence holds two votes or proposals of one validator for different headers of one view.
type Evidence struct {
	_             struct{} `cbor:",toarray"`
	First, Second Vote
}

// Verify requires that the evidence proves an equivocation by offender in view.
func (evidence *Evidence) Verify(committee *identity.Committee, offender identity.ValidatorIndex, view uint64) error {
	first, second := &evidence.First, &evidence.Second
	if first.Signer != offender || second.Signer != offender || first.Header.View != view ||
		second.Header.View != view || first.Header == second.Header {
		return fmt.Errorf("%w: expected two different headers of view %d, both signed by validator %d",
			ErrInvalidEvidence, view, offender)
	}
	return errors.Join(first.Verify(committee), second.Verify(committee))
}
