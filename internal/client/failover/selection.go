package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
)

const (
	// Two more probes start for each one that has had no answer for hedgeDelay, so 19 silent validators in a row cost
	// three delays. It is also the first backoff.
	hedgeDelay = 150 * time.Millisecond
	// A gateway keeps its turn in the order while its probe has taken at most orderTimeout longer than that of a later
	// one, so that independent workstations select the same. Waiting for its silence would double a failover's time.
	orderTimeout = 450 * time.Millisecond
	// maxBackoff bounds the time that a workstation takes to notice the return of a local gateway.
	maxBackoff = 2 * time.Second
)

// candidateState is what one operation knows about one gateway.
//
//	State        Event                                              Next state
//	unknown      it is the first local one with a closed breaker    ready
//	unknown      the hedged probe reaches it                        probing
//	probing      the probe ends                                     ready or probeFailed
//	ready        no earlier gateway keeps its turn                  inUse
//	inUse        the attempt fails or is refused                    attemptFailed
//	inUse        the attempt is withdrawn                           unknown
//	both failed  a backoff ends                                     probing
//	probeFailed  an outage ends                                     unknown
type candidateState uint8

const (
	candidateUnknown candidateState = iota
	candidateProbing
	candidateReady
	candidateInUse
	candidateProbeFailed
	candidateAttemptFailed
)

type candidate struct {
	gateway             Gateway
	state               candidateState
	isLocal             bool
	hasWithdrawnAttempt bool
	failedAttemptCount  int
	// minReceivedBytes is the least offset at which a further upload shows progress.
	minReceivedBytes int
	// probedAt and probeDuration describe the latest probe.
	probedAt      time.Time
	probeDuration time.Duration
	// backoff applies to a local gateway. The remote ones share Operation.outageBackoff.
	backoff backoff
}

func (candidate *candidate) hasFailed() bool {
	return candidate.state == candidateProbeFailed || candidate.state == candidateAttemptFailed
}

func (operation *Operation) getCandidate(gateway Gateway) *candidate {
	if operation.candidates[gateway] == nil {
		operation.candidates[gateway] = &candidate{gateway: gateway}
	}
	return operation.candidates[gateway]
}

// selectGateways starts the missing attempts, or the probes that they need.
func (operation *Operation) selectGateways(now time.Time, output *Output) {
	topology := operation.machine.config.GetTopology()
	var remote []*candidate
	if operation.countMissingAttempts(false) > 0 {
		remote = operation.listRemoteCandidates(topology)
	}
	searched := limitSearch(remote, len(topology.Validators))
	if operation.isolatedCount >= maxIsolatedCount && operation.isHeldByUnreadyGateway() {
		searched = slices.DeleteFunc(searched, func(listed *candidate) bool { return listed.state == candidateUnknown })
	}
	order := append(operation.updateLocalCandidates(now, topology, output), searched...)
	operation.startReadyAttempts(now, order, output)
	if operation.countMissingAttempts(false) <= 0 {
		return
	}
	operation.startHedgedProbes(now, order, output)
	isSearchPending := slices.ContainsFunc(searched, func(listed *candidate) bool {
		return listed.state == candidateReady || listed.state == candidateUnknown ||
			listed.isProbeAwaited(now, operation.machine.config.SilenceTimeout, output)
	})
	if !isSearchPending {
		operation.searchDuringOutage(now, remote, output)
	}
}

// updateLocalCandidates returns the local candidates, and probes those whose backoff has ended. One that has refused
// is asked again only in an outage: behind a firewall its answer can change, as after an enrollment, or become
// provable.
func (operation *Operation) updateLocalCandidates(now time.Time, topology Topology, output *Output) []*candidate {
	machine := operation.machine
	var candidates []*candidate
	// The usual request needs no probe. All workstations of a hospital that know the same failures meet at one gateway.
	directIndex := slices.IndexFunc(topology.LocalGateways, func(gateway Gateway) bool {
		return !operation.hasAttempted && !machine.isBreakerOpen[gateway]
	})
	for index, gateway := range topology.LocalGateways {
		local := operation.getCandidate(gateway)
		local.isLocal = true
		switch {
		case local.state == candidateUnknown && index == directIndex:
			// The probes of the gateways before it matter only to later operations.
			local.state = candidateReady
			return []*candidate{local}
		case local.state == candidateUnknown:
			operation.probeCandidate(now, local, output)
		case !local.hasFailed():
		case operation.hasRefused[gateway.Key] && !operation.isInOutage:
		case local.failedAttemptCount > 1 && operation.countMissingAttempts(false) <= 0:
			// A gateway that passes its probes and fails its attempts is overloaded, and another one serves meanwhile.
		case now.Before(local.backoff.retryAt):
			output.wakeBy(local.backoff.retryAt)
		default:
			// This probe does not wait for those of remote gateways, which a firewall may be dropping.
			operation.probeCandidate(now, local, output)
		}
		candidates = append(candidates, local)
	}
	return candidates
}

func (operation *Operation) listRemoteCandidates(topology Topology) []*candidate {
	var candidates []*candidate
	config := &operation.machine.config
	order := topology.ListRemoteGateways(operation.request.Round, config.Hospital)
	preferFastLinks(order, operation.request.hospitals)
	for _, gateway := range SpreadOrder(order, operation.request.Spread, operation.request.Position) {
		// A refused read can succeed later, as after an enrollment, and no other validator may be reachable.
		isAskedAgain := operation.isInOutage && operation.request.IsSmallRead
		if !operation.hasRefused[gateway.Key] || isAskedAgain {
			candidates = append(candidates, operation.getCandidate(gateway))
		}
	}
	return candidates
}

// limitSearch leaves out the unknown candidates that follow n−q+1 without a successful probe. While a quorum is up, any
// n−q+1 validators include one of it, so further probes would only load validators that are restarting.
func limitSearch(remote []*candidate, validatorCount int) []*candidate {
	remainingCount := validatorCount - identity.GetQuorum(validatorCount) + 1
	var limited []*candidate
	for _, listed := range remote {
		if listed.state != candidateUnknown || remainingCount > 0 {
			limited = append(limited, listed)
		}
		if listed.state == candidateUnknown || listed.state == candidateProbing ||
			listed.state == candidateProbeFailed {
			remainingCount--
		}
	}
	return limited
}

// startReadyAttempts starts attempts at the first ready candidates, unless an earlier one keeps its turn.
func (operation *Operation) startReadyAttempts(now time.Time, order []*candidate, output *Output) {
	for index, ready := range order {
		if ready.state != candidateReady || operation.countMissingAttempts(ready.isLocal) <= 0 {
			continue
		}
		for _, earlier := range order[:index] {
			timeout := ready.probeDuration + orderTimeout
			if operation.machine.isBreakerOpen[earlier.gateway] || operation.request.IsSmallRead && !earlier.isLocal {
				timeout = hedgeDelay
			}
			if earlier.state == candidateUnknown || earlier.isProbeAwaited(now, timeout, output) {
				return
			}
		}
		operation.withdrawSilentUploads(output)
		attempt := operation.StartAttempt(now, ready.gateway)
		output.Attempts = append(output.Attempts, attempt)
		output.wakeBy(attempt.stallAt)
	}
}

// startHedgedProbes keeps one probe running for each missing attempt, and two more for each probe that is slow or has
// failed. The probe of a gateway whose circuit breaker is open counts as slow from its start.
func (operation *Operation) startHedgedProbes(now time.Time, order []*candidate, output *Output) {
	slotCount := operation.countMissingAttempts(false)
	for _, listed := range order {
		if slotCount == 0 {
			return
		}
		if listed.state == candidateUnknown {
			operation.probeCandidate(now, listed, output)
		}
		switch {
		case listed.state == candidateReady:
			return // It waits only for the turn of an earlier gateway.
		case listed.state != candidateProbing && listed.state != candidateProbeFailed:
		case !operation.machine.isBreakerOpen[listed.gateway] && listed.isProbeAwaited(now, hedgeDelay, output):
			slotCount--
		default:
			slotCount++
		}
	}
}

// isProbeAwaited reports whether a pending probe is younger than timeout. If so, output wakes the driver at its expiry.
func (candidate *candidate) isProbeAwaited(now time.Time, timeout time.Duration, output *Output) bool {
	return candidate.state == candidateProbing && !output.hasPassed(now, candidate.probedAt.Add(timeout))
}

func (operation *Operation) probeCandidate(now time.Time, probed *candidate, output *Output) {
	machine := operation.machine
	machine.startProbe(now, probed.gateway, output)
	probed.state = candidateProbing
	probed.probedAt = machine.probeStarts[probed.gateway]
	if probed.isLocal {
		machine.extendBackoff(now, &probed.backoff)
	}
}

// searchDuringOutage probes one remote gateway after each backoff, in rotation, so that thousands of workstations do
// not slow the recovery.
func (operation *Operation) searchDuringOutage(now time.Time, remote []*candidate, output *Output) {
	if !operation.isInOutage {
		operation.isInOutage = true
		operation.outageStartedAt = now
		operation.extendOutageBackoff(now)
	}
	if !now.Before(operation.getOutageRetryTime()) {
		output.NeedsTopologyRefresh = true
		operation.extendOutageBackoff(now)
		idle := slices.DeleteFunc(remote, func(listed *candidate) bool {
			return listed.state != candidateUnknown && !listed.hasFailed()
		})
		if len(idle) > 0 {
			oldest := slices.MinFunc(idle, func(left, right *candidate) int {
				return left.probedAt.Compare(right.probedAt)
			})
			operation.probeCandidate(now, oldest, output)
		}
	}
	output.wakeBy(operation.getOutageRetryTime())
}

func (operation *Operation) recordProbe(gateway Gateway, verdict Verdict, duration time.Duration) {
	probed := operation.candidates[gateway]
	if probed == nil || probed.state != candidateProbing {
		return
	}
	// A gateway with a slow link or a hung disk is not ready so that its standby serves, but it may still earn credit.
	isFallback := verdict == VerdictIsolated && probed.isLocal && operation.isInOutage
	if probed.isLocal && operation.request.IsDownload {
		isFallback = verdict == VerdictIsolated || verdict == VerdictCatchingUp
	}
	if verdict == VerdictIsolated && !probed.isLocal {
		operation.isolatedCount++
	}
	if verdict != VerdictSucceeded && !isFallback {
		probed.state = candidateProbeFailed
		return
	}
	// The gateway stays ready until it is used. Probing it again after each failed attempt would amplify an overload.
	probed.state = candidateReady
	probed.probeDuration = duration
	if operation.isInOutage && !probed.isLocal && !operation.hasRefused[gateway.Key] {
		operation.endOutage()
	}
}

// endOutage repeats the search from the start of the order, so that the hospital's workstations meet at one gateway.
func (operation *Operation) endOutage() {
	operation.isInOutage = false
	operation.isolatedCount = 0
	for _, listed := range operation.candidates {
		switch {
		case listed.state != candidateProbeFailed:
		case listed.isLocal:
			listed.backoff = backoff{}
		default:
			listed.state = candidateUnknown
		}
	}
}
