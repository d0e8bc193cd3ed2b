package migration

import (
	"cmp"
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
	for _, name := range round.convicted {
		if index := membership.FindHospital(round.members.Hospitals, name); index >= 0 {
			next.Membership.Hospitals = round.copyHospitals(&next.Membership)
			next.Membership.Hospitals[index].IsSuspended = true
		}
	}
	if round.result.Outcome == auditlog.OutcomePublished {
		next.Published = append(next.Published, publishedRound{
			Round:        round.start.Domain.Round,
			Aggregate:    round.result.AggregateDigest,
			Model:        round.result.ModelDigest,
			MaxSizeBytes: max(round.members.Manifest.GetFileSize(), 4*round.getUpdateLength()),
		})
	}
	next.Governance.IdleRoundCount++
	if len(round.checkIns) > 0 {
		next.Governance.IdleRoundCount = 0
	}
	round.decideProposals(&next)
	round.recordShareKeyTimes(&next)
	round.logChangedRecords(&next.Membership)
	round.finishInvestigations()
	next.Investigations = round.investigations
	if next.startsEpoch() {
		round.logEpoch(&next)
	}
	next.Published = next.Published[max(0, len(next.Published)-next.Membership.Settings.RetainedRounds):]
	if !round.isVersion1() {
		round.carryModel(&next)
	}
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
			round.applyProposal(next, &open)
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

func (round *Round) applyProposal(next *snapshot, approved *proposal) {
	members, err := round.applyChange(&next.Membership, &approved.Change)
	if err != nil {
		reason := round.formatReason(err)
		approved.Outcome = auditlog.OutcomeRejected
		approved.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
		return
	}
	approved.Outcome = auditlog.OutcomeApplied
	next.Membership = *members
	switch approved.Change.Kind {
	case addHospital, removeHospital, replaceKey:
		next.Domain.Epoch++
	case setModel, rollBack:
		next.Model = approved.Change.Model
		round.replacement = new(approved.Change)
	case cancelInvestigation:
		round.canceledRounds = append(round.canceledRounds, approved.Change.Round)
	}
}

func (round *Round) closeProposal(next *snapshot, decided proposal) {
	decided.Round = round.start.Domain.Round
	decided.Change.Manifest = nil
	closed := next.Governance.Closed
	next.Governance.Closed = append(closed[max(0, len(closed)-retainedClosedCount+1):], decided)
	round.appendEntry(auditlog.Decision{
		Header:   round.newHeader(auditlog.TypeDecision),
		Proposal: decided.ID, Outcome: decided.Outcome, Approvers: decided.Approvers, Reason: decided.Reason,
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
	newHospitalEntry := func(hospital membership.Hospital) auditlog.Hospital {
		return auditlog.Hospital{
			Header: round.newHeader(auditlog.TypeHospital), Hospital: hospital.Name, Address: hospital.Address,
			Key: hospital.Key, Quota: hospital.Quota, SampleQuota: hospital.SampleQuota,
			IsSuspended: hospital.IsSuspended, IsRemoved: membership.FindHospital(next.Hospitals, hospital.Name) < 0,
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
	for _, hospital := range current.Hospitals {
		var standby membership.Standby
		if index := membership.FindHospital(next.Hospitals, hospital.Name); index >= 0 {
			standby = next.Hospitals[index].Standby
		}
		if logged := cmp.Or(standby, hospital.Standby); standby != hospital.Standby {
			round.appendEntry(auditlog.Standby{
				Header: round.newHeader(auditlog.TypeStandby), Hospital: hospital.Name, Key: logged.Key,
				Address: logged.Address, LocalAddress: logged.LocalAddress, IsRevoked: !standby.IsEnrolled(),
			})
		}
	}
	for id, workstation := range next.Workstations {
		if id >= len(current.Workstations) || current.Workstations[id] != workstation {
			round.appendEntry(auditlog.Workstation{
				Header:      round.newHeader(auditlog.TypeWorkstation),
				Workstation: workstation.Name, Hospital: workstation.Hospital, Key: workstation.Key,
				MaxSampleCount: workstation.MaxSampleCount, IsRevoked: workstation.IsRevoked,
			})
		}
	}
	for _, auditor := range slices.Concat(current.Auditors, next.Auditors) {
		isRemoved := !slices.Contains(next.Auditors, auditor)
		if isRemoved || !slices.Contains(current.Auditors, auditor) {
			round.appendEntry(auditlog.Auditor{
				Header:  round.newHeader(auditlog.TypeAuditor),
				Auditor: auditor.Name, Key: auditor.Key, IsRemoved: isRemoved,
			})
		}
	}
}

func (round *Round) logEpoch(next *snapshot) {
	entry := auditlog.Epoch{Header: round.newHeader(auditlog.TypeEpoch), Epoch: next.Domain.Epoch}
	for _, hospital := range next.Membership.Hospitals {
		entry.Validators = append(entry.Validators, newEpochValidator(hospital))
	}
	round.appendEntry(entry)
	for _, hospital := range round.members.Hospitals {
		hasKey := func(other auditlog.EpochValidator) bool { return other.Key == hospital.Key }
		if !slices.ContainsFunc(entry.Validators, hasKey) {
			next.Departed = append(next.Departed, newEpochValidator(hospital))
		}
	}
}

func newEpochValidator(hospital membership.Hospital) auditlog.EpochValidator {
	return auditlog.EpochValidator{Hospital: hospital.Name, Address: hospital.Address, Key: hospital.Key}
}
