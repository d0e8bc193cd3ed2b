package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// group is a bundle of check-ins. Validators accept or reject each of them separately.
type group struct {
	*bundle
	sealer *sealer
	// certifiableAt is when a quorum had first accepted one check-in while another was undecided, or zero.
	certifiableAt time.Time
}

func newGroup(sealer *sealer, sealed *bundle) content {
	sealed.state = bundleAssembling
	return &group{bundle: sealed, sealer: sealer}
}

func (group *group) startPreparation() {
	sealer := group.sealer
	header := protocol.CheckInGroup{Gateway: sealer.Index, Hospital: group.hospital}
	var requests []*checkInRequest
	for _, submission := range group.submissions {
		header.AddCheckIn(submission.checkIn.signed, submission.checkIn.budgetReport)
		requests = append(requests, submission.checkIn)
	}
	hintBytesPerCheckIn := len(sealer.Round.Committee.Keys) * len(header.CheckIns[0].Commitments)
	// Without hints a check-in costs each validator twice the time (journal/share-escrow.md), but below 200 Mbit/s they
	// take longer on the link than they save. They stop once they could have held it for responseTimeout.
	const minHintRate host.Rate = 25e6
	maxHintedCount := int(responseTimeout / minHintRate.ComputeTime(hintBytesPerCheckIn))
	hintedCount := min(len(requests), maxHintedCount-sealer.hintedCount)
	sealer.hintedCount += hintedCount
	sendRate := sealer.Host.GetLinkRates().Send
	hintedCounts := make([]int, len(sealer.Round.Committee.Keys))
	for index, key := range sealer.Round.Committee.Keys {
		if min(sendRate, sealer.Peers.GetReceiveRate(key)) >= minHintRate {
			hintedCounts[index] = hintedCount
		}
	}
	sealer.runWork(func() func() {
		outgoing := assembleGroup(sealer.Round, header, requests, hintedCounts)
		return func() { sealer.deliverer.startDelivery(group.bundle, outgoing) }
	})
}

// updatePreparation has nothing to do, because one worker prepares a group.
func (*group) updatePreparation() {}

// assembleGroup returns the delivery that sends each validator the check-ins with its own ciphertexts.
func assembleGroup(
	context *round.Context, header protocol.CheckInGroup, requests []*checkInRequest, hintedCounts []int,
) *delivery {
	trees := make([]*merkle.Tree, len(requests))
	hints := make([]escrow.Hints, slices.Max(hintedCounts))
	parallel.ForEach(len(requests), func(position int) {
		trees[position] = protocol.BuildCiphertextTree(requests[position].ciphertexts)
		if position < len(hints) {
			hints[position] = requests[position].signed.Commitments.ComputeHints()
		}
	})
	outgoing := &delivery{
		subject:     header.ComputeDigest(context.Domain),
		probeKind:   wire.KindCheckInProbe,
		payloadKind: protocol.PayloadCheckIns,
		encodeCertificate: func(acknowledgements []protocol.Acknowledgement) []byte {
			return wire.Encode(protocol.CheckInCertificate{Group: header, Acknowledgements: acknowledgements})
		},
	}
	for index := range context.Committee.Keys {
		part := protocol.CheckInDelivery{Round: context.Domain.Round, Group: header, Hints: hints[:hintedCounts[index]]}
		for position, tree := range trees {
			part.Ciphertexts = append(part.Ciphertexts, requests[position].ciphertexts[index])
			part.Proofs = append(part.Proofs, tree.ProveLeaf(index))
		}
		outgoing.addRecipient(wire.NewMessage(wire.KindCheckInDelivery, part))
	}
	return outgoing
}

// updateCertificate waits a short time for undecided check-ins. Faulty validators may acknowledge a group and reject
// its check-ins, and a workstation may have sent valid shares to some validators only.
func (group *group) updateCertificate(acknowledgements []protocol.Acknowledgement) {
	sealer := group.sealer
	acceptedCount, undecidedCount := group.countOpenCheckIns(acknowledgements)
	// A further certificate never waits for a commit, which faulty leaders can delay beyond the grace period.
	submittedCount, _ := group.countOpenCheckIns(group.delivery.submitted)
	if acceptedCount <= submittedCount && (undecidedCount > 0 || len(group.delivery.payloads) > 0) {
		return
	}
	if undecidedCount > 0 {
		// A group has at most three certificates: a partial one, another after the deadline, and the complete one.
		if count := len(group.delivery.payloads); count > 1 || count == 1 && !sealer.isDue() {
			return
		}
		if group.certifiableAt.IsZero() {
			group.certifiableAt = sealer.Host.Now()
		}
		remaining := sealer.TimeoutFactor.Scale(maxLag) - sealer.Host.Now().Sub(group.certifiableAt)
		if remaining > 0 {
			sealer.RequestUpdate(remaining)
			return
		}
	}
	sealer.certifier.submitCertificate(group.bundle, acknowledgements)
}

// updateAccepted submits one more certificate for the check-ins that the finalized one left undecided. That one may
// rest on faulty validators that answered first and rejected valid check-ins, or be a faulty validator's copy with its
// own rejection in it.
func (group *group) updateAccepted() (isComplete bool) {
	acknowledgements, _ := group.delivery.listAnswers()
	acceptedCount, undecidedCount := group.countOpenCheckIns(acknowledgements)
	if acceptedCount > 0 && !group.delivery.isVerifying {
		group.updateCertificate(acknowledgements)
	}
	return acceptedCount+undecidedCount == 0
}

// countOpenCheckIns returns how many of the submissions that are not finalized a quorum of acknowledgements accepts,
// and how many the missing acknowledgements may still decide.
func (group *group) countOpenCheckIns(acknowledgements []protocol.Acknowledgement) (acceptedCount, undecidedCount int) {
	quorum := group.sealer.Round.Committee.GetQuorum()
	missingCount := len(group.delivery.recipients) - len(acknowledgements)
	for position, submission := range group.submissions {
		count := protocol.CountAcceptances(acknowledgements, position)
		switch {
		case group.sealer.isFinalized(submission):
		case count >= quorum:
			acceptedCount++
		case count+missingCount >= quorum:
			undecidedCount++
		}
	}
	return acceptedCount, undecidedCount
}
