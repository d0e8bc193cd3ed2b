package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
)

func runCommandLine(format string, arguments ...any) (string, error) {
	var output strings.Builder
	root := NewRootCommand()
	root.SetArgs(strings.Fields(fmt.Sprintf(format, arguments...)))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.Execute()
	return output.String(), err
}

func requireCommandOutput(t *testing.T, format string, arguments ...any) string {
	t.Helper()
	output, err := runCommandLine(format, arguments...)
	if err != nil {
		t.Fatalf("%s: %v", fmt.Sprintf(format, arguments...), err)
	}
	return output
}

func writeTestFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestInitCommandsKeepTheirKeys(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"hospital init --name a --address a.example:7400 --json", "auditor init --directory auditor",
	} {
		if first, second := requireCommandOutput(t, "%s", commandLine),
			requireCommandOutput(t, "%s", commandLine); first != second || len(first) < 64 {
			t.Errorf("%s prints %q and then %q, expected the same key", commandLine, first, second)
		}
	}
}

func TestFoundingCommandsNameTheMistake(t *testing.T) {
	t.Chdir(t.TempDir())
	_, file := model.NewFlatModel(2)
	writeTestFile(t, "model", string(file))
	writeTestFile(t, "other-model", string(file[:len(file)-1])+"\x01")
	for _, name := range []string{"a", "b", "c", "d"} {
		requireCommandOutput(t, "hospital init --directory %s --name %[1]s --address %[1]s.example:7400", name)
	}
	const assembleWithoutPolicy = "genesis assemble --name test --model model " +
		"a/request.json b/request.json c/request.json"
	const assemble = assembleWithoutPolicy + " --set privacy=exact"
	requireCommandOutput(t, assemble+" d/request.json")
	requireCommandOutput(t, assemble+" d/request.json --output other.json --set grace_period=3s")
	fingerprint := strings.TrimSpace(requireCommandOutput(t, "genesis fingerprint draft.json"))
	sign := "genesis sign draft.json --model model --fingerprint " + fingerprint
	for _, name := range []string{"a", "b", "c", "d"} {
		writeTestFile(t, name+".json",
			"\ufeff"+strings.ReplaceAll(requireCommandOutput(t, "%s --directory %s", sign, name), "\n", "\r\n"))
	}
	requireCommandOutput(t, "genesis combine draft.json a.json b.json c.json d.json")
	requireCommandOutput(t, "hospital init --directory d --name d --address moved.example:7400")

	for _, test := range []struct{ commandLine, expected string }{
		{"hospital init --name e --address 7400", "expected HOST:PORT"},
		{"hospital init --name e --address e:1 --listen-address 7400", "listen_address"},
		{assemble, "number of hospitals is 3"},
		{assembleWithoutPolicy + " d/request.json", "privacy=cohort        hospitals learn"},
		{assembleWithoutPolicy + " d/request.json --set privacy=undecided", "exact, cohort or differential"},
		{assembleWithoutPolicy + " d/request.json --set privacy=", "exact, cohort or differential"},
		{assembleWithoutPolicy + " d/request.json --set privacy=differential", "must be set together"},
		{assembleWithoutPolicy + " d/request.json --set privacy=cohort", "requires norm_limit"},
		{assemble + " d/request.json --set noise_ratio=0", "noise_ratio no longer exists"},
		{assemble + " c/request.json", `hospital "c" is listed twice`},
		{assemble + " d/request.json --set grace_period", "expected NAME=VALUE"},
		{assemble + " d/request.json --set min_survivor_fraction=0", "min_survivor_fraction is 0"},
		{assemble + " d/request.json --auditor payer=12", `key of auditor "payer"`},
		{assemble + " d/request.json --tensor *=0.5", "--tensor is"},
		{
			"genesis sign other.json --directory a --model model --fingerprint " + fingerprint,
			"other.json has fingerprint",
		},
		{sign + " --directory a --model other-model", "other-model: the model has digest"},
		{sign + " --directory d", `lacks hospital "d"`},
		{"genesis combine draft.json a.json b.json c.json", `signature of hospital "d" is missing`},
		{
			"genesis combine other.json a.json b.json c.json d.json",
			"a.json has version 1 and fingerprint " + fingerprint,
		},
		{
			"genesis combine draft.json a.json b.json c.json d.json --output other.json",
			"not this ledger's genesis file",
		},
		{"genesis install draft.json --directory a --fingerprint " + fingerprint, "is missing"},
		{
			"genesis install genesis.json --directory a --bootstrap-peer b.example:7400 --fingerprint " + fingerprint,
			"expected KEY@HOST:PORT",
		},
		{"governance approve first --directory a", `ID is "first"`},
		{"governance propose quota a --directory a", "accepts 2 arg"},
	} {
		if _, err := runCommandLine("%s", test.commandLine); err == nil ||
			!strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", test.commandLine, err, test.expected)
		}
	}
}

// 'hospital init' keeps a name as it is typed, so 'gateway init' must not compose its accents either.
func TestStandbyProvesPossessionForTheExactHospitalName(t *testing.T) {
	const name = "Zu\u0308rich"
	t.Chdir(t.TempDir())
	_, file := model.NewFlatModel(2)
	writeTestFile(t, "model", string(file))
	for index, name := range []string{name, "b", "c", "d"} {
		requireCommandOutput(t, "hospital init --directory %d --address %[1]d.example:7400 --name %s", index, name)
	}
	requireCommandOutput(t,
		"genesis assemble --name test --model model --set privacy=exact 0/%s 1/%[1]s 2/%[1]s 3/%[1]s", "request.json")
	sign := "genesis sign draft.json --model model --fingerprint " +
		requireCommandOutput(t, "genesis fingerprint draft.json")
	for index := range 4 {
		writeTestFile(t, fmt.Sprint(index, ".json"), requireCommandOutput(t, "%s --directory %d", sign, index))
	}
	requireCommandOutput(t, "genesis combine draft.json 0.json 1.json 2.json 3.json")
	requireCommandOutput(t, "gateway init --hospital %s --address standby.example:7400 --genesis genesis.json", name)

	genesis, genesisErr := founding.LoadGenesis("genesis.json")
	enrollment, standbyErr := founding.LoadStandby(founding.StandbyFileName)
	if err := errors.Join(genesisErr, standbyErr); err != nil {
		t.Fatal(err)
	}
	action := governance.Action{EnrollStandby: enrollment}
	if err := action.EditOwnRecords(&genesis.Membership, name); err != nil {
		t.Errorf("the ledger refuses the standby: %v", err)
	}
}
