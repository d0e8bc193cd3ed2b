package workstation

import (
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func TestClientChecksInOnlyUnderAnAllowedPolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 2)
		client := cluster.newClient(0, Config{AllowedPrivacy: []string{"cohort"}})
		err := requireValue(client.WaitForRound(t.Context(), 1)).CheckIn(t.Context(), testSampleCount)
		if GetOutcome(err) != OutcomeRefused || !strings.Contains(err.Error(), "allowed_privacy") {
			t.Errorf("the check-in has error %v, expected a refusal that names allowed_privacy", err)
		}
		if receivers := cluster.listReceivers(protocol.SubmitCheckIn); len(receivers) > 0 {
			t.Errorf("%q have received a check-in, expected none", receivers)
		}
		cluster.joinRound(1, cluster.newClient(1, Config{AllowedPrivacy: []string{"cohort", "exact"}}))

		for expected, config := range map[string]Config{
			"allowed_privacy": {AllowedPrivacy: []string{"Exact"}}, "hospital_key": {HospitalKey: "12"},
		} {
			config.Genesis = cluster.genesis
			config.Key = requireValue(GenerateKey())
			config.Hospital = "hospital"
			if _, err := NewClient(config); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("NewClient has error %v, expected one that names %s", err, expected)
			}
		}
	})
}

func TestPolicyWithTooLittleNoiseIsNotAllowedByItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		for _, test := range []struct {
			allowed    []string
			maxEpsilon float64
			roundRho   differential.Decimal
			isRefused  bool
		}{
			{[]string{"differential"}, 0, differential.MaxReleaseRho, false},
			{[]string{"differential", "cohort"}, 0, differential.MaxReleaseRho + 1, true},
			{[]string{"differential"}, 8, differential.One, false},
			{[]string{"differential", "exact"}, 0, differential.One, false},
			{nil, 0, differential.One, false},
		} {
			accountant := requireValue(NewAccountant(Accounting{
				MaxEpsilon: test.maxEpsilon, Save: func([]byte) error { return nil },
			}))
			client := cluster.newClient(0, Config{AllowedPrivacy: test.allowed, Accountant: accountant})
			opening := setBudget(requireValue(client.WaitForRound(t.Context(), 1)).opening, 0)
			opening.Settings.RoundRho = test.roundRho
			opening.Settings.MaxRho = test.roundRho
			err := client.checkPrivacy(opening, "")
			if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "nearly exact") {
				t.Errorf("%+v: the refusal is %v", test, err)
			}
		}
	})
}

func TestCohortRefusesAClippedUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		round := cluster.joinRound(1, cluster.newClient(0, Config{}))[0]
		round.opening.Settings.Privacy = membership.PrivacyCohort
		requireValue(round.GetModel(t.Context()))
		_, err := round.Mask(trainModel(cluster.Model, 8))
		if GetOutcome(err) != OutcomeRefused || !strings.Contains(err.Error(), "allows no clipping") {
			t.Fatalf("Mask has error %v, expected a refusal of the clipping", err)
		}
		requireValue(round.Mask(trainModel(cluster.Model, 1)))
	})
}
