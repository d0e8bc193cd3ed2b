package workstation

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

type validator = failover.Gateway

// connection is the part of transport.Client that this package uses.
type connection interface {
	CallWithBody(
		ctx context.Context, request *protocol.Request, bodyLength int, body io.WriterTo,
	) (*protocol.Response, error)
	SetMaxResponseBodyBytes(maxBodyBytes int)
	Close()
}

type dialFunc func(context.Context, validator) (connection, error)

// pool holds a client's failover state machine and its idle connections, at most one for each validator.
type pool struct {
	dial           dialFunc
	hospital       string
	silenceTimeout time.Duration
	ctx            context.Context
	cancel         context.CancelFunc

	// mutex also guards the operations and attempts of machine.
	mutex   sync.Mutex
	machine *failover.Machine
	// changed is closed and replaced after each event.
	changed         chan struct{}
	idleConnections map[validator]connection
	// failures has the error of the latest exchange with each validator, or nil.
	failures map[validator]error
	// silenceCounts has the attempts at each validator that have ended in silence since the last punctual one.
	silenceCounts map[validator]int
}

func newPool(client *Client, dial dialFunc, silenceTimeout time.Duration) *pool {
	ctx, cancel := context.WithCancel(context.Background())
	machine := failover.NewMachine(failover.Config{
		Hospital: client.hospital, SilenceTimeout: silenceTimeout, GetTopology: client.getTopology,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	return &pool{
		hospital: client.hospital,
		dial:     dial, silenceTimeout: silenceTimeout, ctx: ctx, cancel: cancel, machine: machine,
		changed: make(chan struct{}), idleConnections: map[validator]connection{}, failures: map[validator]error{},
		silenceCounts: map[validator]int{},
	}
}

func (pool *pool) close() {
	pool.reportEvent(func(time.Time) { pool.cancel() })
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

// reportEvent calls report under the mutex, closes the connections that are no longer needed and wakes all operations.
func (pool *pool) reportEvent(report func(now time.Time)) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	report(time.Now())
	pool.closeUnusedConnections()
	close(pool.changed)
	pool.changed = make(chan struct{})
}

// closeUnusedConnections needs the mutex.
func (pool *pool) closeUnusedConnections() {
	for target := range pool.idleConnections {
		if pool.ctx.Err() != nil || !pool.machine.NeedsConnection(target) {
			pool.takeIdleConnection(target).Close()
		}
	}
}

// takeIdleConnection needs the mutex. It returns nil if target has no idle connection.
func (pool *pool) takeIdleConnection(target validator) connection {
	idle := pool.idleConnections[target]
	delete(pool.idleConnections, target)
	return idle
}

// releaseConnection needs the mutex. It keeps released, which may be nil, for the next exchange unless failure has made
// it unusable. An own gateway that is not ready is probed again and again, and must not pay a handshake each time.
func (pool *pool) releaseConnection(target validator, released connection, failure error) {
	pool.failures[target] = failure
	if released == nil {
		return
	}
	if failure != nil && (!errors.Is(failure, errNotReady) || target.Hospital != pool.hospital) {
		released.Close()
		return
	}
	if previous := pool.idleConnections[target]; previous != nil {
		previous.Close()
	}
	pool.idleConnections[target] = released
}

// extendSilenceTimeout doubles the timeout of the connection to target for each of its recent silences. An overloaded
// gateway then keeps the request, and is spared another handshake. The failover does not wait for that timeout.
func (pool *pool) extendSilenceTimeout(ctx context.Context, target validator) context.Context {
	const maxDoublingCount = 3
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return transport.WithSilenceTimeout(ctx, pool.silenceTimeout<<min(pool.silenceCounts[target], maxDoublingCount))
}

func (pool *pool) getFailure(target validator) error {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.failures[target]
}

func classifyFailure(err error) failover.Verdict {
	if errors.Is(err, transport.ErrSilent) || errors.Is(err, context.DeadlineExceeded) {
		return failover.VerdictSilent
	}
	return failover.VerdictFailed
}
