package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// ProofRequest states whether the driver asks a gateway that has refused for a certified entry that proves it.
type ProofRequest uint8

// Proof requests.
const (
	// ProofSkipped makes the driver report the refusal at once.
	ProofSkipped ProofRequest = iota
	// ProofWithTimeout gives the gateway Config.SilenceTimeout, which a faulty one could also cost by silence.
	ProofWithTimeout
	// ProofAwaited gives the gateway until the end of the operation.
	ProofAwaited
)

// RequestProof is for a driver that has got a final refusal and knows how to verify a proof of it.
func (attempt *Attempt) RequestProof(now time.Time, refusal protocol.Refusal) ProofRequest {
	operation := attempt.operation
	attempt.isRefused = true
	if operation.hasRefused[attempt.Gateway.Key] {
		// No other gateway was usable, so only the proof can settle the operation. It may take until the end of the
		// round, and the search for others continues meanwhile.
		attempt.deadline = now.Add(operation.machine.config.SilenceTimeout)
		attempt.receiptDeadline = time.Time{}
		return ProofAwaited
	}
	if attempt.IsAtOwnGateway() && attempt.isRefusalProvisional(refusal) {
		return ProofSkipped // The wait for a proof would delay the repeated upload.
	}
	// One proof of the end of a phase saves asking f others. Only one is requested, so f liars cost one timeout.
	// A repeated question must reach an honest validator's proof, because only that ends the wait for a faulty one.
	if refusal.Code == protocol.RefusalInvalid || operation.isProofRequested && !operation.hasDiscardedRefusals {
		return ProofSkipped
	}
	operation.isProofRequested = true
	return ProofWithTimeout
}

// FinishWithRefusal reports an attempt that ended with a final refusal and no proof.
func (attempt *Attempt) FinishWithRefusal(now time.Time, refusal protocol.Refusal) {
	operation := attempt.operation
	topology := operation.machine.config.GetTopology()
	operation.hasProvisionalRefusal = operation.hasProvisionalRefusal || attempt.isRefusalProvisional(refusal)
	attempt.Finish(now, VerdictFailed)
	if topology.isValidator(attempt.Gateway) && !operation.hasRefused[attempt.Gateway.Key] {
		operation.refusals = append(operation.refusals, refusal)
	}
	operation.hasRefused[attempt.Gateway.Key] = true
	if operation.agreedRefusal == nil {
		operation.agreedRefusal = findAgreedRefusal(operation.refusals, identity.GetThreshold(len(topology.Validators)))
		operation.refusedAt = now
	}
}

// reportAgreedRefusal waits for a gateway that got the update in time. It may take until its bound to credit it,
// although all others already refuse it as late.
func (operation *Operation) reportAgreedRefusal(now time.Time, output *Output) {
	isHeld := slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return !open.receiptDeadline.IsZero()
	})
	isAwaited := operation.agreedRefusal.Code == protocol.RefusalLate && operation.isPunctual &&
		operation.isInProgress(nil)
	timeout := operation.request.GracePeriod
	if checkInTimeout := operation.request.CheckInTimeout; isAwaited && checkInTimeout > 0 {
		// The workstation must learn of the end of the round while the next check-in is still open.
		timeout = min(timeout, checkInTimeout/3)
	}
	isExpired := output.hasPassed(now, operation.refusedAt.Add(timeout))
	if !isExpired {
		isHeld = operation.askLocalGateways(now, output) || isHeld
	}
	switch {
	case isAwaited && isExpired:
		operation.discardRefusals()
		output.wakeBy(now)
	case !isAwaited && (!isHeld || isExpired):
		output.Refusal = operation.agreedRefusal
	}
}

// askLocalGateways reports whether an own gateway has yet to answer an upload that the others refuse as late. After an
// overload it takes the upload all the same, and may be slower to say so than they are.
func (operation *Operation) askLocalGateways(now time.Time, output *Output) (isPending bool) {
	if operation.agreedRefusal.Code != protocol.RefusalLate || operation.request.DeliveryTime == 0 {
		return false
	}
	config := &operation.machine.config
	for _, gateway := range config.GetTopology().LocalGateways {
		local := operation.getCandidate(gateway)
		operation.startReadyAttempts(now, []*candidate{local}, output)
		isPending = isPending || local.isProbeAwaited(now, config.SilenceTimeout, output)
	}
	return isPending || slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open.IsAtOwnGateway() && !open.isRefused && open.silentSince.IsZero()
	})
}

// discardRefusals asks the other hospitals again, which now prove the end of the round if it is over.
// Their refusals show only that the deadline has passed.
func (operation *Operation) discardRefusals() {
	for gateway, listed := range operation.candidates {
		if listed.hasFailed() && !operation.machine.isOwn(gateway) {
			listed.state = candidateUnknown
		}
	}
	clear(operation.hasRefused)
	operation.refusals = nil
	operation.agreedRefusal = nil
	operation.hasDiscardedRefusals = true
}

// computeConcurrency returns the number of gateways to ask at once: one for each refusal so far, up to the number of
// refusals that are still needed. It doubles with each round trip, and one false refusal causes no second upload.
func (operation *Operation) computeConcurrency() int {
	threshold := identity.GetThreshold(len(operation.machine.config.GetTopology().Validators))
	return max(1, min(len(operation.refusals), threshold-len(operation.refusals)))
}

// findAgreedRefusal returns the refusal that settles a request, or nil. refusals are by distinct validators, of
// which fewer than threshold are Byzantine.
func findAgreedRefusal(refusals []protocol.Refusal, threshold int) *protocol.Refusal {
	codeCounts := map[protocol.RefusalCode]int{}
	reasonCounts := map[protocol.Refusal]int{}
	for _, refusal := range refusals {
		codeCounts[refusal.Code]++
		reasonCounts[refusal]++
	}
	// Honest validators can differ, such as late before an abort and aborted after it. Of 2f+1 answers without an
	// agreed code, f+1 have one of these two, and either implies that the phase has ended.
	code := protocol.RefusalLate
	isAgreed := func(refusal protocol.Refusal) bool { return codeCounts[refusal.Code] >= threshold }
	if index := slices.IndexFunc(refusals, isAgreed); index >= 0 {
		code = refusals[index].Code
	} else if len(refusals) < 2*threshold-1 {
		return nil
	}
	var best *protocol.Refusal
	for _, refusal := range refusals {
		if refusal.Code == code && (best == nil || reasonCounts[refusal] > reasonCounts[*best]) {
			best = &refusal
		}
	}
	return best
}
