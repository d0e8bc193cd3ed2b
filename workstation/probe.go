package workstation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

var (
	errNotReady = errors.New("the validator is not ready")
	errIsolated = fmt.Errorf("%w, although it has caught up", errNotReady)
)

// probe asks whether a validator is ready. It outlives the call that starts it, so that later calls know the answer.
type probe struct {
	client *Client
	target validator
	// connection is an idle one at first, or nil.
	connection connection
}

// startProbes needs the pool's mutex.
func (client *Client) startProbes(targets []validator) {
	for _, target := range targets {
		started := &probe{client: client, target: target, connection: client.pool.takeIdleConnection(target)}
		go started.checkReadiness()
	}
}

func (probe *probe) checkReadiness() {
	pool := probe.client.pool
	ctx, cancel := context.WithTimeout(pool.ctx, max(failover.MinStallTimeout, pool.silenceTimeout))
	defer cancel()
	err := probe.fetchStatus(ctx)
	verdict := classifyFailure(err)
	// A rejected key is an answer, which the attempt will count as a refusal.
	if err == nil || errors.Is(err, transport.ErrKeyRejected) {
		verdict = failover.VerdictSucceeded
	} else if errors.Is(err, errIsolated) {
		verdict = failover.VerdictIsolated
	} else if errors.Is(err, errNotReady) {
		verdict = failover.VerdictCatchingUp
	}
	pool.reportEvent(func(now time.Time) {
		pool.releaseConnection(probe.target, probe.connection, err)
		pool.machine.FinishProbe(now, probe.target, verdict)
	})
}

func (probe *probe) fetchStatus(ctx context.Context) error {
	if probe.connection != nil {
		err := probe.requestStatus(ctx)
		if err == nil || errors.Is(err, errNotReady) || classifyFailure(err) == failover.VerdictSilent {
			return err
		}
		// The end of an idle connection does not show that the validator is down.
		probe.connection.Close()
		probe.connection = nil
	}
	// A validator that accepts the connection is alive, and a second handshake would not be answered sooner. The probes
	// of an own gateway are still repeated, because the workstation may have no other.
	ctx = probe.client.pool.extendSilenceTimeout(ctx, probe.target)
	if probe.target.Hospital != probe.client.hospital {
		ctx = transport.WithSilenceTimeout(ctx, failover.MinStallTimeout)
	}
	opened, err := probe.client.pool.dial(ctx, probe.target)
	if err != nil {
		return err
	}
	probe.connection = opened
	return probe.requestStatus(ctx)
}

func (probe *probe) requestStatus(ctx context.Context) error {
	probe.connection.SetMaxResponseBodyBytes(0)
	response, err := probe.connection.CallWithBody(ctx, &protocol.Request{Operation: protocol.GetStatus}, 0, nil)
	if err != nil {
		return err
	}
	if response.Status != nil {
		probe.client.recordStatus(probe.target, response.Status)
		if response.Status.IsIsolated {
			return errIsolated
		}
	}
	if response.Status == nil || !response.Status.IsReady {
		return errNotReady
	}
	return nil
}
