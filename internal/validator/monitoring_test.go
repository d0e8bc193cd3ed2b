package validator_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

var metricNamePattern = regexp.MustCompile(`fedledger_[a-z_]+`)

// startConsortiumAfterRound returns once validator 0 has executed the end of round 1.
func startConsortiumAfterRound(t *testing.T) (consortium *testConsortium, metrics string) {
	standbyPorts, err := localcluster.ReservePorts(1)
	requireSuccess(t, err)
	t.Cleanup(standbyPorts.Release)
	// Some series exist only with a standby gateway, which need not run, or with a declared metric.
	consortium = foundTestConsortium(t, func(index int, hospital *localcluster.Hospital) {
		if index == 0 {
			hospital.StandbyAddress = standbyPorts.Addresses[0]
		}
	}, func(settings *membership.Settings) {
		settings.Metrics = "accuracy:0:1"
		settings.NormLimit = 64 // The adaptive limit of a model of zeros would repeat round 1.
	})
	consortium.startValidators(t)
	consortium.runRound(t)
	for deadline := time.Now().Add(testTimeout); !strings.Contains(metrics,
		"\nfedledger_round 2\n"); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("validator 0 did not reach round 2:\n%s", metrics)
		}
		metrics = consortium.waitForStatusCode(t, 0, "/metrics", http.StatusOK)
	}
	return consortium, metrics
}

func TestMetricsDescribeRoundAndCoverAlertRulesAndManual(t *testing.T) {
	t.Parallel()
	_, metrics := startConsortiumAfterRound(t)
	for _, line := range []string{
		"fedledger_quorum_validators 3", "fedledger_committee_validators 4",
		`fedledger_peer_connected{hospital="hospital-0"} 1`,
		`fedledger_round_phase{phase="check_in"} 1`, `fedledger_round_workstations{state="eligible"} 8`,
		"fedledger_round_schedule_seconds 248", "fedledger_standby_up 0",
		`fedledger_own_recent_outcomes{state="credited"} 2`,
		"fedledger_last_round_published 1", "fedledger_last_round_credited_workstations 8",
		"fedledger_last_round_dropouts 0",
	} {
		if !strings.Contains(metrics, "\n"+line+"\n") {
			t.Errorf("the metrics lack %q", line)
		}
	}
	manual := readFile(t, "../../docs/monitoring.md")
	for path, content := range map[string]string{
		"alerts.yml": readFile(t, "../../deploy/prometheus/alerts.yml"), "monitoring.md": manual,
	} {
		names := metricNamePattern.FindAllString(content, -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			// dashboard.TestStudyMetricsCoverAlertRulesAndManual has the studies that these series need.
			// cli.TestWorkstationMetricsCoverAlertRulesAndManual has the workstation.
			isElsewhere := strings.HasPrefix(name, "fedledger_study_") ||
				strings.HasPrefix(name, "fedledger_workstation_")
			if !isElsewhere && !strings.Contains(metrics, "\n# TYPE "+name+" ") {
				t.Errorf("%s names %s, which the validator does not export", path, name)
			}
		}
	}
	for _, name := range metricNamePattern.FindAllString(metrics, -1) {
		if !strings.Contains(manual, "`"+name+"`") {
			t.Errorf("monitoring.md lacks %s", name)
		}
	}
}

func TestReceiptLookupReturnsVerifiableReceipt(t *testing.T) {
	t.Parallel()
	consortium, _ := startConsortiumAfterRound(t)
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, consortium.GetGenesisPath())))
	requireSuccess(t, err)
	var receipt workstation.Receipt
	requireSuccess(t, json.Unmarshal([]byte(consortium.waitForStatusCode(t, 0,
		"/api/receipt?round=1&workstation=workstation-5", http.StatusOK)), &receipt))
	requireSuccess(t, workstation.VerifyReceipt(genesis, &receipt))
	if receipt.Round != 1 || receipt.Workstation != "workstation-5" || receipt.Hospital != "hospital-2" ||
		receipt.SampleCount != 10 {
		t.Errorf("receipt = %+v", receipt)
	}
}
