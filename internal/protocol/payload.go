package protocol

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// PayloadKind identifies the type of a payload's body.
type PayloadKind uint8

// Upgrade has no effect of its own. It gives the ledger a payload of the current version to order.
type Upgrade struct{}

// Payload kinds, with the type of their body.
const (
	PayloadUpgrade       PayloadKind = 128 + iota // Upgrade
	PayloadCheckIns                               // CheckInCertificate
	PayloadRosterNotice                           // Notice
	PayloadBatch                                  // BatchCertificate
	PayloadDropoutNotice                          // Notice
	PayloadRecovery                               // Recovery
	PayloadResult                                 // Result
	PayloadEquivocation                           // Equivocation
	PayloadGovernance                             // governance.Submission
	PayloadIdleNotice                             // Notice
	PayloadFailureNotice                          // Notice
	PayloadLayerShares                            // Recovery
	PayloadFindings                               // Findings
	PayloadEarlyNotice                            // Notice
	// PayloadCheckInReference is a short form of PayloadCheckIns, with that one's signature. It is never ordered.
	PayloadCheckInReference // CheckInReference
)

// IsCertificate reports whether validators' signatures prove the body, so that execution ignores the author.
func (kind PayloadKind) IsCertificate() bool {
	return kind == PayloadCheckIns || kind == PayloadBatch
}

// NeedsQuorum reports whether all validators submit a payload of kind at about the same time, and a few of them
// have no effect.
func (kind PayloadKind) NeedsQuorum() bool {
	return kind == PayloadEarlyNotice || kind == PayloadRosterNotice || kind == PayloadDropoutNotice ||
		kind == PayloadRecovery || kind == PayloadResult
}

// MaxPayloadBodyBytes holds a Recovery for the largest enrollment, with two shares of each workstation.
const MaxPayloadBodyBytes = 4 << 20

// GetBodyLimits returns the limits within which the body of a valid payload of kind decodes.
func (kind PayloadKind) GetBodyLimits() wire.Limits {
	if kind == PayloadGovernance {
		return wire.Limits{MaxBytes: MaxPayloadBodyBytes, MaxItemCount: OperatorRequestLimits.MaxItemCount + 16}
	}
	// The items hold a certificate of 1,024 members with the acknowledgements of the most validators.
	return wire.Limits{MaxBytes: MaxPayloadBodyBytes, MaxItemCount: 10 << 10}
}

// Payload is one validator's input to the ledger. It has an effect only in its own round. A light gateway submits
// certificates too, and a member its own governance actions, with its identity.GatewayIndex as Author.
type Payload struct {
	_         struct{} `cbor:",toarray"`
	Epoch     uint64
	Round     uint64
	Author    identity.ValidatorIndex
	Kind      PayloadKind
	Body      []byte
	Signature identity.Signature
}

// ComputeDigest returns the digest that the author signs and that blocks order. It excludes the signature.
func (payload *Payload) ComputeDigest(ledger wire.Digest) wire.Digest {
	domain := wire.Domain{Ledger: ledger, Epoch: payload.Epoch, Round: payload.Round}
	return domain.Hash("payload", payload.Author, payload.Kind, wire.HashBytes(payload.Body))
}

// FinalizedBlock is what the ledger hands to the state machine. It is identical on all honest validators.
type FinalizedBlock struct {
	// Height counts finalized blocks from 1, across epochs.
	Height uint64
	// Digest identifies the block in the debug log.
	Digest wire.Digest
	// Anchor is the ledger's encoding of what it needs to continue after this block. Snapshots include it.
	Anchor []byte
	// Payloads have passed validation. A faulty leader may repeat one that an earlier block holds.
	Payloads []*Payload
	// SizeBytes is the encoded size of the block and its payloads.
	SizeBytes int
}

// Notice states that its author's deadline has passed and that every certificate it knew then is finalized.
// An idle notice states instead that a change has waited for the idle timeout with nobody checked in, and a failure
// notice that the recovery phase is overdue and that there is a reason to end it or, during the uploads, that the
// round may have closed before its author lost data. An early notice is a roster notice that counts only once every
// workstation has checked in. In a halted round, an idle notice is an operator's vote to end the halt.
type Notice struct {
	UnixMillis int64
	// NormLevels is, in a dropout notice before protocol 5, what BatchManifest.NormLevels is now.
	NormLevels model.NormLevels `cbor:",omitempty"`
	// AwaitedStudies lists those whose backoff should end, because their workstations have returned.
	AwaitedStudies []membership.StudyID `cbor:",omitempty"`
}

// Recovery holds its author's shares, 32 bytes each, of the secrets that mask.Graph.ListPublishedSecrets or an
// investigation names. A share that the author lacks is all zero.
type Recovery struct {
	Shares []byte
}

// Result is one validator's vote on the outcome of a round.
type Result struct {
	Aggregate      wire.Digest
	Model          wire.Digest
	IsModelApplied bool
	// Seed and AggregateNorm are as in auditlog.RoundResult.
	Seed          wire.Digest
	AggregateNorm uint64
	// OptimizerState is auditlog.RoundResult.OptimizerStateDigest.
	OptimizerState wire.Digest      `cbor:",omitzero"`
	MetricSums     model.MetricSums `cbor:",omitzero"`
	// IsInexact is as in auditlog.RoundResult.
	IsInexact bool `cbor:",omitempty"`
}

// Equivocation accuses Offender of two conflicting proposals or votes in View. The ledger verifies Evidence.
type Equivocation struct {
	Offender identity.ValidatorIndex
	View     uint64
	Evidence []byte
}
