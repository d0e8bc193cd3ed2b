package membership

import (
	"cmp"
	"fmt"
	"maps"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Policy holds all terms of a study that decide what other hospitals learn about an update.
type Policy struct {
	Privacy Privacy `json:"privacy"`
	// Cohort is the digest of the cohort's sorted names. It is zero unless Privacy is PrivacyCohort.
	Cohort wire.Digest `json:"cohort_digest,omitzero"`
	// Unit and MaxRho are zero unless Privacy is PrivacyDifferential.
	Unit   differential.Unit    `json:"privacy_unit,omitzero"`
	MaxRho differential.Decimal `json:"max_rho,omitzero"`
}

// NewPolicy returns the policy of the settings privacy and cohort.
func NewPolicy(privacy Privacy, cohort string) Policy {
	if privacy != PrivacyCohort {
		return Policy{Privacy: privacy}
	}
	return Policy{Privacy: privacy, Cohort: computeCohortDigest(cohort)}
}

// GetPolicy returns the policy of settings.
func (settings *Settings) GetPolicy() Policy {
	if settings.IsDifferential() {
		return Policy{Privacy: PrivacyDifferential, Unit: settings.PrivacyUnit, MaxRho: settings.MaxRho}
	}
	return NewPolicy(settings.GetPrivacy(), settings.Cohort)
}

// Validate accepts the policies that a hospital can sign.
func (policy Policy) Validate() error {
	if policy.Privacy == PrivacyDifferential {
		return cmp.Or(policy.Unit.Validate(), checkRange("max_rho", policy.MaxRho, 1, differential.MaxRho))
	}
	if policy.Unit != "" || policy.MaxRho != 0 {
		return fmt.Errorf("privacy_unit or max_rho is set with privacy=%.32s, expected neither", policy.Privacy)
	}
	return policy.Privacy.CheckIsChoice()
}

// Covers reports whether a hospital that has accepted policy takes part under other. Each other cohort is weaker, even
// a larger one: its first release and the last of the accepted cohort differ in some members or in their weights.
func (policy Policy) Covers(other Policy) bool {
	policy.MaxRho = min(policy.MaxRho, other.MaxRho)
	return policy.Privacy == PrivacyExact || policy == other
}

// DescribeRefusal returns why hospital, which has accepted policy, takes no part under other.
func (policy Policy) DescribeRefusal(hospital string, other Policy) string {
	accepted := "has accepted only privacy=" + string(policy.Privacy)
	switch policy.Privacy {
	case PrivacyUndecided:
		accepted = "has accepted no policy without noise"
	case other.Privacy:
		accepted = "has not accepted its current cohort"
		if policy.Privacy == PrivacyDifferential {
			accepted = fmt.Sprintf("has accepted only max_rho=%v for each %s", policy.MaxRho, policy.Unit)
		}
	}
	return fmt.Sprintf("the ledger has privacy=%s, but hospital %q %s; its workstations take no part until its "+
		"operator runs 'fedledger hospital accept-privacy %[1]s'", other.Privacy, hospital, accepted)
}

// Acceptance states the weakest policy under which the workstations of a hospital take part. Without Key it is the
// ledger's own record of the policy under which the hospital founded, joined or was upgraded.
type Acceptance struct {
	Policy Policy `json:"policy"`
	// Sequence orders the acceptances that one key has signed.
	Sequence  uint64             `json:"sequence,omitzero"`
	Key       identity.PublicKey `json:"key,omitzero"`
	Signature identity.Signature `json:"signature,omitzero"`
}

// SignAcceptance returns the acceptance of policy by the hospital with key.
func SignAcceptance(key *identity.PrivateKey, ledger wire.Digest, policy Policy, sequence uint64) *Acceptance {
	acceptance := &Acceptance{Policy: policy, Sequence: sequence, Key: key.GetPublicKey()}
	acceptance.Signature = key.Sign(acceptance.ComputeDigest(ledger))
	return acceptance
}

// ComputeDigest returns what the hospital signs.
func (acceptance *Acceptance) ComputeDigest(ledger wire.Digest) wire.Digest {
	return wire.Domain{Ledger: ledger}.Hash("privacy-acceptance", acceptance.Policy, acceptance.Sequence)
}

// Verify reports whether Key has signed acceptance for ledger.
func (acceptance *Acceptance) Verify(ledger wire.Digest) bool {
	return acceptance.Key.Verify(acceptance.ComputeDigest(ledger), acceptance.Signature)
}

// IsSigned reports whether a hospital has submitted acceptance. It does not verify the signature.
func (acceptance *Acceptance) IsSigned() bool { return acceptance.Key != identity.PublicKey{} }

// Supersedes reports whether acceptance is later than other. That of a replaced key is never the later one.
func (acceptance *Acceptance) Supersedes(other Acceptance) bool {
	return acceptance.Key != other.Key || acceptance.Sequence > other.Sequence
}

// Acceptances is indexed by hospital name, and immutable. A hospital without an element has had the current policy
// since it founded or joined.
type Acceptances map[string]Acceptance

// Insert returns a copy of acceptances with that of hospital.
func (acceptances Acceptances) Insert(hospital string, acceptance Acceptance) Acceptances {
	result := Acceptances{}
	maps.Copy(result, acceptances)
	result[hospital] = acceptance
	return result
}

// Get returns the acceptance of hospital in a study whose policy is current.
func (acceptances Acceptances) Get(hospital string, current Policy) Acceptance {
	if acceptance, isRecorded := acceptances[hospital]; isRecorded {
		return acceptance
	}
	return Acceptance{Policy: current}
}

// CarryAcceptances follows each change of the hospitals or of the policy, which was previous. It keeps what each
// hospital had accepted, so that no vote accepts a policy for a hospital.
func (membership *Membership) CarryAcceptances(previous Policy) {
	if membership.Settings.isBeforePrivacyPolicies() {
		return
	}
	isChanged := membership.Settings.GetPolicy() != previous
	carried := Acceptances{}
	for _, hospital := range membership.Hospitals {
		if _, isRecorded := membership.Acceptances[hospital.Name]; isRecorded || isChanged {
			carried[hospital.Name] = membership.Acceptances.Get(hospital.Name, previous)
		}
	}
	membership.Acceptances = nil
	if len(carried) > 0 {
		membership.Acceptances = carried
	}
}

// RecordFormerPolicies follows each change of the hospitals of previous. For each key that has ended, it keeps the last
// accepted policy unless that is PrivacyExact. A quorum can install its own key under a hospital's name and accept with
// it, which a workstation that was off or is reinstalled could not otherwise detect.
func (membership *Membership) RecordFormerPolicies(previous *Membership) {
	if previous.Settings.isBeforePrivacyPolicies() {
		return
	}
	previousPolicy := previous.Settings.GetPolicy()
	for _, hospital := range previous.Hospitals {
		policy := previous.Acceptances.Get(hospital.Name, previousPolicy).Policy
		if policy.Privacy == PrivacyExact {
			continue
		}
		index := FindHospital(membership.Hospitals, hospital.Name)
		if index >= 0 && membership.Hospitals[index].Key == hospital.Key {
			continue
		}
		if former, isRecorded := membership.FormerPolicies[hospital.Name]; isRecorded && former != policy {
			policy = Policy{Privacy: PrivacyUndecided} // No policy is covered by both.
		}
		policies := map[string]Policy{}
		maps.Copy(policies, membership.FormerPolicies)
		policies[hospital.Name] = policy
		membership.FormerPolicies = policies
	}
}

// ListRefusingHospitals returns the hospitals that have not accepted the policy.
func (membership *Membership) ListRefusingHospitals() (names []string) {
	policy := membership.Settings.GetPolicy()
	for _, hospital := range membership.Hospitals {
		if !membership.Acceptances.Get(hospital.Name, policy).Policy.Covers(policy) {
			names = append(names, hospital.Name)
		}
	}
	return names
}

// DescribeExhaustedBudget explains IsBudgetExhausted.
func (study *Study) DescribeExhaustedBudget() string {
	return fmt.Sprintf("the privacy budget max_rho=%v has no room for another round, counting uploads to aborted "+
		"rounds, so training is paused until a quorum approves 'fedledger governance propose settings epsilon=TOTAL "+
		"rounds=COUNT%s'", study.Settings.MaxRho, study.FormatStudyFlag())
}

// DescribePrivacyObstacle returns why the policy keeps all workstations of hospital out of rounds, or "".
func (study *Study) DescribePrivacyObstacle(hospital string) string {
	policy := study.Settings.GetPolicy()
	switch accepted := study.Acceptances.Get(hospital, policy).Policy; {
	case policy.Privacy == PrivacyUndecided:
		return "the privacy policy is undecided, so " + policy.Privacy.GetConsequence()
	case policy.Privacy == PrivacyCohort && study.Settings.Cohort == "":
		return "the cohort is empty, so nobody trains until a quorum approves 'fedledger governance propose settings " +
			"privacy=cohort'"
	case study.IsBudgetExhausted:
		return study.DescribeExhaustedBudget()
	case !accepted.Covers(policy):
		return accepted.DescribeRefusal(hospital, policy)
	}
	return ""
}
