package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/workstation"
)

// dashboardSampleCounts is by workstation. The first three are hospital 0's, so it has the most contributions and the
// fewest samples.
var dashboardSampleCounts = []uint32{1, 2, 3, 40, 50, 60, 70}

// dashboardCluster is a consortium of validator processes, with a browser that shows hospital 0's dashboard.
type dashboardCluster struct {
	*localcluster.Cluster
	t             *testing.T
	ctx           context.Context
	layout        localcluster.Layout
	clients       []*workstation.Client
	proposalCount int
	// addresses holds those of the dashboards of hospital 0's validator and standby.
	addresses []string
}

func startDashboardCluster(t *testing.T) *dashboardCluster {
	cluster := &dashboardCluster{t: t, ctx: browser.Start(t)}
	ports, err := localcluster.ReservePorts(2)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	cluster.Cluster, cluster.layout, _ = startStandbyCluster(t, func(consortium *localcluster.Consortium) {
		consortium.MaxSampleCount = slices.Max(dashboardSampleCounts)
		consortium.Hospitals[0].WorkstationCount = 3
		consortium.Hospitals[0].DashboardAddress = ports.Addresses[0]
		consortium.Hospitals[0].ConfigureStandby = func(settings *config.Config) {
			settings.DashboardAddress = ports.Addresses[1]
		}
		// A phase ends when the test has made all workstations act, however slow the browser is.
		consortium.Settings.CheckInTimeout = membership.Duration(10 * time.Minute)
		consortium.Settings.SubmitTimeout = membership.Duration(10 * time.Minute)
	})
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, cluster.layout.GetGenesisPath())))
	requireNoError(t, err)
	for index := range dashboardSampleCounts {
		key, err := workstation.LoadKey(cluster.layout.GetWorkstationDirectory(index))
		requireNoError(t, err)
		client, err := workstation.NewClient(workstation.Config{Genesis: genesis, Key: key})
		requireNoError(t, err)
		t.Cleanup(client.Close)
		cluster.clients = append(cluster.clients, client)
	}
	cluster.addresses = ports.Addresses
	cluster.openPage(cluster.addresses[0])
	return cluster
}

func (cluster *dashboardCluster) openPage(address string) {
	requireNoError(cluster.t, chromedp.Do(cluster.ctx, chromedp.Navigate("http://"+address)))
}

func (cluster *dashboardCluster) runCommand(hospitalIndex int, arguments ...string) {
	cluster.t.Helper()
	command := cli.NewRootCommand()
	command.SetOut(io.Discard)
	command.SetArgs(append(arguments, "--directory", cluster.layout.GetValidatorDirectory(hospitalIndex)))
	requireNoError(cluster.t, command.ExecuteContext(cluster.ctx))
}

// applyChange has hospitals 1 to 4 agree on a change, and requires that the page asks hospital 0 for its approval.
func (cluster *dashboardCluster) applyChange(change ...string) {
	cluster.t.Helper()
	cluster.runCommand(1, append([]string{"governance", "propose"}, change...)...)
	cluster.proposalCount++
	id := fmt.Sprint(cluster.proposalCount)
	cluster.waitForText("#proposals tbody td", id)
	for index := 2; index <= 4; index++ {
		cluster.runCommand(index, "governance", "approve", id)
	}
	for index := range 5 {
		cluster.runCommand(index, "governance", "show", id, "--wait")
	}
}

func (cluster *dashboardCluster) sendCheckIns(workstationIndexes ...int) (rounds []*workstation.Round) {
	cluster.t.Helper()
	failures := make(chan error)
	for _, index := range workstationIndexes {
		round, err := cluster.clients[index].WaitForRound(cluster.ctx, 0)
		requireNoError(cluster.t, err)
		rounds = append(rounds, round)
		go func() { failures <- round.CheckIn(cluster.ctx, dashboardSampleCounts[index]) }()
	}
	for range rounds {
		requireNoError(cluster.t, <-failures)
	}
	return rounds
}

// submitUpdates returns once each workstation has seen the round's result.
func (cluster *dashboardCluster) submitUpdates(rounds []*workstation.Round) {
	cluster.t.Helper()
	failures := make(chan error)
	for _, round := range rounds {
		unchanged, err := round.GetModel(cluster.ctx)
		requireNoError(cluster.t, err)
		go func() {
			_, err := round.Submit(cluster.ctx, unchanged)
			failures <- err
		}()
	}
	for range rounds {
		requireNoError(cluster.t, <-failures)
	}
	for _, client := range cluster.clients[2:] {
		_, err := client.WaitForResult(cluster.ctx, rounds[0].GetNumber())
		requireNoError(cluster.t, err)
	}
}

func (cluster *dashboardCluster) waitForText(selector, expected string) {
	cluster.t.Helper()
	browser.WaitForText(cluster.ctx, cluster.t, selector, expected)
}

// requireCreditOfStatement compares the figures and the bars of the page with an auditor's statement.
func (cluster *dashboardCluster) requireCreditOfStatement() {
	t := cluster.t
	genesis, err := audit.ParseGenesis([]byte(readFile(t, cluster.layout.GetGenesisPath())))
	requireNoError(t, err)
	directory := t.TempDir()
	_, err = audit.Sync(cluster.ctx, genesis, directory,
		audit.SyncOptions{KeyDirectory: cluster.layout.GetAuditorDirectory()})
	requireNoError(t, err)
	var rounds audit.RoundRange
	command := browser.Evaluate[string](cluster.ctx, t, `document.querySelector("#credit-period code").textContent`)
	_, err = fmt.Sscanf(command, "fedledger audit statement --rounds %d-%d", &rounds.FirstRound, &rounds.LastRound)
	requireNoError(t, err)
	statement, err := audit.ComputeRoundStatement(cluster.ctx, genesis, directory, rounds)
	requireNoError(t, err)
	cluster.waitForText("#own-samples", fmt.Sprint(statement.Credits[0].PublishedSamples, " samples in published"))
	maxSampleCount := statement.Credits[4].PublishedSamples
	for index, credit := range statement.Credits {
		row := fmt.Sprintf("#credits li:nth-child(%d)", index+1)
		actual := browser.Evaluate[string](cluster.ctx, t, fmt.Sprintf(`
			document.querySelector("%[1]s .count").textContent +
			" " + Math.round(parseFloat(document.querySelector("%[1]s .published").style.width))`, row))
		expected := fmt.Sprintf("%d %.0f",
			credit.PublishedSamples, 100*float64(credit.PublishedSamples)/float64(maxSampleCount))
		if actual != expected {
			t.Errorf("the figure and the bar's percentage of %s are %q, expected %q", credit.Hospital, actual, expected)
		}
	}
}

// submitGarbage hides large values in the two mask layers of round, which follow the update in its buffer.
func (cluster *dashboardCluster) submitGarbage(round *workstation.Round) {
	_, err := round.WaitForRoster(cluster.ctx)
	requireNoError(cluster.t, err)
	var encoded []int32
	update, err := round.MaskEncoded(func(buffer []int32) { encoded = buffer })
	requireNoError(cluster.t, err)
	defer update.Release()
	layers := encoded[len(encoded):cap(encoded)]
	for index := range layers {
		layers[index] = 1 << 28
		encoded[index%len(encoded)] += 1 << 28
	}
	_, err = update.Submit(cluster.ctx)
	requireNoError(cluster.t, err)
}

func (cluster *dashboardCluster) requireVerdictShown() {
	guiltyName := localcluster.GetHospitalName(4)
	cluster.applyChange("settings", "mask_layer_count=2", "investigation_interval=1")
	rounds := cluster.sendCheckIns(1, 2, 3, 4, 5, 6)
	cluster.submitGarbage(rounds[5])
	cluster.submitUpdates(rounds[:5])
	cluster.waitForText("#findings li:only-child", fmt.Sprintf("GuiltyRound %d%s", rounds[0].GetNumber(), guiltyName))
	cluster.applyChange("resume-hospital", guiltyName)
}

// requirePageOfStandby requires that a light gateway states nothing that only a validator knows.
func (cluster *dashboardCluster) requirePageOfStandby() {
	cluster.openPage(cluster.addresses[1])
	cluster.waitForText("#rounds", "published")
	cluster.waitForText("#own-credit", "possible credits")
	cluster.waitForText("#own-samples", "16 samples in published rounds")
	text := browser.Evaluate[string](cluster.ctx, cluster.t, "document.body.innerText")
	for _, unknown := range []string{
		"Credit per hospital", "verdict", "leader", "steal", "No standby", "sent shares", "No whole round",
	} {
		if strings.Contains(text, unknown) {
			cluster.t.Errorf("the standby's page shows %q", unknown)
		}
	}
	cluster.openPage(cluster.addresses[0])
}

func (cluster *dashboardCluster) requireStandbyStatesShown() {
	cluster.waitForText("#standby", "readyIt has served no workstation")
	cluster.GetProcess(0).Kill()
	rounds := cluster.sendCheckIns(1, 2, 3, 4, 5, 6)
	cluster.submitUpdates(rounds)
	requireNoError(cluster.t, cluster.StartValidator(0))
	cluster.waitForText("#problem", "Standby serving")
	cluster.waitForText("#standby", fmt.Sprint("2 of this hospital's workstations in round ", rounds[0].GetNumber()))
	cluster.requirePageOfStandby()
	cluster.GetProcess(localcluster.GetStandbyIndex(0)).Kill()
	cluster.waitForText("#problem", "Standby down")
}

func TestDashboardOfARemovedGatewaySaysSo(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	cluster.submitUpdates(cluster.sendCheckIns(0, 1, 2, 3, 4, 5, 6))
	cluster.openPage(cluster.addresses[1])
	cluster.waitForText("#own-samples", "6 samples")
	for index := 1; index <= 4; index++ {
		arguments := []string{"governance", "approve", "1"}
		if index == 1 {
			arguments = []string{"governance", "propose", "remove-hospital", localcluster.GetHospitalName(0)}
		}
		cluster.runCommand(index, arguments...)
	}
	cluster.waitForText("#readiness", "Not a member")
	standbyIndex := localcluster.GetStandbyIndex(0)
	cluster.GetProcess(standbyIndex).Kill()
	cluster.waitForText("#readiness", "No answer")
	requireNoError(t, cluster.StartValidator(standbyIndex))
	cluster.waitForText("#readiness", "Not a member")
}

func TestDashboardShowsEachStateOfARunningLedger(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	cluster.waitForText("#credit-period", "No ended round yet")
	rounds := cluster.sendCheckIns(0, 1, 2)
	cluster.waitForText("#own-workstations", "checked in")
	rounds = append(rounds, cluster.sendCheckIns(3, 4, 5, 6)...)
	cluster.waitForText("#phases .active", "0 of 7 credited")
	cluster.submitUpdates(rounds)
	cluster.waitForText("#last-result", "Round 1 published")
	cluster.requireCreditOfStatement()

	cluster.applyChange("pause")
	cluster.waitForText("#problem", "Paused")
	cluster.waitForText("#own-workstations", "paused")
	cluster.runCommand(0, "hospital", "revoke", localcluster.GetWorkstationName(0), "--wait")
	cluster.applyChange("resume")
	cluster.submitUpdates(cluster.sendCheckIns(1, 2, 3, 4, 5, 6))
	cluster.waitForText("#last-result", "published: 6 credited")
	cluster.waitForText("#own-credit", "5 of 5 possible")
	cluster.requireCreditOfStatement()
	cluster.requireStandbyStatesShown()
	cluster.requireVerdictShown()

	cluster.applyChange("suspend-hospital", localcluster.GetHospitalName(0))
	cluster.waitForText("#own-workstations", "suspended")
	cluster.applyChange("settings", "submit_timeout=1s", "grace_period=1s")
	cluster.sendCheckIns(3, 4, 5, 6)
	cluster.waitForText("#last-result", "aborted: 0 credited, 4 dropped out")
	cluster.waitForText("#missing", "suspended")

	cluster.GetProcess(0).Kill()
	cluster.waitForText("#readiness", "No answer")
	requireNoError(t, cluster.StartValidator(0))
	cluster.waitForText("#problem", "Suspended")
	cluster.requireCreditOfStatement()
	cluster.GetProcess(3).Kill()
	cluster.waitForText("#problem", "Quorum at risk: one more failure stalls the ledger")
	cluster.GetProcess(4).Kill()
	cluster.waitForText("#readiness", "Ledger stalled")
}
