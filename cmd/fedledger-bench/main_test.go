package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/report"
)

var binaryDirectory string

func TestMain(m *testing.M) {
	binaryDirectory, _ = os.MkdirTemp("", "fedledger-bench-test-")
	defer func() { _ = os.RemoveAll(binaryDirectory) }()
	if output, err := exec.Command("go", "build", "-o", binaryDirectory+"/",
		".", "../fedledger").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the binaries: %v\n%s", err, output))
	}
	m.Run()
}

func runBench(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "fedledger-bench"),
		arguments...).CombinedOutput()
	return string(output), err
}

func requireSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := runBench(t, arguments...); err != nil {
		t.Errorf("%s: %v\n%s", arguments[0], err, output)
	}
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := runBench(t, arguments...); err == nil || !strings.Contains(output, expected) {
		t.Errorf("%s ended with %v, expected a failure with %q:\n%s", arguments[0], err, expected, output)
	}
}

// writeScenario returns a scenario file of one round, in which keys replace the defaults.
func writeScenario(t *testing.T, keys string) string {
	path := filepath.Join(t.TempDir(), "scenario.json")
	content := `{"name":"test","seed":1,"hospitals":[4,3,3,3],"parameters":100,"rounds":1,"check_in_timeout_s":30,
		"submit_timeout_s":30,"expect":{"outcomes":["published"]},` + keys + `}`
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readReport(t *testing.T, directory string) (figures report.Report) {
	t.Helper()
	content, _ := os.ReadFile(filepath.Join(directory, "report.json"))
	if err := json.Unmarshal(content, &figures); err != nil {
		t.Fatal(err)
	}
	return figures
}

func runScenario(t *testing.T, keys string) (report.Report, string) {
	directory := t.TempDir()
	requireSuccess(t, "run", writeScenario(t, keys), "--output", directory)
	return readReport(t, directory), directory
}

func TestWorkstationFaultsTakeEffect(t *testing.T) {
	t.Parallel()
	var faults []string
	expectedOutcomes := [][2]string{
		{"drop_mid_upload", "drop_mid_upload: "}, {"forge_signature", "countersignature"},
		// A late check-in must not pass for a late upload.
		{"late", `: late: (round \d+ closed without|round \d+ has ended|the submit (deadline|phase))`},
		{"withhold_bytes", "withhold_bytes: "},
	}
	for hospital, expected := range expectedOutcomes {
		faults = append(faults, fmt.Sprintf(`{"kind":%q,"fraction":0.3,"hospitals":[%d]}`, expected[0], hospital))
	}
	for _, kind := range []string{"replay", "double_submit", "drop_after_upload"} {
		faults = append(faults, fmt.Sprintf(`{"kind":%q,"fraction":0.2}`, kind))
	}
	_, directory := runScenario(t,
		`"hospitals":[10,10,10,10],"submit_timeout_s":6,"workstation_faults":[`+strings.Join(faults, ",")+`]`)
	history, _ := os.ReadFile(filepath.Join(directory, "history.jsonl"))
	for _, expected := range expectedOutcomes {
		if !slices.ContainsFunc(strings.Split(string(history), "\n"), func(line string) bool {
			return strings.Contains(line, `"outcome":"`+expected[0]) &&
				regexp.MustCompile(expected[1]).MatchString(line)
		}) {
			t.Errorf("the history has no outcome of fault %s with %q:\n%s", expected[0], expected[1], history)
		}
	}
}

func TestValidatorFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{
		"kill", "pause", "wipe_disk", "rollback_disk", "equivocate", "withhold_data", "bad_shares",
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			duration := `,"duration_s":1`
			isByzantine := slices.Contains([]string{"equivocate", "withhold_data", "bad_shares"}, kind)
			if isByzantine {
				duration = ""
			}
			figures, directory := runScenario(t, fmt.Sprintf(`"arrival":{"distribution":"uniform","spread_s":1},
				"validator_faults":[{"kind":%q,"validators":[1],"round":1,"phase":"check_in","delay_s":0%s}]`,
				kind, duration))
			_, err := os.Stat(filepath.Join(directory, "validators", "1"))
			if faulty := figures.Rounds[0].FaultyValidators; !slices.Equal(faulty, []int{1}) ||
				os.IsNotExist(err) != isByzantine {
				t.Errorf("faulty validators are %v and the export of validator 1 has error %v", faulty, err)
			}
		})
	}
}

// Without workstations on the minority's side, only the validators' proxies can stall the round.
func TestPartitionWithoutAQuorumStallsWithTheValidatorsStatus(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"hospitals":[4,4,0,0],"arrival":{"distribution":"uniform","spread_s":2},
		"validator_faults":[{"kind":"partition","validators":[2,3],"round":1,"phase":"check_in","delay_s":0}]`)
	// The timeout exceeds the 5 s after which the validators notice the partition, so their status is settled.
	requireFailure(t, "ready=false round=1 phase=check_in",
		"run", path, "--output", t.TempDir(), "--stall-timeout", "10s")
}

// runMachines runs each hospital in its own process, and a merge over their endpoints.
func runMachines(t *testing.T) (plan string, partDirectories []string) {
	ports, err := localcluster.ReservePorts(8)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	plan, output := t.TempDir(), t.TempDir()
	path := writeScenario(t,
		`"rounds":4,"expect":{"outcomes":["published","published","published","published"]},
		"settings":{"retained_rounds":3},"arrival":{"distribution":"uniform","spread_s":1},
		"validator_faults":[{"kind":"kill","validators":[3],"round":4,"phase":"submit","delay_s":0}]`)
	requireSuccess(t, "prepare", path, "--addresses", strings.Join(ports.Addresses[:4], ","), "--output", plan)
	var machines sync.WaitGroup
	for index := range 4 {
		directory := t.TempDir()
		partDirectories = append(partDirectories, directory)
		machines.Go(func() {
			requireSuccess(t, "hospital", "--index", strconv.Itoa(index), "--plan", plan, "--data", t.TempDir(),
				"--output", directory, "--serve", ports.Addresses[4+index],
				fmt.Sprint("--export-contents=", index == 0))
		})
	}
	requireSuccess(t, "merge", "--plan", plan, "--output", output, "--from", strings.Join(ports.Addresses[4:], ","))
	machines.Wait()
	if last := readReport(t, output).Rounds[3]; !slices.Equal(last.FaultyValidators, []int{3}) ||
		last.RoundSeconds <= 0 {
		t.Fatalf("the last round is %+v, expected a time and faulty validator 3", last)
	}
	return plan, partDirectories
}

func TestSeveralMachinesAndTheChecksOfTheMerge(t *testing.T) {
	t.Parallel()
	plan, directories := runMachines(t)
	arguments := []string{"merge", "--plan", plan, "--output", t.TempDir()}
	requireSuccess(t, append(arguments, directories...)...)
	requireFailure(t, "the parts cover hospitals [0 1 2]", append(arguments, directories[:3]...)...)

	path := filepath.Join(directories[1], record.PartFileName)
	original, _ := os.ReadFile(path)
	for expected, corrupt := range map[string]func(*record.Part){
		"has no receipt":              func(part *record.Part) { part.Events[0].Outcome = "late" },
		"not the workstation's entry": func(part *record.Part) { part.Events[0].Entry = part.Events[1].Entry },
		"invalid inclusion proof":     func(part *record.Part) { part.Events[0].Proof = part.Events[1].Proof },
		"served an aggregate with digest": func(part *record.Part) {
			part.Exports[0].Aggregates[1] = part.Exports[0].Aggregates[2]
		},
		"is not a prefix":           func(part *record.Part) { part.Exports[0].LogDigest[0]++ },
		"checkpoint of validator 1": func(part *record.Part) { part.Exports[0].Checkpoint += "x" },
		"has no export":             func(part *record.Part) { part.Exports = nil },
		"validators [1] never served round 4": func(part *record.Part) {
			delete(part.Validators[0].Rounds, 4)
			delete(part.Validators[0].Rounds, 5)
		},
		"never acted on fault censor": func(part *record.Part) {
			_ = json.Unmarshal([]byte(`{"censor":{"opportunities":1}}`), &part.Validators[0].Actions)
		},
	} {
		part, err := record.DecodePart(bytes.NewReader(original))
		if err != nil {
			t.Fatal(err)
		}
		corrupt(part)
		content, _ := part.Encode()
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		requireFailure(t, expected, append(arguments, directories...)...)
	}

	part, _ := record.DecodePart(bytes.NewReader(original))
	content, _ := (&record.Part{Ledger: part.Ledger, Failure: "the machine is lost"}).Encode()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	output := t.TempDir()
	requireFailure(t, "the machine is lost", append([]string{"merge", "--plan", plan, "--output", output},
		directories...)...)
	if last := readReport(t, output).Rounds[3]; !slices.Equal(last.UnfinishedValidators, []int{1}) ||
		last.MedianRoundSeconds <= 0 || len(last.StealSeconds) != len(directories) {
		t.Errorf("the last round is %+v, expected the others' figures and unfinished validator 1", last)
	}
}

// As an octal number, 09 is invalid.
func TestZeroPaddedFlagIsDecimal(t *testing.T) {
	requireSuccess(t, "consensus", "--validators", "09", "--help")
	requireFailure(t, "expected a decimal integer", "consensus", "--validators", "0x10", "--help")
}
