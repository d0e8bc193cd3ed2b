package main

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

// listWalkthroughBlocks returns the Bash blocks of docs/operations.md and docs/recovery.md, which continues it.
func listWalkthroughBlocks(t *testing.T) (blocks []string) {
	pages := readFile(t, "../../docs/operations.md") + readFile(t, "../../docs/recovery.md")
	for _, match := range regexp.MustCompile("(?s)\n```bash\n(.*?\n)```\n").FindAllStringSubmatch(pages, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// logEntry holds the fields of all entry types that the tests read.
type logEntry struct {
	auditlog.Header
	Workstation, Hospital, Outcome string
	Revoked                        bool
}

// readLog returns the entries that a script's last 'audit sync' copied.
func readLog(t *testing.T, directory string) (entries []logEntry) {
	for line := range strings.Lines(readFile(t, directory, "log", "entries.jsonl")) {
		var entry logEntry
		requireNoError(t, json.Unmarshal([]byte(line), &entry))
		entries = append(entries, entry)
	}
	return entries
}

func TestOperationsWalkthrough(t *testing.T) {
	t.Parallel()
	directory := runScript(t, strings.Join(listWalkthroughBlocks(t), ""))

	epoch, revoked, lastCreditEpochs := 1, []string{}, map[string]int{}
	for _, entry := range readLog(t, directory) {
		switch {
		case entry.Type == auditlog.TypeEpoch:
			epoch++
		case entry.Type == auditlog.TypeWorkstation && entry.Revoked:
			revoked = append(revoked, entry.Workstation)
		case entry.Type == auditlog.TypeContribution && slices.Contains(revoked, entry.Workstation):
			t.Errorf("revoked workstation %s is credited in round %d", entry.Workstation, entry.Round)
		case entry.Type == auditlog.TypeContribution:
			lastCreditEpochs[entry.Workstation] = epoch
		}
	}
	if expected := []string{"north-mri", "west-ct"}; epoch != 4 || !slices.Equal(revoked, expected) {
		t.Errorf("the log ends in epoch %d and revokes %v, expected epoch 4 and %v", epoch, revoked, expected)
	}
	for workstation, minEpoch := range map[string]int{
		"north-mri": 1, "west-ct": 1, "north-ct": 4, "south-ct": 4, "east-ct": 4, "central-ct": 4,
	} {
		if lastCreditEpochs[workstation] < minEpoch {
			t.Errorf("%s was last credited in epoch %d, expected at least %d",
				workstation, lastCreditEpochs[workstation], minEpoch)
		}
	}
	statement := readFile(t, directory, "statement.csv")
	for _, hospital := range []string{"north", "south", "east", "west", "central"} {
		if !regexp.MustCompile(`(?m)^` + hospital + `,[1-9]`).MatchString(statement) {
			t.Errorf("the statement credits nothing to %s:\n%s", hospital, statement)
		}
	}
}

// getFoundingScript returns the walkthrough up to the start of the validators.
func getFoundingScript(t *testing.T) string {
	blocks := listWalkthroughBlocks(t)
	foundingBlockCount := 1 + slices.IndexFunc(blocks, func(block string) bool {
		return strings.Contains(block, "genesis combine")
	})
	return strings.Join(blocks[:foundingBlockCount], "")
}

func TestGovernanceScripts(t *testing.T) {
	t.Parallel()
	names := []string{
		"claims_and_approvals", "idle_consortium", "invitation", "model_and_pause", "model_export", "moved_founders",
		"rewritten_log", "descriptor_limit", "revoked_key", "damaged_service_files", "doctor_without_quorum",
		"privacy_policy", "privacy_refusal", "privacy_takeover", "privacy_budget", "two_studies", "studies",
		"upgrade_halt", "rejected_lead_change", "aborting_rounds",
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			founding := getFoundingScript(t)
			if name == "privacy_refusal" {
				founding = strings.Replace(founding, "privacy=exact", "privacy=cohort --set norm_limit=4", 1)
			}
			runScript(t, founding+readFile(t, "testdata", "functions.sh")+readFile(t, "testdata", name+".sh"))
		})
	}
}
