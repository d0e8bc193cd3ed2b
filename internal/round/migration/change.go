package migration

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Kinds of change that more than one rule names.
const (
	addHospital    = "add_hospital"
	removeHospital = "remove_hospital"
	replaceKey     = "replace_key"
	addAuditor     = "add_auditor"
	setModel       = "set_model"
)

var settingNames = []string{
	"round_period", "check_in_timeout", "submit_timeout", "grace_period", "min_neighbor_hospitals",
	"min_survivor_fraction", "max_sample_count", "max_batch_size", "own_batch_budget", "guest_batch_budget",
	"retained_rounds",
}

type change struct {
	Kind           string                `json:"kind"`
	Name           string                `json:"name,omitzero"`
	Address        string                `json:"address,omitzero"`
	Key            identity.PublicKey    `json:"key,omitzero"`
	ShareKey       escrow.PublicShareKey `json:"share_key,omitzero"`
	Quota          int                   `json:"quota,omitzero"`
	Settings       map[string]string     `json:"settings,omitempty"`
	Model          wire.Digest           `json:"model_digest,omitzero"`
	ManifestDigest wire.Digest           `json:"manifest_digest,omitzero"`
	Manifest       *model.Manifest       `json:"-" cbor:"manifest,omitempty"`
}

// editMembership returns a valid copy of members that edit has changed.
func editMembership(
	members *membership.Membership, edit func(*membership.Membership) error,
) (*membership.Membership, error) {
	edited := *members
	edited.Hospitals = slices.Clone(members.Hospitals)
	edited.Workstations = slices.Clone(members.Workstations)
	edited.Auditors = slices.Clone(members.Auditors)
	if err := edit(&edited); err != nil {
		return nil, err
	}
	if addsUnassignedName(members, &edited) {
		return nil, errRefused
	}
	return &edited, validateMembership(&edited)
}

func (proposed *change) applyTo(members *membership.Membership) error {
	for _, other := range members.Hospitals {
		if other.Address == proposed.Address && other.Name != proposed.Name {
			return fmt.Errorf("address %s is that of another hospital", quoteName(proposed.Address))
		}
	}
	for id, workstation := range members.Workstations {
		takesKey := proposed.Kind == addHospital || proposed.Kind == replaceKey || proposed.Kind == addAuditor
		if takesKey && workstation.Key == proposed.Key ||
			proposed.Kind == removeHospital && workstation.Hospital == proposed.Name {
			members.Workstations[id].IsRevoked = true
		}
	}
	switch proposed.Kind {
	case addHospital:
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name: proposed.Name, Address: proposed.Address, Key: proposed.Key, ShareKey: proposed.ShareKey,
			Quota: proposed.Quota,
		})
	case addAuditor:
		members.Auditors = append(members.Auditors, membership.Auditor{Name: proposed.Name, Key: proposed.Key})
	case "remove_auditor":
		isNamed := func(auditor membership.Auditor) bool { return auditor.Name == proposed.Name }
		if !slices.ContainsFunc(members.Auditors, isNamed) {
			return fmt.Errorf("auditor %s is not enrolled", quoteName(proposed.Name))
		}
		members.Auditors = slices.DeleteFunc(members.Auditors, isNamed)
	case "set_settings":
		return proposed.applySettings(members)
	case setModel:
		members.Manifest = *proposed.Manifest
	case "pause_training":
		members.IsPaused = true
	case "resume_training":
		members.IsPaused = false
	default:
		return proposed.applyToHospital(members)
	}
	return nil
}

func (proposed *change) applySettings(members *membership.Membership) error {
	for name := range proposed.Settings {
		if !slices.Contains(settingNames, name) {
			return errRefused
		}
	}
	err := members.Settings.Update(proposed.Settings)
	if err != nil || len(proposed.Settings) == 0 {
		return errRefused
	}
	for id, workstation := range members.Workstations {
		if !workstation.IsRevoked && int(workstation.MaxSampleCount) > members.Settings.MaxSampleCount {
			members.Workstations[id].MaxSampleCount = uint32(members.Settings.MaxSampleCount)
		}
	}
	return nil
}

func (proposed *change) applyToHospital(members *membership.Membership) error {
	index := membership.FindHospital(members.Hospitals, proposed.Name)
	if index < 0 {
		return fmt.Errorf("hospital %s is not a member", quoteName(proposed.Name))
	}
	switch hospital := &members.Hospitals[index]; proposed.Kind {
	case removeHospital:
		members.Hospitals = slices.Delete(members.Hospitals, index, index+1)
	case replaceKey:
		if hospital.Key == proposed.Key {
			return fmt.Errorf("hospital %s already has key %v", quoteName(proposed.Name), proposed.Key)
		}
		hospital.Key = proposed.Key
		hospital.ShareKey = proposed.ShareKey
		hospital.Address = proposed.Address
	case "set_address":
		hospital.Address = proposed.Address
	case "set_quota":
		hospital.Quota = proposed.Quota
	default:
		hospital.IsSuspended = proposed.Kind == "suspend_hospital"
	}
	return nil
}
