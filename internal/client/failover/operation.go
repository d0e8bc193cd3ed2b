package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// MinStallTimeout is long enough that load alone does not make a gateway that sends heartbeats count as stalled. A
// driver ends a probe after this time, with VerdictSilent.
const MinStallTimeout = 30 * time.Second

// Request describes what an operation asks for.
type Request struct {
	Round uint64
	// Timeout is the least time from the start of an attempt to its deadline.
	Timeout time.Duration
	// PhaseEnd, if not zero, is when the request would be late.
	PhaseEnd time.Time
	// GracePeriod and CheckInTimeout are those of the round, for an upload. DeliveryTime is the hospital's time for
	// batches (membership.DrainBounds), and MaxHoldTime its whole bound with the pause of an overload.
	GracePeriod, CheckInTimeout, DeliveryTime, MaxHoldTime time.Duration
	// Spread, if not 0, is the number of other hospitals' validators that the hospital's workstations use at once.
	Spread int
	// IsSmallRead lets the first ready remote gateway serve, because the workstations need not select the same one.
	IsSmallRead bool
	// Position is uniform over the workstations of a hospital, and selects among those validators.
	Position uint16
	// IsDownload makes the operation try an own gateway that is not ready, which may have the model or be fetching it.
	IsDownload bool
	// hospitals gives the link rates by which an upload prefers one remote gateway to another.
	hospitals []membership.Hospital
}

// SetUploadTimes completes the request of an upload by a workstation of hospital, which opening must list.
func (request *Request) SetUploadTimes(opening *protocol.Opening, hospital string) {
	settings := &opening.Settings
	bounds := membership.NewDrainBounds(opening.Hospitals, settings, opening.GetVectorLength())
	own := &opening.Hospitals[membership.FindHospital(opening.Hospitals, hospital)]
	request.hospitals = opening.Hospitals
	request.GracePeriod = time.Duration(settings.GracePeriod)
	request.CheckInTimeout = time.Duration(settings.CheckInTimeout)
	request.DeliveryTime = bounds.GetDeliveryTime(own)
	request.MaxHoldTime = bounds.WithSplitCount(settings.GetMaxSplitCount()).GetExtendedUploadBound(own, own.Quota) +
		settings.GetMaxOverloadPause()
}

// SetCheckInTimes is SetUploadTimes for a check-in.
func (request *Request) SetCheckInTimes(opening *protocol.Opening, hospital string) {
	settings := &opening.Settings
	bounds := membership.NewDrainBounds(opening.Hospitals, settings, opening.GetVectorLength())
	own := &opening.Hospitals[membership.FindHospital(opening.Hospitals, hospital)]
	request.MaxHoldTime = bounds.GetCheckInBound(own, own.Quota) + settings.GetMaxOverloadPause()
}

// Operation is one request, across all its attempts.
type Operation struct {
	machine    *Machine
	request    Request
	candidates map[Gateway]*candidate
	// attempts holds the open attempts. One that has stalled stays open, because it may still succeed.
	attempts []*Attempt
	// withdrawn holds the attempts that the next Output cancels.
	withdrawn  []*Attempt
	hasRefused map[identity.PublicKey]bool
	// refusals holds the first final refusal of each validator.
	refusals []protocol.Refusal
	// agreedRefusal is nil while all that have refused may be faulty. It was set at refusedAt.
	agreedRefusal    *protocol.Refusal
	refusedAt        time.Time
	isProofRequested bool
	hasAttempted     bool
	// isPunctual marks an upload that began before PhaseEnd, or that a gateway has accepted.
	isPunctual, hasProvisionalRefusal bool
	// hasDiscardedRefusals is set once the operation has asked again after refusals as late.
	hasDiscardedRefusals bool
	// isInOutage is set from the time that a selection finds no gateway until a remote one is ready again.
	isInOutage    bool
	outageBackoff backoff
	// splitRetryAt replaces the time of outageBackoff in a split.
	outageStartedAt, splitRetryAt time.Time
	// isolatedCount counts the probes that have found a remote gateway isolated, since the end of the last outage.
	isolatedCount int
}

// Output lists the work that a driver must start.
type Output struct {
	// Probes each get a request for their status, whose end the driver reports with Machine.FinishProbe.
	Probes []Gateway
	// Attempts each get the operation's request, whose end the driver reports with Finish or FinishWithRefusal.
	Attempts []*Attempt
	// Withdrawn holds earlier attempts, which the driver cancels.
	Withdrawn []*Attempt
	// Refusal, if not nil, settles the operation.
	Refusal *protocol.Refusal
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

// hasPassed reports whether now has reached deadline, and otherwise wakes the driver then.
func (output *Output) hasPassed(now, deadline time.Time) bool {
	if now.Before(deadline) {
		output.wakeBy(deadline)
	}
	return !now.Before(deadline)
}

// StartOperation starts request.
func (machine *Machine) StartOperation(request Request) *Operation {
	operation := &Operation{
		machine: machine, request: request,
		candidates: map[Gateway]*candidate{}, hasRefused: map[identity.PublicKey]bool{},
	}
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
	output := Output{Withdrawn: operation.withdrawn}
	operation.withdrawn = nil
	operation.isPunctual = operation.isPunctual ||
		operation.request.DeliveryTime > 0 && now.Before(operation.request.PhaseEnd)
	for _, attempt := range operation.attempts {
		attempt.applyRules(now, &output)
	}
	operation.discardProvisionalRefusals()
	if operation.agreedRefusal != nil {
		operation.reportAgreedRefusal(now, &output)
	} else if operation.countMissingAttempts(true) > 0 {
		operation.selectGateways(now, &output)
	}
	return output
}

// countMissingAttempts returns the number of attempts that should start now at local gateways, if isLocal, or else at
// remote ones. It may be negative. A request that another hospital serves returns to a local gateway that is ready.
func (operation *Operation) countMissingAttempts(isLocal bool) int {
	missingCount := operation.computeConcurrency()
	for _, attempt := range operation.attempts {
		isCounted := !attempt.isAbandoned
		if isLocal {
			isCounted = !attempt.isStalled && (attempt.isCommitted || operation.getCandidate(attempt.Gateway).isLocal)
		}
		if isCounted {
			missingCount--
		}
	}
	return missingCount
}
