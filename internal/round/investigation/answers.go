package investigation

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// RecordSummary applies a certified summary. It ignores what the ledger does not need, such as a second answer.
func (tracker *Tracker) RecordSummary(summary *protocol.AnswerSummary) {
	investigation := tracker.FindAnswerable(summary.Round)
	if investigation == nil {
		return
	}
	tracker.exclusions = nil
	for index := range summary.Answers {
		tracker.recordAnswer(investigation, &summary.Answers[index])
	}
	if summary.Edge != nil {
		tracker.judgeEdge(investigation, summary.Edge)
	}
	tracker.closeCases(investigation)
}

// recordAnswer records verified whatever its neighbors have stated, so they cannot keep it off the ledger.
func (tracker *Tracker) recordAnswer(investigation *Investigation, verified *protocol.VerifiedAnswer) {
	hospital := &investigation.Cases[verified.Hospital]
	item := hospital.FindItem(verified.Workstation)
	if item == nil || item.IsAnswered() {
		return
	}
	item.Disputes = investigation.compareEdges(item, verified)
	item.EarlierEdges = nil
	investigation.AnswerCount++
	hospital.Remainder = new(hospital.Remainder.Subtract(verified.MaskedSketch))
	entry := auditlog.Answer{
		Header:      investigation.newHeader(auditlog.TypeAnswer),
		Workstation: tracker.members.Workstations[item.Workstation].Name, WorkstationID: item.Workstation,
		Hospital: hospital.Hospital, MaskedSketch: field.AsBytes(verified.MaskedSketch[:]),
	}
	for _, dispute := range item.Disputes {
		entry.Disputes = append(entry.Disputes, auditlog.Dispute{
			NeighborID: dispute.Earlier.Neighbor, Commitment: wire.Digest(dispute.Commitment),
			NeighborCommitment: wire.Digest(dispute.Earlier.Commitment),
		})
	}
	item.EntryIndex = tracker.appendEntry(entry)
}

// compareEdges returns the disputes of verified, and leaves its commitments with the neighbors that have not answered.
func (investigation *Investigation) compareEdges(item *Item, verified *protocol.VerifiedAnswer) (disputes []Dispute) {
	earlierEdges := map[uint32]protocol.Edge{}
	for edge := range item.EarlierEdges.IterateEdges() {
		earlierEdges[edge.Neighbor] = edge
	}
	// One refutation convicts one of the two hospitals, so a second dispute between them would be void.
	isDisputed := make([]bool, len(investigation.Cases))
	for edge := range verified.Edges.IterateEdges() {
		other := &investigation.Cases[edge.Hospital]
		if neighbor := other.FindItem(edge.Neighbor); neighbor != nil && !neighbor.IsAnswered() {
			neighbor.EarlierEdges = neighbor.EarlierEdges.AppendEdge(protocol.Edge{
				Neighbor: verified.Workstation, Hospital: verified.Hospital, Commitment: edge.Commitment,
			})
		}
		earlier, hasAnswered := earlierEdges[edge.Neighbor]
		isDifferent := hasAnswered && earlier.Commitment != edge.Commitment
		if isDifferent && other.Status != StatusGuilty && !isDisputed[edge.Hospital] {
			isDisputed[edge.Hospital] = true
			disputes = append(disputes, Dispute{Earlier: earlier, Commitment: edge.Commitment})
		}
	}
	return disputes
}

// judgeEdge convicts each end of an open dispute whose commitment differs from the correct one.
func (tracker *Tracker) judgeEdge(investigation *Investigation, edge *protocol.RecomputedEdge) {
	member, neighbor := edge.Evidence.Dispute.Member, edge.Evidence.Dispute.Neighbor
	demand := tracker.GetDemand(investigation.Round, member.Workstation)
	if !demand.NeedsRefutation || demand.Neighbor != neighbor.Workstation {
		return
	}
	dispute := investigation.Cases[member.Hospital].FindItem(member.Workstation).Disputes[demand.DisputeIndex]
	tracker.appendEntry(auditlog.Refutation{
		Header:        investigation.newHeader(auditlog.TypeRefutation),
		WorkstationID: member.Workstation, NeighborID: neighbor.Workstation,
		Commitment: wire.Digest(edge.Commitment), Evidence: wire.Encode(edge.Evidence),
	})
	if dispute.Earlier.Commitment != edge.Commitment {
		tracker.convictHospital(investigation, &investigation.Cases[neighbor.Hospital], auditlog.ReasonFalseEdge)
	}
	if dispute.Commitment != edge.Commitment {
		tracker.convictHospital(investigation, &investigation.Cases[member.Hospital], auditlog.ReasonFalseEdge)
	}
}

// closeCases convicts the hospitals whose answers do not add up, ends the void disputes, and clears hospitals.
func (tracker *Tracker) closeCases(investigation *Investigation) {
	for index := range investigation.Cases {
		hospital := &investigation.Cases[index]
		unansweredCount, _ := hospital.CountMissing()
		if hospital.IsOpen() && unansweredCount == 0 && *hospital.Remainder != (sketch.Sketch{}) {
			tracker.convictHospital(investigation, hospital, auditlog.ReasonSketchMismatch)
		}
	}
	for index := range investigation.Cases {
		hospital := &investigation.Cases[index]
		tracker.endVoidDisputes(investigation, hospital)
		if _, incompleteCount := hospital.CountMissing(); hospital.IsOpen() && incompleteCount == 0 {
			tracker.clearHospital(investigation, hospital)
		}
	}
}

func (tracker *Tracker) endVoidDisputes(investigation *Investigation, hospital *Case) {
	for index := range hospital.Items {
		item := &hospital.Items[index]
		if len(item.Disputes) > 0 && investigation.FindOpenDispute(item) < 0 {
			item.Disputes = nil
			item.EntryIndex = tracker.appendEntry(auditlog.DisputeEnd{
				Header: investigation.newHeader(auditlog.TypeDisputeEnd), WorkstationID: item.Workstation,
			})
		}
	}
}

func (tracker *Tracker) convictHospital(investigation *Investigation, hospital *Case, reason string) {
	investigation.HasPenalty = investigation.HasPenalty || tracker.isNewPenalty(investigation, hospital)
	entry := auditlog.Verdict{
		Header:   investigation.newHeader(auditlog.TypeVerdict),
		Hospital: hospital.Hospital, Verdict: auditlog.VerdictGuilty, Reason: reason,
	}
	*hospital = Case{Hospital: hospital.Hospital, Status: StatusGuilty, EntryIndex: tracker.appendEntry(entry)}
	tracker.convicted = append(tracker.convicted, hospital.Hospital)
}

// ListConvicted returns the hospitals that were found guilty in this round, and must be suspended at its end.
func (tracker *Tracker) ListConvicted() []string { return tracker.convicted }
