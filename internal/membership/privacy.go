package membership

import (
	"cmp"
	"errors"
	"fmt"
)

// Privacy names a privacy policy. It is empty in the settings of protocols 1 to 4, which have NoiseRatio instead.
type Privacy string

// Values of Privacy.
const (
	// PrivacyUndecided pauses training. Only the upgrade of a ledger that added noise stores it.
	PrivacyUndecided Privacy = "undecided"
	PrivacyExact     Privacy = "exact"
	PrivacyCohort    Privacy = "cohort"
	// PrivacyDifferential is the only policy that adds noise.
	PrivacyDifferential Privacy = "differential"
)

// GetConsequence states what privacy protects and what it does not.
func (privacy Privacy) GetConsequence() string {
	switch privacy {
	case PrivacyExact:
		return "hospitals learn the exact weighted mean of each round; those that compare two rounds can recover " +
			"one workstation's update"
	case PrivacyCohort:
		return "hospitals learn exact weighted means, always of the same workstations; a round aborts if one of " +
			"them is absent"
	case PrivacyDifferential:
		return "hospitals learn means with noise that bounds what all rounds together reveal about one patient or " +
			"workstation; training pauses when that budget is spent"
	default:
		return "training is paused until a quorum approves 'fedledger governance propose settings privacy=exact' " +
			"or 'privacy=cohort'"
	}
}

// DescribePrivacyChoices returns one line for each policy that founders can choose.
func DescribePrivacyChoices() string {
	return "  privacy=exact         " + PrivacyExact.GetConsequence() + "\n" +
		"  privacy=cohort        " + PrivacyCohort.GetConsequence() + "; it requires norm_limit\n" +
		"  privacy=differential  " + PrivacyDifferential.GetConsequence() + "; it requires privacy_unit, " +
		"clip_norm, epsilon and rounds"
}

// CheckIsChoice accepts the policies that hospitals can choose.
func (privacy Privacy) CheckIsChoice() error {
	switch privacy {
	case PrivacyExact, PrivacyCohort, PrivacyDifferential:
		return nil
	default:
		return fmt.Errorf("privacy is %q, expected exact, cohort or differential", string(privacy))
	}
}

// GetPrivacy returns the policy or, for the settings of protocols 1 to 4, the one that the upgrade gives them.
func (settings *Settings) GetPrivacy() Privacy {
	switch {
	case !settings.isBeforePrivacyPolicies():
		return settings.Privacy
	case settings.GetLegacyNoiseRatio() == 0:
		return PrivacyExact
	default:
		return PrivacyUndecided
	}
}

// checkPrivacyValues is the part of Update that concerns the policy.
func (settings *Settings) checkPrivacyValues(values map[string]string) error {
	if settings.isBeforePrivacyPolicies() {
		return nil
	}
	if _, isSet := values["noise_ratio"]; isSet {
		return errors.New("noise_ratio no longer exists; the setting privacy replaces it")
	}
	if err := settings.checkDifferentialValues(values); err != nil {
		return err
	}
	if text, isSet := values["privacy"]; isSet {
		return Privacy(text).CheckIsChoice()
	}
	return nil
}

// validatePolicy requires that a charter has a policy if, and only if, its version has policies.
func (charter *Charter) validatePolicy() error {
	const firstVersion = 5
	members := &charter.Membership
	switch {
	case len(members.Acceptances)+len(members.FormerPolicies) > 0:
		return errors.New("the charter has acceptances, expected none, because the founders accept by signing it")
	case members.IsBudgetExhausted:
		return errors.New("the charter has budget_exhausted, which only the ledger sets")
	case members.Settings.TrainingTime != 0:
		return errors.New("the charter has training_time, expected that in a proposal, because round 1 has no task")
	case charter.Version >= firstVersion:
		return cmp.Or(members.Settings.Privacy.CheckIsChoice(), members.CheckCohort())
	case members.Settings.Privacy != "" || members.Settings.Cohort != "":
		return fmt.Errorf("privacy or cohort is set in version %d, expected version %d", charter.Version, firstVersion)
	}
	return nil
}

func (settings *Settings) validatePrivacy() error {
	switch {
	case settings.isBeforePrivacyPolicies():
		return nil
	case settings.NoiseRatio != nil:
		return errors.New("noise_ratio is set beside privacy, which replaces it")
	case settings.Privacy == PrivacyUndecided:
		return settings.validateCohort()
	default:
		return cmp.Or(settings.Privacy.CheckIsChoice(), settings.validateCohort())
	}
}
