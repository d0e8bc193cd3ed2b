// Package investigation is the part of the ledger's state machine that finds the source of an oversized update.
//
// An investigation has one Case for each hospital, and a case has one Item for each credited workstation. Answers and
// recomputed edges arrive already verified, so execution only compares and adds. The package is deterministic and has
// no I/O or clock. docs/investigations.md describes the protocol.
package investigation

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/sketch"
)

// State is the part of a snapshot that belongs to this package. The zero value is that of the genesis. It is immutable.
type State struct {
	// Open is in order of round.
	Open []*Investigation `cbor:",omitempty"`
	// StartedCount is the number of investigations so far.
	StartedCount uint64 `cbor:",omitempty"`
	// IsAfterFailure is set from a failed round until the next published one.
	IsAfterFailure bool `cbor:",omitempty"`
}

// Scope determines the questions of an investigation. It is immutable.
type Scope struct {
	Subject answer.Subject
	// Roster is the encoding of the round's protocol.Roster.
	Roster   []byte
	Credited protocol.Bitmap
	// Budgets is by roster position.
	Budgets []uint64
}

// Investigation is the state of one investigated round. Only its Tracker may modify it.
type Investigation struct {
	Round   uint64
	Trigger string
	// Ordinal is the State.StartedCount that includes it.
	Ordinal uint64
	// EntryIndex is the log index of its investigation entry.
	EntryIndex int64
	// Scope is nil once the investigation is evicted. It then accepts no answers, and keeps only its strikes.
	Scope *Scope
	// Cases is by hospital index as of Round.
	Cases []Case
	// HasPenalty is set by a conviction that counts against its hospital (late_clearance.go).
	HasPenalty bool `cbor:",omitempty"`
	// AnswerCount is the number of recorded answers.
	AnswerCount int `cbor:",omitempty"`
	// DeadlineRound is the round in which hospitals became overdue, or 0.
	DeadlineRound uint64 `cbor:",omitempty"`
}

// Status is the state of a Case. Every status can change to StatusGuilty, which is final.
type Status uint8

// Statuses.
const (
	// StatusCleared also applies to a hospital without credit.
	StatusCleared Status = iota
	// StatusPending changes to StatusCleared, or to StatusOverdue at the deadline.
	StatusPending
	// StatusOverdue is a strike. It changes to StatusCleared or StatusLate.
	StatusOverdue
	StatusGuilty
	// StatusLate is a clearance that keeps the strike.
	StatusLate
)

// Case is one hospital's part of an investigation.
type Case struct {
	_        struct{} `cbor:",toarray"`
	Hospital string
	Status   Status
	// EntryIndex is the log index of the clearance or guilty verdict that closed the case.
	EntryIndex int64
	// Remainder is the hospital's sketch minus the masked sketches of its answers. It is nil in a closed case.
	Remainder *sketch.Sketch
	// MaxNeighborCount bounds the size of an answer. It is 0 in a closed case.
	MaxNeighborCount int
	// Items is in order of workstation ID, and empty in a closed case.
	Items []Item
}

// Item is what one credited workstation owes.
type Item struct {
	_           struct{} `cbor:",toarray"`
	Workstation uint32
	// EntryIndex is 0 without an answer. It is then the log index of the answer entry, and later of any dispute_end.
	EntryIndex int64
	// EarlierEdges holds the commitments of the neighbors that have answered, until this workstation does.
	EarlierEdges protocol.EdgeList
	// Disputes is parallel to those of the answer entry. It is emptied once all those hospitals are guilty.
	Disputes []Dispute
	// OverdueKey is the workstation's key at the deadline that it missed.
	OverdueKey *identity.PublicKey
}

// Dispute is a neighbor's commitment to an edge, and the different one of the later answer.
type Dispute struct {
	_          struct{} `cbor:",toarray"`
	Earlier    protocol.Edge
	Commitment normproof.Commitment
}

// IsOpen reports whether the hospital still owes an answer or a refutation.
func (hospital *Case) IsOpen() bool {
	return hospital.Status == StatusPending || hospital.Status == StatusOverdue
}

// HasStrike reports whether the case counts toward MaxStrikeCount.
func (hospital *Case) HasStrike() bool {
	return hospital.Status == StatusOverdue || hospital.Status == StatusLate
}

// FindItem returns the item of workstation, or nil.
func (hospital *Case) FindItem(workstation uint32) *Item {
	index, isFound := slices.BinarySearchFunc(hospital.Items, workstation, func(item Item, id uint32) int {
		return cmp.Compare(item.Workstation, id)
	})
	if !isFound {
		return nil
	}
	return &hospital.Items[index]
}

// CountMissing returns the number of workstations without an answer, and the number without a complete one.
func (hospital *Case) CountMissing() (unansweredCount, incompleteCount int) {
	for index := range hospital.Items {
		item := &hospital.Items[index]
		if !item.IsAnswered() {
			unansweredCount++
		}
		if !item.IsComplete() {
			incompleteCount++
		}
	}
	return unansweredCount, incompleteCount
}

// IsAnswered reports whether the ledger has the workstation's answer.
func (item *Item) IsAnswered() bool { return item.EntryIndex != 0 }

// IsComplete reports whether the workstation owes nothing more.
func (item *Item) IsComplete() bool { return item.IsAnswered() && len(item.Disputes) == 0 }

// FindCase returns the case of the hospital called name, or nil.
func (investigation *Investigation) FindCase(name string) *Case {
	for index := range investigation.Cases {
		if investigation.Cases[index].Hospital == name {
			return &investigation.Cases[index]
		}
	}
	return nil
}

// FindOpenDispute returns the index of the first dispute of item with a hospital that is not guilty, or -1.
func (investigation *Investigation) FindOpenDispute(item *Item) int {
	return slices.IndexFunc(item.Disputes, func(dispute Dispute) bool {
		return investigation.Cases[dispute.Earlier.Hospital].Status != StatusGuilty
	})
}

// IsPending reports that a hospital has neither a clearance nor a verdict.
func (investigation *Investigation) IsPending() bool { return investigation.hasStatus(StatusPending) }

// isWithinBudget reports that honest updates alone could have given the round's aggregate.
func (investigation *Investigation) isWithinBudget() bool {
	return investigation.Trigger == auditlog.TriggerSampled || investigation.Trigger == auditlog.TriggerAfterFailure
}

func (investigation *Investigation) hasStatus(status Status) bool {
	return slices.ContainsFunc(investigation.Cases, func(hospital Case) bool { return hospital.Status == status })
}

// clone returns a copy that a Tracker can modify without changing investigation.
func (investigation *Investigation) clone() *Investigation {
	cloned := *investigation
	cloned.Cases = slices.Clone(cloned.Cases)
	for caseIndex := range cloned.Cases {
		items := slices.Clone(cloned.Cases[caseIndex].Items)
		for index := range items {
			items[index].EarlierEdges = slices.Clip(items[index].EarlierEdges)
		}
		cloned.Cases[caseIndex].Items = items
	}
	return &cloned
}
