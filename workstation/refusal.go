package workstation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// withProofRequest extends run: a validator that refuses is asked for a proof if the state machine says so.
func withProofRequest[T any](run exchange[T]) exchange[T] {
	return func(ctx context.Context, attempt *attempt) (T, error) {
		value, err := run(ctx, attempt)
		refusal := asFinalRefusal(err)
		if attempt.driver.proveRefusal == nil || refusal == nil {
			return value, err
		}
		pool := attempt.client.pool
		var request failover.ProofRequest
		pool.reportEvent(func(now time.Time) { request = attempt.state.RequestProof(now, *refusal) })
		if request == failover.ProofSkipped {
			return value, err
		}
		if request == failover.ProofWithTimeout {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, pool.silenceTimeout)
			defer cancel()
		}
		return value, attempt.settleRefusal(ctx, refusal)
	}
}

// settleRefusal returns the outcome that the validator of attempt proves, or else its refusal.
func (attempt *attempt) settleRefusal(ctx context.Context, refusal *protocol.Refusal) error {
	proven := attempt.driver.proveRefusal(ctx, attempt)
	switch {
	case GetOutcome(proven) == OutcomeUnknown:
		return refusal
	case proven != nil && refusal.Code == protocol.RefusalInvalid:
		// The failure is certified, and only its cause is the validator's statement.
		reason := fmt.Sprintf("hospital %q states: %s", attempt.target.Hospital, refusal.Reason)
		return &OutcomeError{Outcome: OutcomeRefused, Round: attempt.driver.round, Reason: reason}
	}
	return proven
}

// proveNoCredit returns the outcome if the entries of the ended round credit neither its key nor names.
func (attempt *attempt) proveNoCredit(ctx context.Context, round uint64, names []string) error {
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
	if err := attempt.verifyAbsence(ctx, round, names, refusal.Proof, resultResponse); err != nil {
		return err
	}
	return newUncreditedError(result)
}

// verifyAbsence requires that no entry of round from opening to result credits the client's key or names.
func (attempt *attempt) verifyAbsence(
	ctx context.Context, round uint64, names []string, opening *auditlog.Proof, result *protocol.Response,
) error {
	return attempt.client.trust.VerifyAbsence(submission.AbsenceClaim{
		Round: round, Key: attempt.client.key.GetPublicKey(), Names: names, Opening: opening, Result: result,
		FetchEntries: func(start, end int64) ([][]byte, error) {
			response, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetEntries, Start: start, End: end})
			if err != nil {
				return nil, err
			}
			return response.Entries, nil
		},
	})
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
	if !result.IsAborted() {
		return newOutcomeError(OutcomeLate, result.Round, errors.New("the round has ended"))
	}
	return &OutcomeError{Outcome: OutcomeRoundAborted, Round: result.Round, Reason: result.AbortReason}
}
