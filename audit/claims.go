package audit

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// Claim is what a hospital may be credited with in one round. Both values are 0 for a removed hospital.
type Claim struct {
	// SampleQuota is the limit that the founders or a quorum of hospitals have approved.
	SampleQuota uint64 `json:"sample_quota"`
	// EnrolledSamples is the sum of the max_sample_count that the hospital has declared for its workstations.
	EnrolledSamples uint64 `json:"enrolled_samples"`
}

// listClaims returns the claim of each current hospital, by name.
func (state *ledgerState) listClaims() map[string]Claim {
	members := membership.Membership{Study: membership.Study{Settings: state.founding.Settings}}
	for name, record := range state.Hospitals {
		if !record.IsRemoved {
			hospital := membership.Hospital{Name: name, SampleQuota: record.SampleQuota}
			members.Hospitals = append(members.Hospitals, hospital)
		}
	}
	for _, record := range state.Workstations {
		members.Workstations = append(members.Workstations, membership.Workstation{
			Hospital: record.Hospital, MaxSampleCount: record.MaxSampleCount, IsRevoked: record.IsRevoked,
		})
	}
	claims := map[string]Claim{}
	enrolledSamples := members.SumEnrolledSamples()
	for _, hospital := range members.ResolveSampleQuotas() {
		claims[hospital.Name] = Claim{hospital.SampleQuota, enrolledSamples[hospital.Name]}
	}
	return claims
}

// chargeSampleQuota requires that a hospital's credit in a round stays within the quota that the log states for it.
func (state *ledgerState) chargeSampleQuota(contribution *auditlog.Contribution) error {
	name := contribution.Hospital
	state.HospitalSampleCounts[name] += uint64(contribution.SampleCount)
	quota := state.RoundHospitals[name].SampleQuota
	if quota != 0 && state.HospitalSampleCounts[name] > quota {
		return fmt.Errorf("hospital %q is credited with %d samples in round %d, above its sample quota of %d",
			name, state.HospitalSampleCounts[name], contribution.Round, quota)
	}
	return nil
}
