package gateway

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// delivery sends each validator its part of a bundle and collects the acknowledgements.
type delivery struct {
	subject           wire.Digest
	probeKind         wire.Kind
	payloadKind       protocol.PayloadKind
	encodeCertificate func([]protocol.Acknowledgement) []byte
	// recipients is by validator index.
	recipients []recipient
	// cancellation withdraws the parts that are still queued.
	cancellation wire.Cancellation

	startedAt, probedAt, finalizedAt time.Time
	// belowQuorumAt is since when too few validators may acknowledge, or zero.
	belowQuorumAt time.Time
	// isVerifying is set while a worker checks acknowledgements.
	isVerifying bool
	// recoveredCount validators have acknowledged after maxResendCount copies.
	recoveredCount int
	// payloads holds the digest of each submitted certificate.
	payloads []wire.Digest
}

type recipient struct {
	// message is dropped once the validator has acknowledged.
	message         wire.Message
	acknowledgement *protocol.Acknowledgement
	// isVerified and isForged are the outcome of checking the acknowledgement's signature.
	isVerified, isForged bool
	// refusal is the validator's latest reason.
	refusal string
	// isProbed permits one more copy of message.
	isProbed bool
	probedAt time.Time
	// resendCount counts the copies of message after the first.
	resendCount int
}

func (outgoing *delivery) addRecipient(message wire.Message) {
	outgoing.recipients = append(outgoing.recipients, recipient{message: message})
}

func (outgoing *delivery) isAcknowledgedByAll() bool {
	return !slices.ContainsFunc(outgoing.recipients, func(target recipient) bool {
		return target.acknowledgement == nil
	})
}

func (gateway *Gateway) startDelivery(sealed *bundle, outgoing *delivery) {
	outgoing.startedAt = gateway.Host.Now()
	outgoing.probedAt = outgoing.startedAt
	sealed.setState(bundleDelivering)
	sealed.delivery = outgoing
	gateway.deliveries[outgoing.subject] = gateway.getAccount(sealed.hospital)
	gateway.sendParts(outgoing)
}

// HandleReply records the answer of validator from to a delivery or a probe.
func (gateway *Gateway) HandleReply(from identity.ValidatorIndex, reply *protocol.DeliveryReply) error {
	sealed := gateway.findUnacknowledged(reply.Subject, from)
	if sealed == nil {
		return nil
	}
	sender := &sealed.delivery.recipients[from]
	switch {
	case reply.Acknowledgement != nil:
		if err := checkAcknowledgementShape(from, reply.Acknowledgement); err != nil {
			return err
		}
		if sender.resendCount >= maxResendCount {
			sealed.delivery.recoveredCount++
		}
		*sender = recipient{acknowledgement: reply.Acknowledgement}
		gateway.updateDelivery(sealed)
	case reply.IsMissing:
		gateway.resendPart(sealed.delivery, int(from))
	default:
		sender.refusal = fmt.Sprintf("%.200s", reply.Refusal)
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

// findUnacknowledged returns a bundle of subject that validator has not acknowledged, or nil. There may be several,
// because a repeated group has the same subject.
func (gateway *Gateway) findUnacknowledged(subject wire.Digest, validator identity.ValidatorIndex) *bundle {
	for _, sealed := range gateway.bundles {
		if sealed.isDelivered() && sealed.delivery.subject == subject &&
			sealed.delivery.recipients[validator].acknowledgement == nil {
			return sealed
		}
	}
	return nil
}

func (gateway *Gateway) updateDelivery(sealed *bundle) {
	outgoing := sealed.delivery
	switch gateway.Progress.GetVerdict(outgoing.subject) {
	case round.VerdictRejected:
		outgoing.cancellation.Cancel()
		gateway.endBundle(sealed)
	case round.VerdictAccepted:
		gateway.updateAcceptedDelivery(sealed)
	case round.VerdictPending:
		gateway.updateBlockage(sealed)
		if len(outgoing.payloads) == 0 && !outgoing.isVerifying {
			gateway.certifyBundle(sealed)
		}
	}
	if sealed.state != bundleEnded && gateway.isOffered(sealed) {
		gateway.probeRecipients(outgoing)
	}
}

func (gateway *Gateway) updateAcceptedDelivery(sealed *bundle) {
	if sealed.state != bundleFinalized {
		sealed.clearBlockage()
		isComplete := sealed.content.updateAccepted()
		if !isComplete {
			return
		}
		gateway.finalizeBundle(sealed)
	}
	if !gateway.isOffered(sealed) && !gateway.mayBeExtended(sealed) {
		gateway.endBundle(sealed)
	}
}

// isOffered reports whether validators that lack their part of sealed are still sent it. After the finalization that
// lasts for the grace period, and resumes when they need the part to acknowledge a child.
func (gateway *Gateway) isOffered(sealed *bundle) bool {
	if sealed.state != bundleFinalized {
		return true
	}
	age := gateway.Host.Now().Sub(sealed.delivery.finalizedAt)
	isRecent := age <= gateway.TimeoutFactor.Scale(gateway.getGracePeriod())
	return !sealed.delivery.isAcknowledgedByAll() && (isRecent || gateway.hasChild(sealed))
}

func (gateway *Gateway) finalizeBundle(sealed *bundle) {
	sealed.setState(bundleFinalized)
	sealed.cancelParentParts()
	sealed.parent = nil
	sealed.delivery.finalizedAt = gateway.Host.Now()
	quorum := gateway.Round.Committee.GetQuorum()
	for _, member := range sealed.members {
		// Only a group can be accepted without one of its members.
		if !gateway.isFinalized(member) {
			refusal := refuseAsUnavailable("fewer than %d validators accepted the shares", quorum)
			gateway.blameMember(sealed, member, refusal)
		}
	}
	sealed.releaseMembers()
}
