package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/agent"
)

func TestWorkstationStatusShowsAnUnverifiedHistory(t *testing.T) {
	directory := t.TempDir()
	const cause = "history unverified since round 7"
	for name, content := range map[string]string{
		"config.toml": "version = 1\n", "tasks.json": `[{"task":"history_check","cause":"` + cause + `"}]`,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for flag, expected := range map[string]string{
		"--last=1": cause, "--json": `"cause":"` + cause, "--metrics": `fedledger_task_failing{task="history_check"} 1`,
	} {
		var output strings.Builder
		command := newWorkstationStatusCommand()
		command.SetArgs([]string{"--directory", directory, flag})
		command.SetOut(&output)
		if err := command.Execute(); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("%s prints %q with error %v, expected %q", flag, output.String(), err, expected)
		}
	}
}

func TestWorkstationMetricsCoverAlertRulesAndManual(t *testing.T) {
	directory := t.TempDir()
	const budget = `{"privacy_unit": "patient", "remaining_rounds": 3, "study_remaining_rounds": 50}`
	if err := os.WriteFile(filepath.Join(directory, "task-budget.json"), []byte(budget), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	writeBudgetMetrics(&output, agent.Directory(directory), []string{"default", "exact"})
	expected := []string{
		`fedledger_workstation_remaining_rounds{study="default"} 3`,
		`fedledger_workstation_study_rounds{study="default"} 50`,
	}
	if actual := regexp.MustCompile(`(?m)^fed.*`).FindAllString(output.String(), -1); !slices.Equal(actual, expected) {
		t.Errorf("the series are %q, expected %q", actual, expected)
	}
	listNames := func(text string) []string {
		names := regexp.MustCompile(`fedledger_workstation_\w+`).FindAllString(text, -1)
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		if actual := listNames(string(content)); err != nil || !slices.Equal(actual, listNames(output.String())) {
			t.Errorf("%s names %q with error %v, expected the names of %q", path, actual, err, expected)
		}
	}
}
