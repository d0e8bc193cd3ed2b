package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// runAfterFounding runs script after the founding steps of docs/operations.md.
func runAfterFounding(t *testing.T, script string) {
	t.Helper()
	blocks := listWalkthroughBlocks(t)
	lastIndex := slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "genesis combine") })
	runScript(t, strings.Join(blocks[:lastIndex+1], "")+readFile(t, "testdata", "functions.sh")+script)
}

func TestDocumentedRestoreWithTheRecoveryKey(t *testing.T) {
	t.Parallel()
	page := strings.ReplaceAll(readFile(t, "../../docs/hospital.md"), "/mnt/secrets/", "secrets/")
	_, section, _ := strings.Cut(page, "\n## Encrypt keys and backups\n")
	block := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(section)[1]
	block = strings.ReplaceAll(block, "--recipient RECIPIENT", `--recipient "$(grep -o 'age1.*' recovery.key)"`)
	runAfterFounding(t, "run_documented_steps() {\n"+block+"}\n"+readFile(t, "testdata", "recovery_key.sh"))
}

func TestVerifyAcceptsSeveralBackups(t *testing.T) {
	t.Parallel()
	runAfterFounding(t, readFile(t, "testdata", "several_backups.sh"))
}

func TestMemberRestoredWithoutItsRoleIsToldToRunAGateway(t *testing.T) {
	t.Parallel()
	runAfterFounding(t, readFile(t, "testdata", "unknown_role.sh"))
}
