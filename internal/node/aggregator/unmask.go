package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// prepareShares also runs if the own shares are ordered, because the other validators may wait for the record of the
// closure that it causes.
func (aggregator *Aggregator) prepareShares() {
	if aggregator.hasEnded() {
		return
	}
	aggregator.Custodian.ReleaseShares(aggregator.closure, func(recovery *protocol.Recovery) {
		switch {
		case aggregator.State.RecoveryMessages[aggregator.Self] != nil:
		case slices.ContainsFunc(recovery.Shares, func(value byte) bool { return value != 0 }):
			aggregator.heldRecovery = recovery
			aggregator.releaseShares()
		default:
			aggregator.submit(protocol.PayloadRecovery, recovery) // It holds no share.
		}
	})
}

func (aggregator *Aggregator) releaseShares() {
	if aggregator.heldRecovery == nil {
		return
	}
	if isConfirmed, _ := aggregator.CheckClosure(); isConfirmed {
		recovery := aggregator.heldRecovery
		aggregator.heldRecovery = nil
		aggregator.submit(protocol.PayloadRecovery, recovery)
	}
}

// HandlePendingRecovery keeps the shares of a recovery message that may never be ordered. A secret is verified against
// its commitment, so all sets of valid shares give the same one, and unmasking can overlap their ordering.
func (aggregator *Aggregator) HandlePendingRecovery(payload *protocol.Payload) {
	state := aggregator.State
	if payload.Round != state.Domain.Round || state.Roster == nil ||
		int(payload.Author) >= len(aggregator.pendingShares) || aggregator.pendingShares[payload.Author] != nil {
		return
	}
	recovery, err := wire.Decode[protocol.Recovery](payload.Body)
	if err == nil && len(recovery.Shares) == state.GetRecoverySizeBytes() {
		aggregator.pendingShares[payload.Author] = recovery.Shares
		aggregator.hasNewShares = true
		aggregator.RequestUpdate(0)
	}
}

// listShares returns, by validator index, the ordered recovery message or else the pending one, and how many there are.
func (aggregator *Aggregator) listShares() (messages [][]byte, messageCount int) {
	messages = slices.Clone(aggregator.pendingShares)
	for index, ordered := range aggregator.State.RecoveryMessages {
		if ordered != nil {
			messages[index] = ordered
		}
		if messages[index] != nil {
			messageCount++
		}
	}
	return messages, messageCount
}

// updateUnmasking tries to recover the secrets whenever more recovery messages are known, then derives the masks.
func (aggregator *Aggregator) updateUnmasking() {
	closure := aggregator.closure
	threshold := aggregator.State.Committee.GetThreshold()
	orderedCount := aggregator.State.CountRecoveryMessages()
	if aggregator.isRecovering || !aggregator.hasNewShares && orderedCount == aggregator.attemptedMessageCount {
		return
	}
	messages, messageCount := aggregator.listShares()
	if messageCount < threshold {
		return
	}
	aggregator.isRecovering = true
	aggregator.hasNewShares = false
	aggregator.attemptedMessageCount = orderedCount
	aggregator.runWork(func() func() {
		var targets []escrow.RecoveryTarget
		for _, reference := range closure.Roster.Graph.ListPublishedSecrets(closure.IsCredited) {
			commitments := closure.Roster.CheckIns[reference.Position].Commitments
			targets = append(targets, escrow.RecoveryTarget{Commitments: commitments, Secret: reference.Secret})
		}
		secrets, isComplete := escrow.RecoverSecrets(threshold, targets, messages)
		if !isComplete {
			return func() { aggregator.isRecovering = false }
		}
		return func() {
			aggregator.Statistics.RecoveredAt = aggregator.GetWallTime()
			aggregator.deriveMasks(secrets)
		}
	})
}

func (aggregator *Aggregator) deriveMasks(secrets []escrow.Scalar) {
	closure := aggregator.closure
	aggregator.runWork(func() func() {
		terms, err := closure.Roster.Graph.ListUnmaskingTerms(closure.IsCredited, secrets)
		if err != nil {
			// A quorum verified every mask public key, so more than f validators are Byzantine. No result is better
			// than a wrong one.
			return func() {
				aggregator.Logger.Error("cannot unmask the round", "round", closure.Roster.Domain.Round, "error", err)
			}
		}
		masks, seed := prg.NewMaskSet(terms), closure.ComputeSeed(secrets)
		return func() {
			aggregator.masks = newMaskExpander(masks, aggregator.State.Layout)
			aggregator.seed = seed
		}
	})
}
