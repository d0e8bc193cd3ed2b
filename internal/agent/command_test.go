package agent

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/workstation"
)

const copyInputScript = `cp "$FEDLEDGER_INPUT" "$FEDLEDGER_OUTPUT"`

// Each faulty workstation has one fault in round 1 and none in round 2.
func TestFaultyCommandCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
			{
				"echo out of memory >&2; exit 3", OutcomeTrainerFailed,
				`exit status 3; last line of stderr: "out of memory"`,
			},
			{"kill -KILL $$", OutcomeTrainerFailed, "signal: killed"},
			{"kill -TERM $$", OutcomeTrainerFailed, "signal: terminated"},
			{"true", OutcomeTrainerFailed, "did not write $FEDLEDGER_OUTPUT"},
			{writeOutput(make([]byte, 2<<20)), workstation.OutcomeRefused, "has 2097152 bytes"},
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
				fmt.Sprintf(`if [ "$FEDLEDGER_ROUND" = 1 ]; then %s; else %s; fi`, fault.script, copyInputScript))
		}
		for faultIndex, fault := range faults {
			result := cluster.waitForRecord(getFaultyIndex(faultIndex), 1, fault.outcome, fault.reason).Result
			if !result.IsPublished || result.DropoutCount != len(faults) {
				t.Errorf("result of round 1 is %+v, expected it published with %d dropouts", result, len(faults))
			}
			cluster.waitForRecord(getFaultyIndex(faultIndex), 2, workstation.OutcomeFinalized, "")
		}
	})
}

// A virtual clock would stand still while the command hangs. So that no assertion depends on the machine's speed, the
// command hangs until submit_timeout has been raised. Without load, that is only in round 1.
func TestHangingCommandCostsOneRound(t *testing.T) {
	cluster := newRealTimeCluster(t, shortTimeout)
	lastRoundPath := filepath.Join(t.TempDir(), "last-hanging-round")
	cluster.startAgent(0, "sh", "-c", `until [ -s "$0" ]; do sleep 1; done; `+
		`if [ "$FEDLEDGER_ROUND" -le "$(cat "$0")" ]; then sleep 600 & wait; fi; `+copyInputScript, lastRoundPath)
	cluster.startOtherAgents(0)
	round := uint64(1)
	waitUntil(t, "a round credits all other workstations", func() bool {
		if cluster.hasOtherReceipts(round) {
			return true
		}
		if record, _ := cluster.getDirectory(0).LoadRecord(round); record != nil && record.Result != nil {
			round++
		}
		return false
	})
	settings := map[string]string{"submit_timeout": longTimeout.String()}
	lastRound := cluster.applyChange(governance.Change{Kind: governance.SetSettings, Settings: settings})
	requireNoError(t, os.WriteFile(lastRoundPath, fmt.Append(nil, lastRound), 0o600))

	const reason = "the round ended before the trainer returned a model"
	result := cluster.waitForRecord(0, round, workstation.OutcomeLate, reason).Result
	if !result.IsPublished || result.DropoutCount != 1 {
		t.Errorf("result is %+v, expected a published round with 1 dropout", result)
	}
	cluster.waitForRecord(0, lastRound+1, workstation.OutcomeFinalized, "")
}
