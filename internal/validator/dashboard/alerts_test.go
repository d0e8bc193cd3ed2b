package dashboard

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

const rulesDirectory = "../../../deploy/prometheus/"

func TestMetricsCountConsecutiveRounds(t *testing.T) {
	ledger := newTestLedger(t, 7)
	ledger.endRound(auditlog.OutcomeAborted)
	ledger.endRoundsWithNorms(0)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4)
	ledger.endRound(auditlog.OutcomeAborted)
	ledger.endPausedRounds()
	ledger.members.IsPaused = false
	ledger.endRound(auditlog.OutcomeFailed, 0)
	ledger.endedRounds[len(ledger.endedRounds)-1].StandbyCreditCounts = map[string]int{"hospital-0": 1}
	ledger.requireMetrics(t, "fedledger_consecutive_unpublished_rounds 2",
		"fedledger_consecutive_low_participation_rounds 3", "fedledger_consecutive_standby_rounds 1")
}

func TestMetricsShowAPrivacyObstacle(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.requireMetrics(t, "fedledger_own_privacy_obstacle 0")
	ledger.status.PrivacyObstacle = "the privacy policy is undecided"
	ledger.requireMetrics(t, "fedledger_own_privacy_obstacle 1")
}

func TestStartTimeIsNotDerivedFromTheBootTime(t *testing.T) {
	expected := float64(processStartTime.UnixMilli()) / 1000
	newTestLedger(t, 4).requireMetrics(t, fmt.Sprint("process_start_time_seconds ", expected))
}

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
