package auditlog

import "tavora.example/fedledger/internal/wire"

// Values of Header.Type for investigations.
//
// Header.Round of these entries is the investigated round. Its Investigation entry directly follows its RoundResult.
// The others precede the roster of the next round, or in format 2 appear in any later round.
const (
	TypeInvestigation    = "investigation"
	TypeEvidence         = "evidence"
	TypeVerdict          = "verdict"
	TypeInvestigationEnd = "investigation_end"

	// Only format 2, in which workstations answered investigations, has the remaining types.
	TypeHospitalSketch = "hospital_sketch"
	TypeAnswer         = "answer"
	TypeRefutation     = "refutation"
	TypeDisputeEnd     = "dispute_end"
	TypeClearance      = "clearance"
)

// IsOfEarlierRound reports whether an entry of entryType is logged in a later round than that of its header.
func IsOfEarlierRound(entryType string) bool {
	switch entryType {
	case TypeAnswer, TypeRefutation, TypeDisputeEnd, TypeClearance, TypeEvidence, TypeVerdict, TypeInvestigationEnd:
		return true
	}
	return false
}

// Values of Investigation.Trigger.
const (
	TriggerSkipped      = "skipped"
	TriggerOverBudget   = "over_budget"
	TriggerAfterFailure = "after_failure"
	TriggerSampled      = "sampled"
)

// Values of Verdict.Verdict.
const (
	VerdictGuilty  = "guilty"
	VerdictOverdue = "overdue"
)

// Values of Verdict.Reason.
const (
	ReasonFalseCommitment = "false_commitment"
	// Only format 2 has the remaining reasons, and VerdictOverdue.
	ReasonSketchMismatch = "sketch_mismatch"
	ReasonFalseEdge      = "false_edge"
	ReasonMissingAnswers = "missing_answers"
)

// Values of InvestigationEnd.Outcome, besides OutcomeFailed. Only format 2 has OutcomeCanceled and OutcomeExpired.
const (
	OutcomeCompleted = "completed"
	OutcomeCanceled  = "canceled"
)

// Investigation opens one mask layer of the credited workstations of a round.
type Investigation struct {
	Header
	Trigger      string      `json:"trigger"`
	Seed         wire.Digest `json:"seed"`
	RosterDigest wire.Digest `json:"roster_digest"`
	// Credited has one bit for each roster position, least significant bit first.
	Credited []byte `json:"credited"`
	// Layer is SelectLayer of Seed. It is nil in format 2.
	Layer *int `json:"layer,omitempty"`
}

// SelectLayer returns the mask layer that an investigation opens in the round whose result has seed.
func SelectLayer(seed wire.Digest) int { return int(seed[0] % 2) }

// Evidence holds the next part of the encoding of a layerproof.OpenedLayer. A Verdict follows the last part.
type Evidence struct {
	Header
	Data []byte `json:"data"`
}

// HospitalSketch states what the masked sketches of a hospital's answers must add up to. From this entry on, the
// hospital's credit for the round is unverified, unless Clearance says otherwise.
type HospitalSketch struct {
	Header
	Hospital string `json:"hospital"`
	// Sketch holds 64 little-endian 32-bit elements of GF(2³¹−1).
	Sketch []byte `json:"sketch"`
}

// Answer records that f+1 validators have verified a workstation's norm proof. It is complete if it has no disputes.
type Answer struct {
	Header
	Workstation   string `json:"workstation"`
	WorkstationID uint32 `json:"workstation_id"`
	Hospital      string `json:"hospital"`
	MaskedSketch  []byte `json:"masked_sketch"`
	// Disputes has at most one edge for each other hospital.
	Disputes []Dispute `json:"disputes,omitempty"`
}

// Dispute is an edge to which an answer and the earlier answer of a neighbor have made different commitments.
type Dispute struct {
	NeighborID         uint32      `json:"neighbor_id"`
	Commitment         wire.Digest `json:"commitment"`
	NeighborCommitment wire.Digest `json:"neighbor_commitment"`
}

// Refutation states the correct commitment to a disputed edge. A guilty Verdict follows for each end that differs.
type Refutation struct {
	Header
	WorkstationID uint32      `json:"workstation_id"`
	NeighborID    uint32      `json:"neighbor_id"`
	Commitment    wire.Digest `json:"commitment"`
	// Evidence is the encoding of an answer.Evidence, from which anyone can recompute Commitment.
	Evidence []byte `json:"evidence"`
}

// DisputeEnd completes an Answer with disputes: the hospitals of all those neighbors are guilty.
type DisputeEnd struct {
	Header
	WorkstationID uint32 `json:"workstation_id"`
}

// Clearance records that all answers of a hospital are complete and add up to its sketch. It removes the strike of an
// overdue Verdict. A later Refutation can still find the hospital guilty, so its credit is verified only once every
// other hospital of the round has a Clearance or a guilty Verdict too.
type Clearance struct {
	Header
	Hospital string `json:"hospital"`
	// KeepsStrike is set if the strike is the only new penalty for a skipped round.
	KeepsStrike bool `json:"keeps_strike,omitempty"`
}

// Verdict names a hospital with a false commitment or, in format 2, one that answered falsely or not in time.
type Verdict struct {
	Header
	Hospital string `json:"hospital"`
	Verdict  string `json:"verdict"`
	Reason   string `json:"reason"`
	// Workstation signed the false commitment.
	Workstation string `json:"workstation,omitempty"`
	// MissingCount is the number of an overdue hospital's credited workstations without a complete answer.
	MissingCount int `json:"missing_count,omitempty"`
	// StrikeCount is the number of open investigations, with this one, in which an overdue hospital is overdue.
	StrikeCount int `json:"strike_count,omitempty"`
}

// InvestigationEnd closes an investigation.
type InvestigationEnd struct {
	Header
	Outcome string `json:"outcome"`
}
