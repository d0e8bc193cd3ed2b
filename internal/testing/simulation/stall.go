package simulation

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Stall names how a faulty validator tries to hold a phase open. It needs a fixed committee.
type Stall string

// Stalls. Each includes the first, so that a phase needs the notice of every honest validator.
const (
	StallWithheldNotices Stall = "withheld notices"
	// StallSpentQuota orders the validator's quota of the next round in this one, whenever it leads. It also signs
	// copies of the others' certificates, which only a validator that has miscounted that quota admits.
	StallSpentQuota Stall = "spent quota"
	// StallInvalidPayloads sends an invalid certificate again at the moment of each rejection.
	StallInvalidPayloads Stall = "invalid payloads"
)

const stallInterval = 200 * time.Millisecond

type quotaPayload struct {
	round  uint64
	digest wire.Digest
}

// stallingHost is the host of a validator with a Stall.
type stallingHost struct {
	host.Host
	validator *validator
	// payloads, of spentRound, are added to the proposal of view.
	payloads         []protocol.Payload
	spentRound, view uint64
}

// Send implements host.Host.
func (stalling *stallingHost) Send(to identity.PublicKey, message wire.Message) {
	switch {
	case message.Kind == wire.KindPeerStatus:
		// The heartbeat keeps the validator connected, but states no deadline.
		status := decode[peers.Status](message.Header)
		message = wire.NewMessage(message.Kind, peers.Status{
			Epoch: status.Epoch, Height: status.Height, Round: status.Round, Phase: status.Phase,
		})
	case message.Kind == ledger.KindPayloads:
		envelope := decode[consensus.Envelope[[]protocol.Payload]](message.Header)
		message = consensus.NewMessage(message.Kind, envelope.Epoch, slices.DeleteFunc(envelope.Value, isNotice))
	case message.Kind == consensus.KindProposal && stalling.validator.hospital.Stall == StallSpentQuota:
		envelope := decode[consensus.Envelope[consensus.Proposal]](message.Header)
		if stalling.addFuturePayloads(&envelope.Value) {
			stalling.Host.Send(to, consensus.NewMessage(ledger.KindPayloads, envelope.Epoch, stalling.payloads))
			message = consensus.NewMessage(message.Kind, envelope.Epoch, envelope.Value)
		}
	}
	stalling.Host.Send(to, message)
}

func isNotice(payload protocol.Payload) bool {
	return payload.Kind == protocol.PayloadRosterNotice || payload.Kind == protocol.PayloadDropoutNotice
}

// addFuturePayloads replaces the contents of the first proposal with payloads in each round.
func (stalling *stallingHost) addFuturePayloads(proposal *consensus.Proposal) (isRewritten bool) {
	author := stalling.validator
	committee := author.world.history.getCurrentCommittee()
	nextRound := uint64(len(author.world.history.rounds) + 1)
	if stalling.spentRound < nextRound && len(proposal.Block.References) > 0 {
		author.world.count("quotas spent early")
		stalling.spentRound = nextRound
		stalling.view = proposal.Block.Header.View
		stalling.payloads = nil
		for index := range int64(mempool.QuotaPayloadCount) {
			body := wire.Encode(protocol.Notice{UnixMillis: index})
			payload := protocol.Payload{Round: nextRound, Kind: protocol.PayloadDropoutNotice, Body: body}
			payload = author.signPayload(payload)
			stalling.payloads = append(stalling.payloads, payload)
			digest := payload.ComputeDigest(committee.Ledger)
			author.world.quotaPayloads = append(author.world.quotaPayloads, quotaPayload{nextRound, digest})
		}
	}
	if proposal.Block.Header.View != stalling.view {
		return false
	}
	var references []safety.Reference
	for _, payload := range stalling.payloads {
		digest := payload.ComputeDigest(committee.Ledger)
		references = append(references, safety.Reference{Digest: digest, BodyBytes: uint32(len(payload.Body))})
	}
	proposal.Block = *safety.NewBlock(committee, proposal.Justification.Highest.Header, stalling.view, references)
	proposal.Signature = safety.NewVote(committee, author.key, proposal.Block.Header).Signature
	return true
}

func (validator *validator) signPayload(payload protocol.Payload) protocol.Payload {
	committee := validator.world.history.getCurrentCommittee()
	payload.Epoch = committee.Epoch
	payload.Author = identity.ValidatorIndex(validator.index)
	payload.Signature = validator.key.Sign(payload.ComputeDigest(committee.Ledger))
	return payload
}

// repeatCertificates sends every validator the stalling validators' certificates, until the run ends.
func (world *world) repeatCertificates() {
	for _, target := range world.validators {
		world.sendCertificates(target, StallSpentQuota)
		world.sendCertificates(target, StallInvalidPayloads)
	}
	world.RunAfter(stallInterval, world.repeatCertificates)
}

// sendCertificates has each validator with stall send target its version of the latest certificate, with no latency.
func (world *world) sendCertificates(target *validator, stall Stall) {
	payload := world.lastCertificate
	if payload.Body == nil || target.hospital.Stall != "" {
		return
	}
	if stall == StallInvalidPayloads {
		payload.Body = []byte{0}
	}
	for _, sender := range world.validators {
		if sender.hospital.Stall == stall {
			payloads := []protocol.Payload{sender.signPayload(payload)}
			message := consensus.NewMessage(ledger.KindPayloads, payload.Epoch, payloads)
			world.RunAfter(0, func() { target.receive(sender, message) })
		}
	}
}

// repeatRestarts is no Fault, so that progress is checked while it goes on. It ends before the final audit.
func (validator *validator) repeatRestarts() {
	validator.world.RunAfter(validator.hospital.RestartInterval, func() {
		if history := &validator.world.history; uint64(len(history.rounds)) > history.getLastRound() {
			return
		}
		validator.crash()
		validator.start()
		validator.repeatRestarts()
	})
}

func (world *world) startStalls() {
	for _, validator := range world.validators {
		if validator.hospital.RestartInterval > 0 {
			validator.repeatRestarts()
		}
	}
	if slices.ContainsFunc(world.schedule.Hospitals, func(hospital Hospital) bool { return hospital.Stall != "" }) {
		world.repeatCertificates()
	}
}
