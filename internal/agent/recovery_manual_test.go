package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each study has its own receipts and conflict file, and a conflict in one study stops the whole agent.
func TestRecoveryStepsCoverTheDirectoriesOfStudies(t *testing.T) {
	manual, err := os.ReadFile("../../docs/recovery.md")
	requireNoError(t, err)
	_, section, _ := strings.Cut(string(manual), "\n## Two certified histories\n")
	section, _, _ = strings.Cut(section, "\n## ")
	steps := regexp.MustCompile(`(?m)^\d+\. .*(\n +.*)*`).FindAllString(section, -1)
	checkSteps := func(study string) error {
		recordPath := Directory(".").GetStudyDirectory(study).getRecordPath(1)
		rootName, _, _ := strings.Cut(filepath.ToSlash(recordPath), "/")
		stepCount := 0
		for _, step := range steps {
			if !strings.Contains(step, "rounds/") {
				continue
			}
			stepCount++
			if !strings.Contains(step, rootName+"/") {
				return fmt.Errorf("step %q omits %s/, which holds %s", step, rootName, recordPath)
			}
		}
		if stepCount == 0 {
			t.Fatalf("none of the %d steps names rounds/, expected those for workstations", len(steps))
		}
		return nil
	}
	requireNoError(t, checkSteps(""))
	requireNoError(t, checkSteps("lung"))
}
