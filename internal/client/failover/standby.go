package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// A second attempt inside the hospital costs no wide-area upload, so it starts on weaker evidence than one at another
// hospital. The first attempt stays open and keeps its own timeouts (journal/standby-gateway.md).
const (
	// A batch is repeated inside the hospital after minLocalBatchTimeout, and the median of all gateways. The upload
	// to the spare is the margin: a receipt during it ends the attempt before the spare has dispersed anything.
	minLocalBatchTimeout = time.Second
	// A ready spare is asked for the median again after at most 1/localPollDivisor of the time since the commitment,
	// so that the members of a batch start their uploads within the spare's pause and share one batch.
	localPollDivisor = 8
	// In each round that is a multiple of preferenceRoundCount, all workstations try their validator first again. That
	// reunites a hospital at one gateway, and renews the validator's norm level before it expires.
	preferenceRoundCount = 8
)

// localHedge decides when an attempt at one gateway of the own hospital is repeated at the other, the spare.
type localHedge struct {
	// probeAt is the time of the next probe of the spare. It is zero while there is no reason for one.
	probeAt         time.Time
	backoff         backoff
	isHeartbeatLate bool
	// isDue is set once the spare is ready, and the heartbeat is late, the batch overdue or the colleagues there.
	isDue bool
}

// AddStandby makes the element of standbys that belongs to hospital, if there is one, the last local gateway.
func (topology *Topology) AddStandby(standbys []Gateway, hospital string) {
	if index := findHospital(standbys, hospital); index >= 0 {
		topology.LocalGateways = append(topology.LocalGateways, standbys[index])
	}
}

// RecordLateHeartbeat reports that the gateway has missed a heartbeat, but that Config.SilenceTimeout has not passed.
func (attempt *Attempt) RecordLateHeartbeat(now time.Time) {
	attempt.hedge.isHeartbeatLate = true
	attempt.hedge.probeAt = now
}

// RecordResumedHeartbeat reports that the late heartbeat has arrived.
func (attempt *Attempt) RecordResumedHeartbeat() {
	attempt.hedge = localHedge{}
	if attempt.batch != nil {
		attempt.hedge.probeAt = attempt.batch.localProbeAt
	}
}

// WithdrawIfRedundant is for a driver that is about to countersign for the first time. It ends an attempt that only a
// late heartbeat has caused, if the heartbeats have resumed. A busy gateway is late for a few of its workstations, and
// their batch at the spare would make the ledger reject that of all the others.
func (attempt *Attempt) WithdrawIfRedundant() (isWithdrawn bool) {
	operation := attempt.operation
	late := attempt.lateAttempt
	// The spare charges each withdrawal as a failure, so a faulty gateway must not be able to cause a second one.
	if operation.hasWithdrawn || !slices.Contains(operation.attempts, late) || late.isStalled ||
		late.hedge.isHeartbeatLate {
		return false
	}
	operation.hasWithdrawn = true
	operation.removeAttempt(attempt)
	operation.getCandidate(attempt.Gateway).state = candidateUnknown
	return true
}

// RecordUploadStart reports that the attempt is about to send an update. A workstation that had no batch in the
// previous round cannot know whether its colleagues have left this gateway, so it asks the spare until its commitment.
func (attempt *Attempt) RecordUploadStart(now time.Time) {
	if attempt.operation.round > attempt.operation.machine.creditedRound+1 {
		attempt.hedge.probeAt = now
	}
}

// RecordOtherBatchCredited reports that the attempt's receipt is for a batch that it did not countersign.
func (attempt *Attempt) RecordOtherBatchCredited() { attempt.isOtherBatchCredited = true }

// findCredited returns the attempt whose gateway has done the work that this one reports. A gateway that withholds its
// batch follows the ledger too, and would otherwise stay preferred by being the first to send the receipt.
func (attempt *Attempt) findCredited() *Attempt {
	isOtherCredited := attempt.isOtherBatchCredited || attempt.batch == nil
	for _, other := range attempt.operation.attempts {
		if isOtherCredited && other != attempt && other.batch != nil && other.IsAtOwnGateway() {
			return other
		}
	}
	return attempt
}

// findSpare returns the other gateway of the own hospital, unless the operation has made an attempt there.
func (attempt *Attempt) findSpare() (spare Gateway, isFound bool) {
	machine := attempt.operation.machine
	for _, gateway := range machine.config.GetTopology().LocalGateways {
		local := attempt.operation.getCandidate(gateway)
		isUnused := local.state != candidateInUse && !local.hasFailedAttempt
		if isUnused && machine.isOwn(gateway) && attempt.IsAtOwnGateway() {
			return gateway, true
		}
	}
	return Gateway{}, false
}

// advanceHedge probes the spare or starts the attempt there, if either is due.
func (attempt *Attempt) advanceHedge(now time.Time, output *Output) {
	hedge := &attempt.hedge
	if hedge.probeAt.IsZero() {
		return
	}
	spare, isFound := attempt.findSpare()
	if !isFound {
		return
	}
	if hedge.isDue {
		started := attempt.operation.StartAttempt(now, spare)
		if hedge.isHeartbeatLate {
			started.lateAttempt = attempt
		}
		output.Attempts = append(output.Attempts, started)
		output.wakeBy(started.stallAt)
		return
	}
	if !now.Before(hedge.probeAt) {
		machine := attempt.operation.machine
		machine.startProbe(now, spare, output)
		machine.extendBackoff(now, &hedge.backoff)
		hedge.probeAt = hedge.backoff.retryAt
	}
	output.wakeBy(hedge.probeAt)
}

// recordReadyGateway takes a successful probe. The status of the spare counts only once advanceHedge has asked.
func (attempt *Attempt) recordReadyGateway(now time.Time, gateway Gateway, status *protocol.Status) {
	hedge := &attempt.hedge
	if hedge.backoff.retryCount == 0 || gateway == attempt.Gateway || !attempt.operation.machine.isOwn(gateway) {
		return
	}
	switch batch := attempt.batch; {
	case hedge.isHeartbeatLate:
		hedge.isDue = true
	case batch == nil:
		hedge.isDue = status.HasOpenBatch
	default:
		age := now.Sub(batch.committedAt)
		delay := age / localPollDivisor
		if median := status.MedianBatchTime; median > 0 {
			hedge.isDue = median <= age
			delay = min(delay, median-age)
		}
		hedge.probeAt = now.Add(min(delay, maxBackoff))
	}
}

func (machine *Machine) expirePreference(round uint64) {
	if period := round / preferenceRoundCount; period > machine.preferencePeriod {
		machine.preferencePeriod = period
		if machine.isOwn(machine.lastServing) {
			machine.lastServing = Gateway{}
		}
	}
}
