package agent

import (
	"io"
	"net/http"
	"strings"
)

// waitForDashboard returns the body of path at validator 0 once it contains expected.
func (cluster *testCluster) waitForDashboard(path, expected string) (body string) {
	cluster.t.Helper()
	client := http.Client{Transport: &http.Transport{DialContext: dialMemoryOrTCP, DisableKeepAlives: true}}
	waitUntil(cluster.t, path+" contains "+expected, func() bool {
		response, err := client.Get("http://" + cluster.dashboardAddress + path)
		requireNoError(cluster.t, err)
		defer func() { _ = response.Body.Close() }()
		content, err := io.ReadAll(response.Body)
		requireNoError(cluster.t, err)
		body = string(content)
		return strings.Contains(body, expected)
	})
	return body
}

// requireTrainerFailureReported checks that validator 0 has the outcome of workstation 0, without trainerMessage.
func (cluster *testCluster) requireTrainerFailureReported(trainerMessage string) {
	cluster.t.Helper()
	cluster.waitForDashboard("/metrics",
		`fedledger_own_workstation_lost_rounds{reason="trainer_failed",state="dropout",workstation="workstation-0"} 1`)
	if state := cluster.waitForDashboard("/api/state", "trainer_failed"); strings.Contains(state, trainerMessage) {
		cluster.t.Errorf("the dashboard has the trainer's message %q", trainerMessage)
	}
}
