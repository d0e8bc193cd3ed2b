package membership

import (
	"cmp"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// Limits on a membership.
const (
	MinValidators = 4
	// MaxValidators gives a quorum of 99. Package note opens at most 100 signature lines.
	MaxValidators = 148
	// MaxTotalHospitals counts the members too.
	MaxTotalHospitals = int(identity.FirstStandby)
	// MaxTotalQuota bounds the sum of the quotas, and so the roster. Two shares for each workstation fit one payload.
	MaxTotalQuota = 65_000
	// MaxWorkstations counts revoked enrollments too.
	MaxWorkstations = NamesPerQuota * MaxTotalQuota
	// NamesPerQuota times its quota is the most names that a hospital may ever enroll. They are reserved for it
	// within MaxWorkstations, so no hospital can use up another's.
	NamesPerQuota   = 3
	MaxAuditors     = 1000
	MaxNameBytes    = 100
	MaxAddressBytes = 150
	// MaxSampleCount is the most samples that one workstation may claim.
	MaxSampleCount = 1 << 24
)

// Validate checks the limits, and that names and keys are unique.
func (membership *Membership) Validate() error {
	err := cmp.Or(
		checkMembersAreLast(membership.Hospitals),
		checkRange("the number of hospitals", len(membership.Hospitals), MinValidators, MaxTotalHospitals),
		checkRange("the number of validators", membership.CountValidators(), MinValidators, MaxValidators),
		checkRange("the number of workstations", len(membership.Workstations), 0, MaxWorkstations),
		checkRange("the number of auditors", len(membership.Auditors), 0, MaxAuditors),
		membership.ValidateStudy(),
	)
	if err != nil {
		return err
	}
	return membership.ValidateRecords()
}

// ValidateStudy is the part of Validate that concerns the embedded study.
func (membership *Membership) ValidateStudy() error {
	err := cmp.Or(
		membership.Settings.Validate(membership.CountValidators()),
		membership.Manifest.Validate(),
		membership.Configuration.Validate(),
	)
	if err != nil {
		return err
	}
	// Only a query is bound to one release, and to the rule against overlapping cohorts.
	if isQuery := membership.GetQuery() != nil; membership.Manifest.IsSummed() != isQuery {
		return errors.New("the tensors of a query are summed, and those of any other study are not")
	}
	return membership.checkPatientTensors()
}

// ValidateRecords is the part of Validate that also holds for any subset of the records.
func (membership *Membership) ValidateRecords() error {
	seen := uniquenessCheck{names: map[string]bool{}, owners: map[identity.PublicKey]string{}}
	enrolledCounts, nameCounts, reservedCount := map[string]int{}, map[string]int{}, len(membership.Workstations)
	isListed := map[string]bool{}
	for _, hospital := range membership.Hospitals {
		isListed[hospital.Name] = true
	}
	for _, workstation := range membership.Workstations {
		if err := seen.addName("workstation", workstation.Name); err != nil {
			return err
		}
		nameCounts[workstation.Hospital]++
		if workstation.IsRevoked {
			continue
		}
		if err := seen.addKey("workstation", workstation.Name, workstation.Key); err != nil {
			return err
		}
		if err := checkRange("max_sample_count", int(workstation.MaxSampleCount), 1,
			membership.Settings.MaxSampleCount); err != nil {
			return fmt.Errorf("workstation %q: %w (the consortium's setting)", workstation.Name, err)
		}
		if !isListed[workstation.Hospital] {
			return fmt.Errorf("workstation %q belongs to hospital %q, which is not a member",
				workstation.Name, workstation.Hospital)
		}
		enrolledCounts[workstation.Hospital]++
	}
	hospitalsByPrefix := map[identity.KeyPrefix]string{}
	for _, hospital := range membership.Hospitals {
		if err := seen.addNameAndKey("hospital", hospital.Name, hospital.Key); err != nil {
			return err
		}
		// A hospital does not prove that it holds a proposed key, and two signers of one name can make a note
		// ambiguous.
		prefix := hospital.Key.GetPrefix()
		if other, isUsed := hospitalsByPrefix[prefix]; isUsed {
			return fmt.Errorf("the keys of hospitals %q and %q have the same first %d bytes",
				other, hospital.Name, len(prefix))
		}
		hospitalsByPrefix[prefix] = hospital.Name
		if err := hospital.validateRecord(enrolledCounts[hospital.Name]); err != nil {
			return fmt.Errorf("hospital %q: %w", hospital.Name, err)
		}
		err := seen.addStandby(hospital)
		if err != nil {
			return err
		}
		reservedCount += max(0, NamesPerQuota*hospital.Quota-nameCounts[hospital.Name])
	}
	if reservedCount > MaxWorkstations {
		return fmt.Errorf("the quotas reserve %d workstation names (%d for each unit), expected at most %d; "+
			"all quotas together may be %d", reservedCount, NamesPerQuota, MaxWorkstations, MaxTotalQuota)
	}
	for _, auditor := range membership.Auditors {
		if err := seen.addNameAndKey("auditor", auditor.Name, auditor.Key); err != nil {
			return err
		}
	}
	return membership.CheckSampleQuotas()
}

func (hospital *Hospital) validateRecord(enrolledCount int) error {
	if err := cmp.Or(ValidateAddress(hospital.Address), ValidateLinkRate(hospital.LinkMbitPerSecond),
		validateRate("local_mbit_s", hospital.LocalMbitPerSecond)); err != nil {
		return err
	}
	if enrolledCount > hospital.Quota || hospital.Quota > MaxWorkstations {
		return fmt.Errorf("quota is %d, expected %d (its enrolled workstations) to %d",
			hospital.Quota, enrolledCount, MaxWorkstations)
	}
	if !hospital.IsMember {
		return hospital.ShareKey.Validate()
	}
	if hospital.ShareKey != (escrow.PublicShareKey{}) {
		return errors.New("a member has a share key, expected none")
	}
	return nil
}

type uniquenessCheck struct {
	names  map[string]bool
	owners map[identity.PublicKey]string
}

func (seen uniquenessCheck) addNameAndKey(role, name string, key identity.PublicKey) error {
	if err := seen.addName(role, name); err != nil {
		return err
	}
	return seen.addKey(role, name, key)
}

func (seen uniquenessCheck) addName(role, name string) error {
	if err := ValidateName(name); err != nil {
		return fmt.Errorf("%s %w", role, err)
	}
	label := role + ` "` + name + `"`
	if seen.names[label] {
		return fmt.Errorf("%s is listed twice", label)
	}
	seen.names[label] = true
	return nil
}

func (seen uniquenessCheck) addKey(role, name string, key identity.PublicKey) error {
	label := role + ` "` + name + `"`
	if key.HasSmallOrder() {
		return fmt.Errorf("%s has key %v, which is missing or of small order, so anyone can sign for it", label, key)
	}
	if owner, isUsed := seen.owners[key]; isUsed {
		return fmt.Errorf("%s has the same key as %s", label, owner)
	}
	seen.owners[key] = label
	return nil
}
