package simulation

import (
	"bytes"
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// workstationFault is how a workstation misbehaves in one round.
type workstationFault string

const (
	workstationLive                   workstationFault = "live"
	workstationAbsent                 workstationFault = "absent"
	workstationChecksInTwice          workstationFault = "checks in with two secrets"
	workstationSendsBadShares         workstationFault = "sends bad shares"
	workstationDropsAfterCheckIn      workstationFault = "drops out after its check-in"
	workstationDropsInUpload          workstationFault = "drops out in its upload"
	workstationDropsBeforeCountersign workstationFault = "drops out before it countersigns"
	workstationDropsAfterCountersign  workstationFault = "drops out after it countersigns"
	workstationSignsWrongFingerprint  workstationFault = "signs a wrong fingerprint"
	workstationStaggers               workstationFault = "staggers its countersignatures"
	workstationIsLate                 workstationFault = "uploads near the deadline"
	workstationSubmitsTwice           workstationFault = "submits to two gateways"
	workstationReplays                workstationFault = "replays requests"
)

func (current *participation) isLive() bool {
	return current == nil || current.fault == workstationLive
}

func (workstation *workstation) drawFault(world *world) workstationFault {
	if !workstation.isAlwaysLive && workstation.getStaggerRank() > 0 {
		return workstationStaggers
	}
	if workstation.isAlwaysLive || world.random.Float64() >= world.schedule.WorkstationFaultRate {
		return workstationLive
	}
	return drawElement(world.random, workstationAbsent, workstationChecksInTwice, workstationSendsBadShares,
		workstationDropsAfterCheckIn,
		workstationDropsInUpload, workstationDropsBeforeCountersign, workstationDropsAfterCountersign,
		workstationSignsWrongFingerprint,
		workstationIsLate, workstationSubmitsTwice, workstationSubmitsTwice, workstationReplays)
}

// exchangeElsewhere runs exchange once with a random validator, beside the workstation's other requests.
func (current *participation) exchangeElsewhere(world *world, exchange func(*connection)) {
	world.startActor(func(second *actor) {
		if opened := second.connect(&current.client, drawElement(world.random, world.listMachines()...),
			pinnedTimeout); opened != nil {
			exchange(opened)
			opened.close()
		}
	})
}

func (current *participation) misbehaveAtCheckIn(actor *actor) {
	other := current.checkIn
	switch {
	case current.fault == workstationSendsBadShares:
		current.corruptShares(actor.world, current.opening)
		return
	case current.fault == workstationChecksInTwice:
		_, other = current.makeCheckIn()
	case current.fault == workstationReplays && current.previous != nil && current.previous.participation != nil:
		other = current.previous.checkIn
		other.Round = current.round
	case current.fault != workstationSubmitsTwice:
		return
	}
	current.exchangeElsewhere(actor.world, func(opened *connection) { opened.call(other, nil) })
}

// corruptShares signs a check-in whose ciphertexts are invalid for some validators, but valid for a quorum.
func (current *participation) corruptShares(world *world, opening *submission.Opening) {
	checkIn, ciphertexts, committee := *current.checkIn.CheckIn, slices.Clone(current.checkIn.Ciphertexts),
		opening.GetCommittee()
	for _, index := range world.random.Perm(len(ciphertexts))[committee.GetQuorum():] {
		ciphertexts[index] = make([]byte, len(ciphertexts[index]))
	}
	checkIn.CiphertextRoot = protocol.BuildCiphertextTree(ciphertexts).GetRoot()
	checkIn.Signature = current.key.Sign(checkIn.ComputeDigest(opening.Domain))
	current.checkIn.CheckIn, current.checkIn.Ciphertexts = &checkIn, ciphertexts
}

func (current *participation) misbehaveAtUpload(actor *actor) {
	switch previous := current.previous; {
	case current.fault == workstationIsLate:
		actor.sleep(time.Duration(actor.schedule.Settings.SubmitTimeout) - drawDuration(actor.random, time.Millisecond,
			maxTrainingTime))
	case current.fault == workstationSubmitsTwice:
		current.exchangeElsewhere(actor.world, func(opened *connection) { current.uploadUpdate(opened) })
	case current.fault == workstationReplays && previous != nil && previous.update != nil:
		// The update and the signature of the previous round, under the number of this one.
		current.exchangeElsewhere(actor.world, func(opened *connection) { current.replayUpdate(opened, previous) })
	}
}

func (current *participation) replayUpdate(opened *connection, previous *participation) {
	if response := opened.call(protocol.Request{Operation: protocol.BeginUpload, Round: current.round},
		nil); response.Refusal != nil || response.Proof != nil {
		return
	}
	response := opened.call(protocol.Request{Operation: protocol.FinishUpload, Round: current.round},
		previous.encodeUpdate())
	if response.Commitment != nil && previous.countersignature != nil {
		challenge := response.Commitment.ComputeChallenge(current.domain)
		opened.call(protocol.Request{
			Operation:        protocol.Countersign,
			Round:            current.round,
			Digest:           &challenge,
			Countersignature: previous.countersignature,
		}, nil)
	}
}

func (current *participation) submitAgain(replayer *actor) {
	replayer.sleep(drawDuration(replayer.random, time.Millisecond, 4*time.Second))
	current.submitUpdate(replayer)
}

func (current *participation) encodeUpdate() []byte { return field.AsBytes(current.update.GetVector()) }

// forgeFingerprint gives a Countersign request a valid signature of a wrong fingerprint.
func (current *participation) forgeFingerprint(request *protocol.Request) {
	fingerprint := bytes.Clone(request.Countersignature.Fingerprint)
	fingerprint[0] ^= 1
	binding := protocol.ComputeBatchBinding(current.domain, *request.Digest, fingerprint)
	if request.Evidence != nil {
		binding = request.Evidence.Statement.ExtendBinding(current.domain, *request.Digest, binding)
	}
	signature := current.key.Sign(protocol.ComputeContributionDigest(current.domain, current.sampleCount,
		current.update.GetDigest(), binding))
	request.Countersignature = &protocol.Countersignature{Fingerprint: fingerprint, Signature: signature}
}
