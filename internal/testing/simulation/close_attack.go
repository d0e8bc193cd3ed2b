package simulation

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/wire"
)

const (
	// lateUploadLead is how long before the deadline the attackers upload. Their certificates need every honest
	// validator that is no victim, so the shards must have time to cross the slowest of those downlinks.
	lateUploadLead = 10 * time.Second
	// lateCertificateLead is how long before the end of their bound the attackers complete their certificates.
	lateCertificateLead = time.Second
	// slowAnswerDelay is just below the timeout of a repair request.
	slowAnswerDelay = 900 * time.Millisecond
)

// closeAttacker is the host of a validator with Hospital.DelaysClose, below its Behaviors. It leads honestly until
// the result votes, so that the changes of leader overlap no other delay.
type closeAttacker struct {
	host.Host
	validator   *validator
	adversary   *byzantine.Adversary
	isCensoring bool
	// acknowledgeAt is when the attackers' batches are acknowledged. It is zero before the submit phase.
	acknowledgeAt time.Time
}

// Send implements host.Host.
func (attacker *closeAttacker) Send(to identity.PublicKey, message wire.Message) {
	switch message.Kind {
	case wire.KindPeerStatus:
		message = attacker.announceWork(decode[peers.Status](message.Header))
	case ledger.KindPayloads:
		envelope := decode[consensus.Envelope[[]protocol.Payload]](message.Header)
		payloads := slices.DeleteFunc(envelope.Value, func(payload protocol.Payload) bool {
			return payload.Kind == protocol.PayloadResult
		})
		if len(payloads) < len(envelope.Value) && !attacker.isCensoring {
			attacker.isCensoring = true
			attacker.enableBehaviors()
		}
		message = consensus.NewMessage(message.Kind, envelope.Epoch, payloads)
	case wire.KindShardDelivery:
		if attacker.isVictim(to) {
			return
		}
	case wire.KindAcknowledgement:
		if delay := attacker.acknowledgeAt.Sub(attacker.Now()); delay > 0 && attacker.isAttacker(to) {
			attacker.After(delay, func() { attacker.Host.Send(to, message) })
			return
		}
	case wire.KindShardResponse:
		attacker.After(slowAnswerDelay, func() { attacker.Host.Send(to, message) })
		return
	case wire.KindShardSum, wire.KindShardSumDigest, wire.KindStripe, wire.KindStripeDigest:
		return
	}
	attacker.Host.Send(to, message)
}

func (attacker *closeAttacker) enableBehaviors() {
	behaviors := slices.Clone(attacker.validator.hospital.Behaviors)
	if attacker.isCensoring {
		behaviors = append(behaviors, scenario.Censor)
	}
	attacker.adversary.SetFaults(behaviors)
}

// announceWork holds the grace period open. The Behaviors start after it, so that the gateway's batches are valid.
func (attacker *closeAttacker) announceWork(status *peers.Status) wire.Message {
	attacker.adversary.SetFaults(nil)
	if status.Phase == protocol.PhaseRecovery {
		attacker.enableBehaviors()
	}
	if status.Phase == protocol.PhaseSubmit {
		world := attacker.validator.world
		members := &world.genesis.Membership
		bounds := membership.NewDrainBounds(members.Hospitals, &members.Settings, world.getUpdateLength())
		bound := bounds.GetUploadBound(&members.Hospitals[attacker.validator.index])
		attacker.acknowledgeAt = attacker.Now().Add(status.Remaining + bound - lateCertificateLead)
	}
	status.IsBusy = status.IsBusy || status.Phase == protocol.PhaseSubmit
	return wire.NewMessage(wire.KindPeerStatus, status)
}

func (attacker *closeAttacker) isAttacker(key identity.PublicKey) bool {
	return attacker.validator.world.validatorsByKey[key][0].hospital.DelaysClose
}

// isVictim selects the n−q validators after the first f, which also lead after those.
func (attacker *closeAttacker) isVictim(key identity.PublicKey) bool {
	committee := attacker.validator.world.history.getCurrentCommittee()
	rank := committee.FindIndex(key) - identity.GetFaultLimit(len(committee.Keys))
	return rank >= 0 && rank < len(committee.Keys)-committee.GetQuorum()
}

// startLateChain uploads before the deadline. The first workstations of a hospital each use another attacker's
// gateway, so that each of those has the most chains that the ledger allows. The others drop out.
func (current *participation) startLateChain(actor *actor) {
	first := slices.IndexFunc(actor.workstations, func(other *workstation) bool { return other.home == current.home })
	rank := current.id - first
	if rank >= round.ChainsPerValidator {
		return
	}
	actor.sleep(time.Duration(actor.schedule.Settings.SubmitTimeout) - lateUploadLead)
	gateway := (current.home.index + rank) % identity.GetFaultLimit(len(actor.validators))
	opened := actor.connect(&current.client, actor.validators[gateway], noTimeout)
	response := current.uploadUpdate(opened)
	// A gateway refuses a remote upload while its link is busy.
	for response.Refusal != nil && response.Refusal.Code == protocol.RefusalUnavailable && opened.isAlive() {
		response = current.uploadUpdate(opened)
	}
	if response.Proof != nil {
		actor.count("late chains")
	}
	opened.close()
}
