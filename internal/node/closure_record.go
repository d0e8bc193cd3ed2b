package node

import (
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// A validator that has missed a lost close cannot tell a second one from the first. It therefore releases its shares
// only once q validators have stated a record of the same closure, q-f of them without a loss of data. Those include
// one of the q that stated the first (journal/bug-survivors-release-the-other-secret.md).

// closureDecision is the result of approveRelease for one round.
type closureDecision struct {
	round uint64
	// record is nil until it is synced, and stays nil if isConflicting.
	record *peers.ClosureRecord
	// isConflicting is set if the validator has recorded another closure of round.
	isConflicting bool
}

// approveRelease implements custody.Config.ApproveRelease, and saves the record outside the event loop.
func (guard *releaseGuard) approveRelease(closure *round.Closure) (isApproved bool) {
	number := closure.Roster.Domain.Round
	digest := wire.HashBytes(wire.Encode([]any{wire.HashBytes(closure.Roster.Bytes), closure.IsCredited}))
	decision := &closureDecision{round: number}
	guard.decision = decision
	record := &peers.ClosureRecord{Digest: digest, IsAfterLoss: number == guard.rejoinedRound}
	switch {
	case guard.ReleaseStore == nil:
		decision.record = record
		return true
	case number == guard.lastRound && guard.lastClosure == unknownClosure:
		record.IsAfterLoss = true
		decision.record = record
		return false // The validator has deleted its shares, and logged why.
	case number < guard.lastRound || number == guard.lastRound && digest != guard.lastClosure:
		guard.Logger.Warn("releasing no shares, because the ledger has lost an earlier closure of this round",
			"round", number)
		decision.isConflicting = true
		return false
	}
	guard.lastRound = number
	guard.lastClosure = digest
	guard.Host.Go(func() func() {
		guard.mutex.Lock()
		defer guard.mutex.Unlock()
		if number > guard.savedRound {
			guard.saveReleaseLocked(number, digest)
		}
		return func() {
			decision.record = record
			guard.requestUpdate(0)
		}
	})
	return true
}

// getDecision returns that of the current round, which is zero until its close.
func (guard *releaseGuard) getDecision() closureDecision {
	if guard.decision == nil || guard.decision.round != guard.state.Domain.Round {
		return closureDecision{}
	}
	return *guard.decision
}

// checkClosure reports whether the shares of the current round may be released, and otherwise whether a loss of data
// prevents that.
func (guard *releaseGuard) checkClosure() (isConfirmed, isDisputed bool) {
	decision := guard.getDecision()
	if decision.record == nil {
		return false, decision.isConflicting
	}
	committee := guard.state.Committee
	recordCount, afterLossCount := guard.peers.CountClosureRecords(committee, decision.record)
	if recordCount < committee.GetQuorum() {
		return false, false
	}
	isConfirmed = recordCount-afterLossCount > committee.GetQuorum()-committee.GetThreshold()
	return isConfirmed, !isConfirmed
}
