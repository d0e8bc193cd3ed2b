package audit_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/clitest"
	"tavora.example/fedledger/workstation"
)

func TestMain(m *testing.M) {
	if os.Getenv(clitest.CommandVariable) != "" {
		clitest.RunMain(m)
	}
	// Parallel tests cannot set their own cache directory.
	cacheDirectory := requireValue(os.MkdirTemp("", "audit-cache-*"))
	defer func() { _ = os.RemoveAll(cacheDirectory) }()
	_ = os.Setenv("XDG_CACHE_HOME", cacheDirectory)
	m.Run()
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("fedledger %v ended with %v, expected exit code %d:\n%s%s",
			arguments, err, expectedCode, output, &stderr)
	}
	return string(output)
}

// TestCommandsOnRealLedger audits two rounds of 4 validators and 20 workstations, with one dropout in each.
func TestCommandsOnRealLedger(t *testing.T) {
	t.Setenv(clitest.CommandVariable, "1")
	t.Setenv("GORACE", "atexit_sleep_ms=0") // Under the race detector, each command would otherwise idle for 1 s.
	layout := localcluster.Layout{Directory: filepath.Join(t.TempDir(), "consortium")}
	runCommand(t, 0, "demo", "--validators", "4", "--workstations", "20", "--rounds", "2", "--directory",
		layout.Directory)
	cluster := requireValue(localcluster.Start(t.Context(),
		localcluster.Options{Layout: layout, NewCommand: func(index int) (*exec.Cmd, error) {
			return localcluster.NewValidatorCommand(os.Args[0], layout, index), nil
		}}))
	defer cluster.Stop()
	runAudit := func(expectedCode int, arguments ...string) string {
		t.Helper()
		return runCommand(t, expectedCode,
			append([]string{"audit", arguments[0], "--genesis", layout.GetGenesisPath()}, arguments[1:]...)...)
	}
	directory, otherDirectory := filepath.Join(t.TempDir(), "log"), t.TempDir()
	runAudit(0, "sync", "--key-directory", layout.GetAuditorDirectory(), directory)
	runAudit(0, "sync", "--key-directory", layout.GetAuditorDirectory(), "--validator", "hospital-3", otherDirectory)
	cluster.Stop()

	if output := runAudit(0, "verify", directory); !strings.HasPrefix(output,
		"valid: 2 published rounds, 0 aborted rounds, 38 contributions") {
		t.Errorf("verify printed %q, expected 2 rounds and 38 contributions", output)
	}
	statement := runAudit(0, "statement", "--from", "2020-01-01", directory)
	if other := runAudit(0, "statement", "--from", "2020-01-01T01:00:00+01:00", otherDirectory); other != statement ||
		strings.Count(statement, "\nhospital-") != 4 {
		t.Errorf("the statements are\n%s\nand\n%s\nexpected the same 4 rows", statement, other)
	}
	if actual := runAudit(0, "statement", "--excel", "--from", "2020-01-01", directory); actual != "\ufeff"+statement {
		t.Errorf("the statement for Excel is %q, expected a byte order mark before %q", actual, statement)
	}
	expected := strings.NewReplacer("from,to", "first_round,last_round", "2020-01-01T00:00:00Z,", "1,2").
		Replace(statement)
	if actual := runAudit(0, "statement", "--rounds", "1-2", directory); actual != expected {
		t.Errorf("the statement of rounds 1 to 2 is\n%s\nexpected\n%s", actual, expected)
	}
	for _, flags := range [][]string{
		{"--rounds", "2-1"}, {"--rounds", ""}, {"--rounds", "1-"}, {"--rounds", "1", "--month", "2020-01"},
		{"--excel", "--json"},
	} {
		runAudit(1, append([]string{"statement", directory}, flags...)...)
	}

	genesis := requireValue(workstation.ParseGenesis(requireValue(os.ReadFile(layout.GetGenesisPath()))))
	creditCount := 0
	var receipt workstation.Receipt
	for index := range 20 {
		output := runAudit(0, "prove", "--json", "--round", "2", "--workstation",
			localcluster.GetWorkstationName(index), directory)
		var proof struct {
			workstation.Receipt
			IsCredited bool `json:"credited"`
		}
		if err := json.Unmarshal([]byte(output), &proof); err != nil ||
			proof.IsCredited != (workstation.VerifyReceipt(genesis, &proof.Receipt) == nil) {
			t.Errorf("prove printed %s (error %v), expected a valid receipt exactly if it is credited", output, err)
		} else if proof.IsCredited {
			creditCount++
			receipt = proof.Receipt
		}
	}
	if creditCount != 19 {
		t.Errorf("%d workstations are proven credited, expected 19", creditCount)
	}
	// The validators may have lost the result that a workstation recorded, so a difference proves no tampering.
	recordPath := filepath.Join(t.TempDir(), "record.json")
	for isPublished, expectedCode := range map[bool]int{true: 0, false: 4} {
		record := map[string]any{"receipt": receipt, "result": workstation.Result{IsPublished: isPublished}}
		requireValue(0, os.WriteFile(recordPath, requireValue(json.Marshal(record)), 0o600))
		runAudit(expectedCode, "receipt", recordPath, directory)
		if output := runAudit(0, "receipt", recordPath); !strings.Contains(output, "is not verified") {
			t.Errorf("receipt printed %q without a log, expected that the outcome is not verified", output)
		}
	}

	entriesPath := filepath.Join(directory, "entries.jsonl")
	entries := requireValue(os.ReadFile(entriesPath))
	for _, test := range []struct {
		entries         []byte
		expectedCode    int
		expectedVerdict string
	}{
		{entries, 0, "valid"},
		{bytes.Replace(entries, []byte(`"sample_count":1250`), []byte(`"sample_count":1249`), 1), 3, "tampered"},
		{entries[:len(entries)/2], 4, "incomplete"},
	} {
		if err := os.WriteFile(entriesPath, test.entries, 0o600); err != nil {
			t.Fatal(err)
		}
		if output := runAudit(test.expectedCode, "verify", "--json", directory); !strings.Contains(output,
			`"verdict": "`+test.expectedVerdict+`"`) {
			t.Errorf("verify printed %s, expected the verdict %s", output, test.expectedVerdict)
		}
		runAudit(test.expectedCode, "statement", directory)
	}

	for _, path := range []string{entriesPath, entriesPath + ".from-0"} {
		requireValue(0, os.WriteFile(path, entries, 0o600))
	}
	const warning = "\nwarning: the entries in [\"entries.jsonl\"]"
	if output := runAudit(0, "verify", directory); !strings.Contains(output, warning) {
		t.Errorf("verify printed %q for repeated entries, expected %q", output, warning)
	}
}
