package cli

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func TestEachCopiedSettingIsAPrecondition(t *testing.T) {
	const budget = "privacy=differential privacy_unit=patient clip_norm=1 round_rho=0.1 max_rho=2"
	for _, test := range []struct{ current, given, expectedNames, expectedCohort string }{
		{budget, "clip_norm=2", "", ""},
		{budget, "rounds=5", "max_rho", ""},
		{budget, "privacy=differential clip_norm=2", "max_rho privacy_unit", ""},
		{budget, "epsilon=3 rounds=7", "delta privacy privacy_unit", ""},
		{"privacy=exact", "privacy=differential privacy_unit=patient epsilon=3 rounds=7", "", ""},
		{"privacy=exact", "privacy=cohort", "", "a,b"},
		{"privacy=exact", "privacy=exact cohort=", "", ""},
		{"privacy=cohort cohort=a,b", "privacy=cohort norm_limit=9", "cohort", "a,b"},
		{"privacy=cohort cohort=a", "cohort=", "", "a,b"},
		{"privacy=cohort cohort=a", "norm_limit=9", "", ""},
	} {
		overview := &governance.Overview{Settings: membership.GetDefaultSettings("exact"), DefaultCohort: "a,b"}
		current, _ := parseAssignments(strings.Fields(test.current))
		given, _ := parseAssignments(strings.Fields(test.given))
		change := &governance.Change{Kind: governance.SetSettings, Settings: given}
		err := overview.Settings.Update(current)
		if err == nil {
			err = completeSettings(change, overview)
		}
		names := strings.Join(slices.Sorted(maps.Keys(change.Preconditions)), " ")
		if err != nil || names != test.expectedNames || change.Settings["cohort"] != test.expectedCohort {
			t.Errorf("%+v gives the preconditions %q and %v, with error %v", test, names, change.Settings, err)
		}
	}
}

func TestRemovalOfAValidatorNamesTheStudiesThatGetNewTerms(t *testing.T) {
	overview := &governance.Overview{Studies: []governance.StudySummary{
		{Name: "lung", CollusionLimit: 2}, {Name: "low", CollusionLimit: 1},
		{Name: "ended", CollusionLimit: 2, State: governance.StudyEnded},
	}}
	for _, name := range strings.Fields("a b c d e f g member") {
		overview.Hospitals = append(overview.Hospitals, membership.Hospital{Name: name, IsMember: name == "member"})
	}
	for name, expected := range map[string]string{"g": `the studies ["lung"] get`, "member": ""} {
		proposal := &governance.Proposal{}
		proposal.Change = governance.Change{Kind: governance.RemoveHospital, Name: name}
		actual := describeProposal(proposal, overview).Exposure
		if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("the removal of %q has the warning %q, expected %q", name, actual, expected)
		}
	}
}
