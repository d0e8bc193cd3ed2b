package agent

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/workstation"
)

// Each faulty workstation has one fault in round 1 and none in round 2.
func TestFaultyCommandCostsOneRound(t *testing.T) {
	t.Parallel()
	writeOutput := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "trained")
		requireNoError(t, os.WriteFile(path, content, 0o600))
		return fmt.Sprintf(`cp '%s' "$FEDLEDGER_OUTPUT"`, path)
	}
	valid := encodeModel("", 1, 2)
	faults := []struct {
		script  string
		outcome workstation.Outcome
		reason  string
	}{
		{"echo out of memory >&2; exit 3", OutcomeTrainerFailed, `exit status 3; last line of stderr: "out of memory"`},
		{"kill -KILL $$", OutcomeTrainerFailed, "signal: killed"},
		{"true", OutcomeTrainerFailed, "did not write $FEDLEDGER_OUTPUT"},
		{writeOutput(make([]byte, 2<<20)), OutcomeTrainerFailed, "has 2097152 bytes"},
		{"sleep 600 & wait", workstation.OutcomeLate, "the round ended before the trainer returned a model"},
		{writeOutput(valid[:len(valid)-1]), workstation.OutcomeRefused, "truncated file"},
		{writeOutput([]byte("\x80\x04\x95 pickled model")), workstation.OutcomeRefused, "a Python pickle"},
		{writeOutput(encodeModel("", 1, 2, 3)), workstation.OutcomeRefused, `"weight" has shape [3], expected [2]`},
		{
			writeOutput(encodeModel("", 1, math.NaN())), workstation.OutcomeRefused,
			`"weight", index 1: value NaN is not finite`,
		},
		{
			writeOutput(encodeModel("", math.Inf(1), 2)), workstation.OutcomeRefused,
			`"weight", index 0: value +Inf is not finite`,
		},
		{writeOutput(encodeModel("0", 1, 2)), workstation.OutcomeRefused, `"fedledger.sample_count" is "0"`},
		{writeOutput(nil), workstation.OutcomeRefused, "truncated file: 0 bytes"},
	}
	const workstationsPerHospital = 4
	cluster := newTestCluster(t, workstationsPerHospital, longTimeout, shortTimeout)
	getFaultyIndex := func(faultIndex int) int { return faultIndex/3*workstationsPerHospital + 1 + faultIndex%3 }
	for hospital := range hospitalCount {
		cluster.startAgent(hospital*workstationsPerHospital, "sh", "-c", writeOutput(valid))
	}
	for faultIndex, fault := range faults {
		cluster.startAgent(getFaultyIndex(faultIndex), "sh", "-c",
			fmt.Sprintf(`if [ "$FEDLEDGER_ROUND" = 1 ]; then %s; else cp "$FEDLEDGER_INPUT" "$FEDLEDGER_OUTPUT" `+
				`&& sleep "$((FEDLEDGER_ROUND > 2 ? 600 : 0))"; fi`, fault.script))
	}
	for faultIndex, fault := range faults {
		result := cluster.waitForRecord(getFaultyIndex(faultIndex), 1, fault.outcome, fault.reason).Result
		if !result.IsPublished || result.DropoutCount != len(faults) {
			t.Errorf("result of round 1 is %+v, expected it published with %d dropouts", result, len(faults))
		}
		cluster.waitForRecord(getFaultyIndex(faultIndex), 2, workstation.OutcomeFinalized, "")
	}
}
