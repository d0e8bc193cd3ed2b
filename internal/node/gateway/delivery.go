package gateway

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	// probeInterval separates the probes of validators that have not acknowledged.
	probeInterval = time.Second
	// Of the validators that have had maxResendCount copies, minRepeatCount are probed in each interval, and as many
	// more for each one that then acknowledges. Otherwise f that keep reporting their parts missing would fill the
	// link.
	minRepeatCount = 2
	// lingerTimeout is how long a finalized delivery is still offered to validators that lack it.
	lingerTimeout = 30 * time.Second
)

// delivery sends each validator its part of a bundle and collects the acknowledgements.
type delivery struct {
	subject           wire.Digest
	probeKind         wire.Kind
	payloadKind       protocol.PayloadKind
	encodeCertificate func([]protocol.Acknowledgement) []byte
	recipients        []recipient

	startedAt, probedAt, certifiableAt, finalizedAt time.Time
	isVerifying                                     bool
	// belowQuorumAt is since when too few validators may acknowledge. isBlocked is set refusalTimeout later.
	belowQuorumAt time.Time
	isBlocked     bool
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
	// isProbed permits one more copy of message. refusal is the validator's latest reason.
	isProbed bool
	refusal  string
	probedAt time.Time
	// resendCount counts the copies of message after the first.
	resendCount int
}

func (gateway *Gateway) startDelivery(sealed *bundle, outgoing *delivery) {
	outgoing.startedAt, outgoing.probedAt = gateway.Host.Now(), gateway.Host.Now()
	sealed.delivery = outgoing
	gateway.histories[sealed.hospital].sealCount++
	// Each gateway starts at its own index, so that no validator receives from all of them at once.
	for offset := range outgoing.recipients {
		index := (gateway.Self + offset) % len(outgoing.recipients)
		gateway.Host.Send(gateway.State.Committee.Keys[index], outgoing.recipients[index].message)
	}
}

// HandleReply records the answer of validator from to a delivery or a probe.
func (gateway *Gateway) HandleReply(from int, reply *protocol.DeliveryReply) error {
	sealed := gateway.findUnacknowledged(reply.Subject, from)
	if sealed == nil {
		return nil
	}
	sender := &sealed.delivery.recipients[from]
	switch acknowledgement := reply.Acknowledgement; {
	case acknowledgement != nil:
		if int(acknowledgement.Attestation.Signer) != from || len(acknowledgement.Accepted) > protocol.MaxGroupSize/8 {
			return fmt.Errorf("acknowledgement has signer %d and a bitmap of %d bytes, expected signer %d and at "+
				"most %d",
				acknowledgement.Attestation.Signer, len(acknowledgement.Accepted), from, protocol.MaxGroupSize/8)
		}
		if sender.resendCount >= maxResendCount {
			sealed.delivery.recoveredCount++
		}
		*sender = recipient{acknowledgement: acknowledgement}
		gateway.updateDelivery(sealed)
	case reply.IsMissing && sender.isProbed:
		sender.isProbed = false
		sender.resendCount++
		gateway.Host.Send(gateway.State.Committee.Keys[from], sender.message)
	case !reply.IsMissing:
		sender.refusal = fmt.Sprintf("%.200s", reply.Refusal)
	}
	return nil
}

func (gateway *Gateway) updateDelivery(sealed *bundle) {
	outgoing, now := sealed.delivery, gateway.Host.Now()
	switch gateway.State.GetVerdict(outgoing.subject) {
	case round.VerdictRejected:
		gateway.dissolve(sealed)
		return
	case round.VerdictAccepted:
		outgoing.isBlocked = false
		if outgoing.finalizedAt.IsZero() {
			if gateway.phase == protocol.PhaseCheckIn && !gateway.settleGroup(sealed) {
				break
			}
			if outgoing.finalizedAt = now; gateway.phase == protocol.PhaseSubmit {
				gateway.lastBatchTime = now.Sub(sealed.committedAt)
			}
			gateway.blameUnadmitted(sealed)
			sealed.release()
		}
		// The bundle stays until the local custodian counts its slot.
		isDelivered := !slices.ContainsFunc(outgoing.recipients, func(target recipient) bool {
			return target.acknowledgement == nil
		})
		if isDelivered || now.Sub(outgoing.finalizedAt) > gateway.TimeoutFactor.Scale(lingerTimeout) &&
			gateway.Custodian.IsHeld(outgoing.subject) {
			gateway.dissolve(sealed)
			return
		}
	case round.VerdictPending:
		gateway.updateBlockage(sealed)
		if len(outgoing.payloads) == 0 && !outgoing.isVerifying {
			gateway.certify(sealed)
		}
	}
	if now.Sub(outgoing.probedAt) >= gateway.TimeoutFactor.Scale(probeInterval) {
		outgoing.probedAt = now
		gateway.probeRecipients(outgoing)
	}
}

func (gateway *Gateway) probeRecipients(outgoing *delivery) {
	keys := gateway.State.Committee.Keys
	var indexes, repeatIndexes []int
	for index, target := range outgoing.recipients {
		switch {
		case target.acknowledgement != nil || !gateway.Peers.IsConnected(keys[index]):
		case target.resendCount < maxResendCount:
			indexes = append(indexes, index)
		default:
			repeatIndexes = append(repeatIndexes, index)
		}
	}
	slices.SortStableFunc(repeatIndexes, func(left, right int) int {
		return outgoing.recipients[left].probedAt.Compare(outgoing.recipients[right].probedAt)
	})
	indexes = append(indexes, repeatIndexes[:min(len(repeatIndexes), minRepeatCount*(1+outgoing.recoveredCount))]...)
	probe := wire.NewMessage(outgoing.probeKind, protocol.DeliveryProbe{
		Round: gateway.State.Domain.Round, Subject: outgoing.subject,
	})
	for _, index := range indexes {
		outgoing.recipients[index].isProbed, outgoing.recipients[index].probedAt = true, outgoing.probedAt
		gateway.Host.Send(keys[index], probe)
	}
}

func (gateway *Gateway) blameUnadmitted(sealed *bundle) {
	for _, member := range sealed.members {
		if !gateway.isFinalized(member) {
			gateway.blameMember(member, protocol.Refuse(protocol.RefusalUnavailable,
				"fewer than %d validators accepted the shares", gateway.State.Committee.GetQuorum()))
		}
	}
}
