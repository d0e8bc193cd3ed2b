package light

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// outbox implements gateway.Ledger. It signs each certificate as a payload of the gateway's own quota and sends it to
// all validators, each of which then replaces a leader that leaves it out. So no f validators can censor it.
type outbox struct {
	config  *core.Config
	peers   *peers.Table
	view    *round.HospitalView
	self    identity.GatewayIndex
	entries []*outboxEntry
}

type outboxEntry struct {
	digest, subject wire.Digest
	message         wire.Message
	// Exactly one of group and batch is set.
	group       *protocol.CheckInCertificate
	batch       *protocol.BatchCertificate
	announcedAt time.Time
	backoff     transfer.Backoff
	// mayRequest marks the validators that have not been sent a copy since the last announcement.
	mayRequest map[identity.PublicKey]bool
}

// Submit implements gateway.Ledger.
func (outbox *outbox) Submit(kind protocol.PayloadKind, body []byte) wire.Digest {
	domain := outbox.view.Domain
	now := outbox.config.Host.Now()
	payload := protocol.Payload{
		Epoch: domain.Epoch, Round: domain.Round, Author: identity.ValidatorIndex(outbox.self), Kind: kind, Body: body,
	}
	entry := &outboxEntry{digest: payload.ComputeDigest(domain.Ledger), announcedAt: now}
	payload.Signature = outbox.config.Key.Sign(entry.digest)
	entry.message = consensus.NewMessage(ledger.KindPayloads, domain.Epoch, []protocol.Payload{payload})
	// Package gateway has just encoded body, so it decodes.
	if kind == protocol.PayloadBatch {
		entry.batch, _ = wire.Decode[protocol.BatchCertificate](body)
		entry.subject = entry.batch.Manifest.ComputeDigest(domain)
	} else {
		entry.group, _ = wire.Decode[protocol.CheckInCertificate](body)
		entry.subject = entry.group.Group.ComputeDigest(domain)
		if outbox.findEntry(entry.subject) == nil {
			payload = gateway.AbbreviatePayload(payload, entry.subject, entry.group)
		}
	}
	outbox.entries = append(outbox.entries, entry)
	message := consensus.NewMessage(ledger.KindPayloads, domain.Epoch, []protocol.Payload{payload})
	outbox.broadcast(message.WithPriority(wire.PriorityUrgent))
	return entry.digest
}

// broadcast starts at another validator for each hospital, so that no downlink gets all first copies.
func (outbox *outbox) broadcast(message wire.Message) {
	keys := outbox.view.Committee.Keys
	for offset := range keys {
		outbox.config.Host.Send(keys[(int(outbox.view.Hospital)+offset)%len(keys)], message)
	}
}

// hasTakenEffect reports whether the ledger has decided all that entry asks for. A group may have several certificates.
func (outbox *outbox) hasTakenEffect(entry *outboxEntry) bool {
	view := outbox.view
	if entry.group != nil {
		for position, checkIn := range entry.group.Group.CheckIns {
			if !view.HasCompleted(protocol.PhaseCheckIn, checkIn.Workstation) &&
				protocol.CountAcceptances(entry.group.Acknowledgements, position) >= view.Committee.GetQuorum() {
				return false
			}
		}
	}
	return view.GetVerdict(entry.subject) != round.VerdictPending
}

// update announces the digests of the pending payloads, and a validator that has lost one requests it. Sending the
// payloads again could fill a slow link whenever the ledger is slow.
func (outbox *outbox) update() {
	now := outbox.config.Host.Now()
	interval := outbox.config.TimeoutFactor.Scale(transfer.StallTimeout)
	var inventory ledger.Inventory
	for _, entry := range outbox.entries {
		if now.Sub(entry.announcedAt) < interval || outbox.hasTakenEffect(entry) {
			continue
		}
		entry.announcedAt = now
		// The end of a partition restarts the backoff, and no payload is ordered before that.
		isDue := entry.backoff.Advance(now, interval, outbox.peers.IsHeardByQuorum(outbox.view.Committee))
		if !isDue {
			continue
		}
		entry.mayRequest = map[identity.PublicKey]bool{}
		for _, key := range outbox.view.Committee.Keys {
			entry.mayRequest[key] = true
		}
		inventory.Digests = append(inventory.Digests, entry.digest)
		inventory.OwnCount++
	}
	if inventory.OwnCount > 0 {
		outbox.broadcast(consensus.NewMessage(ledger.KindInventory, outbox.view.Domain.Epoch, inventory))
	}
}

func (outbox *outbox) handleRequest(from identity.PublicKey, locators []ledger.Locator) {
	for _, entry := range outbox.entries {
		if entry.mayRequest[from] && slices.Contains(locators, ledger.Locator{Digest: entry.digest}) {
			delete(entry.mayRequest, from)
			outbox.config.Host.Send(from, entry.message)
		}
	}
}

// findBatch returns the submitted certificate of the batch with digest subject, or nil.
func (outbox *outbox) findBatch(subject wire.Digest) *protocol.BatchCertificate {
	if entry := outbox.findEntry(subject); entry != nil {
		return entry.batch
	}
	return nil
}

func (outbox *outbox) findEntry(subject wire.Digest) *outboxEntry {
	for _, entry := range outbox.entries {
		if entry.subject == subject {
			return entry
		}
	}
	return nil
}
