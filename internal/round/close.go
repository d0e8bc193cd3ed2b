package round

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Closure is the final outcome of the uploads of a round that may be unmasked. It is immutable.
type Closure struct {
	Roster *Roster
	// IsCredited is parallel to Roster.Members.
	IsCredited []bool
	// Weight and Budget are the sums over the credited members.
	Weight model.Weight
	Budget uint64
}

// ComputeSeed returns the round's seed from the recovered secrets, which are parallel to Roster.Members.
// Check-ins fix the self-mask seeds, and honest ones are secret until the close, so nobody can choose or predict it.
func (closure *Closure) ComputeSeed(secrets []escrow.Scalar) wire.Digest {
	var selfMaskSeeds []byte
	for position, isCredited := range closure.IsCredited {
		if isCredited {
			selfMaskSeeds = append(selfMaskSeeds, secrets[position][:]...)
		}
	}
	roster := closure.Roster
	return roster.Domain.Hash("norm-test-seed", wire.HashBytes(roster.Bytes), closure.IsCredited, selfMaskSeeds)
}

// GetClosure returns nil until the close is finalized, and for an aborted round. No share may be released without it.
func (state *State) GetClosure() *Closure {
	if state.Phase != protocol.PhaseRecovery {
		return nil
	}
	isCredited := state.listCredited()
	return &Closure{
		Roster:     state.Roster,
		IsCredited: isCredited,
		Weight:     state.Roster.sumWeights(isCredited),
		Budget:     state.Roster.sumBudgets(isCredited),
	}
}

func (state *State) listCredited() []bool {
	isCredited := make([]bool, len(state.Roster.Members))
	for position, member := range state.Roster.Members {
		_, isCredited[position] = state.FindCredit(member.Workstation)
	}
	return isCredited
}

func (state *State) closeUploads() {
	if err := state.checkUnmaskingIsSafe(state.Roster, state.listCredited(), "were credited"); err != nil {
		state.hasTooLittleNoise = errors.Is(err, errTooLittleNoise)
		state.abortRound(err)
		return
	}
	isRepeated := state.decideNormLevels()
	if isRepeated {
		state.repeatRound()
		return
	}
	state.enterPhase(protocol.PhaseRecovery)
}

// GetRecoverySizeBytes returns the length of protocol.Recovery.Shares if uploads close now. The roster must be sealed.
func (state *State) GetRecoverySizeBytes() int {
	dropoutCount := len(state.Roster.Members) - state.CountCredits()
	return escrow.ScalarLength * (state.CountCredits() + dropoutCount*state.Roster.MaskLayerCount)
}

func (state *State) recordRecovery(author identity.ValidatorIndex, recovery *protocol.Recovery) {
	if state.RecoveryMessages[author] == nil && len(recovery.Shares) == state.GetRecoverySizeBytes() {
		state.RecoveryMessages[author] = recovery.Shares
	}
}

// countResultVote publishes the round once a quorum has voted for the same result.
func (state *State) countResultVote(author identity.ValidatorIndex, result protocol.Result) {
	if _, hasVoted := state.resultVotes[author]; hasVoted {
		return
	}
	state.resultVotes[author] = result
	matchCount := 0
	for _, vote := range state.resultVotes {
		if vote == result {
			matchCount++
		}
	}
	if matchCount >= state.Committee.GetQuorum() {
		trigger := state.findTrigger(&result)
		state.endRound(auditlog.RoundResult{
			Outcome: auditlog.OutcomePublished, AggregateDigest: result.Aggregate, ModelDigest: result.Model,
			IsModelApplied: result.IsModelApplied, Seed: result.Seed, AggregateNorm: result.AggregateNorm,
			IsInexact:  result.IsInexact,
			NormBudget: state.GetClosure().Budget, NormLimit: auditlog.FormatDecimal(state.GetNormLimit()),
			OptimizerStateDigest: result.OptimizerState,
			Evaluation:           state.evaluateModel(&result), IsInvestigated: trigger != "",
		})
		if trigger != "" {
			state.startInvestigation(trigger)
		}
	}
}

func (state *State) abortRound(reason error) {
	state.endRound(auditlog.RoundResult{
		Outcome: auditlog.OutcomeAborted, AbortReason: canonical.FormatError(reason),
		ModelDigest: state.StudyState.Model,
	})
}

// failRound ends a round that cannot finish. Its credits stand and the model is unchanged.
func (state *State) failRound(reason error) {
	state.endRound(auditlog.RoundResult{
		Outcome: auditlog.OutcomeFailed, AbortReason: canonical.FormatError(reason),
		ModelDigest: state.StudyState.Model,
	})
}

func (state *State) endRound(result auditlog.RoundResult) {
	result.Header = state.newHeader(auditlog.TypeRoundResult)
	result.RoundStudy = state.getRoundStudy()
	result.ContributionCount = state.CountCredits()
	result.SampleCount = state.creditedSampleCount
	state.countAdjustments(&result)
	result.Time = state.GetTime()
	if state.Roster != nil {
		result.DropoutCount = len(state.Roster.Members) - state.CountCredits()
	}
	result.LostRho = state.computeLostRho()
	state.Result = &result
	result.Budget = state.GetBudget()
	state.ResultIndex = state.appendEntry(result)
}
