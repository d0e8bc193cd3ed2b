// Package failover decides which gateway a workstation probes, asks and countersigns for, and when. It does no I/O and
// reads no clock: package workstation drives it with sockets, and the simulator in virtual time.
//
// A driver starts an Operation and calls Advance, again after each event that it reports to the Machine or to one of
// the attempts, and at Output.WakeAt. No type is safe for concurrent use.
//
// A workstation leaves a gateway that refuses, is silent, or misses its deadline (attempt.go). To find the next one:
//
//   - A hedged probe finds the first ready gateway of the order that the hospital shares (selection.go).
//   - A circuit breaker keeps later operations from waiting for a gateway that was silent (this file).
//   - A backoff spaces the retries of the own hospital's gateways, and the probes during an outage (selection.go).
//
// journal/failover.md has the reason for each rule.
package failover

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Config describes one workstation.
type Config struct {
	Hospital string
	// SilenceTimeout is the time without a heartbeat after which the driver reports VerdictSilent.
	SilenceTimeout time.Duration
	// GetTopology returns the gateways that the workstation knows now.
	GetTopology func() Topology
	// Random supplies the jitter of the backoff.
	Random *rand.Rand
}

// Verdict is the result of a probe or an attempt.
type Verdict uint8

// Verdicts.
const (
	// VerdictSucceeded is a probe of a ready gateway, or an attempt that settled its operation.
	VerdictSucceeded Verdict = iota
	// VerdictFailed is a failure that needed no timeout, such as a refused connection or a wrong answer.
	VerdictFailed
	// VerdictSilent is a timeout. It opens the gateway's circuit breaker, as does any failed probe of an own
	// gateway.
	VerdictSilent
	// VerdictIsolated is a probe of a gateway that has caught up but is not ready. It counts as VerdictFailed while
	// another gateway may be usable.
	VerdictIsolated
	// VerdictCatchingUp is a probe of a gateway that states that it has not caught up. It counts as VerdictFailed,
	// except that a download tries an own gateway.
	VerdictCatchingUp
)

// Machine holds what the operations of one workstation share.
type Machine struct {
	config     Config
	operations []*Operation
	// probeStarts has the start of each pending probe. A probe outlives its operation, and later ones join it.
	probeStarts   map[Gateway]time.Time
	isBreakerOpen map[Gateway]bool
	// lastServing is the gateway that settled the latest operation.
	lastServing Gateway
}

// NewMachine returns a machine whose circuit breakers are all closed.
func NewMachine(config Config) *Machine {
	return &Machine{config: config, probeStarts: map[Gateway]time.Time{}, isBreakerOpen: map[Gateway]bool{}}
}

// startProbe adds gateway to output.Probes, unless a probe of it is pending.
func (machine *Machine) startProbe(now time.Time, gateway Gateway, output *Output) {
	if _, isPending := machine.probeStarts[gateway]; isPending {
		return
	}
	machine.probeStarts[gateway] = now
	output.Probes = append(output.Probes, gateway)
}

// FinishProbe reports the end of an element of Output.Probes.
func (machine *Machine) FinishProbe(now time.Time, gateway Gateway, verdict Verdict) {
	duration := now.Sub(machine.probeStarts[gateway])
	delete(machine.probeStarts, gateway)
	machine.isBreakerOpen[gateway] = verdict == VerdictSilent || verdict != VerdictSucceeded && machine.isOwn(gateway)
	for _, operation := range machine.operations {
		operation.recordProbe(gateway, verdict, duration)
	}
}

// NeedsConnection reports whether the driver should keep an idle connection to gateway. Outside a selection, that holds
// only for the own hospital's gateways and the one that served last, so probes do not exhaust a validator's sockets.
func (machine *Machine) NeedsConnection(gateway Gateway) bool {
	if machine.isOwn(gateway) || gateway == machine.lastServing {
		return true
	}
	return slices.ContainsFunc(machine.operations, func(operation *Operation) bool {
		return operation.countMissingAttempts(false) > 0 && !operation.hasRefused[gateway.Key]
	})
}

func (machine *Machine) isOwn(gateway Gateway) bool {
	return gateway.Hospital == machine.config.Hospital
}
