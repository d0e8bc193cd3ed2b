package auditlog

import (
	"encoding/json"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// Values of Header.Type for studies. A Consent entry precedes the RoundResult of its round. The others follow the
// round's other governance entries, except for an Epoch entry. All take effect in the next round.
const (
	TypeConsent    = "consent"
	TypeLeadChange = "lead_change"
	TypeStudy      = "study"
	TypeTask       = "task"
)

// Consent records that Hospital joins or leaves a study, and replaces its earlier one. It holds while the study has
// the terms, and the hospital the key, that it names.
type Consent struct {
	Header
	Hospital string             `json:"hospital"`
	Consent  membership.Consent `json:"consent"`
}

// LeadChange records a change that the lead of Study has asked for without a vote.
type LeadChange struct {
	Header
	Study    membership.StudyID `json:"study"`
	Hospital string             `json:"hospital"`
	// Change is as in Proposal.
	Change json.RawMessage `json:"change"`
	// Outcome is OutcomeApplied, or OutcomeRejected with a Reason.
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitempty"`
}

// Study records the creation of a study, its new terms, its end or its deletion.
type Study struct {
	Header
	Study membership.StudyID `json:"study"`
	// Terms and TermsDigest are absent with IsDeleted.
	Terms       *membership.Terms `json:"terms,omitempty"`
	TermsDigest wire.Digest       `json:"terms_digest,omitzero"`
	// ModelDigest is that of the study's model after this round.
	ModelDigest wire.Digest `json:"model_digest,omitzero"`
	IsEnded     bool        `json:"ended,omitempty"`
	IsDeleted   bool        `json:"deleted,omitempty"`
	// EndReason is that of membership.Study.
	EndReason string `json:"end_reason,omitempty"`
}

// Task certifies what the workstations of Study train next, or that it is paused or has ended.
type Task struct {
	Header
	Study membership.StudyID `json:"study"`
	// Task is protocol.Opening.Task, and TaskDigest is that of the encoding of that Opening.
	Task       uint64      `json:"task,omitempty"`
	TaskDigest wire.Digest `json:"task_digest"`
	// PreviousRound is the last round of Study, or 0.
	PreviousRound uint64 `json:"previous_round,omitempty"`
	// KeepsConfiguration marks a new task that repeats the ended round, whose configuration has since been changed.
	KeepsConfiguration bool `json:"keeps_configuration,omitempty"`
}
