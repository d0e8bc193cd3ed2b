package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// queueEntry describes a guest that waits for its turn to upload.
type queueEntry struct {
	timeout time.Duration
	// initialBytes is what the gateway had received from the guest's hospital when it admitted the guest.
	initialBytes int
}

// BeginUpload admits a workstation that is on the roster and not credited, and returns nil if it refuses it at once.
// reply gets a refusal or, when the workstation may send its update to Member.GetUpload, ReceiptWithin.
// queuedFor is how long the workstation says that other gateways have queued this update.
func (gateway *Gateway) BeginUpload(
	workstation uint32, queuedFor time.Duration, reply func(*protocol.Response),
) *Member {
	member := gateway.admit(workstation, memberQueued, reply)
	if member != nil && gateway.isGuest(member.hospital) {
		queuedFor = min(queuedFor, gateway.getPhaseLength())
		member.queue = queueEntry{
			timeout:      queueTimeoutGrowth * max(gateway.TimeoutFactor.Scale(responseTimeout), queuedFor),
			initialBytes: gateway.countReceivedBytes(member.hospital),
		}
	}
	return member
}

// GetUpload returns the receiver of the member's update, or nil while it is queued and after it is dropped.
func (member *Member) GetUpload() *Upload { return member.upload }

// FinishUpload queues the update that Upload.ReadFrom has read. reply gets a commitment or a refusal.
func (gateway *Gateway) FinishUpload(member *Member, reply func(*protocol.Response)) {
	if member.state == memberDropped {
		reply(member.refusal)
		return
	}
	member.reply = reply
	switch {
	case member.state == memberUploading && member.upload.refusal != nil:
		gateway.dropMember(member, member.upload.refusal)
	case member.state != memberUploading || member.upload.update == nil:
		gateway.dropMember(member,
			protocol.Refuse(protocol.RefusalInvalid,
				"FinishUpload must follow BeginUpload once, with the whole update"))
	default:
		gateway.addToRunningSum(member)
		gateway.markReady(member)
	}
	gateway.RequestUpdate(0)
}

// HasOpenBatch reports whether most uncredited workstations of the own hospital have an upload here that is not sealed.
func (gateway *Gateway) HasOpenBatch() bool {
	_, waiting := gateway.describeBacklog(gateway.Hospital)
	unsealedCount := waiting.readyCount + waiting.arrivingCount
	return gateway.Phase == protocol.PhaseSubmit && 2*unsealedCount > gateway.Progress.CountMissing(gateway.Hospital)
}

func (member *Member) isTransferring(now time.Time) bool {
	return member.state == memberUploading && !member.upload.isStalled(now)
}

// isArriving reports whether the member is expected to become ready soon.
func (member *Member) isArriving(now time.Time) bool {
	return member.state == memberVerifying || member.state == memberQueued || member.isTransferring(now)
}

// findGuestUploadRefusal returns why the gateway cannot take an update of the guest hospital now, or nil.
func (gateway *Gateway) findGuestUploadRefusal(hospital identity.HospitalIndex) *protocol.Response {
	if !gateway.hasChainFor(hospital) {
		return refuseAsUnavailable("the gateway serves %d other guest hospitals in this round",
			round.MaxGuestChainCount)
	}
	now := gateway.Host.Now()
	heldBytes := 0
	for _, member := range gateway.members {
		if !gateway.isGuest(member.hospital) || member.hospital == hospital {
			continue
		}
		// One hospital's updates fill a wide-area link for seconds, so a second one is faster at its next gateway.
		if member.isArriving(now) {
			return refuseAsUnavailable("the gateway's link is busy with the uploads of another hospital")
		}
		// A stalled upload leaves the link free, but holds a buffer or a file.
		heldBytes += field.ElementSize * gateway.Round.Layout.ParameterCount
	}
	if heldBytes >= maxOtherGuestBytes {
		return refuseAsUnavailable("the gateway holds %d bytes of updates of other hospitals", heldBytes)
	}
	return nil
}

// startQueuedUploads limits the uploads of the own hospital and those of guests separately.
func (gateway *Gateway) startQueuedUploads() {
	now := gateway.Host.Now()
	var ownCount, guestCount int
	for _, member := range slices.Clone(gateway.members) {
		isGuest := gateway.isGuest(member.hospital)
		switch {
		case member.state != memberQueued:
		case !isGuest && ownCount < maxOwnUploadCount, isGuest && guestCount < maxGuestUploadCount:
			gateway.startUpload(member)
		case isGuest && gateway.isQueueTooSlow(member, now):
			refusal := refuseAsUnavailable("the upload has waited %v for the gateway's link", member.queue.timeout)
			gateway.dropMember(member, refusal)
		}
		if isGuest && member.isTransferring(now) {
			guestCount++
		}
		if !isGuest && member.state == memberUploading && member.upload.isLimitedByGateway(now) {
			ownCount++
		}
	}
}

func (gateway *Gateway) startUpload(member *Member) {
	member.setState(memberUploading)
	member.upload = &Upload{
		domain:         gateway.Round.Domain,
		parameterCount: gateway.Round.Layout.ParameterCount,
		stallTimeout:   gateway.TimeoutFactor.Scale(stallTimeout),
		startedAt:      gateway.Host.Now(),
		observedAt:     gateway.Host.Now(),
	}
	gateway.assignStorage(member)
	member.respond(&protocol.Response{ReceiptWithin: gateway.estimateReceiptDelay(member.hospital)})
}

func (gateway *Gateway) isQueueTooSlow(member *Member, now time.Time) bool {
	waitTime := now.Sub(member.requestedAt)
	if waitTime <= member.queue.timeout {
		return false
	}
	receivedBytes := gateway.countReceivedBytes(member.hospital) - member.queue.initialBytes
	return host.ComputeSlowLinkTime(receivedBytes) < minQueueRateFactor*waitTime
}

// countReceivedBytes returns the size of the complete uploads of hospital, and the progress of its others.
func (gateway *Gateway) countReceivedBytes(hospital identity.HospitalIndex) int {
	count := gateway.histories[hospital].arrivalCount * field.ElementSize * gateway.Round.Layout.ParameterCount
	for _, member := range gateway.members {
		if member.hospital == hospital && member.state == memberUploading {
			count += int(member.upload.receivedBytes.Load())
		}
	}
	return count
}
