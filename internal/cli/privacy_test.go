package cli

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func TestProposalAndTermsCountTheAbortedRounds(t *testing.T) {
	manifest, _ := model.NewFlatModel(8)
	overview := &governance.Overview{
		Settings: membership.GetDefaultSettings(membership.PrivacyExact), Manifest: manifest,
		SpentRho: 2 * differential.One, AbortedRho: 3 * differential.One,
		Study: &governance.StudyDetail{Terms: &membership.Terms{}},
	}
	change := &governance.Change{Kind: governance.SetSettings, Settings: map[string]string{
		"privacy": "differential", "privacy_unit": "patient", "clip_norm": "1", "round_rho": "1", "max_rho": "10",
	}}
	proposal := describeNoise(overview, change)
	if err := overview.Settings.Update(change.Settings); err != nil {
		t.Fatal(err)
	}
	var terms strings.Builder
	writeTerms(&terms, overview)
	for _, actual := range []string{proposal, terms.String()} {
		if expected := "8 rounds remain, but only 5 for a workstation"; !strings.Contains(actual, expected) {
			t.Errorf("the text is %q, expected %q", actual, expected)
		}
	}
}

func TestNoiseIsComparedWithTheEnrolledWorkstations(t *testing.T) {
	manifest, _ := model.NewFlatModel(8)
	members := &membership.Membership{
		Hospitals: []membership.Hospital{{Name: "north", Quota: 50}}, Study: membership.NewStudy(manifest),
		Workstations: []membership.Workstation{
			{Hospital: "north", MaxSampleCount: 9}, {Hospital: "north", MaxSampleCount: 9},
			{Hospital: "north", MaxSampleCount: 9, IsRevoked: true},
		},
	}
	err := members.Settings.Update(map[string]string{
		"privacy": "differential", "privacy_unit": "workstation", "clip_norm": "1", "round_rho": "1", "max_rho": "10",
	})
	if text := describeFoundingPrivacy(members); err != nil || !strings.HasSuffix(text, "allow at most 2") {
		t.Errorf("the text is %q with error %v, expected at most 2 workstations", text, err)
	}
}
