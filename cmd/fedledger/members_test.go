package main

import (
	"fmt"
	"regexp"
	"testing"
)

// TestMemberGuide takes the commands from docs/members.md.
func TestMemberGuide(t *testing.T) {
	stepNames := []string{"init", "install", "start", "enroll", "export"}
	page := readFile(t, "../../docs/members.md")
	blocks := regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(page, -1)
	if len(blocks) != len(stepNames) {
		t.Fatalf("the page has %d Bash blocks, expected %q", len(blocks), stepNames)
	}
	var functions []string
	for index, block := range blocks {
		functions = append(functions, fmt.Sprintf("run_%s_step() {\n%s}\n", stepNames[index], block[1]))
	}
	runStorageScript(t, "member_guide.sh", functions...)
}
