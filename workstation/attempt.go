package workstation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// maxReasonLength bounds the text of a validator that reaches errors and logs.
const maxReasonLength = 500

var errWithdrawn = errors.New("a gateway of the own hospital has returned")

// attempt is one exchange with one validator, on one connection.
type attempt struct {
	client *Client
	target validator
	// connection is an idle one at first, or nil.
	connection connection
	// maxBodyBytes bounds the body of a response.
	maxBodyBytes int
	// callFailure is set once connection is unusable.
	callFailure error
	// driver and state are nil for a single call outside an operation. The pool's mutex guards state.
	driver *operationDriver
	state  *failover.Attempt
	// wasLate is set by a late heartbeat, under the same mutex.
	wasLate bool
}

// exchange talks to one validator. Its error is an *OutcomeError if final, a *protocol.Refusal if that is the
// validator's answer, and anything else if the validator failed.
type exchange[T any] func(context.Context, *attempt) (T, error)

// newAttempt needs the pool's mutex.
func (driver *operationDriver) newAttempt(state *failover.Attempt) *attempt {
	return &attempt{
		client: driver.client, driver: driver, state: state, target: state.Gateway,
		connection: driver.client.pool.takeIdleConnection(state.Gateway),
	}
}

// dialSingleAttempt returns an attempt outside any operation, whose connection the caller must close.
func (client *Client) dialSingleAttempt(ctx context.Context, target validator) (single *attempt, err error) {
	single = &attempt{client: client, target: target}
	if !single.isAtOwnGateway() {
		err = client.confirmEpoch(ctx)
	}
	if err == nil {
		single.connection, err = client.pool.dial(ctx, target)
	}
	return single, err
}

// runAttempt connects if necessary and runs one exchange. The caller must pass its error to reportEnd.
func runAttempt[T any](ctx context.Context, attempt *attempt, run exchange[T]) (value T, err error) {
	client := attempt.client
	if !attempt.isAtOwnGateway() {
		err = client.confirmEpoch(ctx)
		if err != nil {
			return value, err
		}
	}
	ctx = transport.WithLateHeartbeatHandler(ctx, attempt.reportSilence)
	ctx = client.pool.extendSilenceTimeout(ctx, attempt.target)
	if attempt.connection == nil {
		opened, err := attempt.dialTarget(ctx)
		if errors.Is(err, transport.ErrKeyRejected) {
			return value, client.newEnrollmentRefusal()
		}
		if err != nil {
			return value, err
		}
		attempt.connection = opened
	}
	if attempt.state.FollowsStall() {
		client.rollback.isExcluded.Store(false)
		if !attempt.driver.spansOtherRounds {
			client.logger.Warn("validator is slow, trying another", attempt.listLogAttributes()...)
		}
	}
	value, err = run(ctx, attempt)
	_ = client.saveTrust() // WaitForRound tries again, and reports a failure before the next check-in.
	return value, err
}

// dialTarget waits in a download for an own gateway that is catching up and does not know the client's key yet. A
// download from another hospital would take its link. The attempt's deadline starts that one all the same.
func (attempt *attempt) dialTarget(ctx context.Context) (connection, error) {
	const redialInterval = 500 * time.Millisecond
	for {
		opened, err := attempt.client.pool.dial(ctx, attempt.target)
		if !errors.Is(err, transport.ErrKeyDeferred) || !attempt.driver.isDownload || !attempt.isAtOwnGateway() {
			return opened, err
		}
		select {
		case <-time.After(redialInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (attempt *attempt) reportSilence(isLate, isUnready bool) {
	attempt.client.pool.reportEvent(func(now time.Time) {
		if isLate {
			attempt.wasLate = true
			attempt.state.RecordLateHeartbeat(now)
		} else {
			attempt.state.RecordSilence(now, isUnready)
		}
	})
}

// reportEnd passes err, the end of the attempt, to the state machine. It reports whether that settles the operation,
// which only one attempt does.
func (attempt *attempt) reportEnd(ctx context.Context, err error) (isFinal bool) {
	driver := attempt.driver
	pool := attempt.client.pool
	_, isConflict := errors.AsType[*ConflictError](err)
	isVerified := isConflict || GetOutcome(err) != OutcomeUnknown
	if !isVerified && ctx.Err() != nil || errors.Is(err, errWithdrawn) {
		// A cancellation or a withdrawal says nothing about the validator.
		if attempt.connection != nil {
			attempt.connection.Close()
		}
		return false
	}
	if !isVerified {
		attempt.client.logger.Warn("attempt failed", append(attempt.listLogAttributes(), "error", err)...)
	}
	if isVerified && attempt.isAtOwnGateway() {
		attempt.client.recordEpochConfirmation()
	}
	pool.reportEvent(func(now time.Time) {
		if errors.Is(err, transport.ErrSilent) {
			pool.silenceCounts[attempt.target]++
		} else if isVerified && !attempt.wasLate {
			delete(pool.silenceCounts, attempt.target)
		}
		if isVerified {
			attempt.state.Finish(now, failover.VerdictSucceeded)
			pool.releaseConnection(attempt.target, attempt.connection, attempt.callFailure)
		} else {
			attempt.recordFailure(now, err)
		}
		isFinal = !driver.isSettled && isVerified
		if isFinal {
			driver.isSettled = true
		}
	})
	return isFinal
}

// recordFailure needs the pool's mutex.
func (attempt *attempt) recordFailure(now time.Time, err error) {
	pool := attempt.client.pool
	attempt.client.rollback.isExcluded.Store(false)
	attempt.driver.lastFailure = fmt.Errorf("last failure: hospital %q: %w", attempt.target.Hospital, err)
	refusal := asFinalRefusal(err)
	if refusal == nil {
		attempt.state.Finish(now, classifyFailure(err))
		pool.releaseConnection(attempt.target, attempt.connection, err)
		return
	}
	pool.releaseConnection(attempt.target, attempt.connection, attempt.callFailure)
	if errors.Is(attempt.callFailure, context.DeadlineExceeded) {
		// The gateway has answered, and only its proof is slow. A search for its replacement would load the same link.
		pool.failures[attempt.target] = nil
	}
	attempt.state.FinishWithRefusal(now, *refusal)
}

func (attempt *attempt) listLogAttributes() []any {
	return []any{"operation", attempt.driver.name, "round", attempt.driver.round, "hospital", attempt.target.Hospital}
}

// asFinalRefusal returns the refusal in err if no retry could change it, or else nil.
func asFinalRefusal(err error) *protocol.Refusal {
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && finalOutcomes[refusal.Code] != "" {
		return refusal
	}
	return nil
}

func (attempt *attempt) isAtOwnGateway() bool {
	return attempt.target.Hospital == attempt.client.hospital
}

func (attempt *attempt) call(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	return attempt.callWithBody(ctx, request, 0, nil)
}

// callWithBody follows the epochs of the response, and returns a refusal as an error beside its response.
func (attempt *attempt) callWithBody(
	ctx context.Context, request protocol.Request, bodyLength int, body io.WriterTo,
) (*protocol.Response, error) {
	request.KnownEpoch = attempt.client.trust.GetEpoch()
	attempt.connection.SetMaxResponseBodyBytes(attempt.maxBodyBytes)
	response, err := attempt.connection.CallWithBody(ctx, &request, bodyLength, body)
	if err != nil {
		attempt.callFailure = err
		return nil, err
	}
	receivedAt := time.Now()
	if err := attempt.client.requireRecentPoll(ctx, response.Epochs); err != nil {
		return nil, err
	}
	response.Remaining -= time.Since(receivedAt)
	if err := attempt.client.trust.FollowEpochsStrict(response.Epochs); err != nil {
		return nil, err
	}
	if refusal := response.Refusal; refusal != nil {
		if response.Opening != nil {
			// A replaced gateway sends the opening that names its successor. The refusal stands either way.
			_, _ = attempt.client.trust.VerifyOpening(response, 0)
		}
		reason := fmt.Sprintf("%.*s", maxReasonLength, refusal.Reason)
		return response, &protocol.Refusal{Code: refusal.Code, Reason: reason}
	}
	return response, nil
}
