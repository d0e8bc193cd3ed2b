package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// This file checks the close bound and the credit that docs/guarantees.md promises, in every schedule.

const (
	// shareWaitBound is the term C on links of at least minStatedBytesPerSecond, for which the manual computes it.
	shareWaitBound          = 200 * time.Millisecond
	minStatedBytesPerSecond = 100e6 / 8
)

// recordTransit describes the first heartbeat to one validator that states the sender's record of a close.
type recordTransit struct {
	// dueAt is when it would arrive on unlimited links. arrivedAt is 0 until it has.
	dueAt, arrivedAt time.Duration
}

type processTimes map[*process]time.Duration

// roundTimes holds when each step of a round first happened at any validator, or 0.
type roundTimes struct {
	// admittedAt is when a workstation learned that its check-in is finalized.
	admittedAt, sealedAt, closedAt time.Duration
	sentPayloads                   []sentPayload
	// closeTimes holds when each process executed the close.
	closeTimes processTimes
	// recordTransits is by sender and receiver, and has only routes below minStatedBytesPerSecond.
	recordTransits map[[2]*validator]*recordTransit
	// isOrdered holds the digest of each payload for whose block an honest validator has voted. For a check-in
	// certificate it also holds that of the signature, which identifies its reference.
	isOrdered map[wire.Digest]bool
	// investigatedAt is the end of the investigation of the previous round.
	investigatedAt time.Duration
	// staggeredUntil is the end of the last delay of a countersignature.
	staggeredUntil time.Duration
	// withheldAt is the last request for a countersignature that is never given, or 0. maxLateDelay is the longest
	// delay after the deadline of one that is given.
	withheldAt, maxLateDelay time.Duration
}

func (world *world) recordPhaseTime(phase protocol.Phase) {
	switch round := world.history.getCurrentRound(); phase {
	case protocol.PhaseSubmit:
		round.sealedAt = world.Elapsed
		world.history.checkTrainingTimes()
	case protocol.PhaseRecovery:
		round.closedAt = world.Elapsed
	}
}

// getSlowestLink returns the lowest Hospital.LinkBytesPerSecond that is not 0, or 0.
func (schedule *Schedule) getSlowestLink() (bytesPerSecond int) {
	for _, hospital := range schedule.Hospitals {
		if rate := hospital.LinkBytesPerSecond; rate > 0 && (bytesPerSecond == 0 || rate < bytesPerSecond) {
			bytesPerSecond = rate
		}
	}
	return bytesPerSecond
}

// bounds holds sums of the terms of docs/guarantees.md.
type bounds struct {
	// step is L + Q, roster is G + 2L + Q with the G of check-in, and recovery is L + Q + max(R + X, L + U).
	step, roster, recovery, close time.Duration
}

// computeBounds evaluates the formulas for the sizes and links of this run.
func (world *world) computeBounds() bounds {
	schedule := world.schedule
	validatorCount := world.history.getCurrentRound().hospitalCount
	threshold := identity.GetFaultLimit(validatorCount) + 1
	chainCount := round.ChainsPerValidator
	if slices.ContainsFunc(schedule.Hospitals, func(hospital Hospital) bool { return hospital.Standby != nil }) {
		chainCount++
	}
	headCount := (validatorCount-identity.GetQuorum(validatorCount))*chainCount + len(schedule.Members)
	modelBytes := field.ElementSize * world.getUpdateLength() * max(1, schedule.BodyScale)
	computeTransferTime := func(sizeBytes int) time.Duration {
		if rate := schedule.getSlowestLink(); rate > 0 {
			return time.Duration(float64(sizeBytes) / (host.UsableShare * float64(rate)) * float64(time.Second))
		}
		return 0
	}
	maxLatency := schedule.MaxLatency + schedule.MaxJobDuration + world.harmlessSlowdown
	viewTimeout := max(ledger.DefaultViewTimeout, 5*maxLatency)
	ordering := 4*viewTimeout + time.Duration(threshold)*(2*viewTimeout+max(100*time.Millisecond, 5*maxLatency))
	// A validator that alone has the coalition's payloads uploads them to all others.
	quota := computeTransferTime(validatorCount * world.coalition.getLedgerBytes())
	quota += time.Duration(len(world.coalition.members)) * 300 * time.Millisecond
	repair := 2600*time.Millisecond + computeTransferTime((headCount+5)*modelBytes)
	exchange := computeTransferTime((validatorCount/threshold + 1) * modelBytes)
	const unmasking = 2 * time.Second
	checkInHold, uploadHold := world.computeHolds()
	notices := 2*ordering + quota
	recovery := ordering + max(repair+exchange, ordering+unmasking)
	return bounds{
		step: ordering + quota, roster: checkInHold + notices, recovery: recovery + quota,
		close: uploadHold + notices + recovery,
	}
}

const maxFaultyColleagueCount = 16

// computeHolds returns the term G of each phase. It does not use membership.DrainBounds, which it checks.
func (world *world) computeHolds() (checkIn, upload time.Duration) {
	const minBatchTime = 3 * time.Second
	schedule, current := world.schedule, world.history.getCurrentRound()
	mbitPerSecond, workstationCount := uint32(membership.DefaultLinkMbitPerSecond), 0
	for _, hospital := range schedule.Hospitals {
		mbitPerSecond = min(mbitPerSecond, cmp.Or(hospital.ApprovedMbitPerSecond, mbitPerSecond))
		workstationCount = max(workstationCount, hospital.WorkstationCount)
	}
	updateTime := time.Duration(float64(field.ElementSize*world.getUpdateLength()) * 8e3 / 0.9 / float64(mbitPerSecond))
	shardCount := current.hospitalCount + len(schedule.Members)
	batchTime := updateTime * time.Duration(shardCount) / time.Duration(identity.GetThreshold(current.hospitalCount))
	layered := membership.Settings{MaskLayerCount: current.opening.MaskLayerCount}
	gracePeriod := time.Duration(schedule.Settings.GracePeriod)
	batchTime = max(minBatchTime, batchTime)
	draftTime := 2 * layered.GetEvidenceTime(world.getUpdateLength())
	return gracePeriod + 3*minBatchTime, gracePeriod + 3*batchTime + maxFaultyColleagueCount*draftTime +
		2*time.Duration(world.countSplits())*(batchTime+draftTime) + time.Duration(workstationCount)*updateTime
}

// countSplits returns the term S of H: 0 if the weights of each hospital fit one batch, and otherwise its maximum.
func (world *world) countSplits() int {
	const maxSplitCount = 3
	current := world.history.getCurrentRound()
	if current.roster == nil {
		return 0
	}
	weights := map[string]uint64{}
	for _, member := range world.workstations {
		weight := min(member.sampleCount, current.roster.WeightCap)
		weights[member.home.name] += uint64(max(weight, current.roster.WeightFloor))
		if weights[member.home.name]*current.roster.ScaleLimit > layerproof.MaxBatchBudget*current.roster.TotalWeight {
			return maxSplitCount
		}
	}
	return 0
}

// getLedgerBytes bounds the size of the coalition's payloads with their signatures and references.
func (coalition *coalition) getLedgerBytes() int {
	const overheadBytes = 256
	return coalition.payloadBytes + overheadBytes*coalition.payloadCount
}

// checkCloseBound requires that the current phase is not overdue. A deadline counts from the start of its phase or of
// the connected quorum, whichever is later, so the check relies on no validator's timer.
func (world *world) checkCloseBound() {
	if len(world.history.rounds) == 0 {
		return
	}
	round := world.history.getCurrentRound()
	settings := round.study.settings
	connectedAt := max(world.getQuorumTime(), world.schedule.getStartDelay())
	limits := world.computeBounds()
	requireWithin := func(event string, start, limit time.Duration) {
		if elapsed := world.Elapsed - max(start, connectedAt); start > 0 && elapsed > limit {
			world.fail("round %d has waited %v since %s with a connected quorum, expected at most %v:%s",
				round.opening.Round, elapsed, event, limit, world.describeValidators())
		}
	}
	for _, sent := range round.sentPayloads {
		if !round.isOrdered[sent.digest] && sent.author.running == sent.author {
			event := fmt.Sprintf("validator %d sent a payload of kind %d", sent.author.index, sent.kind)
			requireWithin(event, max(sent.sentAt, sent.author.getHealthyTime()), limits.step)
		}
	}
	number := round.opening.Round
	if number > 1 && world.history.rounds[number-2].result.IsInvestigated && round.investigatedAt == 0 {
		// The steps are the shares, the first votes, and the votes that replace those of faulty validators.
		requireWithin("the start of an investigation", round.openedAt, 3*limits.step)
		return
	}
	connectedAt = max(connectedAt, round.investigatedAt-time.Duration(settings.CheckInTimeout))
	checkInHold, uploadHold := world.computeHolds()
	if round.roster == nil {
		checkInTime := time.Duration(settings.CheckInTimeout) + round.maxWait
		if round.hasDeadline {
			requireWithin("its opening", round.openedAt, checkInTime+checkInHold+limits.roster)
		}
		checkInTime += min(world.measureLastFailure(round.admittedAt+checkInTime), checkInHold)
		requireWithin("its first check-in", round.admittedAt, checkInTime+limits.roster)
		requireWithin("the roster notices", world.findQuorumSendTime(protocol.PayloadRosterNotice), limits.step)
		return
	}
	submitTime := time.Duration(settings.SubmitTimeout)
	if settings.RoundPeriod > 0 {
		submitTime = max(submitTime, time.Duration(settings.RoundPeriod)+2*maxClockSkew)
	}
	submitTime += min(world.measureLastFailure(round.sealedAt+submitTime), uploadHold)
	requireWithin("its roster", round.sealedAt, submitTime+limits.close)
	requireWithin("its close", round.closedAt, limits.recovery)
	requireWithin("the result votes", world.findQuorumSendTime(protocol.PayloadResult), limits.step)
	if round.closedAt == 0 {
		requireWithin("the dropout notices", world.findQuorumSendTime(protocol.PayloadDropoutNotice), limits.step)
	}
}

// sentPayload is a payload that its honest author has sent. A crash of the author may lose it.
type sentPayload struct {
	author *process
	kind   protocol.PayloadKind
	digest wire.Digest
	sentAt time.Duration
}

func (process *process) recordSubmission(payload *protocol.Payload) {
	history := &process.world.history
	round := history.rounds[payload.Round-1]
	digest := payload.ComputeDigest(history.committees[0].Ledger)
	if payload.Kind == protocol.PayloadCheckInReference {
		digest = wire.HashBytes(payload.Signature[:])
	}
	isSame := func(sent sentPayload) bool { return sent.digest == digest && sent.author == process }
	if !slices.ContainsFunc(round.sentPayloads, isSame) {
		sent := sentPayload{process, payload.Kind, digest, process.world.Elapsed}
		round.sentPayloads = append(round.sentPayloads, sent)
		if payload.Kind == protocol.PayloadRecovery {
			process.checkShareWait(round)
		}
	}
}

func (process *process) recordClose(roundNumber uint64, phase protocol.Phase) {
	if phase != protocol.PhaseRecovery {
		return
	}
	round := process.world.history.rounds[roundNumber-1]
	if round.closeTimes == nil {
		round.closeTimes = processTimes{}
	}
	if _, isRecorded := round.closeTimes[process]; !isRecorded {
		round.closeTimes[process] = process.world.Elapsed
	}
}

// trackRecordTransit returns nil unless message belongs in recordTransits. latency is that of unlimited links.
func (world *world) trackRecordTransit(
	from, to *validator, message wire.Message, latency time.Duration,
) *recordTransit {
	isSlow := func(machine *validator) bool {
		rate := machine.getSite().hospital.LinkBytesPerSecond
		return rate > 0 && rate < minStatedBytesPerSecond
	}
	if message.Kind != wire.KindPeerStatus || !isSlow(from) && !isSlow(to) {
		return nil
	}
	status, err := wire.Decode[peers.Status](message.Header)
	if err != nil || status.Closure == nil || status.Round == 0 || status.Round > uint64(len(world.history.rounds)) {
		return nil
	}
	round, route := world.history.rounds[status.Round-1], [2]*validator{from, to}
	if round.recordTransits[route] != nil {
		return nil
	}
	if round.recordTransits == nil {
		round.recordTransits = map[[2]*validator]*recordTransit{}
	}
	round.recordTransits[route] = &recordTransit{dueAt: world.Elapsed + latency}
	return round.recordTransits[route]
}

// checkShareWait checks the term C on its own, because the sums of bounds leave it out. It counts from when the sender
// and a quorum of validators without a fault since the roster have executed the close. On a slower link than the
// manual's, the message delay also includes the time that each record has spent in the links.
func (process *process) checkShareWait(round *roundHistory) {
	world := process.world
	var times []time.Duration
	for other, closedAt := range round.closeTimes {
		if other.getHealthyTime() <= round.sealedAt {
			if transit := round.recordTransits[[2]*validator{other.validator, process.validator}]; transit != nil {
				closedAt += max(0, cmp.Or(transit.arrivedAt, world.Elapsed)-transit.dueAt)
			}
			times = append(times, closedAt)
		}
	}
	quorum := identity.GetQuorum(round.hospitalCount)
	if len(times) < quorum || process.getHealthyTime() > round.sealedAt || world.getQuorumTime() > round.sealedAt {
		return
	}
	slices.Sort(times)
	world.count("waits of shares")
	// The record's sync and the heartbeat that states it each take up to maxLatency.
	limit := 2 * (world.schedule.MaxLatency + world.schedule.MaxJobDuration + world.harmlessSlowdown)
	if wait := world.Elapsed - max(times[quorum-1], round.closeTimes[process]); wait > max(limit, shareWaitBound) {
		world.fail("validator %d sends its shares of round %d %v after a quorum's close, expected at most %v",
			process.index, round.opening.Round, wait, max(limit, shareWaitBound))
	}
}

// recordOrderedPayloads notes the payloads in batch, which the ledger syncs before it votes for their block.
func (validator *validator) recordOrderedPayloads(batch *store.Batch) {
	history := &validator.world.history
	if !validator.hospital.isHonest() || len(history.rounds) == 0 {
		return
	}
	round := history.getCurrentRound()
	if round.isOrdered == nil {
		round.isOrdered = map[wire.Digest]bool{}
	}
	prefix := store.NewKey(payloadTable)
	for _, operation := range batch.ListOperations() {
		if key := operation.Key; operation.End == nil && bytes.HasPrefix(key, prefix) {
			round.isOrdered[wire.Digest(key[len(key)-len(wire.Digest{}):])] = true
			if payload := decode[protocol.Payload](operation.Value); payload.Kind == protocol.PayloadCheckIns {
				round.isOrdered[wire.HashBytes(payload.Signature[:])] = true
			}
		}
	}
}

// findQuorumSendTime returns when a quorum of healthy validators had sent their payloads of kind in this round, or 0.
func (world *world) findQuorumSendTime(kind protocol.PayloadKind) time.Duration {
	round := world.history.getCurrentRound()
	var times []time.Duration
	for _, sender := range world.validators {
		isMatch := func(sent sentPayload) bool { return sent.author == sender.running && sent.kind == kind }
		if index := slices.IndexFunc(round.sentPayloads, isMatch); index >= 0 {
			times = append(times, max(round.sentPayloads[index].sentAt, sender.getHealthyTime()))
		}
	}
	quorum := identity.GetQuorum(round.hospitalCount)
	if len(times) < quorum {
		return 0
	}
	slices.Sort(times)
	return times[quorum-1]
}

// checkCredits requires, at the result of round, a credit for each live workstation of a healthy hospital that was
// waiting for the round when it opened. A round that aborts at its roster credits nobody.
func (world *world) checkCredits(round *roundHistory) {
	if world.getQuorumTime() <= round.openedAt {
		world.count("rounds with a connected quorum throughout")
	}
	if round.roster == nil {
		return
	}
	for _, workstation := range round.study.workstations {
		waitingSince, healthySince, isLive := workstation.findPromise(round)
		if !isLive || waitingSince > round.openedAt+maxTrainingTime || workstation.isMalicious() ||
			!round.isEligible(workstation) || !world.isHealthySince(workstation.home, healthySince) {
			continue
		}
		world.count("promised credits")
		if round.study.id != 0 {
			world.count("studies: promised credits")
		}
		if workstation.home.isMember() {
			world.count("promised credits of members")
		}
		if !round.credits[workstation] {
			world.fail("the live %s of the healthy %s has no credit in round %d",
				workstation.name, workstation.home.name, round.opening.Round)
		}
	}
}
