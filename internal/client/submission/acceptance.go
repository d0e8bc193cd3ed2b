package submission

import (
	"cmp"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// AcceptanceSource is what a workstation knows about its hospital without the validators.
type AcceptanceSource struct {
	Hospital, Workstation string
	// Founding is the membership of the genesis file.
	Founding *membership.Membership
	// ConfirmedKey, unless it is zero, is the hospital's key as the workstation's operator has confirmed it.
	ConfirmedKey identity.PublicKey
}

// getFirstAcceptance returns what the hospital has accepted with the genesis file, and the key that may replace it.
func (source *AcceptanceSource) getFirstAcceptance(opening *Opening) membership.Acceptance {
	first := membership.Acceptance{Policy: source.Founding.Settings.GetPolicy()}
	stated := opening.Acceptances.Get(source.Hospital, opening.Settings.GetPolicy())
	hospitals := source.Founding.Hospitals
	if first.Policy.Privacy == membership.PrivacyUndecided {
		hospitals = nil // Such a file cannot tell whether the key was replaced before the upgrade.
	}
	if index := membership.FindHospital(hospitals, source.Hospital); index >= 0 {
		first.Key = hospitals[index].Key
	} else {
		hospital := opening.Hospitals[membership.FindHospital(opening.Hospitals, source.Hospital)]
		first.Key = cmp.Or(source.ConfirmedKey, stated.Key, hospital.Key)
	}
	return first
}

// CheckAcceptance returns why the workstation must not check in for the round of opening, which lists its hospital.
//
// Validators refuse such a check-in too, but a quorum certifies any opening that it likes, and can replace the
// hospital's key. Trust therefore pins the latest acceptance that the known key has signed. The pin may be missing or
// outdated, so only ConfirmedKey can accept more than the hospital's former keys did.
func (trust *Trust) CheckAcceptance(opening *Opening, source AcceptanceSource) error {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if opening.Terms != nil {
		if trust.hospitalKey == (identity.PublicKey{}) {
			trust.hospitalKey = cmp.Or(source.ConfirmedKey, source.getFirstAcceptance(opening).Key)
			trust.revision++
		}
		return trust.checkConsentLocked(opening, source)
	}
	pinned := trust.acceptance
	if !pinned.IsSigned() {
		pinned = source.getFirstAcceptance(opening)
	} else if pinned.Signature == (identity.Signature{}) {
		// Protocol 5 has also pinned the result of a vote for noise_ratio=0, which the hospital has not signed.
		pinned.Policy = source.Founding.Settings.GetPolicy()
	}
	policy := opening.Settings.GetPolicy()
	stated := opening.Acceptances.Get(source.Hospital, policy)
	isValid := stated.IsSigned() && stated.Key.Verify(stated.ComputeDigest(opening.Domain.Ledger), stated.Signature)
	isKnownKey := stated.Key == source.ConfirmedKey || stated.Key == pinned.Key
	if isValid && isKnownKey && stated.Supersedes(pinned) {
		pinned = stated
	}
	// The operator's confirmation of an acceptance outlasts the next replacement of the key.
	isConfirmed := pinned.IsSigned() && pinned.Key == source.ConfirmedKey && pinned.Verify(opening.Domain.Ledger) ||
		pinned == trust.acceptance && trust.isAcceptanceConfirmed
	if pinned != trust.acceptance || isConfirmed != trust.isAcceptanceConfirmed {
		trust.acceptance = pinned
		trust.isAcceptanceConfirmed = isConfirmed
		trust.revision++
	}
	accepted := pinned.Policy
	former, isRecorded := opening.FormerPolicies[source.Hospital]
	if isRecorded && !former.Covers(policy) && (!isConfirmed || stated != pinned) {
		accepted = former
		isKnownKey = false
	}
	hospital := opening.Hospitals[membership.FindHospital(opening.Hospitals, source.Hospital)]
	study := membership.Study{
		Settings: opening.Settings, Acceptances: opening.Acceptances,
		IsBudgetExhausted: opening.IsBudgetExhausted(),
	}
	switch obstacle := study.DescribePrivacyObstacle(source.Hospital); {
	case obstacle != "":
		return errors.New(obstacle)
	case accepted.Covers(policy):
		return nil
	case isValid && !isKnownKey && stated.Key != hospital.Key:
		return fmt.Errorf("privacy=%s is accepted only by a retired key of hospital %q; its operator runs 'fedledger "+
			"hospital accept-privacy %[1]s', and sets the current key as hospital_key in config.toml",
			policy.Privacy, source.Hospital)
	case isValid && !isKnownKey:
		return fmt.Errorf("privacy=%s is accepted by %s",
			policy.Privacy, describeUnknownKey(stated.Key, source.Hospital))
	default:
		return errors.New(accepted.DescribeRefusal(source.Hospital, policy))
	}
}

func describeUnknownKey(key identity.PublicKey, hospital string) string {
	return fmt.Sprintf("key %s, which has replaced the key of hospital %q that this workstation knows; if the "+
		"hospital's operator confirms the new key, set it as hospital_key in config.toml",
		key.FormatWithChecksum(), hospital)
}
