package main

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// procedureScripts maps each script in testdata/procedures to the page whose steps it takes.
var procedureScripts = map[string]string{
	"stalled_round": "troubleshooting", "lost_model": "troubleshooting", "lost_optimizer_state": "troubleshooting",
	"full_disk": "troubleshooting", "guilty_hospital": "troubleshooting",
	"two_histories": "recovery", "lost_validator_data": "recovery", "ordered_halt": "upgrading",
}

// commandsOfOtherScripts lists the commands of docs/recovery.md that need a ledger without any data, and so without
// studies, or that it only mentions.
var commandsOfOtherScripts = map[string]string{
	"validator allow-first-start": "total_loss.sh", "hospital init": "privacy_refusal.sh",
	"validator confirm-loss": "lost_changes.sh",
}

// procedureTimeout only ends a script that is stuck. Each needs dozens of rounds.
const procedureTimeout = 3 * scriptTimeout

func readProcedure(t *testing.T, name string) string {
	return readFile(t, "testdata", "procedures", name+".sh")
}

func TestProceduresOnALedgerWithStudies(t *testing.T) {
	t.Parallel()
	// Each check-in would wait for north-mri, which has no agent.
	const setup = "fedledger hospital revoke north-mri --directory north\ncreate_studies north south east west\n"
	for name := range procedureScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScriptWithTimeout(t, getFoundingScript(t)+readFile(t, "testdata", "functions.sh")+
				readProcedure(t, "functions")+setup+readProcedure(t, name)+"check_studies\n", procedureTimeout)
		})
	}
}

func TestRecoveryWalkthroughOnALedgerWithStudies(t *testing.T) {
	t.Parallel()
	blocks := listWalkthroughBlocks(t)
	first := slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "validator restore") })
	last := len(blocks) - 1 // It stops all processes.
	functions, _, _ := strings.Cut(readFile(t, "testdata", "functions.sh"), "\nvoters=")
	runScriptWithTimeout(t, strings.Join(blocks[:first], "")+functions+"\n"+readProcedure(t, "functions")+
		readProcedure(t, "walkthrough_studies")+strings.Join(blocks[first:last], "")+"check_studies\n"+blocks[last],
		procedureTimeout)
}

// listCommands returns the first submatches of pattern in text that are commands with an argument.
func listCommands(pattern, text string) (commands []string) {
	isCommand := regexp.MustCompile(`^(audit|doctor|genesis|governance|hospital|model|query|study|validator) `)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		if command := strings.TrimPrefix(match[1], "fedledger "); isCommand.MatchString(command) {
			commands = append(commands, command)
		}
	}
	return commands
}

func TestScriptsAndPagesHaveTheSameCommands(t *testing.T) {
	stepsByPage := map[string][]string{}
	for name, page := range procedureScripts {
		stepsByPage[page] = append(stepsByPage[page], listCommands(`_step '([^']+)'`, readProcedure(t, name))...)
	}
	for _, page := range slices.Sorted(maps.Keys(stepsByPage)) {
		path := filepath.Join("../../docs", page+".md")
		text := regexp.MustCompile("(?s)```.*?```").ReplaceAllString(readFile(t, path), "")
		documented := listCommands("`([^`]+)`", text)
		for _, command := range documented {
			script, isElsewhere := commandsOfOtherScripts[command]
			if isElsewhere && strings.Contains(readFile(t, "testdata", script), command) {
				continue
			}
			if !slices.Contains(stepsByPage[page], command) {
				t.Errorf("%s has the command %q, which no script in testdata/procedures runs as a step", path, command)
			}
		}
		for _, step := range stepsByPage[page] {
			if !slices.Contains(documented, step) {
				t.Errorf("a script in testdata/procedures has the step %q, which %s lacks", step, path)
			}
		}
	}
}
