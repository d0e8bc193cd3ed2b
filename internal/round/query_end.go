package round

import (
	"fmt"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

const (
	reasonOfAbortedQuery = "its round aborted after the roster, and a workstation that has uploaded has no budget " +
		"for another"
	reasonOfLostQuery = "its workstations have spent their budget on a round that the ledger has lost"
)

// mayEndQuery reports whether study is a query that the upgrade, or the release of another, may have left no answer.
func (state *State) mayEndQuery(next *Snapshot, study *membership.Study) bool {
	return study.GetQuery() != nil && !study.IsEnded && !next.IsBeforeProtocol6() &&
		(state.Snapshot.IsBeforeProtocol6() || state.Study.GetQuery() != nil && mayHaveReleased(state.Result))
}

// findEndReason returns Study.EndReason for the study of view after the ended round, or "" if it goes on.
func (state *State) findEndReason(next *Snapshot, view StudyView) string {
	members := view.Membership
	hasTimedOut := view.JoinDue == DueTime{}
	switch err := members.Settings.CheckQueryNoise(); {
	case members.GetQuery() == nil || members.IsEnded || members.HasReleased || next.IsBeforeProtocol6():
		return ""
	case err != nil:
		return err.Error()
	case !members.Settings.IsDifferential():
		return findExactQueryObstacle(members, hasTimedOut)
	case view.SpentRho > 0:
		return reasonOfLostQuery
	case view.AbortedRho > 0 && len(view.PrepaidRhos) > 0:
		return reasonOfAbortedQuery
	}
	return findNoisyQueryObstacle(members, hasTimedOut)
}

// findExactQueryObstacle counts on the return of a participant that has joined and left, unless hasTimedOut.
func findExactQueryObstacle(members *membership.Membership, hasTimedOut bool) string {
	for _, name := range members.Terms.Participants {
		index := membership.FindHospital(members.Hospitals, name)
		if index < 0 {
			return fmt.Sprintf("hospital %q has left the consortium, and an exact query needs each participant", name)
		}
		consent, isFound := members.FindConsent(&members.Hospitals[index])
		if isFound && consent.HasLeft && (consent.History.IsDeclined || hasTimedOut) {
			return fmt.Sprintf("hospital %q has declined or left, and an exact query needs each participant", name)
		}
	}
	if other := governance.FindReleasedOverlap(members); other != nil {
		return fmt.Sprintf("the exact query %q has released another cohort with a common hospital", other.GetName())
	}
	return ""
}

// findNoisyQueryObstacle counts on the participants that have neither joined nor declined, unless hasTimedOut.
func findNoisyQueryObstacle(members *membership.Membership, hasTimedOut bool) string {
	var joinedCount, undecidedCount int
	for _, hospital := range members.ListParticipants() {
		switch consent, isFound := members.FindConsent(&hospital); {
		case isFound && !consent.HasLeft:
			joinedCount++
		case !hasTimedOut && (!isFound || !consent.History.IsDeclined):
			undecidedCount++
		}
	}
	collusionLimit := members.GetCollusionLimit()
	if count, minCount := joinedCount+undecidedCount, collusionLimit+membership.MinSurvivorCount; count < minCount {
		return fmt.Sprintf("only %d of its %d hospitals remain, expected at least %d with collusion_limit=%d",
			count, len(members.Terms.Participants), minCount, collusionLimit)
	}
	if hasTimedOut && !members.IsTrainingPaused() && !membership.NewDirectory(members).HasEnoughWorkstations() {
		return fmt.Sprintf("the %d hospitals that have joined have too few workstations for collusion_limit=%d",
			joinedCount, collusionLimit)
	}
	return ""
}
