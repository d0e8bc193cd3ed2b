package governance

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Limits on the state.
const (
	// MaxOpenProposals applies to each hospital. At most one of them may be for a model or a rollback.
	MaxOpenProposals = 8
	// MaxLifetime is the latest expiry, from now, of a proposal that an honest validator proposes or approves.
	MaxLifetime = 31 * 24 * time.Hour
	// retainedClosedCount is the number of closed proposals that operators can still look up without the log.
	retainedClosedCount = 32
	maxReasonBytes      = 1000
)

// State is the part of a snapshot that belongs to this package. The zero value is that of the genesis. It is immutable.
type State struct {
	// ProposalCount is the ID of the latest proposal.
	ProposalCount uint64
	// Open is in order of ID, and Closed in order of decision.
	Open, Closed []Proposal
	// ShareKeyTimes holds, by hospital, the agreed time in Unix milliseconds at which its share key last rotated.
	ShareKeyTimes map[string]int64
	// IdleRoundCount is the number of consecutive rounds, up to the last one, in which nobody checked in.
	IdleRoundCount uint64
	// ReplacedKeys is indexed by hospital. Execution does not read it; an operator's commands do.
	ReplacedKeys map[string]ReplacedKeys `cbor:",omitempty"`
	// LargeManifest is the founding manifest if it has been replaced and exceeds MaxManifestBytes, so that no proposal
	// for a rollback can carry it.
	LargeManifest *model.Manifest `cbor:",omitempty"`
}

// Proposal is a motion and its votes.
type Proposal struct {
	ID       uint64 `json:"id"`
	Proposer string `json:"proposer"`
	Motion
	// Approvers holds names of current hospitals, in order of approval.
	Approvers []string `json:"approvers"`
	// Rejecters holds the names of those that have recorded a Rejection, even if they approved later.
	Rejecters []string `json:"rejecters,omitempty"`
	// CurrentValues is the result of Change.ListCurrentValues, and is set only for an open proposal in an Overview.
	CurrentValues map[string]string `json:"current_values,omitempty"`
	// Acceptances holds those that approvers of an open proposal for a privacy policy have signed.
	Acceptances membership.Acceptances `json:"-" cbor:"acceptances,omitempty"`
	// Outcome is that of an auditlog.Decision, or empty. Round is the one after which the proposal was closed.
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`
	Round   uint64 `json:"round,omitempty"`
}

// GetExpiry returns the agreed time from which motion cannot be applied.
func (motion *Motion) GetExpiry() time.Time { return time.UnixMilli(motion.ExpiresUnixMillis).UTC() }

// ComputeDigest identifies what an approver of proposal agrees to. ManifestDigest stands for a model's manifest.
func (proposal *Proposal) ComputeDigest() wire.Digest {
	motion := proposal.Motion
	motion.Change.Manifest = nil
	motion.Change.Preconditions = nil // An upgrade may add those, and they can only prevent the change.
	// The zero domain suffices, because the signature of the approval's payload covers the ledger.
	return wire.Domain{}.Hash("governance-proposal", proposal.ID, proposal.Proposer, motion)
}

// IsApproved reports whether a quorum of the validators of members has approved proposal.
func (proposal *Proposal) IsApproved(members *membership.Membership) bool {
	return len(proposal.Approvers) >= identity.GetQuorum(members.CountValidators())
}

// NewApproval returns the action that approves proposal, and no other proposal with its ID.
func (proposal *Proposal) NewApproval() *Action {
	return &Action{Approve: proposal.ID, ProposalDigest: proposal.ComputeDigest()}
}

// FindProposal returns the element of proposals with id, or nil.
func FindProposal(proposals []Proposal, id uint64) *Proposal {
	if index := slices.IndexFunc(proposals, func(proposal Proposal) bool { return proposal.ID == id }); index >= 0 {
		return &proposals[index]
	}
	return nil
}

// Overview is what a validator tells its operator about the consortium and one study.
type Overview struct {
	Round     uint64                `json:"round"`
	Epoch     uint64                `json:"epoch"`
	Quorum    int                   `json:"quorum"`
	IsPaused  bool                  `json:"paused"`
	Model     wire.Digest           `json:"model_digest"`
	Settings  membership.Settings   `json:"settings"`
	Hospitals []membership.Hospital `json:"hospitals"`
	Auditors  []membership.Auditor  `json:"auditors"`
	// IsHalted reports a halt for an upgrade.
	IsHalted bool `json:"halted,omitempty"`
	// Configuration is what trainers receive.
	Configuration membership.Configuration `json:"configuration,omitempty"`
	// EnrolledSamples holds, by hospital, the sum of its workstations' max_sample_count.
	EnrolledSamples map[string]uint64 `json:"enrolled_samples"`
	// Manifest is that of the current model. It is nil in the overview for a proposal without a manifest or noise.
	Manifest *model.Manifest `json:"-" cbor:"manifest,omitempty"`
	// ActionCount is the Submission.Index that the round expects next from the operator's hospital.
	ActionCount int `json:"-" cbor:"action_count,omitempty"`
	// IsActionLimitReached reports that Round executes no further action of the operator's hospital.
	IsActionLimitReached bool `json:"-" cbor:"action_limit_reached,omitempty"`
	// Acceptance is that of the operator's hospital in the next round, unless a vote then replaces it.
	Acceptance membership.Acceptance `json:"acceptance"`
	// RefusingHospitals lists those that have not accepted the privacy policy.
	RefusingHospitals []string `json:"refusing_hospitals,omitempty"`
	// SpentRho is the cost of the releases with differential privacy before Round.
	SpentRho differential.Decimal `json:"spent_rho,omitempty"`
	// AbortedRho is that of differential.Uncharged, under any current policy.
	AbortedRho differential.Decimal `json:"aborted_rho,omitempty"`
	// PrepaidRho is the most that a workstation is known to have spent beyond SpentRho, on uploads to aborted rounds.
	PrepaidRho differential.Decimal `json:"prepaid_rho,omitempty"`
	// EnrolledCounts is the result of Membership.CountEnrolledWorkstations.
	EnrolledCounts map[string]int `json:"-" cbor:"enrolled_counts,omitempty"`
	// DefaultCohort is the result of Membership.GetDefaultCohort.
	DefaultCohort string `json:"-" cbor:"default_cohort,omitempty"`
	// JoinedWorkstations holds the active ones of each hospital that has joined the study with any. The lists are empty
	// if the terms of a query could not hold them all.
	JoinedWorkstations map[string][]string `json:"-" cbor:"joined_workstations,omitempty"`
	// Proposals holds the latest closed proposals, then the open ones.
	Proposals []Proposal `json:"proposals"`
	// Workstations holds those of the operator's hospital, with the changes that take effect in the next round.
	Workstations []membership.Workstation `json:"workstations"`
	// Study is nil if the overview describes study 0. Studies lists all that are not deleted.
	Study   *StudyDetail   `json:"-" cbor:"study,omitempty"`
	Studies []StudySummary `json:"-" cbor:"studies,omitempty"`
	// ReplacedKeys holds the earlier keys of Workstations.
	ReplacedKeys ReplacedKeys `json:"-" cbor:"replaced_keys,omitzero"`
}
