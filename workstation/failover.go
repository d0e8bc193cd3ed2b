package workstation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// minStallTimeout is long enough that load alone does not send a request to a second validator.
	minStallTimeout = 30 * time.Second
	// The stall timeout doubles for each stalled attempt that is still open, since then the ledger itself is likely
	// slow.
	maxStallDoublings = 10
	// Each failed attempt after the first adds retryDelayStep to the delay before the next.
	retryDelayStep = 20 * time.Millisecond
	// Searches for any healthy validator during an outage are between minBackoff and maxBackoff apart.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 2 * time.Second
	// An own validator that fails a call twice is skipped for ownRetryDelay, which doubles up to maxOwnDoublings times.
	ownRetryDelay   = time.Second
	maxOwnDoublings = 3
)

// operation describes a request that any validator can serve.
type operation struct {
	name  string
	round uint64
	// stallTimeout is the time after which a second validator is asked while the first is still working.
	stallTimeout time.Duration
	// needsSharedGateway is set when a hospital's workstations should select the same gateway, even if that is slower.
	needsSharedGateway bool
	// proveRefusal, if not nil, asks a validator that refused for a certified entry that settles the
	// operation. It returns nil for a proven success, an *OutcomeError, or any other error if nothing is proven.
	proveRefusal func(ctx context.Context, attempt *attempt) error
}

// failover is the state of one operation across its attempts.
type failover struct {
	operation
	client *Client

	mutex sync.Mutex
	// open, failed and refused validators are not selected, as isExcluded states. failed is cleared when no other is
	// healthy.
	open, refused, failed map[identity.PublicKey]bool
	refusals              []protocol.Refusal
	// reserved holds the first candidate of each worker that is selecting, so that workers probe distinct validators.
	reserved map[identity.PublicKey]bool
	// workerCount leaves out stalled workers.
	workerCount      int
	isProofRequested atomic.Bool
	failureCount     int
	ownFailureCount  int
	ownRetryAt       time.Time
	lastFailure      error
	// ownBatch is the latest batch that was countersigned at the own gateway, or nil.
	ownBatch *countersignedBatch
}

// runWithFailover repeats run on one validator after another until it succeeds, the answer is final or ctx ends.
// An attempt that stalls stays open beside the next one. All attempts have ended when it returns.
func runWithFailover[T any](ctx context.Context, client *Client, options operation, run exchange[T]) (T, error) {
	type answer struct {
		value T
		err   error
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := client.pool.bindContext(ctx)
	defer cancel()
	state := &failover{
		operation:   options,
		client:      client,
		lastFailure: errors.New("no validator has answered"),
		open:        map[identity.PublicKey]bool{},
		refused:     map[identity.PublicKey]bool{},
		failed:      map[identity.PublicKey]bool{},
		reserved:    map[identity.PublicKey]bool{},
		workerCount: 1,
	}
	run = withProofRequest(state, run)
	answers, stalls := make(chan answer), make(chan struct{})
	var runWorker func()
	runWorker = func() {
		// A stalled worker is replaced at once, and ends with its attempt.
		stalled := make(chan struct{})
		reportStall := sync.OnceFunc(func() {
			close(stalled)
			select {
			case stalls <- struct{}{}:
			case <-ctx.Done():
			}
		})
		for !isClosed(stalled) {
			attempt := state.startAttempt(ctx, reportStall)
			if attempt == nil {
				return
			}
			value, err := runAttempt(ctx, attempt, run)
			if isFinal, err := state.finishAttempt(ctx, attempt, err); isFinal {
				select {
				case answers <- answer{value, err}:
				case <-ctx.Done():
				}
				return
			}
			if asFinalRefusal(err) == nil || isClosed(stalled) {
				continue
			}
			switch state.adjustWorkerCount() {
			case 1:
				workers.Go(runWorker)
			case -1:
				return
			}
		}
	}
	for {
		workers.Go(runWorker)
		select {
		case <-stalls:
			client.logger.Warn("validator is slow, trying another", "operation", options.name, "round", options.round)
		case final := <-answers:
			return final.value, final.err
		case <-ctx.Done():
			return *new(T), state.describeTimeout(ctx)
		}
	}
}

func (state *failover) describeTimeout(ctx context.Context) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	// The last failure is text only, so that a lone refusal is not mistaken for the answer.
	return fmt.Errorf("round %d: %s: %w (%s)", state.round, state.name, context.Cause(ctx), state.lastFailure.Error())
}

// startAttempt waits for a healthy validator and returns an attempt on it, or nil if ctx ends.
func (state *failover) startAttempt(ctx context.Context, reportStall func()) *attempt {
	state.mutex.Lock()
	delay := min(time.Duration(state.failureCount-1)*retryDelayStep, maxBackoff)
	state.mutex.Unlock()
	sleepWithJitter(ctx, delay)
	for {
		target, isFound := state.waitForValidator(ctx)
		if !isFound {
			return nil
		}
		if attempt := state.openAttempt(target, reportStall); attempt != nil {
			return attempt
		}
	}
}

// openAttempt returns nil if another worker has taken target.
func (state *failover) openAttempt(target validator, reportStall func()) *attempt {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isExcluded(target) {
		return nil
	}
	doublings := min(max(0, len(state.open)-state.workerCount+1), maxStallDoublings)
	state.open[target.Key] = true
	opened := &attempt{
		client:         state.client,
		target:         target,
		failover:       state,
		reportStall:    reportStall,
		expired:        make(chan struct{}),
		stallDoublings: doublings,
	}
	opened.followsRefusal = state.refused[target.Key]
	opened.stallTimer = time.AfterFunc(state.stallTimeout<<doublings, sync.OnceFunc(func() {
		close(opened.expired)
		reportStall()
	}))
	return opened
}

// isExcluded needs the mutex. A validator that has refused is not asked again, unless it may be the only one that a
// firewall admits: its answer can change, as after an enrollment, or become provable.
func (state *failover) isExcluded(target validator) bool {
	client := state.client
	isLocal := target.Hospital == client.hospital || client.bootstrapPeer != nil && target == *client.bootstrapPeer
	return state.open[target.Key] || state.refused[target.Key] && !isLocal
}

func (state *failover) waitForValidator(ctx context.Context) (target validator, isFound bool) {
	pool := state.client.pool
	var recovered []validator
	for backoff := minBackoff; ctx.Err() == nil; {
		// While a quorum is up, any n−q+1 validators include one of it.
		candidates, isStrict := state.listCandidates()
		candidates, release := state.reserveCandidate(candidates)
		validatorCount := len(state.client.trust.GetValidators())
		candidates = candidates[:min(len(candidates), validatorCount-identity.GetQuorum(validatorCount)+1)]
		target, isFound = pool.selectValidator(ctx, append(candidates, recovered...), isStrict)
		if release(); isFound {
			return target, ctx.Err() == nil
		}
		// In an outage each search probes two validators, so that the workstations do not slow the recovery.
		for !isFound && ctx.Err() == nil {
			sleepWithJitter(ctx, backoff)
			backoff = min(2*backoff, maxBackoff)
			ownFailure := state.client.recoverOwnValidator(ctx)
			state.mutex.Lock()
			state.lastFailure = cmp.Or(ownFailure, state.lastFailure)
			clear(state.failed)
			state.mutex.Unlock()
			if candidates, _ = state.listCandidates(); len(candidates) > 2 {
				candidates = []validator{candidates[0], candidates[1+rand.N(len(candidates)-1)]}
			}
			target, isFound = pool.selectValidator(ctx, candidates, false)
		}
		recovered = []validator{target}
	}
	return validator{}, false
}

// listGuestCandidates returns the validators of other hospitals that may be tried now, in order.
func (state *failover) listGuestCandidates() []validator {
	candidates, _ := state.listCandidates()
	return slices.DeleteFunc(candidates, func(candidate validator) bool {
		return candidate.Hospital == state.client.hospital
	})
}

// listCandidates returns the validators that may be tried now, in order, and whether to keep that order strictly.
func (state *failover) listCandidates() (candidates []validator, isStrict bool) {
	client := state.client
	order := orderValidators(client.trust.GetValidators(),
		wire.Domain{Ledger: client.genesis.committee.Ledger, Round: state.round}, client.hospital)
	if client.bootstrapPeer != nil && client.trust.GetLatestRound() == 0 {
		order = slices.Insert(order, 0, *client.bootstrapPeer) // The first opening states the current addresses.
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	candidates = slices.DeleteFunc(order, func(candidate validator) bool {
		return state.isExcluded(candidate) || state.failed[candidate.Key] ||
			candidate.Hospital == client.hospital && time.Now().Before(state.ownRetryAt)
	})
	// After two refusals the rest will most likely refuse too, and their order does not matter.
	return candidates, state.needsSharedGateway && len(state.refusals) < concurrentRefusalCount
}

// finishAttempt records err, the end of attempt, and returns the operation's error if the answer is final.
func (state *failover) finishAttempt(ctx context.Context, attempt *attempt, err error) (isFinal bool, finalErr error) {
	attempt.stallTimer.Stop()
	if _, isConflict := errors.AsType[*ConflictError](err); isConflict || GetOutcome(err) != OutcomeUnknown {
		return true, err
	}
	if ctx.Err() != nil {
		return false, nil
	}
	target := attempt.target
	state.client.logger.Warn("attempt failed", "operation", state.name, "round", state.round,
		"hospital", target.Hospital, "error", err)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	delete(state.open, target.Key)
	state.lastFailure = fmt.Errorf("last failure: hospital %q: %w", target.Hospital, err)
	refusal := asFinalRefusal(err)
	if refusal != nil {
		state.failed[target.Key] = true
	}
	// A repeated refusal counts as a failure, so that one validator never supplies two of the f+1.
	if refusal != nil && !state.refused[target.Key] {
		state.refused[target.Key] = true
		state.refusals = append(state.refusals, *refusal)
		agreed := findAgreedRefusal(state.refusals, identity.GetThreshold(len(state.client.trust.GetValidators())))
		if agreed == nil {
			return false, nil
		}
		return true, &OutcomeError{Outcome: finalOutcomes[agreed.Code], Round: state.round, Reason: agreed.Reason}
	}
	state.failureCount++
	if target.Hospital != state.client.hospital {
		state.failed[target.Key] = true
	} else if state.ownFailureCount++; state.ownFailureCount > 1 {
		// The first failure may only be the end of an idle connection, so a probe decides that one.
		state.ownRetryAt = time.Now().Add(ownRetryDelay << min(state.ownFailureCount-2, maxOwnDoublings))
	}
	return false, nil
}
