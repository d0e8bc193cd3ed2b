// Package investigator holds a validator's duties in investigations, apart from relaying: it verifies and signs what
// relays deliver (attester.go), and submits its notice at the deadline (notifier.go). Both outlive rounds.
package investigator

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Attester signs the summaries of valid deliveries. It verifies one delivery at a time and queues one for each source,
// so the round's own work keeps the other cores, and a faulty relay delays an honest one by two deliveries at most.
type Attester struct {
	Host   host.Host
	Key    *identity.PrivateKey
	Logger *slog.Logger
	// GetState returns the current round.
	GetState func() *round.State

	queue    []*delivery
	running  *delivery
	accounts map[source]*account
}

type delivery struct {
	*protocol.AnswerDelivery
	source
}

type cachedReply struct {
	delivery    wire.Digest
	attestation *protocol.AnswerAttestation
}

// HandleDelivery queues received, in place of any earlier delivery of its source that still waits.
// sender is a current validator.
func (attester *Attester) HandleDelivery(sender identity.PublicKey, received *protocol.AnswerDelivery) {
	from := findSource(attester.GetState(), sender, received)
	if attester.accounts == nil {
		attester.accounts = map[source]*account{}
	}
	if attester.accounts[from] == nil {
		attester.accounts[from] = &account{spent: map[uint64]time.Duration{}}
	}
	index := slices.IndexFunc(attester.queue, func(queued *delivery) bool { return queued.source == from })
	if index >= 0 {
		attester.queue[index].AnswerDelivery = received
	} else {
		attester.queue = append(attester.queue, &delivery{received, from})
	}
	attester.verifyNext()
}

func (attester *Attester) verifyNext() {
	for attester.running == nil && len(attester.queue) > 0 {
		next := attester.queue[0]
		attester.queue = slices.Delete(attester.queue, 0, 1)
		// A delivery of a source in debt is dropped, and its relay retransmits it.
		if attester.isNeeded(next) && !attester.Host.Now().Before(attester.accounts[next.source].readyAt) {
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
	parameterCount := state.Investigations.FindAnswerable(next.Round).Scope.Subject.ParameterCount
	allowance := computeAllowance(state, next)
	payer := attester.accounts[next.source]
	maps.DeleteFunc(payer.spent, func(investigated uint64, _ time.Duration) bool {
		return state.Investigations.FindAnswerable(investigated) == nil
	})
	reply := payer.reply
	attester.running = next
	attester.Host.Go(func() func() {
		var err error
		var cost time.Duration
		digest := wire.HashBytes(wire.Encode([]any{committee.Epoch, next.AnswerDelivery}))
		if digest != reply.delivery {
			var summary *protocol.AnswerSummary
			summary, err = verifier.VerifyDelivery(next.AnswerDelivery)
			cost = priceDelivery(next.AnswerDelivery, parameterCount, err == nil)
			reply = cachedReply{delivery: digest}
			if err == nil {
				signed := summary.ComputeDigest(committee)
				reply.attestation = &protocol.AnswerAttestation{Digest: signed, Signature: attester.Key.Sign(signed)}
			}
		}
		return func() {
			payer.reply = reply
			payer.chargeCost(attester.Host.Now(), next.Round, cost, allowance)
			attester.finishDelivery(reply, err)
		}
	})
}

func (attester *Attester) finishDelivery(reply cachedReply, err error) {
	sender := attester.running.relay
	if reply.attestation != nil {
		attester.Host.Send(sender, wire.NewMessage(wire.KindAnswerAttestation, reply.attestation))
	}
	if err != nil {
		attester.Logger.Debug("invalid delivery of answers", "from", sender, "error", err)
	}
	attester.running = nil
	attester.verifyNext()
}

// ForgetRelay drops the deliveries and the accounts of the relay with key.
func (attester *Attester) ForgetRelay(key identity.PublicKey) {
	attester.queue = slices.DeleteFunc(attester.queue, func(next *delivery) bool { return next.relay == key })
	maps.DeleteFunc(attester.accounts, func(from source, _ *account) bool { return from.relay == key })
}
