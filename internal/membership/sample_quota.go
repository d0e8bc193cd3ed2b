package membership

import (
	"cmp"
	"fmt"
	"slices"
)

// MaxSampleQuota is the most samples that the workstations of one hospital could claim.
const MaxSampleQuota = MaxWorkstations * MaxSampleCount

// SumEnrolledSamples returns, by hospital name, the sum of MaxSampleCount over the workstations that are not revoked.
func (membership *Membership) SumEnrolledSamples() map[string]uint64 {
	sums := map[string]uint64{}
	for _, workstation := range membership.Workstations {
		if !workstation.IsRevoked {
			sums[workstation.Hospital] += uint64(workstation.MaxSampleCount)
		}
	}
	return sums
}

// ResolveSampleQuotas returns a copy of Hospitals in which each has a SampleQuota. A hospital without one gets the
// samples that it has enrolled or, if it has no workstation, the default.
func (membership *Membership) ResolveSampleQuotas() []Hospital {
	hospitals := slices.Clone(membership.Hospitals)
	enrolledSamples := membership.SumEnrolledSamples()
	for index, hospital := range hospitals {
		hospitals[index].SampleQuota = cmp.Or(hospital.SampleQuota, enrolledSamples[hospital.Name])
	}
	defaultQuota := membership.Settings.ComputeDefaultSampleQuota(hospitals)
	for index, hospital := range hospitals {
		hospitals[index].SampleQuota = cmp.Or(hospital.SampleQuota, defaultQuota)
	}
	return hospitals
}

// ComputeDefaultSampleQuota returns the lower median of the sample quotas of hospitals, or MaxSampleCount if none of
// them has one.
func (settings *Settings) ComputeDefaultSampleQuota(hospitals []Hospital) uint64 {
	var quotas []uint64
	for _, hospital := range hospitals {
		if hospital.SampleQuota != 0 {
			quotas = append(quotas, hospital.SampleQuota)
		}
	}
	if len(quotas) == 0 {
		return uint64(settings.MaxSampleCount)
	}
	slices.Sort(quotas)
	return quotas[(len(quotas)-1)/2]
}

// CheckSampleQuotas requires that no hospital has enrolled more samples than its SampleQuota.
func (membership *Membership) CheckSampleQuotas() error {
	enrolledSamples := membership.SumEnrolledSamples()
	for _, hospital := range membership.Hospitals {
		switch quota := hospital.SampleQuota; {
		case quota > MaxSampleQuota:
			return fmt.Errorf("hospital %q: sample quota is %d, expected at most %d",
				hospital.Name, quota, uint64(MaxSampleQuota))
		case quota != 0 && enrolledSamples[hospital.Name] > quota:
			return fmt.Errorf("hospital %q: max_sample_count adds up to %d, above its sample quota of %d; a founder "+
				"sets that with 'hospital init --sample-quota', and a member with 'governance propose sample-quota'",
				hospital.Name, enrolledSamples[hospital.Name], quota)
		}
	}
	return nil
}
