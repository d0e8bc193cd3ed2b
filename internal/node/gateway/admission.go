package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// maxGuestUploadCount uploads of a guest hospital run at once. When 38 shared one wide-area link, congestion
	// control starved some of them for longer than all the others took (journal/failover-throughput.md).
	maxGuestUploadCount = 8
	// A guest that has waited for minQueueTimeout, with uploads at less than minQueueRateFactor times the rate of a
	// slow link, is sent to the next gateway. There it waits queueTimeoutGrowth times as long as it has so far, since
	// the slow link may be its own hospital's.
	minQueueTimeout    = 6 * time.Second
	minQueueRateFactor = 3
	queueTimeoutGrowth = 2
	// minReceiptAllowance covers the steps from sealing to the receipt, with a failed leader among them.
	minReceiptAllowance = 6 * time.Second
)

// BeginUpload admits a workstation that is on the roster and not credited, and returns nil if it refuses it at once.
// reply gets a refusal or, when the workstation may send its update to Member.GetUpload, ReceiptWithin.
// queuedFor is how long the workstation says that other gateways have queued this update.
func (gateway *Gateway) BeginUpload(
	workstation uint32, queuedFor time.Duration, reply func(*protocol.Response),
) *Member {
	member, refusal := gateway.admit(workstation)
	if refusal != nil {
		reply(refusal)
		return nil
	}
	member.reply, member.queuedAt = reply, gateway.Host.Now()
	if member.hospital != gateway.Self {
		phase := gateway.getWindow()
		member.bytesBeforeQueue = gateway.countReceivedBytes(member.hospital)
		member.queueTimeout = max(gateway.TimeoutFactor.Scale(minQueueTimeout),
			queueTimeoutGrowth*min(max(0, queuedFor), phase.deadline.Sub(phase.start)))
	}
	return member
}

// GetUpload returns the receiver of the member's update, or nil while it is queued and after it is dropped.
func (member *Member) GetUpload() *Upload { return member.upload }

func (member *Member) isUploading(now time.Time) bool {
	return member.upload != nil && member.arrivedAt.IsZero() && !member.upload.isStalled(now)
}

// startQueuedUploads lets the own hospital's workstations upload at once, and guests a few at a time.
func (gateway *Gateway) startQueuedUploads() {
	now, guestCount := gateway.Host.Now(), 0
	for _, member := range slices.Clone(gateway.members) {
		isGuest := member.hospital != gateway.Self
		switch {
		case member.queuedAt.IsZero():
		case isGuest && guestCount >= maxGuestUploadCount:
			if gateway.isQueueTooSlow(member, now) {
				gateway.dropMember(member, protocol.Refuse(protocol.RefusalUnavailable,
					"the upload has waited %v for the gateway's link", member.queueTimeout))
			}
		default:
			member.queuedAt = time.Time{}
			member.upload = &Upload{
				domain:         gateway.State.Domain,
				parameterCount: gateway.State.Layout.ParameterCount,
				observedAt:     now,
				timeoutFactor:  gateway.TimeoutFactor,
			}
			member.respond(&protocol.Response{ReceiptWithin: gateway.estimateReceiptDelay(member.hospital)})
		}
		if isGuest && member.isUploading(now) {
			guestCount++
		}
	}
}

func (gateway *Gateway) isQueueTooSlow(member *Member, now time.Time) bool {
	waitTime := now.Sub(member.queuedAt)
	return waitTime > member.queueTimeout &&
		host.ComputeSlowLinkTime(gateway.countReceivedBytes(member.hospital)-
			member.bytesBeforeQueue) < minQueueRateFactor*waitTime
}

// countReceivedBytes returns the size of the complete uploads of hospital, and the progress of its others.
func (gateway *Gateway) countReceivedBytes(hospital int) int {
	count := gateway.histories[hospital].arrivalCount * field.ElementSize * gateway.State.Layout.ParameterCount
	for _, member := range gateway.members {
		if member.hospital == hospital && member.upload != nil && member.arrivedAt.IsZero() {
			count += int(member.upload.receivedBytes.Load())
		}
	}
	return count
}

func (gateway *Gateway) estimateReceiptDelay(hospital int) time.Duration {
	phase := gateway.getWindow()
	span := phase.deadline.Sub(phase.start)
	sealWait := span / maxWaitDivisor
	if hospital == gateway.Self {
		// Another batch may take a slot while this update is uploaded.
		if now, earliest := gateway.Host.Now(),
			computeEarliestUse(gateway.countFreeSlots(hospital)-1, phase); earliest.After(now) {
			sealWait = max(sealWait, earliest.Sub(now))
		}
	}
	return sealWait + max(gateway.TimeoutFactor.Scale(minReceiptAllowance), span/8)
}

// isReceivingOtherGuest reports whether a guest hospital other than hospital has an upload in progress. One hospital's
// updates fill a wide-area link for seconds, so a second one is faster at the next gateway in its order.
func (gateway *Gateway) isReceivingOtherGuest(hospital int) bool {
	now := gateway.Host.Now()
	return slices.ContainsFunc(gateway.members, func(member *Member) bool {
		return member.hospital != gateway.Self && member.hospital != hospital &&
			(!member.queuedAt.IsZero() || member.isUploading(now))
	})
}
