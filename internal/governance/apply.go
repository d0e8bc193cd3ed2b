package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func cloneMembership(members *membership.Membership) *membership.Membership {
	clone := *members
	// An absent sample quota follows the enrollments, so it is fixed before they can change.
	clone.Hospitals = members.ResolveSampleQuotas()
	clone.Workstations = slices.Clone(members.Workstations)
	clone.Auditors = slices.Clone(members.Auditors)
	return &clone
}

// applyChange returns a valid copy of members with change. It refuses what only an earlier protocol accepted, because
// a proposal of that protocol may still be open.
func (executor *Executor) applyChange(
	members *membership.Membership, change *Change,
) (*membership.Membership, error) {
	var err error
	if !executor.isBeforeProtocol6 {
		err = cmp.Or(change.checkPreconditions(members), change.CheckRollbackSettings(false),
			executor.checkRetainedModels(change))
		if change.Address != "" {
			err = cmp.Or(err, membership.CheckDialedAddress(change.Address))
		}
	}
	switch {
	case err != nil:
	case executor.isProtocol3:
		return change.applyTo(members)
	case change.IsForOtherStudy():
		return executor.applyStudyChange(members, change)
	case change.hasRequest():
		err = change.verifyRequest()
	case change.Kind == SetSettings:
		// The copy gets the default momentum of a new optimizer, which applyTo then keeps.
		members = new(*members)
		err = members.Settings.UpdateExplicitly(change.Settings)
	}
	if err != nil {
		return nil, err
	}
	changed, err := executor.attachLargeManifest(change).applyTo(members)
	if err == nil {
		err = cmp.Or(changed.CheckQuotaLimit(members), changed.CheckPrecision(members),
			checkStudiesAfter(change, members, changed))
	}
	return changed, err
}

// applyTo returns a valid copy of current with change.
func (change *Change) applyTo(current *membership.Membership) (*membership.Membership, error) {
	members := cloneMembership(current)
	if err := change.EditRecords(members); err != nil {
		return nil, err
	}
	// A member's address is on its own network, so other hospitals may have the same one.
	validators := membership.ListValidators(members.Hospitals)
	isUsed := slices.ContainsFunc(validators, func(other membership.Hospital) bool {
		return other.Address == change.Address && other.Name != change.Name
	})
	if isUsed && membership.FindHospital(validators, change.Name) >= 0 {
		return nil, fmt.Errorf("address %q is that of another hospital", change.Address)
	}
	if err := members.Validate(); err != nil {
		return nil, err
	}
	if _, setsPolicy := change.GetPolicy(); setsPolicy {
		return members, members.CheckCohort()
	}
	return members, nil
}

func (change *Change) canRevokeWorkstations() bool {
	return change.Kind == RemoveHospital || change.Key != identity.PublicKey{}
}

// EditRecords applies change to members in place. The caller validates the result.
func (change *Change) EditRecords(members *membership.Membership) error {
	if change.hasRequest() || change.Kind == AddAuditor {
		// One hospital could otherwise block the change by enrolling a workstation with the proposed key.
		revokeWorkstations(members, func(workstation *membership.Workstation) bool {
			return workstation.Key == change.Key
		})
	}
	switch change.Kind {
	case AddHospital, AddMember:
		insertHospital(members, change.getHospital())
		members.Hospitals = members.ResolveSampleQuotas()
	case AddAuditor:
		members.Auditors = append(members.Auditors,
			membership.Auditor{Name: change.Name, Key: change.Key, IsLogOnly: !change.CanReadModels})
	case RemoveAuditor:
		index := slices.IndexFunc(members.Auditors, func(auditor membership.Auditor) bool {
			return auditor.Name == change.Name
		})
		if index < 0 {
			return fmt.Errorf("auditor %q is not enrolled", change.Name)
		}
		members.Auditors = slices.Delete(members.Auditors, index, index+1)
	case SetSettings:
		return change.applySettings(members)
	case SetModel:
		members.Manifest = *change.Manifest
	case RollBack:
		return change.applyRollback(members)
	case SetConfiguration:
		return change.applyConfiguration(&members.Study)
	case PinModel, UnpinModel:
		return change.applyPin(&members.Study)
	case PauseTraining, ResumeTraining:
		members.IsPaused = change.Kind == PauseTraining
	case HaltLedger: // It changes no record, and sets Transition.IsHalted.
	default:
		return change.applyToHospital(members)
	}
	return nil
}

// insertHospital adds hospital as the last validator or the last member.
func insertHospital(members *membership.Membership, hospital membership.Hospital) {
	index := len(members.Hospitals)
	if !hospital.IsMember {
		index = members.CountValidators()
	}
	members.Hospitals = slices.Insert(members.Hospitals, index, hospital)
}

func (change *Change) applySettings(members *membership.Membership) error {
	if len(change.Settings) == 0 {
		return errors.New("the change names no setting")
	}
	if err := members.Settings.Update(change.Settings); err != nil {
		return err
	}
	// A lower cap lowers the enrollments above it, or one hospital could block it.
	for id := range members.Workstations {
		if workstation := &members.Workstations[id]; !workstation.IsRevoked &&
			int(workstation.MaxSampleCount) > members.Settings.MaxSampleCount {
			workstation.MaxSampleCount = uint32(members.Settings.MaxSampleCount)
		}
	}
	return nil
}

func (change *Change) applyToHospital(members *membership.Membership) error {
	index := membership.FindHospital(members.Hospitals, change.Name)
	if index < 0 {
		return fmt.Errorf("hospital %q is not a member", change.Name)
	}
	switch hospital := &members.Hospitals[index]; change.Kind {
	case RemoveHospital:
		members.Hospitals = slices.Delete(members.Hospitals, index, index+1)
		revokeWorkstations(members, func(workstation *membership.Workstation) bool {
			return workstation.Hospital == change.Name
		})
	case ReplaceKey:
		if hospital.Key == change.Key {
			return fmt.Errorf("hospital %q already has key %v", change.Name, change.Key)
		}
		change.setKeys(hospital)
	case PromoteMember:
		if !hospital.IsMember {
			return fmt.Errorf("hospital %q already has a validator", change.Name)
		}
		if hospital.Key == change.Key {
			return fmt.Errorf("key %v is that of the member's gateway, expected a new one", change.Key)
		}
		promoted := *hospital
		promoted.IsMember = false
		change.setKeys(&promoted)
		members.Hospitals = slices.Delete(members.Hospitals, index, index+1)
		insertHospital(members, promoted)
	case SetAddress:
		hospital.Address = change.Address
	case SetQuota:
		hospital.Quota = change.Quota
	case SetLinkRate:
		if change.LinkMbitPerSecond == 0 {
			return fmt.Errorf("link_mbit_s=0, expected 1 to %d", membership.MaxLinkMbitPerSecond)
		}
		hospital.LinkMbitPerSecond = change.LinkMbitPerSecond
	case SetLocalRate:
		hospital.LocalMbitPerSecond = change.LocalMbitPerSecond
	case SetSampleQuota:
		return setSampleQuota(members, hospital, change.SampleQuota)
	default:
		hospital.IsSuspended = change.Kind == SuspendHospital
	}
	return nil
}

func (change *Change) setKeys(hospital *membership.Hospital) {
	hospital.Key = change.Key
	hospital.ShareKey = change.ShareKey
	hospital.Address = change.Address
}

func revokeWorkstations(members *membership.Membership, isSelected func(*membership.Workstation) bool) {
	for id := range members.Workstations {
		if workstation := &members.Workstations[id]; isSelected(workstation) {
			workstation.IsRevoked = true
		}
	}
}

// EditOwnRecords edits members with what hospital may change alone. A workstation keeps its name and ID when its
// key changes, so it has one position on a roster whichever key it holds. ReclaimKeys must follow.
func (action *Action) EditOwnRecords(members *membership.Membership, hospital string) error {
	record := &members.Hospitals[membership.FindHospital(members.Hospitals, hospital)]
	switch {
	case action.ShareKey != nil:
		record.ShareKey = *action.ShareKey
		return nil
	case action.RevokeStandby:
		record.Standby = membership.Standby{}
		return nil
	case action.EnrollStandby != nil:
		return action.EnrollStandby.applyTo(members, record)
	}
	if err := action.checkActiveKeys(members, hospital); err != nil {
		return err
	}
	idsByName, nameCount := make(map[string]int, len(members.Workstations)), 0
	for id, workstation := range members.Workstations {
		if idsByName[workstation.Name] = id; workstation.Hospital == hospital {
			nameCount++
		}
	}
	if err := action.checkCohortKeys(members, idsByName); err != nil {
		return err
	}
	for _, name := range action.Revoke {
		id, isFound := idsByName[name]
		if !isFound || members.Workstations[id].Hospital != hospital {
			return fmt.Errorf("hospital %q has no workstation %q", hospital, name)
		}
		members.Workstations[id].IsRevoked = true
	}
	for _, enrollment := range action.Enroll {
		workstation := enrollment.GetWorkstation(hospital)
		switch id, isFound := idsByName[enrollment.Name]; {
		case !isFound && nameCount >= membership.NamesPerQuota*record.Quota:
			return fmt.Errorf("workstation %q exceeds the %d names that the quota of %d allows over time; enroll it "+
				"under a revoked name, or propose a larger quota",
				enrollment.Name, membership.NamesPerQuota*record.Quota, record.Quota)
		case !isFound:
			members.Workstations, nameCount = append(members.Workstations, workstation), nameCount+1
		case members.Workstations[id].Hospital != hospital:
			return fmt.Errorf("the name %q belongs to a workstation of hospital %q",
				enrollment.Name, members.Workstations[id].Hospital)
		default:
			members.Workstations[id] = workstation
		}
	}
	return nil
}

func (action *Action) checkActiveKeys(members *membership.Membership, hospital string) error {
	isActive := map[identity.PublicKey]bool{}
	for _, workstation := range members.Workstations {
		if workstation.Hospital == hospital && !workstation.IsRevoked {
			isActive[workstation.Key] = true
		}
	}
	for index, requiresActive := range action.RequiresActive {
		if enrollment := action.Enroll[index]; requiresActive != 0 && !isActive[enrollment.Key] {
			return fmt.Errorf("the key of workstation %q was revoked or replaced during the enrollment",
				enrollment.Name)
		}
	}
	return nil
}

// GetWorkstation returns the record of enrollment at hospital.
func (enrollment Enrollment) GetWorkstation(hospital string) membership.Workstation {
	return membership.Workstation{
		Name: enrollment.Name, Hospital: hospital, Key: enrollment.Key, MaxSampleCount: enrollment.MaxSampleCount,
	}
}
