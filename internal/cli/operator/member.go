package operator

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// retryDelay precedes asking more than f+1 validators, and asking again if they disagree.
const retryDelay = time.Second

var errNoAgreement = errors.New("too few validators give the same answer")

// memberClient makes the governance requests of a hospital without a validator. It accepts what f+1 validators answer.
type memberClient struct {
	key *identity.PrivateKey
	// lockDirectories is the argument of lockActions.
	lockDirectories []string
	// gateway is the member's own, which proves who the validators are.
	gateway *apiclient.Client
	// fetchLeadDecision is the method of Client.
	fetchLeadDecision func(context.Context, uint64, *governance.Change) (*auditlog.LeadChange, error)
	// limitDoublingCount is how often f+1 responses, and so an honest one, have exceeded the item limit. Faulty
	// validators therefore cannot make the client decode much more than the true response.
	limitDoublingCount atomic.Int32
	isAwaitingLock     atomic.Bool
}

// askValidators returns the response that f+1 validators give to request. It asks all at once if isBroadcast.
func (client *memberClient) askValidators(
	ctx context.Context, request protocol.Request, isBroadcast bool,
) (*protocol.Response, error) {
	validators := client.gateway.GetTrust().GetValidators()
	threshold := identity.GetThreshold(len(validators))
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan validatorAnswer, len(validators))
	for rank, index := range rand.Perm(len(validators)) {
		var delay time.Duration
		if rank >= threshold && !isBroadcast {
			delay = retryDelay
		}
		calls.Go(func() { answers <- client.askValidator(ctx, validators[index], request, delay) })
	}
	counts := map[wire.Digest]int{}
	refusalCounts := map[string]int{}
	oversizedCount := 0
	lastErr := errors.New("the ledger has changed between their answers")
	// f validators may never answer, so the wait ends after all others.
	var timeout <-chan time.Time
	for answerCount := range len(validators) {
		if answerCount == len(validators)-threshold+1 {
			timeout = time.After(retryDelay)
		}
		select {
		case answer := <-answers:
			if errors.Is(answer.err, wire.ErrLimit) {
				oversizedCount++
				if oversizedCount == threshold {
					client.limitDoublingCount.Add(1)
				}
			}
			// A validator that lags may not know a new study yet, so only the refusal of a quorum is final.
			if refusal, isRefusal := errors.AsType[*protocol.Refusal](answer.err); isRefusal &&
				refusal.Code == protocol.RefusalInvalid {
				refusalCounts[refusal.Reason]++
				if refusalCounts[refusal.Reason] > len(validators)-threshold {
					return nil, refusal
				}
			}
			if answer.err != nil {
				lastErr = answer.err
				continue
			}
			digest := wire.HashBytes(wire.Encode(answer.response))
			counts[digest]++
			if counts[digest] == threshold {
				return answer.response, nil
			}
		case <-timeout:
			cancel()
		}
	}
	return nil, fmt.Errorf("%w, expected %d: %v", errNoAgreement, threshold, lastErr.Error())
}

type validatorAnswer struct {
	response *protocol.Response
	err      error
}

func (client *memberClient) askValidator(
	ctx context.Context, validator auditlog.EpochValidator, request protocol.Request, delay time.Duration,
) (answer validatorAnswer) {
	answer.err = waitForDelay(ctx, delay)
	if answer.err == nil {
		maxItemCount := protocol.ResponseLimits.MaxItemCount << client.limitDoublingCount.Load()
		dialer := transport.Dialer{Key: client.key, MaxResponseItemCount: maxItemCount}
		endpoint := apiclient.NewEndpoint(dialer, validator.Address, validator.Key)
		defer endpoint.Close()
		answer.response, answer.err = endpoint.Call(ctx, request, nil)
	}
	return answer
}

func waitForDelay(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// repeatUntilAgreed repeats ask while the validators disagree or are unavailable.
func repeatUntilAgreed(
	ctx context.Context, getRound func() uint64, ask func() (*protocol.Response, error),
) (*protocol.Response, error) {
	for delay := retryDelay / 4; ; delay = min(2*delay, 8*retryDelay) {
		round := getRound()
		response, err := ask()
		if !errors.Is(err, errNoAgreement) {
			return response, err
		}
		if getRound() != round {
			delay = retryDelay / 4 // The end of a round voids an attempt, and is no sign of an overload.
		}
		if cause := waitForDelay(ctx, delay); cause != nil {
			return nil, fmt.Errorf("%w: %w", cause, err)
		}
	}
}

// getRound returns the latest round that getOverview has verified.
func (client *memberClient) getRound() uint64 { return client.gateway.GetTrust().GetLatestRound() }

func (client *memberClient) getOverview(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	return repeatUntilAgreed(ctx, client.getRound, func() (*protocol.Response, error) {
		_, err := client.gateway.GetOpening(ctx, 0)
		if err != nil {
			return nil, fmt.Errorf("ask the hospital's gateway for the validators: %w", err)
		}
		return client.askValidators(ctx, request, false)
	})
}

func (client *memberClient) submitAction(ctx context.Context, action *governance.Action) (*protocol.Response, error) {
	client.isAwaitingLock.Store(true)
	lock, err := lockActions(ctx, client.lockDirectories)
	client.isAwaitingLock.Store(false)
	if err != nil {
		return nil, err
	}
	defer lock.releaseLease()
	pending := &pendingAction{submission: governance.Submission{Action: *action}, lock: lock}
	_, _ = cryptorand.Read(pending.submission.Nonce[:]) // It never fails.
	// An attempt is void once its round has ended.
	response, err := repeatUntilAgreed(ctx, client.getRound, func() (*protocol.Response, error) {
		return client.orderAction(ctx, pending)
	})
	if err != nil {
		return nil, fmt.Errorf("%w; 'fedledger hospital workstations' shows what the ledger has executed", err)
	}
	return response, nil
}

// pendingAction is the state of one action across its attempts, which share a nonce.
type pendingAction struct {
	submission governance.Submission
	// signed is the payload of the latest attempt, which has submission.Index, or nil.
	signed *protocol.Payload
	lock   *actionLock
}

func (client *memberClient) orderAction(ctx context.Context, pending *pendingAction) (*protocol.Response, error) {
	response, err := client.getOverview(ctx, protocol.Request{Operation: protocol.GetGovernance})
	if err != nil {
		return nil, err
	}
	overview := response.Overview
	author := membership.FindLightGateway(overview.Hospitals, client.key.GetPublicKey())
	if author < 0 {
		return nil, fmt.Errorf("key %v is not that of a member", client.key.GetPublicKey())
	}
	submission := pending.submission
	previous := pending.signed
	request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: previous, Digest: &submission.Nonce}
	isSameRound := previous != nil && previous.Round == overview.Round
	if previous != nil && previous.Round > overview.Round || isSameRound && submission.Index >= overview.ActionCount {
		return client.askValidators(ctx, request, true) // The previous attempt can still be executed.
	}
	// A lead's change is not idempotent: a second rollback discards the rounds since the first.
	if change := submission.Action.Lead; change != nil && previous != nil && !isSameRound {
		decision, err := client.fetchLeadDecision(ctx, previous.Round, change)
		if err != nil {
			return nil, err
		}
		if decision != nil {
			return &protocol.Response{Outcome: &governance.Outcome{Round: previous.Round}}, nil
		}
	}
	submission.Index = overview.ActionCount
	payload := &protocol.Payload{
		Epoch: overview.Epoch, Round: overview.Round, Author: identity.ValidatorIndex(author),
		Kind: protocol.PayloadGovernance, Body: wire.Encode(submission),
	}
	request.Payload = payload
	// A refusal in a dry run is final, because no validator holds a signature with which to order the action. But
	// validators have no outcomes of an earlier round, so an attempt of that round may have succeeded.
	if previous == nil || isSameRound {
		response, err = client.askValidators(ctx, request, false)
		if err != nil || response.Outcome != nil {
			return response, err
		}
	}
	// A second execution could undo the action of a command that has bypassed the lock, such as a revocation.
	if previous != nil && !isSameRound && pending.lock.hasExpired() {
		return nil, fmt.Errorf("this command was stopped for at least %v, so it does not repeat its action of round %d",
			lockRenewalTimeout, previous.Round)
	}
	ledger := client.gateway.GetTrust().GetVerifier().GetCommittee().Ledger
	payload.Signature = client.key.Sign(payload.ComputeDigest(ledger))
	pending.submission, pending.signed = submission, payload
	return client.askValidators(ctx, request, true)
}
