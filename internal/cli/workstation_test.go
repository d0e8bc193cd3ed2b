package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/wire"
)

func runWorkstationCommand(directory, name string, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := NewRootCommand()
	root.SetArgs(append([]string{"workstation", name, "--directory", directory}, arguments...))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.Execute()
	return output.String(), err
}

func TestWorkstationInitKeepsItsKey(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	arguments := []string{"--name", "CT, room 1", "--max-sample-count", "5000"}
	first, err := runWorkstationCommand(directory, "init", arguments...)
	if err != nil || !regexp.MustCompile(`^"CT, room 1",[0-9a-f]{64}-[0-9a-f]{8},5000\n$`).MatchString(first) {
		t.Fatalf("output is %q (error %v), expected one CSV line", first, err)
	}
	if second, err := runWorkstationCommand(directory, "init", arguments...); err != nil || second != first {
		t.Errorf("second output is %q (error %v), expected %q", second, err, first)
	}
	if output, err := runWorkstationCommand(directory, "status", "--json"); err != nil ||
		!strings.Contains(output, `"rounds": []`) {
		t.Errorf("status is %q (error %v), expected no rounds", output, err)
	}
}

func TestWorkstationCommandsNameInvalidInput(t *testing.T) {
	for _, test := range []struct{ configuration, commandLine, expected string }{
		{"", "init --max-sample-count 1", `--name: name is ""`},
		{"", "init --name a", "--max-sample-count is 0"},
		{"", "init --name a --max-sample-count 5 --sample-count 6", "--max-sample-count is 5, expected 6"},
		{"", "init --name a --max-sample-count 5 --validator-address host", `validator_address is "host"`},
		{"", "run train.py", "must follow --"},
		{"", "run --study lung --study liver", "a table [studies.NAME]"},
		{"version = 1", "run", "read genesis_path"},
		{"", "run", "sets no key"},
		{"samples = 5", "run", `config.toml:1: unknown key "samples"`},
		{"version = 2", "status", "version is 2, expected 1"},
	} {
		directory, arguments := t.TempDir(), strings.Fields(test.commandLine)
		if err := os.WriteFile(filepath.Join(directory, "config.toml"), []byte(test.configuration), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := runWorkstationCommand(directory, arguments[0], arguments[1:]...); err == nil ||
			!strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestWorkstationStatusStatesAChargeWithoutARecord(t *testing.T) {
	directory := t.TempDir()
	state := `{"studies":{"default":{"privacy_unit":"patient","spent_rho":"0.030556595"}},"total_rho":"0.030556595"}`
	_, initErr := runWorkstationCommand(directory, "init", "--name", "ct", "--max-sample-count", "5")
	writeErr := os.WriteFile(filepath.Join(directory, "privacy-budget.json"), wire.AddChecksum([]byte(state)), 0o600)
	if initErr != nil || writeErr != nil {
		t.Fatal(initErr, writeErr)
	}
	for flag, expected := range map[string]string{"--json": `"spent_epsilon":1,`, "--last=1": "epsilon 1 of"} {
		output, err := runWorkstationCommand(directory, "status", flag)
		if err != nil || !strings.Contains(output, expected) {
			t.Errorf("the status with %s is %q (error %v), expected %q", flag, output, err, expected)
		}
	}
}
