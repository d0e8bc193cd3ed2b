package workstation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
)

const minStallTimeout = failover.MinStallTimeout

// operation describes a request that any validator can serve.
type operation struct {
	name  string
	round uint64
	// uploadRound is set for an upload, and checkInRound for a check-in.
	uploadRound, checkInRound *Round
	// The next three fields are those of failover.Request.
	stallTimeout time.Duration
	phaseEnd     time.Time
	spread       int
	// isDownload is failover.Request.IsDownload.
	isDownload bool
	// watchesForRollback is for the waits between rounds. Beside a transfer, the checks would add to an overload.
	watchesForRollback bool
	// spansOtherRounds is for the wait of a task. Its timeout shows no fault, as when the study is paused.
	spansOtherRounds bool
	// proveRefusal, if not nil, asks a validator that refused for a certified entry that settles the
	// operation. It returns nil for a proven success, an *OutcomeError, or any other error if nothing is proven.
	proveRefusal func(ctx context.Context, attempt *attempt) error
}

// operationDriver performs the I/O of one operation. Package failover makes all decisions.
type operationDriver struct {
	operation
	client *Client

	// The pool's mutex guards these fields.
	state        *failover.Operation
	isSettled    bool
	isRefreshing bool
	lastFailure  error
}

func (client *Client) getTopology() failover.Topology {
	topology := failover.NewTopology(client.genesis.committee.Ledger, client.trust.GetValidators(), client.hospital)
	topology.AddStandby(client.trust.GetStandbys(), client.hospital)
	// The first opening states the current addresses, so the bootstrap peer is needed only until then.
	if client.bootstrapPeer != nil && client.trust.GetLatestRound() == 0 {
		topology.LocalGateways = slices.Insert(topology.LocalGateways, 0, *client.bootstrapPeer)
	}
	return topology
}

func (client *Client) startOperation(options operation) *operationDriver {
	driver := &operationDriver{operation: options, client: client, lastFailure: errors.New("no validator has answered")}
	key := client.key.GetPublicKey()
	request := failover.Request{
		Round: options.round, Timeout: options.stallTimeout, PhaseEnd: options.phaseEnd, Spread: options.spread,
		Position:    binary.LittleEndian.Uint16(key[:]),
		IsDownload:  options.isDownload,
		IsSmallRead: options.uploadRound == nil && options.checkInRound == nil && options.spread == 0,
	}
	if round := options.uploadRound; round != nil {
		request.SetUploadTimes(&round.opening.Opening, round.enrollment.Hospital)
		// Consecutive ranks fill the gateways evenly.
		rank, colleagueCount := round.participation.GetHospitalRank()
		request.Position = uint16(rank)
		request.Spread = failover.ComputeUploadSpread(colleagueCount, len(client.trust.GetValidators()))
	}
	if round := options.checkInRound; round != nil {
		request.SetCheckInTimes(&round.opening.Opening, round.enrollment.Hospital)
	}
	client.pool.mutex.Lock()
	defer client.pool.mutex.Unlock()
	driver.state = client.pool.machine.StartOperation(request)
	return driver
}

func (driver *operationDriver) close() {
	driver.client.pool.reportEvent(func(time.Time) { driver.state.Close() })
}

// runWithFailover repeats run on one validator after another until it succeeds, the answer is final or ctx ends.
// An attempt that stalls stays open beside the next one. All attempts have ended when it returns.
func runWithFailover[T any](ctx context.Context, client *Client, options operation, run exchange[T]) (T, error) {
	type answer struct {
		value T
		err   error
	}
	if conflict := client.rollback.conflict.Load(); conflict != nil {
		return *new(T), conflict
	}
	driver := client.startOperation(options)
	defer driver.close()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := client.pool.bindContext(ctx)
	defer cancel()
	if gateway, isMember := client.findMemberGateway(); isMember && options.watchesForRollback {
		workers.Go(func() { client.watchForRollback(ctx, gateway) })
	}
	run = withProofRequest(run)
	operationCtx := ctx
	var lostChangesWatch sync.Once
	answers := make(chan answer, 1)
	cancelers := map[validator]context.CancelFunc{} // A gateway has one open attempt at most.
	for ctx.Err() == nil {
		work := driver.advanceState()
		if refusal := work.refusal; refusal != nil {
			outcome := finalOutcomes[refusal.Code]
			return *new(T), &OutcomeError{Outcome: outcome, Round: options.round, Reason: refusal.Reason}
		}
		for _, withdrawn := range work.withdrawn {
			cancelers[withdrawn.Gateway]()
		}
		for _, attempt := range work.attempts {
			ctx, cancel := context.WithCancel(ctx)
			cancelers[attempt.target] = cancel
			if options.watchesForRollback {
				workers.Go(func() { client.watchForRollback(ctx, attempt.target) })
			}
			if options.spansOtherRounds {
				workers.Go(func() { attempt.extendDuringOtherRounds(ctx) })
			}
			workers.Go(func() {
				defer cancel()
				value, err := runAttempt(ctx, attempt, run)
				isFinal := attempt.reportEnd(ctx, err)
				if isFinal {
					answers <- answer{value, err}
				} else if options.watchesForRollback {
					lostChangesWatch.Do(func() { workers.Go(func() { client.watchForLostChanges(operationCtx) }) })
				}
			})
		}
		if work.needsRefresh {
			workers.Go(func() { driver.refreshTopology(ctx) })
		}
		if conflict := client.rollback.conflict.Load(); conflict != nil {
			return *new(T), conflict
		}
		select {
		case final := <-answers:
			return final.value, final.err
		case <-work.changed:
		case <-work.timeout:
		case <-ctx.Done():
		}
	}
	return *new(T), driver.describeTimeout(ctx)
}

// pendingWork is what an operation must start, and the events after which it must advance again.
type pendingWork struct {
	attempts     []*attempt
	withdrawn    []*failover.Attempt
	refusal      *protocol.Refusal
	needsRefresh bool
	changed      <-chan struct{}
	timeout      <-chan time.Time
}

// advanceState starts the probes that are due, and returns the other work.
func (driver *operationDriver) advanceState() pendingWork {
	pool := driver.client.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if driver.isSettled {
		return pendingWork{}
	}
	output := driver.state.Advance(time.Now())
	work := pendingWork{
		changed: pool.changed, withdrawn: output.Withdrawn, refusal: output.Refusal,
		needsRefresh: output.NeedsTopologyRefresh && !driver.isRefreshing,
	}
	if work.needsRefresh {
		driver.isRefreshing = true
	}
	if !output.WakeAt.IsZero() {
		work.timeout = time.After(time.Until(output.WakeAt))
	}
	for _, started := range output.Attempts {
		work.attempts = append(work.attempts, driver.newAttempt(started))
	}
	driver.client.startProbes(output.Probes)
	pool.closeUnusedConnections()
	return work
}

func (driver *operationDriver) refreshTopology(ctx context.Context) {
	ownFailure := driver.client.recoverOwnValidator(ctx)
	driver.client.pool.reportEvent(func(time.Time) {
		driver.isRefreshing = false
		if ownFailure != nil {
			driver.lastFailure = ownFailure
		}
	})
}

func (driver *operationDriver) describeTimeout(ctx context.Context) error {
	driver.client.pool.mutex.Lock()
	defer driver.client.pool.mutex.Unlock()
	// The last failure is text only, so that a single refusal is not mistaken for the answer.
	lastFailure := driver.lastFailure.Error()
	return fmt.Errorf("round %d: %s: %w (%s)", driver.round, driver.name, context.Cause(ctx), lastFailure)
}

// runAtValidator makes one attempt at target, and returns that validator's answer.
func runAtValidator[T any](
	ctx context.Context, client *Client, options operation, target validator, run exchange[T],
) (T, error) {
	driver := client.startOperation(options)
	defer driver.close()
	var single *attempt
	client.pool.reportEvent(func(now time.Time) { single = driver.newAttempt(driver.state.StartAttempt(now, target)) })
	value, err := runAttempt(ctx, single, run)
	single.reportEnd(ctx, err) // One validator's refusal is never final.
	return value, err
}
