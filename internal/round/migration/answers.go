package migration

import (
	"encoding/binary"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

const fieldModulus = 1<<31 - 1

// edge is a commitment to the edge between a workstation and Neighbor of Hospital. A list of edges is little-endian.
type edge struct {
	Neighbor   uint32
	Hospital   uint16
	Commitment wire.Digest
}

// dispute is a neighbor's commitment to an edge, and the different one of the later answer.
type dispute struct {
	_          struct{} `cbor:",toarray"`
	Earlier    edge
	Commitment wire.Digest
}

func decodeEdges(data []byte) []edge {
	edges := make([]edge, len(data)/binary.Size(edge{}))
	_, _ = binary.Decode(data, binary.LittleEndian, edges) // It fails only if data is too short.
	return edges
}

// findElement returns the first of elements that isMatch accepts, or nil.
func findElement[T any](elements []*T, isMatch func(*T) bool) *T {
	if index := slices.IndexFunc(elements, isMatch); index >= 0 {
		return elements[index]
	}
	return nil
}

func (round *Round) findAnswerable(number uint64) *investigation {
	return findElement(round.investigations.Open, func(open *investigation) bool {
		return open.Round == number && open.Scope != nil
	})
}

func (hospital *hospitalCase) findItem(workstation uint32) *item {
	return findElement(hospital.Items, func(owed *item) bool { return owed.Workstation == workstation })
}

// findOpenDispute returns the index of the first dispute of owed with a hospital that is not guilty, or -1.
func (open *investigation) findOpenDispute(owed *item) int {
	return slices.IndexFunc(owed.Disputes, func(disputed dispute) bool {
		return open.Cases[disputed.Earlier.Hospital].Status != statusGuilty
	})
}

func (round *Round) recordSummary(summary *answerSummary) {
	open := round.findAnswerable(summary.Round)
	if open == nil {
		return
	}
	for index := range summary.Answers {
		round.recordAnswer(open, &summary.Answers[index])
	}
	if summary.Edge != nil {
		round.recordRefutation(open, summary.Edge)
	}
	for _, hospital := range open.Cases {
		isAnswered := !slices.ContainsFunc(hospital.Items, func(owed *item) bool { return owed.EntryIndex == 0 })
		if hospital.isOpen() && isAnswered && *hospital.Remainder != (sketch{}) {
			round.convictHospital(open, hospital, auditlog.ReasonSketchMismatch)
		}
	}
	for _, hospital := range open.Cases {
		for _, owed := range hospital.Items {
			if len(owed.Disputes) > 0 && open.findOpenDispute(owed) < 0 {
				owed.Disputes = nil
				owed.EntryIndex = round.appendEntry(auditlog.DisputeEnd{
					Header: open.newHeader(auditlog.TypeDisputeEnd), WorkstationID: owed.Workstation,
				})
			}
		}
		if hospital.isOpen() && len(hospital.listIncompleteItems()) == 0 {
			round.clearHospital(open, hospital)
		}
	}
}

func (round *Round) recordAnswer(open *investigation, verified *verifiedAnswer) {
	hospital := open.Cases[verified.Hospital]
	owed := hospital.findItem(verified.Workstation)
	if owed == nil || owed.EntryIndex != 0 {
		return
	}
	open.compareEdges(owed, verified)
	open.AnswerCount++
	for offset := 0; offset < len(sketch{}); offset += 4 {
		element := hospital.Remainder[offset:]
		negated := fieldModulus - binary.LittleEndian.Uint32(verified.MaskedSketch[offset:])
		binary.LittleEndian.PutUint32(element, (binary.LittleEndian.Uint32(element)+negated)%fieldModulus)
	}
	entry := auditlog.Answer{
		Header:      open.newHeader(auditlog.TypeAnswer),
		Workstation: round.members.Workstations[owed.Workstation].Name, WorkstationID: owed.Workstation,
		Hospital: hospital.Hospital, MaskedSketch: verified.MaskedSketch[:],
	}
	for _, disputed := range owed.Disputes {
		entry.Disputes = append(entry.Disputes, auditlog.Dispute{
			NeighborID: disputed.Earlier.Neighbor, Commitment: disputed.Commitment,
			NeighborCommitment: disputed.Earlier.Commitment,
		})
	}
	owed.EntryIndex = round.appendEntry(entry)
}

// compareEdges gives owed at most one dispute with each hospital, and leaves the commitments of verified with the
// neighbors that have not answered.
func (open *investigation) compareEdges(owed *item, verified *verifiedAnswer) {
	earlierEdges := map[uint32]edge{}
	for _, earlier := range decodeEdges(owed.EarlierEdges) {
		earlierEdges[earlier.Neighbor] = earlier
	}
	owed.EarlierEdges = nil
	isDisputed := map[uint16]bool{}
	for _, stated := range decodeEdges(verified.Edges) {
		other := open.Cases[stated.Hospital]
		if neighbor := other.findItem(stated.Neighbor); neighbor != nil && neighbor.EntryIndex == 0 {
			reversed := edge{verified.Workstation, verified.Hospital, stated.Commitment}
			neighbor.EarlierEdges, _ = binary.Append(neighbor.EarlierEdges, binary.LittleEndian, reversed)
		}
		earlier, hasAnswered := earlierEdges[stated.Neighbor]
		isDifferent := hasAnswered && earlier.Commitment != stated.Commitment
		if isDifferent && other.Status != statusGuilty && !isDisputed[stated.Hospital] {
			isDisputed[stated.Hospital] = true
			owed.Disputes = append(owed.Disputes, dispute{Earlier: earlier, Commitment: stated.Commitment})
		}
	}
}

// recordRefutation convicts each end of an open dispute whose commitment differs from the recomputed one.
func (round *Round) recordRefutation(open *investigation, recomputed *recomputedEdge) {
	member := recomputed.Evidence.Dispute.Member
	neighbor := recomputed.Evidence.Dispute.Neighbor
	owed := open.Cases[member.Hospital].findItem(member.Workstation)
	if owed == nil {
		return
	}
	index := open.findOpenDispute(owed)
	if index < 0 || owed.Disputes[index].Earlier.Neighbor != neighbor.Workstation {
		return
	}
	round.appendEntry(auditlog.Refutation{
		Header:        open.newHeader(auditlog.TypeRefutation),
		WorkstationID: member.Workstation, NeighborID: neighbor.Workstation,
		Commitment: recomputed.Commitment, Evidence: wire.Encode(recomputed.Evidence),
	})
	if owed.Disputes[index].Earlier.Commitment != recomputed.Commitment {
		round.convictHospital(open, open.Cases[neighbor.Hospital], auditlog.ReasonFalseEdge)
	}
	if owed.Disputes[index].Commitment != recomputed.Commitment {
		round.convictHospital(open, open.Cases[member.Hospital], auditlog.ReasonFalseEdge)
	}
}

func (round *Round) convictHospital(open *investigation, hospital *hospitalCase, reason string) {
	name := hospital.Hospital
	index := membership.FindHospital(round.members.Hospitals, name)
	isFirstPenalty := index >= 0 && !round.members.Hospitals[index].IsSuspended &&
		!slices.Contains(round.convicted, name) && len(round.listStrikes(name)) == 0
	open.HasPenalty = open.HasPenalty || hospital.Status != statusCleared || open.isPending() || isFirstPenalty
	entry := auditlog.Verdict{
		Header: open.newHeader(auditlog.TypeVerdict), Hospital: name, Verdict: auditlog.VerdictGuilty, Reason: reason,
	}
	*hospital = hospitalCase{Hospital: name, Status: statusGuilty, EntryIndex: round.appendEntry(entry)}
	round.convicted = append(round.convicted, name)
}

// clearHospital keeps a strike that is the only penalty for a skipped round.
func (round *Round) clearHospital(open *investigation, hospital *hospitalCase) {
	hadStrike := hospital.hasStrike()
	*hospital = hospitalCase{Hospital: hospital.Hospital}
	isOnlyStrike := hadStrike && !slices.ContainsFunc(open.Cases, (*hospitalCase).hasStrike)
	if isOnlyStrike && open.Trigger == auditlog.TriggerSkipped && !open.HasPenalty {
		hospital.Status = statusLate
	}
	hospital.EntryIndex = round.appendEntry(auditlog.Clearance{
		Header: open.newHeader(auditlog.TypeClearance), Hospital: hospital.Hospital, KeepsStrike: hospital.hasStrike(),
	})
}

// countAnswerNotice makes each pending hospital overdue at a quorum of notices within one round.
func (round *Round) countAnswerNotice(author int, number uint64) {
	open := round.findAnswerable(number)
	if open == nil || !open.isPending() || slices.Contains(open.noticeAuthors, author) {
		return
	}
	open.noticeAuthors = append(open.noticeAuthors, author)
	if len(open.noticeAuthors) < round.committee.GetQuorum() {
		return
	}
	open.DeadlineRound = round.start.Domain.Round
	for _, hospital := range open.Cases {
		if !hospital.isPending() {
			continue
		}
		hospital.Status = statusOverdue
		incomplete := hospital.listIncompleteItems()
		for _, owed := range incomplete {
			owed.OverdueKey = &round.members.Workstations[owed.Workstation].Key
		}
		round.appendEntry(auditlog.Verdict{
			Header:   open.newHeader(auditlog.TypeVerdict),
			Hospital: hospital.Hospital, Verdict: auditlog.VerdictOverdue, Reason: auditlog.ReasonMissingAnswers,
			MissingCount: len(incomplete), StrikeCount: len(round.listStrikes(hospital.Hospital)),
		})
	}
}
