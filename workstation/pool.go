package workstation

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

const (
	// guestIdleTimeout closes an unused connection to another hospital's validator.
	guestIdleTimeout = 30 * time.Second
	// probeTimeoutFactor times the silence timeout ends the probe of a validator that sends only heartbeats.
	probeTimeoutFactor = 4
)

type validator = auditlog.EpochValidator

// connection is the part of transport.Client that this package uses.
type connection interface {
	CallWithBody(
		ctx context.Context, request *protocol.Request, bodyLength int, body io.WriterTo,
	) (*protocol.Response, error)
	SetMaxResponseBodyBytes(maxBodyBytes int)
	Close()
}

// health is what the latest exchange with a validator showed.
type health uint8

const (
	healthGood health = iota
	// healthFailed is a failure that showed at once, so a probe is worth waiting for.
	healthFailed
	// healthSilent is a failure that took a timeout to show.
	healthSilent
)

func classifyFailure(err error) health {
	if errors.Is(err, transport.ErrSilent) || errors.Is(err, context.DeadlineExceeded) {
		return healthSilent
	}
	return healthFailed
}

// link is the pool's state of one validator.
type link struct {
	health health
	// failure is nil while health is healthGood.
	failure   error
	idle      connection
	idleTimer *time.Timer
	probe     *probe
	// medianBatchTime is from the validator's latest answer to a probe.
	medianBatchTime time.Duration
}

// probe asks whether a validator is ready. It outlives the call that starts it, so that later calls know the answer.
type probe struct {
	startedAt time.Time
	wasSilent bool
	// done is closed after isHealthy and duration are set.
	done      chan struct{}
	isHealthy bool
	duration  time.Duration
}

// pool keeps at most one probe for each validator. Outside a selection it has two idle connections at most: to the own
// validator, and to the other one that last served a request.
type pool struct {
	dial           func(context.Context, validator) (connection, error)
	ownHospital    string
	silenceTimeout time.Duration
	ctx            context.Context
	cancel         context.CancelFunc

	mutex sync.Mutex
	links map[validator]*link
	// lastGuest is the latest validator of another hospital that served a request.
	lastGuest *link
}

func newPool(
	dial func(context.Context, validator) (connection, error), ownHospital string, silenceTimeout time.Duration,
) *pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &pool{
		dial:           dial,
		ownHospital:    ownHospital,
		silenceTimeout: silenceTimeout,
		ctx:            ctx,
		cancel:         cancel,
		links:          map[validator]*link{},
	}
}

func (pool *pool) close() {
	pool.cancel()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, link := range pool.links {
		link.closeIdle()
	}
}

// bindContext returns a context that also ends, with ErrClosed, when the pool is closed.
func (pool *pool) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if pool.ctx.Err() != nil {
		cancel(ErrClosed)
	}
	stop := context.AfterFunc(pool.ctx, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// withLink calls use with the state of target, under the pool's lock.
func (pool *pool) withLink(target validator, use func(*link)) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.links[target] == nil {
		pool.links[target] = &link{}
	}
	use(pool.links[target])
}

func (link *link) takeIdle() connection {
	idle := link.idle
	if link.idleTimer != nil {
		link.idleTimer.Stop()
	}
	link.idle, link.idleTimer = nil, nil
	return idle
}

func (link *link) closeIdle() {
	if idle := link.takeIdle(); idle != nil {
		idle.Close()
	}
}

// acquireConnection returns the idle connection to target, or a new one.
func (pool *pool) acquireConnection(
	ctx context.Context, target validator,
) (acquired connection, isReused bool, err error) {
	pool.withLink(target, func(link *link) { acquired = link.takeIdle() })
	if acquired != nil {
		return acquired, true, nil
	}
	if acquired, err = pool.dial(ctx, target); err != nil {
		return nil, false, err
	}
	return acquired, false, nil
}

// releaseConnection keeps released, which has no exchange in progress, for the next call.
func (pool *pool) releaseConnection(target validator, released connection) {
	pool.withLink(target, func(state *link) {
		state.closeIdle()
		state.health, state.failure = healthGood, nil
		state.idle = released
		if pool.ctx.Err() != nil {
			state.closeIdle()
		} else if target.Hospital != pool.ownHospital {
			state.idleTimer = time.AfterFunc(guestIdleTimeout, func() { pool.withLink(target, (*link).closeIdle) })
		}
	})
}

// keepConnection is releaseConnection after a request that target served, so the next will likely go there too.
func (pool *pool) keepConnection(target validator, released connection) {
	pool.releaseConnection(target, released)
	if target.Hospital == pool.ownHospital {
		return
	}
	pool.withLink(target, func(state *link) {
		if pool.lastGuest != nil && pool.lastGuest != state {
			pool.lastGuest.closeIdle()
		}
		pool.lastGuest = state
	})
}

// closeUnusedConnection closes the idle connection to target, unless keepConnection would keep it.
func (pool *pool) closeUnusedConnection(target validator) {
	pool.withLink(target, func(state *link) {
		if target.Hospital != pool.ownHospital && state != pool.lastGuest {
			state.closeIdle()
		}
	})
}

func (pool *pool) recordFailure(target validator, err error) {
	pool.withLink(target, func(link *link) { link.health, link.failure = classifyFailure(err), err })
}

func (pool *pool) getFailure(target validator) (failure error) {
	pool.withLink(target, func(link *link) { failure = link.failure })
	return failure
}

func (pool *pool) getHealth(target validator) (current health) {
	pool.withLink(target, func(link *link) { current = link.health })
	return current
}

func (pool *pool) getMedianBatchTime(target validator) (median time.Duration) {
	pool.withLink(target, func(link *link) { median = link.medianBatchTime })
	return median
}

// startProbe returns the probe of target that is in progress, or a new one.
func (pool *pool) startProbe(target validator) (started *probe) {
	pool.withLink(target, func(state *link) {
		if started = state.probe; started != nil {
			return
		}
		state.probe = &probe{startedAt: time.Now(), wasSilent: state.health == healthSilent, done: make(chan struct{})}
		started = state.probe
		go pool.runProbe(target, started)
	})
	return started
}

func (pool *pool) runProbe(target validator, running *probe) {
	ctx, cancel := context.WithTimeout(pool.ctx, probeTimeoutFactor*pool.silenceTimeout)
	defer cancel()
	err := pool.checkReadiness(ctx, target)
	if err != nil {
		pool.recordFailure(target, err)
	}
	pool.withLink(target, func(link *link) { link.probe = nil })
	// A rejected key is an answer, which the attempt will count as a refusal.
	running.isHealthy = err == nil || errors.Is(err, transport.ErrKeyRejected)
	running.duration = time.Since(running.startedAt)
	close(running.done)
}

var errNotReady = errors.New("the validator is not ready")

func (pool *pool) checkReadiness(ctx context.Context, target validator) error {
	for {
		acquired, isReused, err := pool.acquireConnection(ctx, target)
		if err != nil {
			return err
		}
		acquired.SetMaxResponseBodyBytes(0)
		response, err := acquired.CallWithBody(ctx, &protocol.Request{Operation: protocol.GetStatus}, 0, nil)
		if err == nil && response.Status != nil && response.Status.IsReady {
			pool.withLink(target, func(state *link) { state.medianBatchTime = response.Status.MedianBatchTime })
			pool.releaseConnection(target, acquired)
			return nil
		}
		acquired.Close()
		if err == nil {
			return errNotReady
		}
		// The end of an idle connection does not show that the validator is down.
		if !isReused || classifyFailure(err) == healthSilent {
			return err
		}
	}
}
