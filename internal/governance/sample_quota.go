package governance

import (
	"fmt"
	"math/bits"

	"tavora.example/fedledger/internal/membership"
)

// setSampleQuota gives hospital the quota. If its enrollments exceed that, they are lowered in proportion, because
// the hospital could otherwise block the reduction of its own quota.
func setSampleQuota(members *membership.Membership, hospital *membership.Hospital, quota uint64) error {
	var enrolled []*membership.Workstation
	for id, workstation := range members.Workstations {
		if workstation.Hospital == hospital.Name && !workstation.IsRevoked {
			enrolled = append(enrolled, &members.Workstations[id])
		}
	}
	enrolledCount := uint64(len(enrolled))
	if minQuota := max(1, enrolledCount); quota < minQuota {
		return fmt.Errorf("sample quota is %d, expected at least %d for the %d workstations of hospital %q",
			quota, minQuota, enrolledCount, hospital.Name)
	}
	hospital.SampleQuota = quota
	enrolledSamples := members.SumEnrolledSamples()[hospital.Name]
	if enrolledSamples <= quota {
		return nil
	}
	// Each workstation keeps one sample, and only the remainder is scaled, so that no enrollment becomes invalid.
	for _, workstation := range enrolled {
		high, low := bits.Mul64(uint64(workstation.MaxSampleCount-1), quota-enrolledCount)
		scaled, _ := bits.Div64(high, low, enrolledSamples-enrolledCount)
		workstation.MaxSampleCount = 1 + uint32(scaled)
	}
	return nil
}
