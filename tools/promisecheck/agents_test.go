package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func formatSummary(hospital int, mean float64, healthyRounds ...int) string {
	return formatJSON(object{
		"hospital": formatHospitalName(hospital), "healthy_rounds": healthyRounds, "model_round": 1,
		"model": object{"parameter_count": 1_000_000, "mean": mean},
	})
}

// runAgentChecker records round 1 of the fixture as tools/agent-run.sh does.
func (run *fixture) runAgentChecker(t *testing.T) (exitCode int, output string) {
	run.entries = run.entries[:decisionIndex]
	history := run.buildHistory()
	run.alterFinalLog()
	_, checkpoint := run.signPrefix(len(run.entries))
	files := map[string]string{
		"entries.jsonl": formatJSON(run.entries...),
		"statement.csv": "hospital,published_contributions\n",
		"genesis.json": formatJSON(object{"membership": object{
			"hospitals": listMembers("hospital-", 5), "workstations": listMembers("workstation-", 5),
		}}),
	}
	for index, healthyRounds := range [][]int{{1}, {1}, {1}, {1}, nil} {
		history[index]["workstation"] = formatWorkstationName(index)
		files["statement.csv"] += fmt.Sprintf("hospital-%d,%d\n", index, len(healthyRounds))
		files[fmt.Sprint(index, "/checkpoint")] = checkpoint
		files[fmt.Sprint(index, "/summary.json")] = formatSummary(index, trainerStep, healthyRounds...)
		files[fmt.Sprint(index, "/workstation-", index, ".json")] = formatJSON(object{
			"rounds": []object{{"round": 1, "outcome": history[index]["outcome"], "receipt": history[index]}},
		})
	}
	directory := run.writeFiles(t, files)
	arguments := append([]string{"--agents", directory}, requireValue(filepath.Glob(directory+"/[0-4]"))...)
	var text strings.Builder
	return runCommand(arguments, &text), text.String()
}

func TestCorrectAgentRunPasses(t *testing.T) {
	if exitCode, output := newFixture().runAgentChecker(t); exitCode != 0 {
		t.Errorf("exit code is %d, expected 0:\n%s", exitCode, output)
	}
}

func TestFalsifiedAgentRunFails(t *testing.T) {
	replaceFile := func(name, content string) func(*fixture) {
		return func(run *fixture) { run.files[name] = content }
	}
	_, earlyCheckpoint := newFixture().signPrefix(firstResultIndex)
	for name, test := range map[string]struct {
		promise string
		falsify func(*fixture)
	}{
		"missing receipt":  {promiseCredit, replaceFile("4/summary.json", formatSummary(4, trainerStep, 1))},
		"missing hospital": {promiseOneLog, replaceFile("4/summary.json", formatSummary(5, trainerStep))},
		"wrong model":      {promiseModel, replaceFile("4/summary.json", formatSummary(4, 0.99*trainerStep))},
		"short log":        {promiseOneLog, replaceFile("4/checkpoint", earlyCheckpoint)},
		"wrong statement":  {promiseStatement, replaceFile("statement.csv", "hospital,published_contributions\n")},
		"rewritten entry": {promiseReceipt, func(run *fixture) {
			run.alterFinalLog = func() { run.entries[firstCreditIndex]["note"] = "added" }
		}},
		"credit after a refusal": {promiseRefusal, func(run *fixture) {
			run.alterHistory = func(history []object) []object {
				history[0]["outcome"] = "late"
				return history
			}
		}},
	} {
		run := newFixture()
		test.falsify(run)
		if exitCode, output := run.runAgentChecker(t); exitCode != 1 ||
			!strings.Contains(output, "BROKEN  "+test.promise) {
			t.Errorf("%s: exit code is %d, expected a violation of %q:\n%s", name, exitCode, test.promise, output)
		}
	}
}
