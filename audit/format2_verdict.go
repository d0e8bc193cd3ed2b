package audit

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// applyFinding applies an entry for which auditlog.IsOfEarlierRound holds.
func (state *ledgerState) applyFinding(entry entry) error {
	opened := state.investigations[entry.Round]
	if opened == nil || entry.Round >= state.Domain.Round {
		return fmt.Errorf("unexpected %q entry: round %d has no open investigation", entry.Type, entry.Round)
	}
	if opened.Layer != nil {
		return state.applyLayerFinding(opened, entry)
	}
	switch body := entry.body.(type) {
	case *auditlog.Answer:
		return opened.recordAnswer(body, state.Workstations[body.Workstation])
	case *auditlog.Refutation:
		return opened.recordRefutation(body)
	case *auditlog.DisputeEnd:
		return opened.endDisputes(body.WorkstationID)
	case *auditlog.Clearance:
		return opened.clearHospital(body.Hospital)
	case *auditlog.Verdict:
		return opened.recordVerdict(body, state.Domain.Round)
	case *auditlog.InvestigationEnd:
		delete(state.investigations, entry.Round)
		for name, hospital := range opened.cases {
			if body.Outcome == auditlog.OutcomeCompleted && !hospital.isCleared && !hospital.isGuilty {
				return fmt.Errorf("the investigation of round %d is completed without hospital %q", entry.Round, name)
			}
		}
	}
	return nil
}

func (opened *investigation) recordAnswer(entry *auditlog.Answer, author *enrollment) error {
	answered := opened.items[entry.WorkstationID]
	if answered == nil || answered.isAnswered || author == nil || author.ID != entry.WorkstationID ||
		author.Hospital != entry.Hospital {
		return fmt.Errorf("workstation %q owes no answer for round %d", entry.Workstation, entry.Round)
	}
	for _, dispute := range entry.Disputes {
		neighbor := opened.items[dispute.NeighborID]
		if neighbor == nil || !neighbor.isAnswered || dispute.Commitment == dispute.NeighborCommitment {
			return fmt.Errorf("the disputed neighbor %d has made no different commitment", dispute.NeighborID)
		}
	}
	maskedSketch, err := parseSketch(entry.MaskedSketch)
	if err != nil {
		return err
	}
	answered.isAnswered = true
	answered.disputes = entry.Disputes
	answered.hospital.remainder = answered.hospital.remainder.Subtract(maskedSketch)
	return nil
}

// recordRefutation recomputes the disputed edge from the evidence, and notes each end that committed to another.
func (opened *investigation) recordRefutation(entry *auditlog.Refutation) error {
	refuter := opened.items[entry.WorkstationID]
	isRefuted := func(dispute auditlog.Dispute) bool { return dispute.NeighborID == entry.NeighborID }
	if refuter == nil || !slices.ContainsFunc(refuter.disputes, isRefuted) {
		return fmt.Errorf("workstation %d has no dispute with %d", entry.WorkstationID, entry.NeighborID)
	}
	commitment, err := opened.recomputeEdge(entry)
	if err != nil {
		return fmt.Errorf("evidence: %w", err)
	}
	if commitment != entry.Commitment {
		return fmt.Errorf("the evidence gives commitment %s, expected %s", commitment, entry.Commitment)
	}
	dispute := refuter.disputes[slices.IndexFunc(refuter.disputes, isRefuted)]
	if dispute.Commitment != commitment {
		refuter.hospital.hasFalseEdge = true
	}
	if dispute.NeighborCommitment != commitment {
		opened.items[entry.NeighborID].hospital.hasFalseEdge = true
	}
	return nil
}

func (opened *investigation) recomputeEdge(entry *auditlog.Refutation) (wire.Digest, error) {
	evidence, err := wire.Decode[answer.Evidence](entry.Evidence)
	if err != nil {
		return wire.Digest{}, err
	}
	dispute := &evidence.Dispute
	subject := &dispute.Subject
	switch {
	case subject.Masks.Domain != opened.domain || subject.Masks.Roster != opened.RosterDigest ||
		subject.Seed != opened.Seed || dispute.Member.Workstation != entry.WorkstationID ||
		dispute.Neighbor.Workstation != entry.NeighborID:
		return wire.Digest{}, fmt.Errorf("it is not of this edge in round %d", entry.Round)
	case subject.ParameterCount < 1 || subject.ParameterCount > model.MaxUpdateLength:
		return wire.Digest{}, fmt.Errorf("it has %d parameters, expected 1 to %d",
			subject.ParameterCount, model.MaxUpdateLength)
	}
	commitment, err := evidence.ComputeCommitment()
	return wire.Digest(commitment), err
}

func (opened *investigation) endDisputes(workstation uint32) error {
	ended := opened.items[workstation]
	isOpen := func(dispute auditlog.Dispute) bool { return !opened.items[dispute.NeighborID].hospital.isGuilty }
	if ended == nil || slices.ContainsFunc(ended.disputes, isOpen) {
		return fmt.Errorf("the disputes of workstation %d are not all with guilty hospitals", workstation)
	}
	ended.disputes = nil
	return nil
}

func (hospital *hospitalCase) countMissing() (unansweredCount, incompleteCount int) {
	for _, credited := range hospital.items {
		if !credited.isAnswered {
			unansweredCount++
		}
		if !credited.isAnswered || len(credited.disputes) > 0 {
			incompleteCount++
		}
	}
	return unansweredCount, incompleteCount
}

func (opened *investigation) findCase(name string) (*hospitalCase, error) {
	hospital := opened.cases[name]
	if hospital == nil || hospital.isGuilty {
		return nil, fmt.Errorf("hospital %q has no credit in round %d, or is guilty already", name, opened.Round)
	}
	return hospital, nil
}

func (opened *investigation) clearHospital(name string) error {
	hospital, err := opened.findCase(name)
	if err != nil {
		return err
	}
	if _, incompleteCount := hospital.countMissing(); incompleteCount > 0 || hospital.remainder != (sketch.Sketch{}) {
		return fmt.Errorf("hospital %q is cleared, but its answers are incomplete or do not add up", name)
	}
	hospital.isCleared = true
	return nil
}

func (opened *investigation) recordVerdict(entry *auditlog.Verdict, currentRound uint64) error {
	hospital, err := opened.findCase(entry.Hospital)
	if err != nil {
		return err
	}
	unansweredCount, incompleteCount := hospital.countMissing()
	hospital.isGuilty = entry.Verdict == auditlog.VerdictGuilty
	isSupported := false
	switch entry.Reason {
	case auditlog.ReasonFalseEdge:
		isSupported = hospital.isGuilty && hospital.hasFalseEdge
	case auditlog.ReasonSketchMismatch:
		isSupported = hospital.isGuilty && unansweredCount == 0 && hospital.remainder != sketch.Sketch{}
	case auditlog.ReasonMissingAnswers:
		isSupported = entry.Verdict == auditlog.VerdictOverdue && !hospital.isOverdue &&
			incompleteCount > 0 && entry.MissingCount == incompleteCount && currentRound >= entry.Round+2
		hospital.isOverdue = true
	}
	if !isSupported {
		return fmt.Errorf("the log does not support the verdict %q (%s) on hospital %q for round %d",
			entry.Verdict, entry.Reason, entry.Hospital, entry.Round)
	}
	return nil
}
