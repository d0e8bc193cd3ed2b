package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// probeInterval separates the probes of validators that have not acknowledged.
	probeInterval = time.Second
	// maxResendCount is how often a validator may report its part missing before its acknowledgement is not expected.
	maxResendCount = 2
	// Of the validators that have had maxResendCount copies, minRepeatCount are probed in each interval, and as many
	// more for each one that then acknowledges. Otherwise f that keep reporting their parts missing would fill the
	// link.
	minRepeatCount = 2
)

// probeRecipients asks the connected validators that have not acknowledged outgoing whether they have their part.
func (gateway *Gateway) probeRecipients(outgoing *delivery) {
	now := gateway.Host.Now()
	if now.Sub(outgoing.probedAt) < gateway.TimeoutFactor.Scale(probeInterval) {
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
	repeatCount := min(len(repeatIndexes), minRepeatCount*(1+outgoing.recoveredCount))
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
