package gateway

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// A workstation has several members while the gateway cannot tell a retry from a replay. At most one is selected, which
// means ready or sealed. A new request never displaces that one before it is verified, and an equal one joins it.

func (member *Member) isSelected() bool {
	return member.state == memberReady || member.state == memberSealed
}

func (list *memberList) hasSelectedMember(workstation uint32) bool {
	return slices.ContainsFunc(list.byWorkstation[workstation], (*Member).isSelected)
}

// findMember returns the oldest member of workstation that matches, or nil.
func (list *memberList) findMember(workstation uint32, matches func(*Member) bool) *Member {
	members := list.byWorkstation[workstation]
	if index := slices.IndexFunc(members, matches); index >= 0 {
		return members[index]
	}
	return nil
}

func (list *memberList) findEqualCheckIn(request *checkInRequest) *Member {
	return list.findMember(request.signed.Workstation, func(member *Member) bool {
		other := member.checkIn
		return other.signed.Signature == request.signed.Signature &&
			other.signed.ComputeDigest(list.Round.Domain) == request.signed.ComputeDigest(list.Round.Domain) &&
			slices.EqualFunc(other.ciphertexts, request.ciphertexts, bytes.Equal)
	})
}

// isSuperseded reports whether a check-in that has replaced checkIn is still waiting.
func (list *memberList) isSuperseded(checkIn *protocol.CheckIn) bool {
	return slices.ContainsFunc(list.byWorkstation[checkIn.Workstation], func(member *Member) bool {
		return slices.Contains(member.supersededSignatures, checkIn.Signature)
	})
}

// selectCheckIn replaces the earlier check-ins of a workstation, which has lost their secrets, with the verified one.
func (list *memberList) selectCheckIn(verified *Member) {
	members := list.byWorkstation[verified.workstation]
	for _, earlier := range slices.Clone(members[:slices.Index(members, verified)]) {
		signatures := slices.Concat(verified.supersededSignatures, earlier.supersededSignatures)
		signatures = append(signatures, earlier.checkIn.signed.Signature)
		verified.supersededSignatures = signatures[max(0, len(signatures)-maxSupersededCount):]
		list.dropMember(earlier, refuseAsReplaced(verified.workstation))
	}
	list.markReady(verified)
}

// findEqualUpdate returns another member of the same workstation with the same complete update, or nil.
func (list *memberList) findEqualUpdate(uploaded *Member) *Member {
	return list.findMember(uploaded.workstation, func(other *Member) bool {
		isComplete := other.isSelected() || other.state == memberDeferred
		return isComplete && other.upload.update.digest == uploaded.upload.update.digest
	})
}

// mergeMember gives original the connections of duplicate. Each gets the commitment, and any may countersign.
func (list *memberList) mergeMember(duplicate, original *Member) {
	for _, connection := range duplicate.connections {
		connection.attachMember(original)
	}
	duplicate.connections = nil
	list.dropMember(duplicate, nil)
}

// selectDeferredUpdates tries the next update of each workstation whose selected one is dropped.
func (list *memberList) selectDeferredUpdates() {
	for _, member := range list.admitted {
		if member.state == memberDeferred && !list.hasSelectedMember(member.workstation) {
			list.markReady(member)
		}
	}
}

// freeUploadSlot reports whether workstation may start an upload. At its limit, it drops one that has stalled.
func (list *memberList) freeUploadSlot(workstation uint32) bool {
	uploadCount := 0
	for _, member := range list.byWorkstation[workstation] {
		if member.upload != nil {
			uploadCount++
		}
	}
	if uploadCount < maxWorkstationUploadCount {
		return true
	}
	stalled := list.findMember(workstation, func(member *Member) bool {
		return member.state == memberSuspended ||
			member.state == memberUploading && member.upload.isStalled(list.Host.Now())
	})
	if stalled != nil {
		list.dropMember(stalled, refuseAsReplaced(workstation))
	}
	return stalled != nil
}

func refuseAsReplaced(workstation uint32) *protocol.Response {
	return refuseAsUnavailable("a newer request of workstation %d replaced this one", workstation)
}
