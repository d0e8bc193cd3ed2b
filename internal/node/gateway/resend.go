package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// probeRecipients asks the connected validators that have not acknowledged outgoing whether they have their part.
func (gateway *Gateway) probeRecipients(outgoing *delivery) {
	now := gateway.Host.Now()
	if now.Sub(outgoing.probedAt) < gateway.TimeoutFactor.Scale(stallTimeout) {
		return
	}
	outgoing.probedAt = now
	header := protocol.DeliveryProbe{Round: gateway.Round.Domain.Round, Subject: outgoing.subject}
	probe := wire.NewMessage(outgoing.probeKind, header)
	for _, index := range gateway.selectProbeTargets(outgoing) {
		outgoing.recipients[index].isProbed = true
		outgoing.recipients[index].probedAt = now
		gateway.Host.Send(gateway.Round.Committee.Keys[index], probe)
	}
}

func (gateway *Gateway) selectProbeTargets(outgoing *delivery) []int {
	var indexes, repeatIndexes []int
	for index, target := range outgoing.recipients {
		switch {
		case target.acknowledgement != nil || !gateway.Peers.IsConnected(gateway.Round.Committee.Keys[index]):
		case target.resendCount < maxResendCount:
			indexes = append(indexes, index)
		default:
			repeatIndexes = append(repeatIndexes, index)
		}
	}
	slices.SortStableFunc(repeatIndexes, func(left, right int) int {
		return outgoing.recipients[left].probedAt.Compare(outgoing.recipients[right].probedAt)
	})
	// Validators that keep reporting their parts missing share maxResendCount copies for each probe, or f of them would
	// fill the link. Each one that then acknowledges shows that the losses were real, and adds as many.
	repeatCount := min(len(repeatIndexes), maxResendCount*(1+outgoing.recoveredCount))
	return append(indexes, repeatIndexes[:repeatCount]...)
}

// resendPart sends the validator with index its part again, at most once for each probe.
func (gateway *Gateway) resendPart(outgoing *delivery, index int) {
	target := &outgoing.recipients[index]
	if target.isProbed {
		target.isProbed = false
		target.resendCount++
		gateway.Host.Send(gateway.Round.Committee.Keys[index], target.message)
	}
}
