package migration

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire/canonical"
)

// cancelInvestigation is the only kind of change that the current version lacks.
const cancelInvestigation governance.Kind = "cancel_investigation"

// settingNames holds the names of the settings that each version introduced.
var settingNames = [][]string{{
	"round_period", "check_in_timeout", "submit_timeout", "grace_period", "min_neighbor_hospitals",
	"min_survivor_fraction", "max_sample_count", "max_batch_size", "own_batch_budget", "guest_batch_budget",
	"retained_rounds",
}, {
	"investigation_interval", "norm_limit", "statistics_limit", "noise_ratio", "metrics", "server_optimizer",
	"server_learning_rate", "server_momentum", "server_beta2", "server_tau",
}}

// copyHospitals gives each hospital its sample quota, or none in version 1.
func (round *Round) copyHospitals(members *membership.Membership) []membership.Hospital {
	hospitals := members.ResolveSampleQuotas()
	if round.isVersion1() {
		for index := range hospitals {
			hospitals[index].SampleQuota = 0
		}
	}
	return hospitals
}

// editMembership returns a valid copy of members that edit has changed.
func (round *Round) editMembership(
	members *membership.Membership, edit func(*membership.Membership) error,
) (*membership.Membership, error) {
	edited := *members
	edited.Hospitals = round.copyHospitals(members)
	edited.Workstations = slices.Clone(members.Workstations)
	edited.Auditors = slices.Clone(members.Auditors)
	if err := edit(&edited); err != nil {
		// This gives the verb %q the result that it had for a valid name in both versions, with any toolchain.
		return nil, errors.New(canonical.FormatError(err))
	}
	edited.Hospitals = round.copyHospitals(&edited)
	lacksP256Key := func(hospital membership.Hospital) bool { return hospital.ShareKey.ValidateP256() != nil }
	if round.isVersion1() &&
		(addsUnassignedName(members, &edited) || slices.ContainsFunc(edited.Hospitals, lacksP256Key)) {
		return nil, errRefused
	}
	return &edited, validateMembership(&edited)
}

func (round *Round) applyChange(
	members *membership.Membership, change governance.Change,
) (*membership.Membership, error) {
	change.CanReadModels = true // Every auditor could.
	return round.editMembership(members, func(edited *membership.Membership) error {
		for _, other := range edited.Hospitals {
			if other.Address == change.Address && other.Name != change.Name {
				return fmt.Errorf("address %q is that of another hospital", change.Address)
			}
		}
		for name := range change.Settings {
			isKnown := slices.Contains(slices.Concat(settingNames[:round.start.Version]...), name)
			if !isKnown && change.Kind != governance.SetConfiguration {
				return errRefused
			}
		}
		if change.Kind == cancelInvestigation {
			return nil
		}
		return change.EditRecords(edited)
	})
}

func (round *Round) applyOwnAction(hospital string, requested *action) {
	for _, enrolled := range requested.Enroll {
		requested.Action.Enroll = append(requested.Action.Enroll, governance.Enrollment(enrolled))
	}
	previous := round.nextMembers
	next, err := round.editMembership(previous, func(members *membership.Membership) error {
		err := requested.EditOwnRecords(members, hospital)
		if err != nil || round.isVersion1() {
			return err
		}
		return governance.ReclaimKeys(members, hospital, requested.Action.Enroll)
	})
	if err != nil {
		return
	}
	if !slices.Equal(next.Workstations, previous.Workstations) ||
		!slices.Equal(next.Hospitals, round.copyHospitals(previous)) {
		round.nextMembers = next
	}
}
