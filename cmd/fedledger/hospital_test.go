package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// isolationCommand gives a script its own network and mounts, so its namespaces end with its processes.
const isolationCommand = "unshare --map-root-user --net --mount "

// TestHospitalGuideBehindFirewalls takes the commands and the firewall rules from docs/hospital.md.
func TestHospitalGuideBehindFirewalls(t *testing.T) {
	t.Parallel()
	probe := exec.CommandContext(t.Context(), "sh", "-c", isolationCommand+"ip link add type veth")
	output, err := probe.CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("network namespaces or iproute2 are unavailable: %v: %s", err, output)
	}
	page := readFile(t, "../../docs/hospital.md")
	stepNames := []string{"init", "sign", "install", "start", "invite", "join"}
	blocks := regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(page, -1)
	if len(blocks) != len(stepNames) {
		t.Fatalf("the page has %d Bash blocks, expected %q", len(blocks), stepNames)
	}
	var script strings.Builder
	for index, block := range blocks {
		fmt.Fprintf(&script, "run_%s_step() {\n%s}\n", stepNames[index], block[1])
	}
	script.WriteString("add_documented_rules() {\n")
	for _, rule := range regexp.MustCompile(`(?m)^\| (O.+?) \| (O.+?) \| (\d+) \|`).FindAllStringSubmatch(page, -1) {
		fmt.Fprintf(&script, "allow_traffic \"$1\" %q %q %s\n", rule[1], rule[2], rule[3])
	}
	functions, _, _ := strings.Cut(readFile(t, "testdata", "functions.sh"), "\nvoters=")
	script.WriteString("}\n" + functions + "\n" + readFile(t, "testdata", "network.sh") +
		readFile(t, "testdata", "hospital_guide.sh"))
	path := filepath.Join(t.TempDir(), "script.sh")
	requireNoError(t, os.WriteFile(path, []byte(script.String()), 0o600))
	directory := runScript(t, isolationCommand+"bash -euxo pipefail '"+path+"'")

	statement := readFile(t, directory, "statement.csv")
	for _, hospital := range []string{"north", "south", "east", "west"} {
		if !regexp.MustCompile(`(?m)^` + hospital + `,[1-9]`).MatchString(statement) {
			t.Errorf("the statement credits nothing to %s:\n%s", hospital, statement)
		}
	}
}
