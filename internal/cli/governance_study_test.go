package cli

import (
	"reflect"
	"slices"
	"testing"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/membership"
)

func TestDelegationsAreRangesOrChoices(t *testing.T) {
	actual, err := parseDelegations([]string{"rate=1e-5:1e-2", "", "optimizer=sgd, adam", "resize=1:2,3:4"})
	expected := []membership.Delegation{
		{Key: "optimizer", Choices: []string{"adam", "sgd"}},
		{Key: "rate", Min: "1e-5", Max: "1e-2"},
		{Key: "resize", Choices: []string{"1:2", "3:4"}},
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the delegations are %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestMistypedRangeIsNotReadAsChoices(t *testing.T) {
	for _, text := range []string{"rate=1e-5..1e-2", "rate=0.001-0.01", "rate=1e-5:1e-2,epochs=1:5"} {
		if actual, err := parseDelegations([]string{text}); err == nil {
			t.Errorf("%q gives the delegations %+v, expected an error", text, actual)
		}
	}
}

func TestRepeatedHospitalFlagsAccumulate(t *testing.T) {
	command := &cobra.Command{}
	options := addPlanFlags(command)
	if err := command.ParseFlags([]string{"--hospitals=a,b,c", "--hospitals=d,e,f"}); err != nil {
		t.Fatal(err)
	}
	plan := membership.Plan{Name: "lung", CollusionLimit: 1}
	_, err := options.updatePlan(&plan)
	if expected := []string{"a", "b", "c", "d", "e", "f"}; err != nil || !slices.Equal(plan.Participants, expected) {
		t.Errorf("the participants are %q with error %v, expected %q", plan.Participants, err, expected)
	}
}

func TestCopiedTermsOmitHospitalsThatHaveLeftTheConsortium(t *testing.T) {
	hospitals := []membership.Hospital{{Name: "a"}, {Name: "c"}, {Name: "d"}}
	for lead, expectedLead := range map[string]string{"a": "a", "b": ""} {
		terms := &membership.Terms{Plan: membership.Plan{Lead: lead, Participants: []string{"a", "b", "c", "d"}}}
		plan := copyPlan(terms, hospitals)
		if !slices.Equal(plan.Participants, []string{"a", "c", "d"}) || plan.Lead != expectedLead ||
			len(terms.Participants) != 4 || terms.Participants[1] != "b" {
			t.Errorf("the copy of %+v is %+v, expected one without b", terms.Plan, plan)
		}
	}
}

// FuzzParseDelegations requires that the lead may set each bound and choice of a valid delegation.
func FuzzParseDelegations(f *testing.F) {
	for _, text := range []string{"rate=1e-5:1e-2", "rate=2:1", "a=b,c", `a=b\,c`, "a=", "=", "a=:"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		delegations, err := parseDelegations([]string{text})
		plan := membership.Plan{
			Name: "s", Participants: []string{"a", "b", "c"}, Lead: "a", CollusionLimit: 1, Delegations: delegations,
		}
		if err != nil || len(delegations) == 0 || plan.Validate() != nil {
			return
		}
		values := delegations[0].Choices
		if len(values) == 0 {
			values = []string{delegations[0].Min, delegations[0].Max}
		}
		for _, value := range values {
			if err := plan.CheckDelegated(map[string]string{delegations[0].Key: value}); err != nil {
				t.Errorf("%q: %v", text, err)
			}
		}
	})
}

func TestRoundsShareTheBudgetOfAStudy(t *testing.T) {
	values, err := parseStudySettings([]string{"privacy=differential", "epsilon=1"}, 5)
	if err != nil || values["max_rho"] != "0.030556595" || values["round_rho"] != "0.006111319" {
		t.Errorf("the settings are %v with error %v, expected round_rho=max_rho/5", values, err)
	}
}
