package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// MinStallTimeout is long enough that load alone does not make a gateway that sends heartbeats count as stalled. A
// driver ends a probe after this time, with VerdictSilent.
const MinStallTimeout = 30 * time.Second

// Operation is one request, across all its attempts.
type Operation struct {
	machine      *Machine
	round        uint64
	stallTimeout time.Duration
	candidates   map[Gateway]*candidate
	// attempts holds the open attempts. One that has stalled stays open, because it may still succeed.
	attempts   []*Attempt
	hasRefused map[identity.PublicKey]bool
	// refusals holds the first final refusal of each validator.
	refusals         []protocol.Refusal
	isProofRequested bool
	hasWithdrawn     bool
	// isInOutage is set from the time that a selection finds no gateway until a remote one is ready again.
	isInOutage    bool
	outageBackoff backoff
}

// Output lists the work that a driver must start.
type Output struct {
	// Probes each get a request for their status, whose end the driver reports with Machine.FinishProbe.
	Probes []Gateway
	// Attempts each get the operation's request, whose end the driver reports with Finish or FinishWithRefusal.
	Attempts []*Attempt
	// NeedsTopologyRefresh is set after each backoff while no gateway is usable.
	NeedsTopologyRefresh bool
	// WakeAt is the latest time for the next call of Advance. It is zero if only an event can change anything.
	WakeAt time.Time
}

func (output *Output) wakeBy(deadline time.Time) {
	if output.WakeAt.IsZero() || deadline.Before(output.WakeAt) {
		output.WakeAt = deadline
	}
}

// StartOperation starts a request about round. Another gateway is asked too if an attempt lasts stallTimeout.
func (machine *Machine) StartOperation(round uint64, stallTimeout time.Duration) *Operation {
	operation := &Operation{
		machine: machine, round: round, stallTimeout: stallTimeout,
		candidates: map[Gateway]*candidate{}, hasRefused: map[identity.PublicKey]bool{},
	}
	machine.expirePreference(round)
	machine.operations = append(machine.operations, operation)
	return operation
}

// Close ends the operation. The driver cancels its open attempts and reports nothing about them.
func (operation *Operation) Close() {
	machine := operation.machine
	machine.operations = slices.DeleteFunc(machine.operations, func(open *Operation) bool { return open == operation })
}

// Advance returns the work that is due at now.
func (operation *Operation) Advance(now time.Time) Output {
	var output Output
	for _, attempt := range operation.attempts {
		attempt.isStalled = attempt.isStalled || !now.Before(attempt.stallAt)
		if !attempt.isStalled {
			output.wakeBy(attempt.stallAt)
			attempt.pollMedian(now, &output)
			attempt.advanceHedge(now, &output)
		}
	}
	if operation.countMissingAttempts() > 0 {
		operation.selectGateways(now, &output)
	}
	return output
}

// countMissingAttempts returns the number of attempts that should start now. It may be negative.
func (operation *Operation) countMissingAttempts() int {
	missingCount := operation.computeConcurrency()
	for _, attempt := range operation.attempts {
		if !attempt.isStalled {
			missingCount--
		}
	}
	return missingCount
}
