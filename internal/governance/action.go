// Package governance changes a consortium's membership. It is deterministic and has no I/O or clock.
//
// A hospital acts through its validator, which orders an Action as a payload. It enrolls and revokes its own
// workstations and standby and rotates its share key alone; every other Change needs the approval of a quorum.
// An Executor executes the actions of one round, and nothing takes effect before that round has ended.
//
// Package migration executes the blocks of earlier versions with the types of this package, and with
// Change.EditRecords, Action.EditOwnRecords, ReclaimKeys and Boundary. Their results for those blocks must not change.
package governance

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Limits on actions.
const (
	// MaxWorkstationsPerAction keeps an action within the header of a client's request.
	MaxWorkstationsPerAction = 1024
	// MaxActionsPerRound leaves most of a validator's payload quota to the round itself.
	MaxActionsPerRound = 64
	// maxTextBytes bounds a name or address before it is ordered, because a refusal quotes it on the event loop.
	maxTextBytes = 1 << 10
)

// Action is one request of a hospital. Exactly one field is set, apart from ProposalDigest and a vote's Accept.
type Action struct {
	Propose *Motion `cbor:",omitempty"`
	// Approve and Withdraw are proposal IDs. Only its proposer can withdraw a proposal.
	Approve  uint64 `cbor:",omitempty"`
	Withdraw uint64 `cbor:",omitempty"`
	// ProposalDigest binds Approve to the content that the approver has read.
	ProposalDigest wire.Digest `cbor:",omitzero"`
	// Enroll adds workstations, and replaces the record of those that the hospital has enrolled before.
	Enroll []Enrollment `cbor:",omitempty"`
	// RequiresActive has a byte for each element of Enroll, or none. A 1 refuses the action unless that key is still
	// active, so that it cannot undo a revocation that is ordered first.
	RequiresActive []byte `cbor:",omitempty"`
	// Revoke holds names of workstations.
	Revoke   []string               `cbor:",omitempty"`
	ShareKey *escrow.PublicShareKey `cbor:",omitempty"`

	EnrollStandby *StandbyEnrollment `cbor:",omitempty"`
	RevokeStandby bool               `cbor:",omitempty"`

	// Accept alone replaces the hospital's acceptance. With a vote for that policy, it does once the vote is applied.
	Accept *membership.Acceptance `cbor:",omitempty"`

	Reject *Rejection `cbor:",omitempty"`
	// Consent joins or leaves a study.
	Consent *membership.Consent `cbor:",omitempty"`
	// Lead is a change that the lead of Lead.Study makes without a vote: SetConfiguration, PauseTraining,
	// ResumeTraining, the result of NewLeadRollback, CreateStudy for a query, or EndStudy of a query.
	Lead *Change `cbor:",omitempty"`
	// EndHalt votes to go on without an upgrade. The validator orders it as an idle notice, and not as a Submission.
	EndHalt bool `cbor:",omitempty"`
}

// Motion is a change and the agreed time at which it can no longer be applied.
type Motion struct {
	Change            Change `json:"change"`
	ExpiresUnixMillis int64  `json:"expires_unix_millis"`
	// Rationale is the proposer's reason.
	Rationale string `json:"rationale,omitempty"`
}

// Enrollment is what a hospital states about one of its workstations.
type Enrollment struct {
	_              struct{} `cbor:",toarray"`
	Name           string
	Key            identity.PublicKey
	MaxSampleCount uint32
	// PossessionProof is the result of ProvePossession, or zero. It decides a conflict with another hospital.
	PossessionProof identity.Signature
}

// Submission is the body of a governance payload. The payload's signature binds it to its author and round, and
// Index to one position in that round, so a replay has no effect.
type Submission struct {
	// Index is the number of the author's submissions that the round has executed before this one.
	Index int
	// Nonce identifies the submission's Outcome.
	Nonce  wire.Digest
	Action Action
}

// Outcome is the result of an executed submission.
type Outcome struct {
	// Round is the round that executed it.
	Round uint64 `json:"round"`
	// Proposal is the ID of the proposal that it concerns, or 0.
	Proposal uint64 `json:"proposal,omitempty"`
	// IsChangeWaiting reports that a change, this one or another, then waited for the end of the round.
	IsChangeWaiting bool `json:"change_waiting"`
	// Refusal is the reason why it had no effect, or empty.
	Refusal string `json:"refusal,omitempty"`
}

// countOperations counts the fields that exclude each other, apart from Accept.
func (action *Action) countOperations() (fieldCount int) {
	for _, isSet := range []bool{
		action.Propose != nil, action.Approve != 0, action.Withdraw != 0, len(action.Enroll) > 0,
		len(action.Revoke) > 0, action.ShareKey != nil, action.EnrollStandby != nil, action.RevokeStandby,
		action.Reject != nil, action.Consent != nil, action.Lead != nil, action.EndHalt,
	} {
		if isSet {
			fieldCount++
		}
	}
	return fieldCount
}

// Validate checks all of action that does not depend on the state.
func (action *Action) Validate() error {
	if err := action.validateAcceptance(); err != nil {
		return err
	}
	fieldCount := action.countOperations()
	switch count := len(action.Enroll) + len(action.Revoke); {
	case fieldCount > 1 || fieldCount == 0 && action.Accept == nil:
		return fmt.Errorf("action sets %d fields, expected 1", fieldCount)
	case (action.Approve == 0) != (action.ProposalDigest == wire.Digest{}):
		return fmt.Errorf("action approves proposal %d with digest %v, expected both or neither",
			action.Approve, action.ProposalDigest)
	case count > MaxWorkstationsPerAction:
		return fmt.Errorf("action names %d workstations, expected at most %d", count, MaxWorkstationsPerAction)
	case len(action.RequiresActive) > len(action.Enroll):
		return fmt.Errorf("RequiresActive has %d bytes, expected at most %d",
			len(action.RequiresActive), len(action.Enroll))
	case action.getMaxTextBytes() > maxTextBytes:
		return fmt.Errorf("action has a name or address of %d bytes, expected at most %d for a name and %d for an "+
			"address", action.getMaxTextBytes(), membership.MaxNameBytes, membership.MaxAddressBytes)
	case action.ShareKey != nil:
		return action.ShareKey.Validate()
	case action.Reject != nil:
		return validateRationale(action.Reject.Rationale)
	case action.Consent != nil:
		return cmp.Or(checkEntrySize("the consent", action.Consent), action.Consent.Validate())
	case action.Lead != nil:
		return action.Lead.validateFields()
	case action.Propose == nil:
		return nil
	case action.Propose.ExpiresUnixMillis < 0 || action.Propose.ExpiresUnixMillis > auditlog.MaxUnixMillis:
		return fmt.Errorf("expiry is %d ms, expected 0 to %d",
			action.Propose.ExpiresUnixMillis, int64(auditlog.MaxUnixMillis))
	case action.Propose.Change.Kind == CreateStudy && action.Propose.Change.Study != 0:
		return fmt.Errorf("the proposal of a new study names study %d, expected none", action.Propose.Change.Study)
	default:
		return cmp.Or(validateRationale(action.Propose.Rationale), action.Propose.Change.validateFields())
	}
}

func (action *Action) getMaxTextBytes() (sizeBytes int) {
	for _, name := range action.Revoke {
		sizeBytes = max(sizeBytes, len(name))
	}
	for _, enrollment := range action.Enroll {
		sizeBytes = max(sizeBytes, len(enrollment.Name))
	}
	if enrollment := action.EnrollStandby; enrollment != nil {
		sizeBytes = max(sizeBytes, len(enrollment.Standby.Address), len(enrollment.Standby.LocalAddress))
	}
	return sizeBytes
}

// IsVote reports whether action concerns a proposal, which only a hospital with a validator may do.
func (action *Action) IsVote() bool {
	return action.Propose != nil || action.Approve != 0 || action.Withdraw != 0 || action.Reject != nil
}
