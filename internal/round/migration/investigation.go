package migration

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxStrikeCount           = 3
	expiryInvestigationCount = 8
	maxOverdueBytes          = 16 << 20
)

// Values of hospitalCase.Status. statusOverdue and statusLate are strikes.
const (
	statusCleared = iota
	statusPending
	statusOverdue
	statusGuilty
	statusLate
)

// These types hold the investigations of version 2, in which each credited workstation owed an answer.
type (
	investigationState struct {
		Open           []*investigation `cbor:",omitempty"`
		StartedCount   uint64           `cbor:",omitempty"`
		IsAfterFailure bool             `cbor:",omitempty"`
	}
	investigation struct {
		Round, Ordinal uint64
		Trigger        string
		EntryIndex     int64
		// Scope is nil once the investigation accepts no answers. Its content affects only the snapshot's digest.
		Scope any
		// Cases is by hospital index as of Round.
		Cases         []*hospitalCase
		HasPenalty    bool   `cbor:",omitempty"`
		AnswerCount   int    `cbor:",omitempty"`
		DeadlineRound uint64 `cbor:",omitempty"`
		noticeAuthors []int
	}
	hospitalCase struct {
		_          struct{} `cbor:",toarray"`
		Hospital   string
		Status     uint8
		EntryIndex int64
		// Remainder is the hospital's sketch minus the masked sketches of its answers.
		Remainder        *sketch
		MaxNeighborCount int
		Items            []*item
	}
	item struct {
		_           struct{} `cbor:",toarray"`
		Workstation uint32
		// EntryIndex is 0 without an answer.
		EntryIndex int64
		// EarlierEdges holds the commitments of the neighbors that have answered, until this workstation does.
		EarlierEdges []byte
		Disputes     []dispute
		OverdueKey   *identity.PublicKey
	}
	// sketch holds 64 little-endian elements of GF(2³¹−1).
	sketch [256]byte
)

func (hospital *hospitalCase) isPending() bool { return hospital.Status == statusPending }

func (hospital *hospitalCase) isOpen() bool {
	return hospital.isPending() || hospital.Status == statusOverdue
}

func (hospital *hospitalCase) hasStrike() bool {
	return hospital.Status == statusOverdue || hospital.Status == statusLate
}

func (hospital *hospitalCase) listIncompleteItems() []*item {
	return slices.DeleteFunc(slices.Clone(hospital.Items), func(owed *item) bool {
		return owed.EntryIndex != 0 && len(owed.Disputes) == 0
	})
}

func (open *investigation) isPending() bool {
	return slices.ContainsFunc(open.Cases, (*hospitalCase).isPending)
}

func (open *investigation) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: open.Round}
}

// startInvestigation follows a result with sketches, which holds one sketch for each hospital.
func (round *Round) startInvestigation(sketches []byte) {
	state := &round.investigations
	state.StartedCount++
	opened := &investigation{Round: round.start.Domain.Round, Ordinal: state.StartedCount, Trigger: round.findTrigger()}
	state.IsAfterFailure = false
	state.Open = append(state.Open, opened)
	for _, hospital := range round.members.Hospitals {
		opened.Cases = append(opened.Cases, &hospitalCase{Hospital: hospital.Name})
	}
	credited := protocol.NewBitmap(len(round.roster.workstations))
	var budgets []uint64
	for position, id := range round.roster.workstations {
		budgets = append(budgets, round.computeBudget(id))
		if round.credited[id] {
			credited.Set(position)
			hospital := opened.Cases[round.findHospital(id)]
			hospital.Items = append(hospital.Items, &item{Workstation: id})
		}
	}
	masks := map[string]any{"Domain": round.start.Domain, "Roster": round.roster.digest, "Model": round.start.Model}
	subject := map[string]any{"Masks": masks, "Seed": round.result.Seed, "ParameterCount": round.getUpdateLength()}
	opened.Scope = map[string]any{
		"Subject": subject, "Roster": wire.Encode(round.roster), "Credited": credited, "Budgets": budgets,
	}
	opened.EntryIndex = round.appendEntry(auditlog.Investigation{
		Header:  opened.newHeader(auditlog.TypeInvestigation),
		Trigger: opened.Trigger, Seed: round.result.Seed, RosterDigest: round.roster.digest, Credited: credited,
	})
	for index, hospital := range opened.Cases {
		if len(hospital.Items) == 0 {
			continue
		}
		hospital.Status = statusPending
		hospital.Remainder = (*sketch)(sketches[index*len(sketch{}):])
		hospital.MaxNeighborCount = round.roster.computeDegreeBound(index)
		round.appendEntry(auditlog.HospitalSketch{
			Header:   opened.newHeader(auditlog.TypeHospitalSketch),
			Hospital: hospital.Hospital, Sketch: hospital.Remainder[:],
		})
	}
}

func (round *Round) findTrigger() string {
	switch {
	case !round.result.IsModelApplied:
		return auditlog.TriggerSkipped
	case round.result.AggregateNorm > round.result.NormBudget:
		return auditlog.TriggerOverBudget
	case round.investigations.IsAfterFailure:
		return auditlog.TriggerAfterFailure
	}
	return auditlog.TriggerSampled
}

type strike struct {
	*investigation
	hospital *hospitalCase
}

// listStrikes returns the strikes of the hospital called name, in order of round.
func (round *Round) listStrikes(name string) (strikes []strike) {
	for _, open := range round.investigations.Open {
		for _, hospital := range open.Cases {
			if hospital.Hospital == name && hospital.hasStrike() {
				strikes = append(strikes, strike{open, hospital})
			}
		}
	}
	return strikes
}

// isExcluded reports whether investigations keep the workstation with id off the roster.
func (round *Round) isExcluded(id uint32) bool {
	workstation := &round.members.Workstations[id]
	strikes := round.listStrikes(workstation.Hospital)
	// A hospital is exempt if all its strikes are for one workstation, in rounds before its first deadline.
	isSingleOutage := true
	missing := map[uint32]bool{}
	for _, counted := range strikes {
		if len(counted.hospital.Items) == 0 || strikes[len(strikes)-1].Round > counted.DeadlineRound {
			isSingleOutage = false
		}
		for _, owed := range counted.hospital.listIncompleteItems() {
			if owed.Workstation == id && *owed.OverdueKey == workstation.Key {
				return true
			}
			missing[owed.Workstation] = true
		}
	}
	isExempt := len(strikes) < maxStrikeCount || isSingleOutage && len(missing) == 1
	return !isExempt || slices.Contains(round.convicted, workstation.Hospital)
}

// finishInvestigations ends those that are complete, canceled or expired, and reduces the oldest overdue ones to their
// strikes, so that the rest fit maxOverdueBytes.
func (round *Round) finishInvestigations() {
	var remaining []*investigation
	for _, open := range round.investigations.Open {
		entry := auditlog.InvestigationEnd{Header: open.newHeader(auditlog.TypeInvestigationEnd)}
		isOld := round.investigations.StartedCount >= open.Ordinal+expiryInvestigationCount
		switch {
		case !open.isPending() && !slices.ContainsFunc(open.Cases, (*hospitalCase).hasStrike):
			entry.Outcome = auditlog.OutcomeCompleted
		case slices.Contains(round.canceledRounds, open.Round):
			entry.Outcome = auditlog.OutcomeCanceled
		case open.Trigger != auditlog.TriggerSkipped && isOld && !open.isPending():
			entry.Outcome = auditlog.OutcomeExpired
		default:
			remaining = append(remaining, open)
			continue
		}
		round.appendEntry(entry)
	}
	round.investigations.Open = remaining
	sizeBytes := 0
	for _, open := range slices.Backward(remaining) {
		if open.Scope == nil || open.isPending() {
			continue
		}
		sizeBytes += len(wire.Encode(open))
		if sizeBytes <= maxOverdueBytes {
			continue
		}
		open.Scope = nil
		for _, hospital := range open.Cases {
			hospital.Items = nil
			hospital.Remainder = nil
		}
	}
}
