package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// pinnedTimeout bounds the calls of a client that does not fail over.
	pinnedTimeout = 30 * time.Second
	// maxTrainingTime is well below the submit timeout, so that a live workstation is on time.
	maxTrainingTime = time.Second
)

// workstation takes part in every round. It uses packages submission and failover as the public client does.
type workstation struct {
	client
	id           int
	name         string
	sampleCount  uint32
	secretRandom *rand.Rand
	failover     *failover.Machine
	// study is that of this client. All clients of a workstation share account.
	study   *studyHistory
	account *budgetAccount
	// usedTask is the last task for which it has masked an update.
	usedTask   uint64
	wait       roundWait
	timelyTask timelyTask
	training   trainingRun
	// enteredRound is the last round of a study other than 0 for which it may have checked in.
	enteredRound uint64
	// drivers holds the operations in progress.
	drivers []*operationDriver
	// previous is the last participation, whose requests a replay repeats.
	previous *participation
	// liveSince holds, for each round in which the workstation does not misbehave, when it began to wait for it.
	liveSince map[uint64]time.Duration
	// isAlwaysLive holds for one workstation, because no timer starts before the first check-in.
	isAlwaysLive, isDone bool
}

// participation is one workstation's state in one round.
type participation struct {
	*workstation
	opening    *submission.Opening
	enrollment *protocol.Enrollment
	// sampleCount is that of the check-in.
	sampleCount      uint32
	normLevels       model.NormLevels
	tensorFormats    model.TensorFormats
	round            uint64
	domain           wire.Domain
	fault            workstationFault
	participation    *submission.Participation
	checkIn          protocol.Request
	update           *submission.Update
	plaintext        []int32
	countersignature *protocol.Countersignature
	// uploadEnd is the elapsed time at the upload deadline.
	uploadEnd time.Duration
	// draftCount counts the commitments that a staggering workstation has received.
	draftCount int
	// receipt is the verified log entry of the contribution, or empty.
	receipt string
}

// isPinned reports whether the workstation is promised a credit: no timed fault or change, and a correct gateway.
func (workstation *workstation) isPinned() bool {
	schedule := workstation.home.world.schedule
	return len(schedule.Faults) == 0 && len(schedule.Changes) == 0 && !schedule.RollsBackModel &&
		!schedule.hasPolicyVotes() && len(schedule.Studies) == 0 &&
		workstation.home.hospital.hasCorrectGateways() &&
		workstation.home.hospital.RestartInterval == 0 && !workstation.isMalicious()
}

func (workstation *workstation) isRevoked() bool {
	return workstation.home.world.isRemoved(workstation.home)
}

// isRemoved reports whether the hospital of home has been removed.
func (world *world) isRemoved(home *validator) bool {
	return slices.Contains(world.schedule.Changes[:len(world.history.committees)-1],
		Change{governance.RemoveHospital, home.index, -1})
}

func (workstation *workstation) prepareClient() {
	workstation.trust = workstation.home.world.newTrust()
	workstation.failover = workstation.newFailoverMachine()
	workstation.liveSince = map[uint64]time.Duration{}
}

// runRounds takes part in the rounds of study 0.
func (workstation *workstation) runRounds(actor *actor) {
	workstation.prepareClient()
	if delay := actor.schedule.WorkstationStartDelay; delay > 0 {
		actor.sleep(delay)
	}
	for round := uint64(1); round <= actor.history.getLastRound(); round++ {
		workstation.liveSince[round] = actor.Elapsed
		response := workstation.requestWithFailover(actor,
			protocol.Request{Operation: protocol.GetOpening, Round: round, IsAnyStudy: true})
		if response.Refusal != nil && workstation.isRevoked() {
			break
		}
		opening, err := workstation.trust.VerifyOpening(response, round)
		requireNoError(err, "verify an opening")
		if opening.Domain.Round > round && workstation.isPinned() && workstation.previous.isLive() {
			actor.fail("%s misses round %d", workstation.name, round)
		}
		if round = opening.Domain.Round; round <= actor.history.getLastRound() && !opening.IsPublic {
			workstation.runRound(actor, opening, response.Enrollment)
		}
	}
	if workstation.home.hospital.IsFirewalled {
		// The last round comes first: once it has ended, no later epoch can outdate an answer.
		for round := actor.history.getLastRound(); round > 0; round-- {
			workstation.settleRound(actor, round)
		}
	}
	workstation.isDone = true
}

func (workstation *workstation) runRound(actor *actor, opening *submission.Opening, enrollment *protocol.Enrollment) {
	current := &participation{
		workstation: workstation,
		opening:     opening,
		enrollment:  enrollment,
		sampleCount: workstation.sampleCount,
		round:       opening.Domain.Round,
		domain:      opening.Domain,
		fault:       workstation.drawFault(actor.world),
	}
	current.takePart(actor)
	workstation.previous = current
}

func (current *participation) takePart(actor *actor) {
	actor.count("workstation rounds: " + string(current.fault))
	if !current.isLive() {
		current.withdrawPromise()
	}
	if current.fault == workstationAbsent || !current.applyPolicy(actor) {
		return
	}
	current.participation, current.checkIn = current.makeCheckIn()
	if delays := current.home.hospital.CheckInDelays; len(delays) > 0 {
		actor.sleep(delays[current.id%len(delays)])
	}
	current.misbehaveAtCheckIn(actor)
	response := current.requestWithFailover(actor, current.checkIn)
	if round := actor.history.rounds[current.round-1]; response.Refusal == nil && round.admittedAt == 0 {
		round.admittedAt = actor.Elapsed
	}
	if current.fault == workstationDropsAfterCheckIn {
		return
	}
	if response.Refusal == nil {
		response = current.requestWithFailover(actor,
			protocol.Request{Operation: protocol.GetRoster, Round: current.round})
	}
	if response.Refusal == nil && current.maskUpdate(actor, response) {
		// A punctual workstation leaves time for the roster's response and for its request.
		latestEnd := time.Duration(actor.schedule.Settings.SubmitTimeout) - 2*actor.schedule.MaxLatency
		actor.sleep(min(drawDuration(actor.random, time.Millisecond, maxTrainingTime), latestEnd))
		if leads := current.home.hospital.UploadLeads; len(leads) > 0 {
			current.waitUntilUpload(actor, leads[current.id%len(leads)])
		}
		if current.home.hospital.DelaysClose {
			current.startLateChain(actor)
			return
		}
		current.misbehaveAtUpload(actor)
		response = current.submitUpdate(actor)
	}
	// A round that aborts at its roster credits nobody.
	if round := actor.history.rounds[current.round-1]; current.isPinned() && current.isLive() &&
		current.receipt == "" &&
		(response.Refusal == nil || response.Refusal.Code != protocol.RefusalAborted || len(round.credits) > 0) {
		actor.fail("the live %s of the correct %s has no receipt in round %d: %v",
			current.name, current.home.name, current.round, response.Refusal)
	}
	if current.fault == workstationReplays && current.receipt != "" {
		actor.startActor(current.submitAgain)
	}
}

// waitUntilUpload returns lead before the upload deadline, and probes the own gateways meanwhile.
func (current *participation) waitUntilUpload(caller *actor, lead time.Duration) {
	deadline := startTime.Add(current.uploadEnd)
	for _, probeTime := range failover.ListEarlyProbeTimes(caller.getTrueTime(), deadline) {
		if deadline.Sub(probeTime) > lead {
			caller.sleep(probeTime.Sub(caller.getTrueTime()))
			for _, gateway := range current.failover.StartEarlyProbes(probeTime) {
				caller.startActor(func(prober *actor) { current.probeGateway(prober, gateway) })
			}
		}
	}
	caller.sleep(max(0, current.uploadEnd-lead-caller.Elapsed))
}

func (current *participation) makeCheckIn() (*submission.Participation, protocol.Request) {
	participation, err := submission.NewParticipation(current.trust, current.key, current.opening, *current.enrollment)
	requireNoError(err, "open a session")
	request, err := participation.MakeCheckIn(randomReader{current.secretRandom}, current.sampleCount)
	requireNoError(err, "make a check-in")
	return participation, request
}

// maskUpdate verifies the roster in response and masks a random update. It reports whether the check-in is listed.
func (current *participation) maskUpdate(actor *actor, response *protocol.Response) bool {
	round := actor.history.rounds[current.round-1]
	_, weight, err := current.participation.VerifyRoster(response)
	if errors.Is(err, submission.ErrNotOnRoster) && current.fault == workstationChecksInTwice ||
		errors.Is(err, submission.ErrHospitalGuilty) && current.isMalicious() ||
		errors.Is(err, submission.ErrHospitalLeft) && !round.isEligible(current.workstation) {
		return false
	}
	requireNoError(err, "verify a roster")
	current.uploadEnd = actor.Elapsed + response.Remaining
	values, limit := make([]int32, current.opening.GetUpdateLength()), current.participation.GetCoordinateLimit()
	for index := range values {
		values[index] = current.secretRandom.Int32N(2*limit+1) - limit
	}
	var clipping model.Clipping
	var sums []int64
	if current.study.IsQuery && !current.study.settings.IsDifferential() {
		sums = current.encodeSums(values, weight)
	} else if actor.schedule.Policy == CaseRepeats && current.study.id == 0 {
		clipping = current.encodeStep(actor.world, values, weight)
		round.clippings[current.workstation] = clipping
	}
	current.encodeMetrics(actor.world, values, weight)
	round.encoding = current.participation.GetEncoding()
	round.sum = append(round.sum, make([]int32, len(values)-len(round.sum))...) // Tallies and digits follow.
	current.plaintext = values
	buffer := make([]int32, current.participation.GetBufferLength())
	current.update, err = current.participation.Mask(buffer[:copy(buffer, values)])
	requireNoError(err, "mask an update")
	current.update.IsClipped = clipping.IsClipped()
	current.usedTask = current.opening.Task
	current.normLevels = clipping.Levels
	current.tensorFormats = clipping.Formats
	current.chargeUpdate(actor.world, round, weight)
	current.addGarbage(actor.world, buffer)
	actor.history.updates[current.update.GetDigest()] = plainUpdate{
		current.workstation, current.round, values, current.update.GetVector(), weight.SampleCount,
		current.sampleCount, sums,
	}
	return true
}

// submitUpdate uploads and countersigns until it has a receipt or a final refusal.
func (current *participation) submitUpdate(actor *actor) *protocol.Response {
	response := current.runWithFailover(actor, operation{
		round: current.round, exchange: current.uploadUpdate, proveRefusal: proveByResult(current.round),
		phaseLength:   current.uploadEnd - actor.Elapsed,
		uploadOpening: &current.opening.Opening,
	})
	if response == nil || response.Refusal != nil {
		if response != nil && current.receipt != "" && response.Refusal.Code == protocol.RefusalInvalid &&
			!current.isRevoked() {
			actor.fail("%s repeats its credited update of round %d and gets: %v",
				current.name, current.round, response.Refusal)
		}
		return response
	}
	_, err := current.trust.VerifyReceipt(response, current.round, current.key.GetPublicKey())
	requireNoError(err, "verify a receipt")
	actor.requireLogged(response.Proof)
	if current.receipt != "" && current.receipt != response.Proof.Entry {
		actor.fail("%s has two different receipts for round %d", current.name, current.round)
	}
	actor.count("receipts")
	current.receipt = response.Proof.Entry
	return response
}

// requireLogged requires that the entry of proof is in the history, and so in every later log and in its round's sum.
func (world *world) requireLogged(proof *auditlog.Proof) {
	index, _, err := proof.VerifyInclusion()
	requireNoError(err, "verify an inclusion proof")
	if index >= int64(len(world.history.entries)) || string(world.history.entries[index]) != proof.Entry {
		world.fail("the receipt %s is not at index %d of the log", proof.Entry, index)
	}
}

func (current *participation) uploadUpdate(opened *connection) *protocol.Response {
	isRepeated := opened.attempt != nil && opened.attempt.IsRepeatedUpload()
	request := protocol.Request{Operation: protocol.BeginUpload, Round: current.round, IsRepeated: isRepeated}
	if opened.process.getSite() == current.home {
		request.NormLevels = current.normLevels
		request.TensorFormats = current.tensorFormats
	}
	response := opened.call(request, nil)
	if response.Refusal != nil || response.Proof != nil {
		return response
	}
	current.recordUpload(opened, response.ReceiptWithin)
	request, body := protocol.Request{Operation: protocol.FinishUpload, Round: current.round}, current.encodeUpdate()
	if current.fault == workstationDropsInUpload {
		opened.send(request, body[:len(body)-1], func(*protocol.Response) {})
		return nil
	}
	for response = opened.call(request, body); response.Commitment != nil; response = opened.call(request, nil) {
		isOpen := opened.attempt == nil || opened.attempt.Commit()
		if !isOpen {
			return protocol.Refuse(protocol.RefusalUnavailable, "withdrawn")
		}
		if current.isLive() {
			opened.coalition.precedeCertificate(opened.actor, current.home)
		}
		var err error
		request, err = current.update.Countersign(response.Commitment)
		requireNoError(err, "countersign a batch")
		current.corruptProof(opened.world, &request)
		current.countersignature = request.Countersignature
		switch current.fault {
		case workstationDropsBeforeCountersign:
			return nil
		case workstationDropsAfterCountersign:
			opened.send(request, nil, func(*protocol.Response) {})
			return nil
		case workstationStaggers:
			if !current.staggerCountersignature(opened.actor) {
				return nil
			}
		case workstationSignsWrongFingerprint:
			current.forgeFingerprint(&request)
		}
	}
	return response
}
