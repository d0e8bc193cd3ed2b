package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

func (aggregator *Aggregator) releaseShares() {
	if aggregator.State.Result == nil && aggregator.State.RecoveryMessages[aggregator.Self] == nil {
		aggregator.Custodian.ReleaseShares(aggregator.closure, func(recovery *protocol.Recovery) {
			aggregator.submit(protocol.PayloadRecovery, recovery)
		})
	}
}

// updateUnmasking tries to recover the secrets whenever more recovery messages are ordered, then derives the masks.
func (aggregator *Aggregator) updateUnmasking() {
	state, closure := aggregator.State, aggregator.closure
	threshold, messageCount := state.Committee.GetThreshold(), state.CountRecoveryMessages()
	if aggregator.isRecovering || messageCount < threshold || messageCount == aggregator.attemptedMessageCount {
		return
	}
	aggregator.isRecovering, aggregator.attemptedMessageCount = true, messageCount
	messages := append([][]byte(nil), state.RecoveryMessages...)
	aggregator.runWork(func() func() {
		targets := make([]escrow.RecoveryTarget, len(closure.IsCredited))
		for position, checkIn := range closure.Roster.CheckIns {
			targets[position] = escrow.RecoveryTarget{
				Commitments: checkIn.Commitments, IsSelfMaskSeed: closure.IsCredited[position],
			}
		}
		secrets, isComplete := escrow.RecoverSecrets(threshold, targets, messages)
		if !isComplete {
			return func() { aggregator.isRecovering = false }
		}
		return func() {
			aggregator.Statistics.RecoveredAt = aggregator.Host.Now()
			aggregator.deriveMasks(secrets)
		}
	})
}

func (aggregator *Aggregator) deriveMasks(secrets []escrow.Scalar) {
	closure := aggregator.closure
	aggregator.runWork(func() func() {
		terms, err := closure.Roster.Graph.ListUnmaskTermsByMember(closure.IsCredited, secrets)
		if err != nil {
			// A quorum verified every mask public key, so more than f validators are Byzantine. No result is better
			// than a wrong one.
			return func() {
				aggregator.Logger.Error("cannot unmask the round", "round", aggregator.State.Domain.Round, "error", err)
			}
		}
		hospitalTerms := make([][]prg.Term, len(aggregator.State.Committee.Keys))
		for position, member := range closure.Roster.Members {
			hospitalTerms[member.Hospital] = append(hospitalTerms[member.Hospital], terms[position]...)
		}
		masks := prg.NewMaskSet(slices.Concat(terms...))
		seed := closure.ComputeSeed(secrets)
		return func() {
			aggregator.masks = masks
			aggregator.seed = seed
			aggregator.sketches.sketcher = newMaskSketcher(seed, hospitalTerms, len(closure.Roster.Members))
			aggregator.derivedAt = aggregator.Host.Now()
		}
	})
}
