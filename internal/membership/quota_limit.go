package membership

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
)

const (
	// maxHospitalQuota fits the four check-in groups that a gateway has in the largest consortium.
	maxHospitalQuota = 3000
	// maxHospitalPayloadBytes leaves half of a validator's ledger quota to its recovery shares and remote workstations.
	maxHospitalPayloadBytes = 6 << 20
)

// ComputeWorkstationPayloadBytes bounds what one workstation adds to its gateway's payloads in a round. A check-in has
// up to three commitments for each share of the threshold, and may be ordered twice. A batch adds a fingerprint.
func ComputeWorkstationPayloadBytes(validatorCount int) int {
	return 1024 + 256*identity.GetThreshold(validatorCount)
}

// ComputeMaxQuota returns the most workstations that one gateway can get credited beside validatorCount validators.
func ComputeMaxQuota(validatorCount int) int {
	return min(maxHospitalQuota, maxHospitalPayloadBytes/ComputeWorkstationPayloadBytes(validatorCount))
}

// CheckQuotaLimit requires that no quota exceeds ComputeMaxQuota. It is no part of Validate, because earlier protocol
// versions had no limit. So it also admits an excess that has not grown since previous, which may be nil.
func (membership *Membership) CheckQuotaLimit(previous *Membership) error {
	validatorCount := membership.CountValidators()
	limit := ComputeMaxQuota(validatorCount)
	for _, hospital := range membership.Hospitals {
		// A quota cannot go below the hospital's enrollments, so only a suspension keeps it from blocking a validator.
		if hospital.IsSuspended && previous.hasQuota(hospital.Name, hospital.Quota) {
			continue
		}
		if hospital.Quota > limit && hospital.Quota-limit > previous.computeQuotaExcess(hospital) {
			return fmt.Errorf("hospital %q: quota is %d, expected at most %d with %d validators; lower it, and "+
				"enroll further workstations under a member (a hospital may keep its quota while it is suspended)",
				hospital.Name, hospital.Quota, limit, validatorCount)
		}
	}
	return nil
}

// computeQuotaExcess returns the excess that the changed record of a hospital may keep. One that resumes may keep none,
// because validators may have been added during its suspension.
func (membership *Membership) computeQuotaExcess(changed Hospital) int {
	if membership == nil {
		return 0
	}
	index := FindHospital(membership.Hospitals, changed.Name)
	if index < 0 || membership.Hospitals[index].IsSuspended && !changed.IsSuspended {
		return 0
	}
	return membership.Hospitals[index].Quota - ComputeMaxQuota(membership.CountValidators())
}

func (membership *Membership) hasQuota(name string, quota int) bool {
	return membership != nil && slices.ContainsFunc(membership.Hospitals, func(hospital Hospital) bool {
		return hospital.Name == name && hospital.Quota == quota
	})
}
