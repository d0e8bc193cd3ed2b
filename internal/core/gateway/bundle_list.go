package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// bundleList holds the groups or the batches of a phase.
type bundleList struct {
	*environment
	// live holds the bundles that have not ended, in order of sealing.
	live []*bundle
	// hasWastedDraft is set once a batch is discarded between the start of its shards and that of its manifest.
	hasWastedDraft bool
	// hasReachedPeer is set once another hospital's validator has acknowledged a bundle.
	hasReachedPeer bool
	reservations   reservationState
	remote         remoteFailures
	normReports    normReports
}

// endBundle discards sealed. Its remaining submissions wait to be sealed again.
func (list *bundleList) endBundle(sealed *bundle) {
	if sealed.draftDisperser != nil && !sealed.isDelivered() {
		sealed.draftDisperser.Cancel()
		list.hasWastedDraft = true
	}
	list.recordRemoteFailure(sealed)
	list.recordOwnRejection(sealed)
	sealed.setState(bundleEnded)
	sealed.parent = nil
	sealed.releaseSubmissions()
	list.live = slices.DeleteFunc(list.live, func(other *bundle) bool { return other == sealed })
	list.RequestUpdate(0)
}

// findLastBatch returns the batch that the next one of hospital will extend, or nil.
func (list *bundleList) findLastBatch(hospital identity.HospitalIndex) *batch {
	for _, sealed := range slices.Backward(list.live) {
		last, isBatch := sealed.content.(*batch)
		if isBatch && sealed.hospital == hospital {
			return last
		}
	}
	return nil
}

// isParentUnknown reports whether the next bundle of hospital must wait for the digest or the sum of its parent. It
// need not wait for the parent's finalization, which a leader could delay past the grace period.
func (list *bundleList) isParentUnknown(hospital identity.HospitalIndex) bool {
	if last := list.findLastBatch(hospital); last != nil {
		return !last.isDelivered()
	}
	return list.Progress.GetHead(list.Index, hospital) != nil
}

func (list *bundleList) hasChild(sealed *bundle) bool {
	return slices.ContainsFunc(list.live, func(other *bundle) bool { return other.parent == sealed })
}

func (list *bundleList) hasBundleInProgress(hospital identity.HospitalIndex) bool {
	return slices.ContainsFunc(list.live, func(sealed *bundle) bool {
		return sealed.hospital == hospital && sealed.state != bundleFinalized
	})
}

// isAccountBlocked reports whether another bundle of hospital would probably spend a slot in vain.
func (list *bundleList) isAccountBlocked(hospital identity.HospitalIndex) bool {
	return slices.ContainsFunc(list.live, func(sealed *bundle) bool {
		return sealed.state == bundleBlocked && list.getAccount(sealed.hospital) == list.getAccount(hospital)
	})
}

// findUnacknowledged returns a bundle of subject that validator has not acknowledged, or nil. There may be several,
// because a repeated group has the same subject.
func (list *bundleList) findUnacknowledged(subject wire.Digest, validator identity.ValidatorIndex) *bundle {
	for _, sealed := range list.live {
		if sealed.isDelivered() && sealed.delivery.subject == subject &&
			sealed.delivery.recipients[validator].acknowledgement == nil {
			return sealed
		}
	}
	return nil
}
