package workstation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// maxReasonLength bounds the text of a validator that reaches errors and logs.
const maxReasonLength = 500

// attempt is one exchange with one validator, on one connection.
type attempt struct {
	client     *Client
	target     validator
	connection connection
	// maxBodyBytes bounds the body of a response.
	maxBodyBytes int
	// failover is nil for a lone attempt, and so are the fields up to stallDoublings.
	failover *failover
	// reportStall starts a further attempt elsewhere. stallTimer calls it and closes expired after a stall timeout,
	// doubled stallDoublings times.
	reportStall    func()
	stallTimer     *time.Timer
	expired        chan struct{}
	stallDoublings int
	// hasFailedCall is set once connection is unusable.
	hasFailedCall bool
	// followsRefusal reports that target has refused the operation before.
	followsRefusal bool
}

// exchange talks to one validator. Its error is an *OutcomeError if final, a *protocol.Refusal if that is the
// validator's answer, and anything else if the validator failed.
type exchange[T any] func(context.Context, *attempt) (T, error)

// runAttempt runs one exchange and tells the pool how the validator did.
func runAttempt[T any](ctx context.Context, attempt *attempt, run exchange[T]) (value T, err error) {
	pool := attempt.client.pool
	if attempt.connection, _, err = pool.acquireConnection(ctx, attempt.target); errors.Is(err,
		transport.ErrKeyRejected) {
		return value, attempt.client.newEnrollmentRefusal()
	} else if err == nil {
		value, err = run(ctx, attempt)
		_ = attempt.client.saveTrust() // WaitForRound tries again, and reports a failure before the next check-in.
		switch {
		case GetOutcome(err) != OutcomeUnknown:
			pool.keepConnection(attempt.target, attempt.connection)
			return value, err
		case asFinalRefusal(err) == nil:
			attempt.connection.Close()
		case attempt.hasFailedCall:
			attempt.connection.Close()
			return value, err
		default:
			pool.releaseConnection(attempt.target, attempt.connection)
			pool.closeUnusedConnection(attempt.target)
			return value, err
		}
	}
	if ctx.Err() == nil {
		pool.recordFailure(attempt.target, err)
	}
	return value, err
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
		attempt.hasFailedCall = true
		return nil, err
	}
	if err := attempt.client.trust.FollowEpochs(response.Epochs); err != nil {
		return nil, err
	}
	if refusal := response.Refusal; refusal != nil {
		reason := fmt.Sprintf("%.*s", maxReasonLength, refusal.Reason)
		return response, &protocol.Refusal{Code: refusal.Code, Reason: reason}
	}
	return response, nil
}

// setStallTimeout starts a further attempt elsewhere unless this one ends within timeout from now.
func (attempt *attempt) setStallTimeout(timeout time.Duration) {
	if attempt.stallTimer != nil {
		attempt.stallTimer.Reset(timeout << attempt.stallDoublings)
	}
}
