package auditlog

import (
	"encoding/json"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// Values of Header.Type for governance.
//
// Proposal, Approval and Rejection entries lie between a round's RoundOpen and its RoundResult. The other
// types follow the RoundResult, carry its round, and take effect in the next round; an Epoch entry, if
// any, comes after them. The genesis file and these entries therefore give the members of every round.
const (
	TypeProposal    = "proposal"
	TypeApproval    = "approval"
	TypeRejection   = "rejection"
	TypeDecision    = "decision"
	TypeHospital    = "hospital"
	TypeWorkstation = "workstation"
	TypeAuditor     = "auditor"
	TypeStandby     = "standby"
	TypeAcceptance  = "acceptance"
)

// MaxEntryBytes is the most that a log tile's entry can hold.
const MaxEntryBytes = 65_535

// Values of Decision.Outcome.
const (
	OutcomeApplied   = "applied"
	OutcomeRejected  = "rejected"
	OutcomeExpired   = "expired"
	OutcomeWithdrawn = "withdrawn"
)

// Proposal opens a vote on a change. It counts as the approval of Hospital; no Approval entry repeats that.
type Proposal struct {
	Header
	// Proposal counts proposals from 1.
	Proposal uint64 `json:"proposal"`
	Hospital string `json:"hospital"`
	// Change is the JSON form of a governance.Change. A model's manifest appears as its digest.
	Change  json.RawMessage `json:"change"`
	Expires time.Time       `json:"expires"`
	// Rationale is the proposer's reason.
	Rationale string `json:"rationale,omitempty"`
}

// Approval records that Hospital approves an open proposal. A hospital approves a proposal at most once
// with each key: its approvals lapse when its key is replaced or it is removed.
type Approval struct {
	Header
	Proposal uint64 `json:"proposal"`
	Hospital string `json:"hospital"`
}

// Rejection records that Hospital opposes an open proposal. It may still approve it later.
type Rejection struct {
	Header
	Proposal  uint64 `json:"proposal"`
	Hospital  string `json:"hospital"`
	Rationale string `json:"rationale,omitempty"`
}

// Decision closes a proposal. With OutcomeApplied, Approvers holds a quorum of the validators of the round in Header.
type Decision struct {
	Header
	Proposal  uint64   `json:"proposal"`
	Outcome   string   `json:"outcome"`
	Approvers []string `json:"approvers"`
	// Reason is set with OutcomeRejected: the change was no longer valid when its quorum was complete.
	Reason string `json:"reason,omitempty"`
}

// Hospital holds the whole new record of a hospital that was added, changed or removed. Share keys are not logged.
// The name of a removed hospital may be added again.
type Hospital struct {
	Header
	Hospital string             `json:"hospital"`
	Address  string             `json:"address"`
	Key      identity.PublicKey `json:"key"`
	Quota    int                `json:"quota"`
	// SampleQuota is absent in entries of format version 1.
	SampleQuota uint64 `json:"sample_quota,omitempty"`
	IsSuspended bool   `json:"suspended,omitempty"`
	IsRemoved   bool   `json:"removed,omitempty"`
	// IsMember is set for a hospital without a validator, which has no vote.
	IsMember bool `json:"member,omitempty"`
	// LinkMbitPerSecond is the approved link rate, and absent for the default.
	LinkMbitPerSecond uint32 `json:"link_mbit_s,omitempty"`
	// LocalMbitPerSecond is the approved rate of its local network, and absent without one.
	LocalMbitPerSecond uint32 `json:"local_mbit_s,omitempty"`
}

// Workstation holds the whole new record of a workstation that was enrolled, changed or revoked. A name identifies
// one workstation of one hospital for good; its key may change. Removing a hospital revokes each of its workstations.
type Workstation struct {
	Header
	Workstation    string             `json:"workstation"`
	Hospital       string             `json:"hospital"`
	Key            identity.PublicKey `json:"key"`
	MaxSampleCount uint32             `json:"max_sample_count"`
	IsRevoked      bool               `json:"revoked,omitempty"`
}

// Auditor holds the record of an auditor that was added or removed.
type Auditor struct {
	Header
	Auditor   string             `json:"auditor"`
	Key       identity.PublicKey `json:"key"`
	IsLogOnly bool               `json:"log_only,omitempty"`
	IsRemoved bool               `json:"removed,omitempty"`
}

// Standby holds the record of a standby gateway that was enrolled or revoked. It replaces the hospital's earlier one.
type Standby struct {
	Header
	Hospital       string             `json:"hospital"`
	Key            identity.PublicKey `json:"key"`
	Address        string             `json:"address"`
	LocalAddress   string             `json:"local_address,omitempty"`
	WorkstationKey identity.PublicKey `json:"workstation_key,omitzero"`
	IsRevoked      bool               `json:"revoked,omitempty"`
}

// Acceptance holds the privacy policy that a hospital has signed. It replaces the hospital's earlier one.
type Acceptance struct {
	Header
	Hospital   string                `json:"hospital"`
	Acceptance membership.Acceptance `json:"acceptance"`
}
