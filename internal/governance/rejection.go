package governance

import (
	"fmt"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// MaxRationaleBytes keeps a proposal's log entry within its limit.
const MaxRationaleBytes = 500

// Rejection records that a hospital opposes an open proposal. It blocks nothing, and the hospital may still approve.
type Rejection struct {
	Proposal  uint64
	Rationale string `cbor:",omitempty"`
}

func validateRationale(text string) error {
	if len(text) > MaxRationaleBytes || !membership.IsSingleLine(text) {
		return fmt.Errorf("the reason has %d bytes, expected at most %d of UTF-8 text without control characters",
			len(text), MaxRationaleBytes)
	}
	return nil
}

func (executor *Executor) rejectProposal(hospital string, rejection *Rejection) (entry any, err error) {
	proposal, err := executor.findOpenProposal(rejection.Proposal)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(proposal.Approvers, hospital):
		return nil, fmt.Errorf("hospital %q has approved proposal %d, and an approval is final", hospital, proposal.ID)
	case slices.Contains(proposal.Rejecters, hospital):
		return nil, nil
	}
	proposal.Rejecters = append(slices.Clip(proposal.Rejecters), hospital)
	return auditlog.Rejection{
		Header: executor.newHeader(auditlog.TypeRejection), Proposal: proposal.ID, Hospital: hospital,
		Rationale: rejection.Rationale,
	}, nil
}

// ListCurrentValues returns, by name, the values in members that change would replace. An absent one is empty.
func (change *Change) ListCurrentValues(members *membership.Membership) map[string]string {
	study := members.GetStudy(change.Study)
	var hospital membership.Hospital
	if index := membership.FindHospital(members.Hospitals, change.Name); index >= 0 {
		hospital = members.Hospitals[index]
	}
	switch {
	case change.Kind == SetAddress:
		return map[string]string{"address": hospital.Address}
	case change.Kind == SetQuota:
		return map[string]string{"quota": strconv.Itoa(hospital.Quota)}
	case change.Kind == SetSampleQuota:
		return map[string]string{"sample_quota": fmt.Sprint(hospital.SampleQuota)}
	case change.Kind == SetLinkRate:
		return map[string]string{"link_mbit_s": fmt.Sprint(hospital.GetLinkMbitPerSecond())}
	case change.Kind == SetLocalRate:
		return map[string]string{"local_mbit_s": fmt.Sprint(hospital.LocalMbitPerSecond)}
	case study == nil || change.Kind == CreateStudy:
		return nil
	case change.Kind == SetTerms && study.Terms != nil:
		return map[string]string{"terms": DescribePlan(&study.Terms.Plan)}
	}
	current := study.Settings.ListValues()
	if change.Kind == SetConfiguration {
		current = study.Configuration
	}
	values := map[string]string{}
	for name := range change.Settings {
		values[name] = current[name]
	}
	return values
}
