package migration

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Kinds of change that more than one rule names.
const (
	addHospital         = "add_hospital"
	removeHospital      = "remove_hospital"
	replaceKey          = "replace_key"
	addAuditor          = "add_auditor"
	setModel            = "set_model"
	rollBack            = "roll_back"
	pinModel            = "pin_model"
	cancelInvestigation = "cancel_investigation"
)

// settingNames holds the names of the settings that each version introduced.
var settingNames = [][]string{{
	"round_period", "check_in_timeout", "submit_timeout", "grace_period", "min_neighbor_hospitals",
	"min_survivor_fraction", "max_sample_count", "max_batch_size", "own_batch_budget", "guest_batch_budget",
	"retained_rounds",
}, {
	"investigation_interval", "norm_limit", "statistics_limit", "noise_ratio", "metrics", "server_optimizer",
	"server_learning_rate", "server_momentum", "server_beta2", "server_tau",
}}

type change struct {
	Kind           string                `json:"kind"`
	Name           string                `json:"name,omitzero"`
	Address        string                `json:"address,omitzero"`
	Key            identity.PublicKey    `json:"key,omitzero"`
	ShareKey       escrow.PublicShareKey `json:"share_key,omitzero"`
	Quota          int                   `json:"quota,omitzero"`
	SampleQuota    uint64                `json:"sample_quota,omitzero"`
	RequestProof   requestProof          `json:"request_proof,omitzero"`
	Round          uint64                `json:"round,omitzero"`
	Settings       map[string]string     `json:"settings,omitempty"`
	Model          wire.Digest           `json:"model_digest,omitzero"`
	ManifestDigest wire.Digest           `json:"manifest_digest,omitzero"`
	Manifest       *model.Manifest       `json:"-" cbor:"manifest,omitempty"`
}

type requestProof struct {
	Address     string             `json:"address"`
	Quota       int                `json:"quota"`
	SampleQuota uint64             `json:"sample_quota"`
	Signature   identity.Signature `json:"signature"`
}

func (proposed *change) replacesModel() bool {
	return proposed.Kind == setModel || proposed.Kind == rollBack
}

func (proposed *change) restoresModel(retained retainedModel) bool {
	return proposed.Kind == rollBack && retained.Round == proposed.Round && retained.Digest == proposed.Model &&
		retained.Manifest == proposed.ManifestDigest
}

// copyHospitals also gives each hospital without a sample quota its default, from version 2 on.
func (round *Round) copyHospitals(members *membership.Membership) []membership.Hospital {
	if round.isVersion1() {
		return slices.Clone(members.Hospitals)
	}
	return members.ResolveSampleQuotas()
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
		return nil, err
	}
	edited.Hospitals = round.copyHospitals(&edited)
	lacksP256Key := func(hospital membership.Hospital) bool { return hospital.ShareKey.ValidateP256() != nil }
	if round.isVersion1() &&
		(addsUnassignedName(members, &edited) || slices.ContainsFunc(edited.Hospitals, lacksP256Key)) {
		return nil, errRefused
	}
	return &edited, validateMembership(&edited)
}

func (round *Round) applyChange(members *membership.Membership, proposed *change) (*membership.Membership, error) {
	return round.editMembership(members, func(edited *membership.Membership) error {
		return proposed.applyTo(edited, round.start.Version)
	})
}

func (proposed *change) applyTo(members *membership.Membership, version int) (err error) {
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
			Quota: proposed.Quota, SampleQuota: proposed.SampleQuota,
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
		return proposed.applySettings(members, version)
	case rollBack:
		members.Manifest = *cmp.Or(proposed.Manifest, &members.Manifest)
		if digest := wire.HashBytes(wire.Encode(&members.Manifest)); digest != proposed.ManifestDigest {
			return fmt.Errorf("the current manifest is %v, expected %v for a rollback that carries none; a proposal "+
				"carries a manifest of at most 196608 bytes", digest, proposed.ManifestDigest)
		}
		return proposed.applySettings(members, version)
	case "set_configuration":
		if len(proposed.Settings) == 0 {
			return errRefused
		}
		members.Configuration, err = members.Configuration.Merge(proposed.Settings)
		return err
	case pinModel, "unpin_model":
		return proposed.applyPin(members)
	case cancelInvestigation: // It changes no member.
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

func (proposed *change) applyPin(members *membership.Membership) error {
	pinned := members.PinnedModels
	switch index := slices.Index(pinned, proposed.Model); {
	case proposed.Kind == pinModel && index >= 0:
		return fmt.Errorf("model %v is already pinned", proposed.Model)
	case proposed.Kind == pinModel:
		members.PinnedModels = append(slices.Clip(pinned), proposed.Model)
	case index < 0:
		return fmt.Errorf("model %v is not pinned", proposed.Model)
	default:
		members.PinnedModels = slices.Concat(pinned[:index], pinned[index+1:])
	}
	return nil
}

func (proposed *change) applySettings(members *membership.Membership, version int) error {
	for name := range proposed.Settings {
		if !slices.Contains(slices.Concat(settingNames[:version]...), name) {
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
	case "set_sample_quota":
		return setSampleQuota(members, hospital, proposed.SampleQuota)
	case "set_quota":
		hospital.Quota = proposed.Quota
	default:
		hospital.IsSuspended = proposed.Kind == "suspend_hospital"
	}
	return nil
}

// setSampleQuota lowers the enrollments of hospital in proportion if they exceed quota. Each keeps one sample.
func setSampleQuota(members *membership.Membership, hospital *membership.Hospital, quota uint64) error {
	var enrolled []*membership.Workstation
	for id, workstation := range members.Workstations {
		if workstation.Hospital == hospital.Name && !workstation.IsRevoked {
			enrolled = append(enrolled, &members.Workstations[id])
		}
	}
	enrolledCount := uint64(len(enrolled))
	if minQuota := max(1, enrolledCount); quota < minQuota {
		return fmt.Errorf("sample quota is %d, expected at least %d for the %d workstations of hospital %s",
			quota, minQuota, enrolledCount, quoteName(hospital.Name))
	}
	hospital.SampleQuota = quota
	if enrolledSamples := members.SumEnrolledSamples()[hospital.Name]; enrolledSamples > quota {
		for _, workstation := range enrolled {
			high, low := bits.Mul64(uint64(workstation.MaxSampleCount-1), quota-enrolledCount)
			scaled, _ := bits.Div64(high, low, enrolledSamples-enrolledCount)
			workstation.MaxSampleCount = 1 + uint32(scaled)
		}
	}
	return nil
}
