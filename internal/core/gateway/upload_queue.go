package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
)

// finishUpload queues the update that Upload.ReadFrom has read. connection gets a commitment or a refusal.
func (gateway *Gateway) finishUpload(connection *Connection) {
	member := connection.member
	members := gateway.members
	switch {
	case member.state == memberUploading && member.upload.refusal != nil:
		members.dropMember(member, member.upload.refusal)
	case member.state != memberUploading || !member.upload.isRead:
		connection.respond(protocol.Refuse(protocol.RefusalInvalid,
			"FinishUpload must follow BeginUpload once, with the whole update"))
		connection.Close()
	case members.findEqualUpdate(member) != nil:
		members.mergeMember(member, members.findEqualUpdate(member))
	case members.hasSelectedMember(member.workstation):
		// Only a countersignature shows which of the two updates is the workstation's own.
		gateway.storage.completeUpdate(member)
		member.setState(memberDeferred)
	default:
		gateway.storage.completeUpdate(member)
		members.markReady(member)
	}
	gateway.RequestUpdate(0)
}

func (member *Member) isTransferring(now time.Time) bool {
	return member.state == memberUploading && !member.upload.isStalled(now)
}

// isArriving reports whether the member is expected to become ready soon.
func (member *Member) isArriving(now time.Time) bool {
	return member.state == memberVerifying || member.state == memberQueued || member.isTransferring(now)
}

// findRemoteUploadRefusal returns why the gateway cannot take an update of the remote hospital home now, or nil.
func (gateway *Gateway) findRemoteUploadRefusal(home identity.HospitalIndex) *protocol.Response {
	unfinishedCount := 0
	for _, member := range gateway.members.admitted {
		if member.home == home && (member.state == memberQueued || member.state == memberUploading) {
			unfinishedCount++
		}
	}
	// Half of the downlink is left for shards and other remote hospitals. A gateway on a slow link thus takes only the
	// uploads that it can finish, and the others go to the next one at once. Other hospitals' uploads do not count,
	// because a liar could fill the queue with them.
	updateBytes := field.ElementSize * gateway.Round.Layout.ParameterCount
	queueTime := gateway.Host.GetLinkRates().Receive.ComputeTime(unfinishedCount * updateBytes)
	if 2*queueTime > max(0, gateway.computeUploadEnd().Sub(gateway.Host.Now())) {
		return refuseAsUnavailable("the hospital's earlier uploads need %v of the gateway's link", queueTime)
	}
	return nil
}

// startQueuedUploads limits the uploads of each hospital separately.
func (gateway *Gateway) startQueuedUploads() {
	now := gateway.Host.Now()
	deadline := gateway.computeUploadEnd()
	activeCounts := map[identity.HospitalIndex]int{}
	for _, member := range slices.Clone(gateway.members.admitted) {
		isRemote := gateway.isRemote(member.hospital)
		limit := maxOwnUploadCount
		if isRemote {
			limit = maxRemoteUploadCount
		}
		if member.state == memberQueued && activeCounts[member.home] < limit &&
			gateway.members.freeUploadSlot(member.workstation) {
			gateway.startUpload(member)
		}
		// An upload that cannot finish must not keep the queued ones waiting until the deadline.
		if isRemote && member.isTransferring(now) && !member.upload.isTooSlow(now, deadline) ||
			!isRemote && member.state == memberUploading && member.upload.isLimitedByGateway(now) {
			activeCounts[member.home]++
		}
	}
}

func (gateway *Gateway) startUpload(member *Member) {
	member.setState(memberUploading)
	member.upload = &Upload{
		update:         &maskedUpdate{},
		domain:         gateway.Round.Domain,
		parameterCount: gateway.Round.Layout.ParameterCount,
		stallTimeout:   gateway.TimeoutFactor.Scale(transfer.StallTimeout),
		startedAt:      gateway.Host.Now(),
		observedAt:     gateway.Host.Now(),
		sampledAt:      gateway.Host.Now(),
	}
	gateway.storage.assignStorage(member)
	member.respond(&protocol.Response{ReceiptWithin: gateway.sealer.estimateReceiptDelay(member.hospital)})
}
