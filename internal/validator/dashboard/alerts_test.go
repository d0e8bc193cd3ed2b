package dashboard

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

const rulesDirectory = "../../../deploy/prometheus/"

func TestAlertRules(t *testing.T) {
	rules, err := os.ReadFile(rulesDirectory + "alerts.yml")
	requireSuccess(t, err)
	names := regexp.MustCompile(`Fedledger\w+`).FindAll(rules, -1)
	if len(names) == 0 {
		t.Fatal("alerts.yml names no alert")
	}
	for _, path := range []string{rulesDirectory + "alerts_test.yml", "../../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		for _, name := range names {
			if !bytes.Contains(content, name) {
				t.Errorf("%s lacks %s", path, name)
			}
		}
	}
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip("evaluating the rules needs promtool on the PATH")
	}
	command := exec.CommandContext(t.Context(), "promtool", "test", "rules", rulesDirectory+"alerts_test.yml")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
