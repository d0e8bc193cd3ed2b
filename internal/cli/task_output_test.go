package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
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
