package membership

import (
	"fmt"
	"slices"
	"testing"
)

// Any f hospitals may be faulty, and can revoke their workstations as freely as they can refuse.
func TestRefusalsLowerTheSurvivorMinimumOnlyAsRevocationsDo(t *testing.T) {
	const hospitalCount, hospitalSize = 12, 40
	for absentCount, expected := range map[int]int{0: 110, 1: 110, 2: 100, 9: 30} {
		refusing := Membership{Study: Study{Settings: GetDefaultSettings(PrivacyExact)}}
		for index := range hospitalCount {
			name := fmt.Sprint("hospital-", index)
			hospital := Hospital{Name: name, Quota: hospitalSize, IsMember: index >= 4}
			refusing.Hospitals = append(refusing.Hospitals, hospital)
			refusing.Workstations = append(refusing.Workstations,
				slices.Repeat([]Workstation{{Hospital: name}}, hospitalSize)...)
		}
		revoking := refusing
		revoking.Workstations = slices.Clone(refusing.Workstations)
		for id := (hospitalCount - absentCount) * hospitalSize; id < len(revoking.Workstations); id++ {
			revoking.Workstations[id].IsRevoked = true
			refusal := Acceptance{Policy: Policy{Privacy: PrivacyUndecided}}
			refusing.Acceptances = refusing.Acceptances.Insert(revoking.Workstations[id].Hospital, refusal)
		}
		actual := [3]int{
			NewDirectory(&refusing).ComputeMinSurvivorCount(), NewDirectory(&revoking).ComputeMinSurvivorCount(),
			NewDirectory(&refusing).WithCountedRefusals().ComputeMinSurvivorCount(),
		}
		if actual != [3]int{expected, expected, 110} {
			t.Errorf("absentCount=%d: s is %v for refusals, revocations and protocol 5, expected %d, %d and 110",
				absentCount, actual, expected, expected)
		}
	}
}

func TestEnrollmentsOutsideTheCohortDoNotRaiseTheSurvivorMinimum(t *testing.T) {
	members := Membership{Study: Study{Settings: GetDefaultSettings(PrivacyCohort)}}
	members.Settings.Cohort = "a,b,c,d"
	for _, name := range ParseCohort(members.Settings.Cohort) {
		members.Hospitals = append(members.Hospitals, Hospital{Name: name, Quota: 41})
		members.Workstations = append(members.Workstations, Workstation{Name: name, Hospital: name})
		members.Workstations = append(members.Workstations, slices.Repeat([]Workstation{{Hospital: name}}, 40)...)
	}
	if actual := NewDirectory(&members).ComputeMinSurvivorCount(); actual != MinSurvivorCount {
		t.Errorf("the minimum is %d, expected %d", actual, MinSurvivorCount)
	}
}

func FuzzCohortKeepsItsNames(f *testing.F) {
	f.Add("north-ct", "south-ct")
	f.Add(`St. Mary, CT\`, `\,`)
	f.Add("Zürich", ",")
	f.Fuzz(func(t *testing.T, first, second string) {
		if names := ParseCohort(first); len(names) > len(first)+1 {
			t.Errorf("%q has the %d names %q", first, len(names), names)
		}
		if ValidateName(first) != nil || ValidateName(second) != nil {
			return
		}
		text := FormatCohort([]string{first, second})
		if actual := ParseCohort(text); !slices.Equal(actual, []string{min(first, second), max(first, second)}) {
			t.Errorf("%q has the names %q, expected %q and %q", text, actual, first, second)
		}
		if NewPolicy(PrivacyCohort, text) != NewPolicy(PrivacyCohort, FormatCohort([]string{second, first})) {
			t.Errorf("the policy of %q depends on the order of the names", text)
		}
	})
}

func TestFormerPolicyIsCoveredByEachEndedKey(t *testing.T) {
	exact, undecided := Policy{Privacy: PrivacyExact}, Policy{Privacy: PrivacyUndecided}
	cohort := NewPolicy(PrivacyCohort, "a,b,c")
	members := &Membership{Hospitals: []Hospital{{Name: "own"}}}
	members.Settings.Privacy = PrivacyExact
	for index, step := range []struct{ accepted, expected Policy }{
		{exact, Policy{}}, {cohort, cohort}, {exact, cohort}, {cohort, cohort},
		{NewPolicy(PrivacyCohort, "a,b,d"), undecided}, {cohort, undecided},
	} {
		members.Acceptances = Acceptances{"own": {Policy: step.accepted}}
		previous := *members
		members.Hospitals = []Hospital{{Name: "own"}}
		members.Hospitals[0].Key[0] = byte(index + 1)
		members.RecordFormerPolicies(&previous)
		if actual := members.FormerPolicies["own"]; actual != step.expected {
			t.Fatalf("step %d: the former policy is %v, expected %v", index, actual, step.expected)
		}
	}
}
