package membership

import (
	"cmp"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// MinBatchTime is the least time that a bound allows for a batch or a group, which also needs computation and a
	// commit. Three of them cover the failover to another gateway on any link.
	MinBatchTime = 3 * time.Second
	// boundBatchCount counts the batch that is in transit at the deadline, the last one, and a repetition of that by
	// the standby, which shares the link.
	boundBatchCount = 3
	// maxFaultyWorkstationCount is the number of faulty workstations whose drafts the bound of the uploads covers.
	maxFaultyWorkstationCount = 16
	// LargeHospitalSize is the number of workstations from which a gateway queues the uploads of its hospital. The
	// bound of a larger one has time for that many updates before its first credit after the deadline.
	LargeHospitalSize = 64
	// localMbitPerSecond is the rate that the bound assumes without an approved one: that of Fast Ethernet.
	localMbitPerSecond = 100
	// Each credit after the deadline adds the time of updatesPerCredit updates, so that few batches reach the limit.
	updatesPerCredit = 2
)

// DrainBounds computes for how long after a deadline the validators wait for a hospital's gateways (docs/protocol.md,
// "Deadlines"). It uses only approved values, because a faulty hospital would claim the slowest link.
type DrainBounds struct {
	gracePeriod, evidenceTime time.Duration
	validatorCount, threshold int
	updateBytes, shardBytes   int
	// receiveTime is the time in which the slowest validator receives a shard from each hospital.
	receiveTime time.Duration
	splitCount  int
	// dueMissingCounts holds the first argument missingCount of ObserveDueBound for each hospital.
	dueMissingCounts map[identity.HospitalIndex]int
}

// NewDrainBounds returns the bounds of a round whose updates have updateLength elements.
func NewDrainBounds(hospitals []Hospital, settings *Settings, updateLength int) DrainBounds {
	validators := ListValidators(hospitals)
	bounds := DrainBounds{
		gracePeriod: time.Duration(settings.GracePeriod), evidenceTime: settings.GetEvidenceTime(updateLength),
		validatorCount: len(validators), threshold: identity.GetThreshold(len(validators)),
		updateBytes: field.ElementSize * updateLength,
	}
	bounds.shardBytes = bounds.updateBytes / bounds.threshold
	activeCount := 0
	for index := range hospitals {
		if !hospitals[index].IsSuspended {
			activeCount++
		}
	}
	for index := range validators {
		bounds.receiveTime = max(bounds.receiveTime, validators[index].computeLinkTime(activeCount, bounds.shardBytes))
	}
	return bounds
}

// WithSplitCount returns the bounds of a round in which the norm budgets of a hospital need up to 1+splitCount batches.
func (bounds DrainBounds) WithSplitCount(splitCount int) DrainBounds {
	bounds.splitCount = splitCount
	return bounds
}

func (hospital *Hospital) computeLinkTime(count, sizeBytes int) time.Duration {
	// In nanoseconds, the product would overflow.
	return time.Duration(int64(count)*int64(sizeBytes)*1000/hospital.GetLinkBytesPerSecond()) * time.Millisecond
}

// GetBatchTime returns B(h), the time of one batch of hospital.
func (bounds DrainBounds) GetBatchTime(hospital *Hospital) time.Duration {
	return max(MinBatchTime, bounds.receiveTime, hospital.computeLinkTime(bounds.validatorCount, bounds.shardBytes))
}

// GetDeliveryTime returns the part of GetUploadBound that is for batches.
func (bounds DrainBounds) GetDeliveryTime(hospital *Hospital) time.Duration {
	return boundBatchCount * bounds.GetBatchTime(hospital)
}

// GetDeliveryLimit returns the time after the deadline by which a gateway's last batch must be able to end, so that
// GetDeliveryTime still has time for its repetition.
func (bounds DrainBounds) GetDeliveryLimit(hospital *Hospital) time.Duration {
	return (boundBatchCount - 1) * bounds.GetBatchTime(hospital)
}

// GetReceiveTime returns the time in which the slowest validator receives a shard from each hospital.
func (bounds DrainBounds) GetReceiveTime() time.Duration { return bounds.receiveTime }

// GetRedraftTime returns the evidence time of the drafts that faulty workstations of hospital can force. Each draft
// takes it twice: until its first countersignature, and in the wait for the others.
func (bounds DrainBounds) GetRedraftTime(hospital *Hospital) time.Duration {
	return 2 * time.Duration(min(maxFaultyWorkstationCount, hospital.Quota)) * bounds.evidenceTime
}

// GetSplitTime returns the time of the further batches into which the norm budgets split the last one of hospital.
// Each has a draft of its own.
func (bounds DrainBounds) GetSplitTime(hospital *Hospital) time.Duration {
	return time.Duration(bounds.splitCount) * (bounds.GetBatchTime(hospital) + 2*bounds.evidenceTime)
}

// GetLocalUploadTime returns the time in which the local network of hospital carries uploadCount updates.
func (bounds DrainBounds) GetLocalUploadTime(hospital *Hospital, uploadCount int) time.Duration {
	return hospital.getLocalNetwork().computeLinkTime(uploadCount, bounds.updateBytes)
}

// GetLocalBytesPerSecond returns the usable rate of the hospital's local network, as approved or else assumed.
func (hospital *Hospital) GetLocalBytesPerSecond() int64 {
	return hospital.getLocalNetwork().GetLinkBytesPerSecond()
}

func (hospital *Hospital) getLocalNetwork() *Hospital {
	return &Hospital{LinkMbitPerSecond: cmp.Or(hospital.LocalMbitPerSecond, localMbitPerSecond)}
}

// HasExtensibleBound reports whether the hospital's credits after the upload deadline extend its bound.
func (hospital *Hospital) HasExtensibleBound() bool {
	return hospital.LocalMbitPerSecond == 0 && hospital.Quota > LargeHospitalSize
}

// getQueueTime returns N, the part of the bound that is for the local network. With an approved rate, it covers all
// workstations. Otherwise the hospital must show progress (journal/bug-slow-local-network-costs-credit.md).
func (bounds DrainBounds) getQueueTime(hospital *Hospital, lateCreditCount int) time.Duration {
	switch {
	case hospital.HasExtensibleBound():
		return bounds.GetLocalUploadTime(hospital,
			min(hospital.Quota, LargeHospitalSize+updatesPerCredit*lateCreditCount))
	case hospital.LocalMbitPerSecond != 0:
		return bounds.GetLocalUploadTime(hospital, hospital.Quota)
	}
	return 0
}

// GetUploadBound returns H(h), the bound of hospital at the upload deadline.
func (bounds DrainBounds) GetUploadBound(hospital *Hospital) time.Duration {
	return bounds.GetExtendedUploadBound(hospital, 0)
}

// GetExtendedUploadBound returns H(h) once lateCreditCount workstations of hospital have been credited after the
// deadline. The standby's repetition is split too.
func (bounds DrainBounds) GetExtendedUploadBound(hospital *Hospital, lateCreditCount int) time.Duration {
	return bounds.gracePeriod + bounds.GetDeliveryTime(hospital) + bounds.GetRedraftTime(hospital) +
		2*bounds.GetSplitTime(hospital) + bounds.getQueueTime(hospital, lateCreditCount)
}

// ObserveDueBound returns H(h) of the hospital with index, of which missingCount workstations are missing now. The
// caller must call it from the upload deadline on, and not before.
func (bounds *DrainBounds) ObserveDueBound(
	hospitals []Hospital, index identity.HospitalIndex, missingCount int,
) time.Duration {
	if bounds.dueMissingCounts == nil {
		bounds.dueMissingCounts = map[identity.HospitalIndex]int{}
	}
	bounds.dueMissingCounts[index] = max(bounds.dueMissingCounts[index], missingCount)
	return bounds.GetExtendedUploadBound(&hospitals[index], bounds.dueMissingCounts[index]-missingCount)
}

// GetRemoteUploadTime returns the time in which the link of hospital carries uploadCount updates, or its approved local
// network if that is slower.
func (bounds DrainBounds) GetRemoteUploadTime(hospital *Hospital, uploadCount int) time.Duration {
	if hospital.LocalMbitPerSecond != 0 && hospital.LocalMbitPerSecond < hospital.GetLinkMbitPerSecond() {
		return bounds.GetLocalUploadTime(hospital, uploadCount)
	}
	return hospital.computeLinkTime(uploadCount, bounds.updateBytes)
}

// GetCheckInBound returns the bound of hospital after the check-in deadline, if it has workstationCount eligible
// workstations. It does not depend on the model.
func (bounds DrainBounds) GetCheckInBound(hospital *Hospital, workstationCount int) time.Duration {
	// For each check-in, a validator gets the commitments of two mask layers, a ciphertext and its proof.
	checkInBytes := 128*bounds.threshold + 1024
	groupTime := hospital.computeLinkTime(workstationCount*bounds.validatorCount, checkInBytes)
	return bounds.gracePeriod + boundBatchCount*max(MinBatchTime, groupTime)
}

// ComputeLongestHold returns the largest sum of one hospital's bounds in both phases.
func ComputeLongestHold(hospitals []Hospital, settings *Settings, updateLength int) (holdTime time.Duration) {
	bounds := NewDrainBounds(hospitals, settings, updateLength).WithSplitCount(settings.GetMaxSplitCount())
	for index := range hospitals {
		hospital := &hospitals[index]
		holdTime = max(holdTime,
			bounds.GetCheckInBound(hospital, hospital.Quota)+bounds.GetExtendedUploadBound(hospital, hospital.Quota))
	}
	return holdTime
}

// ComputeRoundSchedule returns the time from the start of a round's check_in_timeout until it has passed all deadlines.
func (membership *Membership) ComputeRoundSchedule() time.Duration {
	settings := &membership.Settings
	return time.Duration(settings.CheckInTimeout+settings.SubmitTimeout) +
		ComputeLongestHold(membership.Hospitals, settings, settings.GetVectorLength(&membership.Manifest))
}
