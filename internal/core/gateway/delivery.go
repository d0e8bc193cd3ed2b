package gateway

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// delivery sends each validator its part of a bundle and collects the acknowledgements.
type delivery struct {
	// submitted holds the acknowledgements of the latest certificate.
	submitted         []protocol.Acknowledgement
	subject           wire.Digest
	probeKind         wire.Kind
	payloadKind       protocol.PayloadKind
	encodeCertificate func([]protocol.Acknowledgement) []byte
	// recipients is by validator index.
	recipients []recipient
	// parts is by validator index, until disperser takes it over.
	parts []wire.Message
	// announcements is parallel to parts if the batch may go through relays, and otherwise nil.
	announcements []wire.Message
	disperser     *transfer.Disperser

	startedAt, finalizedAt time.Time
	// observedBytes had been sent at observedAt, for observeOverdueDelivery.
	observedBytes int
	observedAt    time.Time
	// heldUntil is on the wall clock. It is zero unless the certificate has waited for a shared block.
	heldUntil time.Time
	// belowQuorumAt is since when too few validators may acknowledge, or zero.
	belowQuorumAt time.Time
	// isVerifying is set while a worker checks acknowledgements.
	isVerifying bool
	// payloads holds the digest of each submitted certificate.
	payloads []wire.Digest
}

type recipient struct {
	acknowledgement *protocol.Acknowledgement
	// isVerified and isForged are the outcome of checking the acknowledgement's signature.
	isVerified, isForged bool
	// refusal is the validator's latest reason.
	refusal string
	// isRefusalTemporary is set if the validator may accept a later copy.
	isRefusalTemporary bool
	// hasLostPart is set if the validator lacked a valid part after a whole copy.
	hasLostPart bool
}

func (outgoing *delivery) addRecipient(message wire.Message) {
	outgoing.recipients = append(outgoing.recipients, recipient{})
	outgoing.parts = append(outgoing.parts, message)
}

func (outgoing *delivery) isAcknowledgedByAll() bool {
	return !slices.ContainsFunc(outgoing.recipients, func(target recipient) bool {
		return target.acknowledgement == nil
	})
}

// deliverer takes each bundle from its first part to the ledger's verdict.
type deliverer struct {
	*environment
	submissions *submissionList
	bundles     *bundleList
	slots       *slotCounter
	certifier   *certifier
}

// startDraftDelivery sends the shards of sealed while its submissions countersign. A validator keeps one draft of this
// gateway, so only the own chain has them. Faulty workstations can make the link carry at most one in vain.
func (deliverer *deliverer) startDraftDelivery(sealed *bundle, encoded *draft) {
	if deliverer.bundles.hasWastedDraft || deliverer.isRemote(sealed.hospital) || sealed.replaced != nil ||
		!deliverer.Round.Committee.HasValidator(deliverer.Hospital) || deliverer.Relays.IsUseful() {
		return
	}
	header := protocol.ShardDelivery{Round: deliverer.Round.Domain.Round}
	header.Manifest.Commitment.Root = encoded.commitment.Root
	message := wire.NewMessage(wire.KindShardDelivery, header)
	var parts []wire.Message
	for _, shard := range encoded.shards {
		parts = append(parts, message.WithBody(field.AsBytes(shard)))
	}
	sealed.draftDisperser = deliverer.newDisperser(parts, wire.Message{})
	sealed.draftDisperser.Start()
}

func (deliverer *deliverer) startDelivery(sealed *bundle, outgoing *delivery) {
	outgoing.startedAt = deliverer.Host.Now()
	sealed.setState(bundleDelivering)
	sealed.delivery = outgoing
	deliverer.slots.chargeDelivery(sealed.hospital, outgoing.subject)
	switch {
	case sealed.draftDisperser != nil:
		outgoing.disperser = sealed.draftDisperser
		outgoing.disperser.Complete(outgoing.parts, deliverer.newProbe(outgoing))
	case outgoing.announcements != nil && deliverer.Relays.IsUseful():
		deliverer.createDisperser(outgoing)
		deliverer.Relays.Start(deliverer, outgoing.subject, outgoing.disperser, outgoing.announcements)
	default:
		deliverer.createDisperser(outgoing)
		outgoing.disperser.Start()
	}
	outgoing.parts = nil
	outgoing.announcements = nil
}

// IsCertificatePending implements relay.Owner.
func (deliverer *deliverer) IsCertificatePending() bool {
	return slices.ContainsFunc(deliverer.bundles.live, func(sealed *bundle) bool {
		return sealed.isDelivered() && sealed.state != bundleFinalized && len(sealed.delivery.payloads) == 0
	})
}

func (deliverer *deliverer) createDisperser(outgoing *delivery) {
	outgoing.disperser = deliverer.newDisperser(outgoing.parts, deliverer.newProbe(outgoing))
	outgoing.parts = nil
}

func (deliverer *deliverer) newProbe(outgoing *delivery) wire.Message {
	probe := protocol.DeliveryProbe{Round: deliverer.Round.Domain.Round, Subject: outgoing.subject}
	return wire.NewMessage(outgoing.probeKind, probe)
}

func (deliverer *deliverer) newDisperser(parts []wire.Message, probe wire.Message) *transfer.Disperser {
	return transfer.NewDisperser(transfer.Dispersal{
		Host:            deliverer.Host,
		TimeoutFactor:   deliverer.TimeoutFactor,
		Committee:       deliverer.Round.Committee,
		IsConnected:     deliverer.Peers.IsReachable,
		GetReceiveRate:  deliverer.Peers.GetReceiveRate,
		FirstIndex:      int(deliverer.Hospital),
		HoldsSpareParts: deliverer.mayHoldSpareShards(),
		Parts:           parts,
		Probe:           probe,
	})
}

// HandleReply records the answer of validator from to a delivery or a probe.
func (gateway *Gateway) HandleReply(from identity.ValidatorIndex, reply *protocol.DeliveryReply) error {
	sealed := gateway.bundles.findUnacknowledged(reply.Subject, from)
	if sealed == nil {
		return nil
	}
	sender := &sealed.delivery.recipients[from]
	switch {
	case reply.Acknowledgement != nil:
		if err := checkAcknowledgementShape(from, reply.Acknowledgement); err != nil {
			return err
		}
		sealed.delivery.disperser.HandleAcknowledgement(int(from))
		*sender = recipient{acknowledgement: reply.Acknowledgement}
		gateway.bundles.hasReachedPeer = gateway.bundles.hasReachedPeer || int(from) != int(gateway.Hospital)
		gateway.RequestUpdate(0)
	case reply.IsMissing && reply.Refusal == "":
		// A probe follows the part, so a liar cannot state this before it has received that.
		sender.hasLostPart = sender.hasLostPart || sealed.delivery.disperser.IsProbed(int(from))
		sealed.delivery.disperser.HandleMissing(int(from))
	default:
		sender.refusal = fmt.Sprintf("%.200s", reply.Refusal)
		sender.isRefusalTemporary = reply.IsMissing
	}
	return nil
}

func checkAcknowledgementShape(from identity.ValidatorIndex, acknowledgement *protocol.Acknowledgement) error {
	const maxBitmapBytes = protocol.MaxGroupSize / 8
	if acknowledgement.Attestation.Signer != from || len(acknowledgement.Accepted) > maxBitmapBytes {
		return fmt.Errorf("acknowledgement has signer %d and a bitmap of %d bytes, expected signer %d and at most %d",
			acknowledgement.Attestation.Signer, len(acknowledgement.Accepted), from, maxBitmapBytes)
	}
	return nil
}

func (deliverer *deliverer) updateDelivery(sealed *bundle) {
	outgoing := sealed.delivery
	switch deliverer.Progress.GetVerdict(outgoing.subject) {
	case round.VerdictRejected:
		outgoing.disperser.Cancel()
		deliverer.bundles.endBundle(sealed)
	case round.VerdictAccepted:
		deliverer.updateAcceptedDelivery(sealed)
	case round.VerdictPending:
		deliverer.updateBlockage(sealed)
		if !outgoing.isVerifying {
			deliverer.certifier.certifyBundle(sealed)
		}
	}
	if sealed.state != bundleEnded && deliverer.isOffered(sealed) {
		outgoing.disperser.Update()
	}
	if sealed.state != bundleEnded {
		deliverer.updateSpareShards(sealed)
	}
}

func (deliverer *deliverer) updateAcceptedDelivery(sealed *bundle) {
	if sealed.state != bundleFinalized {
		sealed.clearBlockage()
		isComplete := sealed.content.updateAccepted()
		if !isComplete {
			return
		}
		deliverer.finalizeBundle(sealed)
	}
	if !deliverer.isOffered(sealed) && !deliverer.mayBeExtended(sealed) {
		sealed.delivery.disperser.ReleaseSpareParts()
		deliverer.bundles.endBundle(sealed)
	}
}

// isOffered reports whether validators that lack their part of sealed are still sent it. After the finalization that
// lasts for the grace period, and resumes when they need the part to acknowledge a child.
func (deliverer *deliverer) isOffered(sealed *bundle) bool {
	if sealed.state != bundleFinalized {
		return true
	}
	age := deliverer.Host.Now().Sub(sealed.delivery.finalizedAt)
	isRecent := age <= deliverer.TimeoutFactor.Scale(deliverer.getGracePeriod())
	return !sealed.delivery.isAcknowledgedByAll() && (isRecent || deliverer.bundles.hasChild(sealed))
}

func (deliverer *deliverer) finalizeBundle(sealed *bundle) {
	sealed.setState(bundleFinalized)
	if deliverer.isRemote(sealed.hospital) {
		deliverer.bundles.remote.consecutiveCount = 0
	}
	if sealed.parent != nil && sealed.parent.delivery != nil {
		// Only the head of a chain is summed, and a validator verifies a finalized batch without its parent.
		sealed.parent.delivery.disperser.Cancel()
	}
	sealed.parent = nil
	sealed.delivery.finalizedAt = deliverer.Host.Now()
	quorum := deliverer.Round.Committee.GetQuorum()
	for _, submission := range sealed.submissions {
		// Only a group can be accepted without one of its submissions.
		if !deliverer.isFinalized(submission) {
			refusal := refuseAsUnavailable("fewer than %d validators accepted the shares", quorum)
			deliverer.submissions.rejectSubmission(sealed, submission, refusal)
		}
	}
	sealed.releaseSubmissions()
}

// mayBeExtended reports whether sealed is a batch whose sum and shards a later one may need.
func (deliverer *deliverer) mayBeExtended(sealed *bundle) bool {
	return deliverer.Phase == protocol.PhaseSubmit && deliverer.countMissing(sealed.hospital) > 0
}
