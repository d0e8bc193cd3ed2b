package migration

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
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
	boundary := governance.Boundary{
		Round: round.start.Domain.Round, State: round.governance, Current: round.members, Next: &next.Membership,
		UnixMillis: round.unixMillis, IsIdle: len(round.checkIns) == 0, ApplyChange: round.applyApprovedChange,
		AllowsSeveralReplacements: true,
	}
	transition := boundary.ComputeTransition()
	next.Membership = *transition.Membership
	next.Governance = transition.State
	if transition.Replacements[0] != nil {
		next.Model = transition.Replacements[0].Model
	}
	for _, entry := range transition.Entries {
		round.appendEntry(entry)
	}
	round.finishInvestigations()
	next.Investigations = round.investigations
	if transition.StartsEpoch {
		next.Domain.Epoch++
		next.Departed = transition.Departed
		round.appendEntry(auditlog.Epoch{
			Header: round.newHeader(auditlog.TypeEpoch), Epoch: next.Domain.Epoch,
			Validators: auditlog.ListEpochValidators(next.Membership.Hospitals),
		})
	}
	next.Published = next.Published[max(0, len(next.Published)-next.Membership.Settings.RetainedRounds):]
	if !round.isVersion1() {
		round.carryModel(&next, transition.Replacements[0])
	}
	next.Frontier = round.frontier
	return next
}

func (round *Round) applyApprovedChange(
	members *membership.Membership, change *governance.Change,
) (changed *membership.Membership, reason string) {
	changed, err := round.applyChange(members, *change)
	if err != nil {
		return nil, round.formatReason(err)
	}
	if change.Kind == cancelInvestigation {
		round.canceledRounds = append(round.canceledRounds, change.Round)
	}
	return changed, ""
}
