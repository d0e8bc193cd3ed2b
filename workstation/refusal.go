package workstation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// concurrentRefusalCount is the number of refusals from which validators are asked concurrently. One false refusal
// thus causes no second upload, and k of them cause at most k.
const concurrentRefusalCount = 2

// withProofRequest asks the first validator that claims the end of a phase to prove it, which saves asking f others.
// The proof may still be forming, so it gets the time that a faulty validator could also cost by silence.
func withProofRequest[T any](state *failover, run exchange[T]) exchange[T] {
	return func(ctx context.Context, attempt *attempt) (T, error) {
		value, err := run(ctx, attempt)
		refusal := asFinalRefusal(err)
		if state.proveRefusal == nil || refusal == nil {
			return value, err
		}
		if attempt.followsRefusal {
			// No other validator was usable, so only the proof can settle the operation. It may take until the end of
			// the round, and the search for others continues meanwhile.
			attempt.setStallTimeout(state.client.pool.silenceTimeout)
			return value, state.settleRefusal(ctx, attempt, refusal)
		}
		if refusal.Code == protocol.RefusalInvalid || state.isProofRequested.Swap(true) {
			return value, err
		}
		ctx, cancel := context.WithTimeout(ctx, state.client.pool.silenceTimeout)
		defer cancel()
		return value, state.settleRefusal(ctx, attempt, refusal)
	}
}

// settleRefusal returns the outcome that the validator of attempt proves, or else its refusal.
func (state *failover) settleRefusal(ctx context.Context, attempt *attempt, refusal *protocol.Refusal) error {
	proven := state.proveRefusal(ctx, attempt)
	switch {
	case GetOutcome(proven) == OutcomeUnknown:
		return refusal
	case proven != nil && refusal.Code == protocol.RefusalInvalid:
		// The failure is certified, and only its cause is the validator's statement.
		reason := fmt.Sprintf("hospital %q states: %s", attempt.target.Hospital, refusal.Reason)
		return &OutcomeError{Outcome: OutcomeRefused, Round: state.round, Reason: reason}
	}
	return proven
}

// proveNoCredit returns the outcome of a workstation that the entries of the ended round do not credit.
func (attempt *attempt) proveNoCredit(ctx context.Context, round uint64) error {
	client := attempt.client
	resultResponse, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetResult, Round: round})
	if err != nil {
		return err
	}
	result, err := client.verifyResult(resultResponse, round)
	if err != nil {
		return err
	}
	// Only a refusal after the end of the round states where its entries start.
	refusal, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetReceipt, Round: round})
	if asFinalRefusal(err) == nil {
		return errors.Join(errors.New("the validator has not repeated its refusal"), err)
	}
	err = client.trust.VerifyAbsence(submission.AbsenceClaim{
		Round: round, Key: client.key.GetPublicKey(), Hospital: client.hospital,
		Opening: refusal.Proof, Result: resultResponse,
		FetchEntries: func(start, end int64) ([][]byte, error) {
			response, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetEntries, Start: start, End: end})
			if err != nil {
				return nil, err
			}
			return response.Entries, nil
		},
	})
	if err != nil {
		return err
	}
	return newUncreditedError(result)
}

// proveCheckIn settles a check-in by the roster, or by the result if the round has ended.
func (round *Round) proveCheckIn(ctx context.Context, attempt *attempt) error {
	if _, err := round.fetchRoster(ctx, attempt); asFinalRefusal(err) == nil {
		return err
	}
	return round.proveEnd(ctx, attempt)
}

// proveEnd returns the outcome that the round's result implies for a workstation that has countersigned nothing.
func (round *Round) proveEnd(ctx context.Context, attempt *attempt) error {
	result, err := round.client.fetchResult(ctx, attempt, round.GetNumber())
	if err != nil {
		return err
	}
	return newUncreditedError(result)
}

// newUncreditedError returns the outcome of a workstation that the round of result has not credited.
func newUncreditedError(result *Result) error {
	switch {
	case !result.IsAborted():
		return newOutcomeError(OutcomeLate, result.Round, errors.New("the round has ended"))
	}
	return &OutcomeError{Outcome: OutcomeRoundAborted, Round: result.Round, Reason: result.AbortReason}
}

// adjustWorkerCount follows a refusal. It returns 1 to add a worker, -1 to end the caller, or 0. So the number of
// workers doubles with each round trip, and never exceeds that of the refusals that are still needed.
func (state *failover) adjustWorkerCount() (change int) {
	threshold := identity.GetThreshold(len(state.client.trust.GetValidators()))
	state.mutex.Lock()
	defer state.mutex.Unlock()
	switch missingCount := max(1, threshold-len(state.refusals)); {
	case state.workerCount > missingCount:
		change = -1
	case state.workerCount < missingCount && len(state.refusals) >= concurrentRefusalCount:
		change = 1
	}
	state.workerCount += change
	return change
}

// reserveCandidate drops the candidates that other workers have reserved, and reserves the first of the rest until
// release.
func (state *failover) reserveCandidate(candidates []validator) (remaining []validator, release func()) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	remaining = slices.DeleteFunc(candidates, func(candidate validator) bool { return state.reserved[candidate.Key] })
	if len(remaining) == 0 {
		return nil, func() {}
	}
	key := remaining[0].Key
	state.reserved[key] = true
	return remaining, func() {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		delete(state.reserved, key)
	}
}
