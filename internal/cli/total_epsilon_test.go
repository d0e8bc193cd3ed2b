package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
)

func TestStatusPrintsTheTotalEpsilonOfAPatient(t *testing.T) {
	const studyRho, queryRho = differential.One / 4, differential.One / 32
	directory := t.TempDir()
	accountant, err := submission.NewAccountant(submission.Accounting{Save: func(state []byte) error {
		return os.WriteFile(filepath.Join(directory, "privacy-budget.json"), state, 0o600)
	}})
	if err != nil {
		t.Fatal(err)
	}
	for name, settings := range map[string]membership.Settings{
		"lung": {PrivacyUnit: differential.Workstation, RoundRho: studyRho, MaxRho: studyRho},
		"ages": {PrivacyUnit: differential.Patient, RoundRho: queryRho, MaxRho: queryRho},
	} {
		opening := &submission.Opening{}
		opening.Terms = &membership.Terms{Study: 1, Plan: membership.Plan{Name: name}}
		opening.Settings = settings
		opening.Settings.Privacy = membership.PrivacyDifferential
		if err := accountant.ChargeRound(opening); err != nil {
			t.Fatal(err)
		}
	}
	var output strings.Builder
	err = printPrivacyBudget(&output, agent.Directory(directory), "ages", nil)
	expected := fmt.Sprintf("other studies, epsilon is %g for each patient",
		differential.FormatEpsilon(4*studyRho+queryRho, differential.DefaultDelta))
	if err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("the status is %q with error %v, expected %q", &output, err, expected)
	}
}
