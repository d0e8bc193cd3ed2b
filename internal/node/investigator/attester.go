// Package investigator holds a validator's duties in investigations, apart from relaying: it verifies and signs what
// relays deliver (attester.go), and submits its notice at the deadline (notifier.go). Both outlive rounds.
package investigator

import (
	"log/slog"
	"slices"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Attester signs the summaries of valid deliveries. It verifies one delivery at a time and queues one for each relay,
// so the round's own work keeps the other cores, and a faulty relay delays an honest one by one delivery at most.
type Attester struct {
	Host   host.Host
	Key    *identity.PrivateKey
	Logger *slog.Logger
	// GetState returns the current round.
	GetState func() *round.State

	queue   []*delivery
	running *delivery
	// replies holds the last reply to each relay, so that a retransmission is not verified again.
	replies map[identity.PublicKey]cachedReply
}

type delivery struct {
	*protocol.AnswerDelivery
	sender identity.PublicKey
}

type cachedReply struct {
	delivery    wire.Digest
	attestation *protocol.AnswerAttestation
}

// HandleDelivery queues received, in place of any earlier delivery of sender that still waits.
func (attester *Attester) HandleDelivery(sender identity.PublicKey, received *protocol.AnswerDelivery) {
	index := slices.IndexFunc(attester.queue, func(queued *delivery) bool { return queued.sender == sender })
	if index >= 0 {
		attester.queue[index].AnswerDelivery = received
	} else {
		attester.queue = append(attester.queue, &delivery{received, sender})
	}
	attester.verifyNext()
}

func (attester *Attester) verifyNext() {
	for attester.running == nil && len(attester.queue) > 0 {
		next := attester.queue[0]
		attester.queue = slices.Delete(attester.queue, 0, 1)
		if attester.isNeeded(next) {
			attester.verifyDelivery(next)
		}
	}
}

// isNeeded reports whether the ledger needs a part of next. If this validator merely lags, the relay retransmits.
func (attester *Attester) isNeeded(next *delivery) bool {
	investigations := attester.GetState().Investigations
	if refutation := next.Refutation; refutation != nil {
		demand := investigations.GetDemand(next.Round, refutation.Workstation)
		return demand.NeedsRefutation && demand.Neighbor == refutation.Neighbor
	}
	for index := range next.Answers {
		if investigations.GetDemand(next.Round, next.Answers[index].Workstation).NeedsAnswer {
			return true
		}
	}
	return false
}

func (attester *Attester) verifyDelivery(next *delivery) {
	state := attester.GetState()
	committee := state.Committee
	verifier := state.Investigations.FindVerifier(next.Round)
	reply := attester.replies[next.sender]
	attester.running = next
	attester.Host.Go(func() func() {
		var err error
		digest := wire.HashBytes(wire.Encode([]any{committee.Epoch, next.AnswerDelivery}))
		if digest != reply.delivery {
			var summary *protocol.AnswerSummary
			summary, err = verifier.VerifyDelivery(next.AnswerDelivery)
			reply = cachedReply{delivery: digest}
			if err == nil {
				signed := summary.ComputeDigest(committee)
				reply.attestation = &protocol.AnswerAttestation{Digest: signed, Signature: attester.Key.Sign(signed)}
			}
		}
		return func() { attester.finishDelivery(reply, err) }
	})
}

func (attester *Attester) finishDelivery(reply cachedReply, err error) {
	sender := attester.running.sender
	if attester.replies == nil {
		attester.replies = map[identity.PublicKey]cachedReply{}
	}
	attester.replies[sender] = reply
	if reply.attestation != nil {
		attester.Host.Send(sender, wire.NewMessage(wire.KindAnswerAttestation, reply.attestation))
	}
	if err != nil {
		attester.Logger.Debug("invalid delivery of answers", "from", sender, "error", err)
	}
	attester.running = nil
	attester.verifyNext()
}
