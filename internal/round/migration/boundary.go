package migration

import (
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

const (
	retainedClosedCount = 32
	maxReasonBytes      = 1000
)

// buildNextSnapshot logs the changes that follow the round's result, and returns the state of the next round.
func (round *Round) buildNextSnapshot(block *protocol.FinalizedBlock) snapshot {
	next := round.copySnapshot(block)
	next.Domain.Round++
	next.Model = round.result.ModelDigest
	next.Membership = *round.nextMembers
	next.Departed = nil
	if round.result.Outcome == auditlog.OutcomePublished {
		manifest := &round.members.Manifest
		next.Published = append(next.Published, publishedRound{
			Round:        round.start.Domain.Round,
			Aggregate:    round.result.AggregateDigest,
			Model:        round.result.ModelDigest,
			MaxSizeBytes: max(manifest.GetFileSize(), 4*manifest.CountParameters()),
		})
	}
	next.Governance.IdleRoundCount++
	if len(round.checkIns) > 0 {
		next.Governance.IdleRoundCount = 0
	}
	round.decideProposals(&next)
	round.recordShareKeyTimes(&next)
	round.logChangedRecords(&next.Membership)
	if next.startsEpoch() {
		round.logEpoch(&next)
	}
	next.Published = next.Published[max(0, len(next.Published)-next.Membership.Settings.RetainedRounds):]
	next.Frontier = round.frontier
	return next
}

func (next *snapshot) startsEpoch() bool { return next.Domain.Epoch != next.Certifier.Epoch }

// decideProposals applies the approved proposals in order of ID, up to the first that changes the validators.
func (round *Round) decideProposals(next *snapshot) {
	var undecided []proposal
	for _, open := range round.governance.Open {
		switch {
		case open.Outcome != "":
		case round.unixMillis >= open.ExpiresUnixMillis:
			open.Outcome = auditlog.OutcomeExpired
		case round.isApproved(open) && !next.startsEpoch():
			next.applyProposal(&open)
		default:
			undecided = append(undecided, open)
			continue
		}
		round.closeProposal(next, open)
	}
	hasLeft := func(name string) bool {
		previous := round.members.Hospitals[membership.FindHospital(round.members.Hospitals, name)]
		index := membership.FindHospital(next.Membership.Hospitals, name)
		return index < 0 || next.Membership.Hospitals[index].Key != previous.Key
	}
	next.Governance.Open = nil
	for _, open := range undecided {
		if hasLeft(open.Proposer) {
			open.Outcome = auditlog.OutcomeWithdrawn
			round.closeProposal(next, open)
			continue
		}
		open.Approvers = slices.DeleteFunc(open.Approvers, hasLeft)
		next.Governance.Open = append(next.Governance.Open, open)
	}
}

func (next *snapshot) applyProposal(approved *proposal) {
	members, err := editMembership(&next.Membership, approved.Change.applyTo)
	if err != nil {
		reason := err.Error()
		approved.Outcome = auditlog.OutcomeRejected
		approved.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
		return
	}
	approved.Outcome = auditlog.OutcomeApplied
	next.Membership = *members
	switch approved.Change.Kind {
	case addHospital, removeHospital, replaceKey:
		next.Domain.Epoch++
	case setModel:
		next.Model = approved.Change.Model
	}
}

func (round *Round) closeProposal(next *snapshot, decided proposal) {
	decided.Round = round.start.Domain.Round
	decided.Change.Manifest = nil
	closed := next.Governance.Closed
	next.Governance.Closed = append(closed[max(0, len(closed)-retainedClosedCount+1):], decided)
	round.appendEntry(decisionEntry{
		round.newHeader("decision"), decided.ID, decided.Outcome, decided.Approvers, decided.Reason,
	})
}

func (round *Round) recordShareKeyTimes(next *snapshot) {
	times := map[string]int64{}
	for _, hospital := range next.Membership.Hospitals {
		index := membership.FindHospital(round.members.Hospitals, hospital.Name)
		if index < 0 || round.members.Hospitals[index].ShareKey != hospital.ShareKey {
			times[hospital.Name] = round.unixMillis
		} else if rotatedAt, hasRotated := round.governance.ShareKeyTimes[hospital.Name]; hasRotated {
			times[hospital.Name] = rotatedAt
		}
	}
	next.Governance.ShareKeyTimes = times
}

func (round *Round) logChangedRecords(next *membership.Membership) {
	current := round.members
	newHospitalEntry := func(hospital membership.Hospital) hospitalEntry {
		return hospitalEntry{
			round.newHeader("hospital"), hospital.Name, hospital.Address, hospital.Key, hospital.Quota,
			hospital.IsSuspended, membership.FindHospital(next.Hospitals, hospital.Name) < 0,
		}
	}
	for _, hospital := range current.Hospitals {
		if entry := newHospitalEntry(hospital); entry.IsRemoved {
			round.appendEntry(entry)
		}
	}
	for _, hospital := range next.Hospitals {
		entry := newHospitalEntry(hospital)
		index := membership.FindHospital(current.Hospitals, hospital.Name)
		if index < 0 || newHospitalEntry(current.Hospitals[index]) != entry {
			round.appendEntry(entry)
		}
	}
	for id, workstation := range next.Workstations {
		if id >= len(current.Workstations) || current.Workstations[id] != workstation {
			round.appendEntry(workstationEntry{
				round.newHeader("workstation"), workstation.Name, workstation.Hospital, workstation.Key,
				workstation.MaxSampleCount, workstation.IsRevoked,
			})
		}
	}
	for _, auditor := range slices.Concat(current.Auditors, next.Auditors) {
		isRemoved := !slices.Contains(next.Auditors, auditor)
		if isRemoved || !slices.Contains(current.Auditors, auditor) {
			round.appendEntry(auditorEntry{round.newHeader("auditor"), auditor.Name, auditor.Key, isRemoved})
		}
	}
}

func (round *Round) logEpoch(next *snapshot) {
	entry := epochEntry{header: round.newHeader("epoch"), Epoch: next.Domain.Epoch}
	for _, hospital := range next.Membership.Hospitals {
		entry.Validators = append(entry.Validators, epochValidator{hospital.Name, hospital.Address, hospital.Key})
	}
	round.appendEntry(entry)
	for _, hospital := range round.members.Hospitals {
		hasKey := func(other epochValidator) bool { return other.Key == hospital.Key }
		if !slices.ContainsFunc(entry.Validators, hasKey) {
			next.Departed = append(next.Departed, epochValidator{hospital.Name, hospital.Address, hospital.Key})
		}
	}
}
