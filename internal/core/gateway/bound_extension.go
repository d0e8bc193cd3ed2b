package gateway

import (
	"math/bits"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// Without an approved local rate, the bound of a large hospital grows with its credits after the deadline. So the
// gateway completes some uploads before each bound, and seals them (journal/bug-slow-local-network-costs-credit.md).

// countExtensionBatches returns how many batches the missing workstations of hospital may need to extend the bound.
// Each about doubles it.
func (environment *environment) countExtensionBatches(hospital identity.HospitalIndex) int {
	own := &environment.Round.Membership.Hospitals[environment.Hospital]
	if environment.Phase != protocol.PhaseSubmit || environment.isRemote(hospital) || !own.HasExtensibleBound() {
		return 0
	}
	missingCount := environment.countMissing(hospital)
	if environment.bounds.GetLocalUploadTime(own, missingCount) <= environment.getGracePeriod() {
		return 0
	}
	return bits.Len(uint(missingCount / membership.LargeHospitalSize))
}

// needsExtension reports whether the next batch of hospital should extend the bound, and leave a slot for the rest.
func (sealer *sealer) needsExtension(hospital identity.HospitalIndex) bool {
	return sealer.countExtensionBatches(hospital) > 0 && !sealer.bundles.hasBundleInProgress(hospital) &&
		sealer.slots.countFreeSlots(hospital) > sealer.countRequiredBatches(hospital)
}

// computeExtensionTime returns when to seal the batch that extends the bound. Its countersignatures must cross the
// full local network, so it gets a grace period more than the last batch.
func (environment *environment) computeExtensionTime() time.Time {
	return environment.computeLastSealTime().Add(-environment.getGracePeriod())
}

// isExtensionOver reports whether readyAt is after the extension time of a bound that no credit can extend further.
// After a failover, the slots are needed beyond that bound. Only a light gateway's GetBound has no further terms.
func (sealer *sealer) isExtensionOver(readyAt time.Time) bool {
	own := &sealer.Round.Membership.Hospitals[sealer.Hospital]
	return sealer.Round.Committee.IsLightGateway(sealer.Index) && readyAt.After(sealer.computeExtensionTime()) &&
		sealer.Timer.GetBound() >= sealer.bounds.GetExtendedUploadBound(own, own.Quota)
}

// getOverdueWait returns how long an update waits for others if it is ready only after the time of its batch. A gateway
// that has restarted does not know how far its bound is extended, so the wait doubles like that bound.
func (sealer *sealer) getOverdueWait(hospital identity.HospitalIndex) time.Duration {
	const maxDoublingCount = 10
	wait := sealer.getGracePeriod() / 4
	own := &sealer.Round.Membership.Hospitals[sealer.Hospital]
	if sealer.isRemote(hospital) || !own.HasExtensibleBound() && own.LocalMbitPerSecond == 0 {
		return wait
	}
	return wait << min(sealer.overdueBatchCount, maxDoublingCount)
}
