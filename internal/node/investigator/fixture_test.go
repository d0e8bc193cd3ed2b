package investigator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// fixture is 4 hospitals whose rounds are all sampled. Workstations 2h and 2h+1 belong to hospital h.
type fixture struct {
	*nodetest.Cluster
	t *testing.T
}

func newFixture(t *testing.T) *fixture { return newFixtureOfSize(t, 2) }

func newFixtureOfSize(t *testing.T, workstationCount int) *fixture {
	t.Parallel()
	return &fixture{t: t, Cluster: nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.InvestigationInterval = 1
	})}
}

// runInvestigatedRound returns the respondents of workstations, which then answer only when the test says so.
func (cluster *fixture) runInvestigatedRound(workstations ...*nodetest.Workstation) (owing []*nodetest.Respondent) {
	cluster.t.Helper()
	if result := cluster.RunRound(workstations...); !result.IsInvestigated {
		cluster.t.Fatalf("round %d is not investigated", result.Round)
	}
	return takeRespondents(workstations)
}

func takeRespondents(workstations []*nodetest.Workstation) (owing []*nodetest.Respondent) {
	for _, workstation := range workstations {
		owing = append(owing, workstation.Respondent)
		workstation.Respondent = nil
	}
	return owing
}

// runOnlyInvestigatedRound is runInvestigatedRound for all workstations, after which no round is sampled.
func (cluster *fixture) runOnlyInvestigatedRound() (owing []*nodetest.Respondent) {
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	settings := map[string]string{"investigation_interval": fmt.Sprint(membership.MaxInvestigationInterval)}
	cluster.ApproveChange(governance.Change{Kind: governance.SetSettings, Settings: settings})
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	return takeRespondents(cluster.Workstations)
}

func answerAll(respondents ...*nodetest.Respondent) {
	for _, respondent := range respondents {
		respondent.AnswerUntilReleased()
	}
}

// startRequest sends request without waiting for the response.
func startRequest(respondent *nodetest.Respondent, request protocol.Request) {
	session := respondent.Relay.Node.OpenSession(respondent.Owner.Key.GetPublicKey())
	session.HandleRequest(&request, func(*protocol.Response) {})
}

func (cluster *fixture) countEntries(entryType string) int {
	cluster.RunFor(20 * nodetest.Latency)
	return len(nodetest.ListEntries[auditlog.Header](cluster.Validators[0], entryType))
}

func (cluster *fixture) requireEntryCount(entryType string, expected int) {
	cluster.t.Helper()
	if actual := cluster.countEntries(entryType); actual != expected {
		cluster.t.Fatalf("the log has %d %s entries, expected %d", actual, entryType, expected)
	}
}

// requireVerdicts compares all verdicts, each as "round hospital reason".
func (cluster *fixture) requireVerdicts(expected ...string) {
	cluster.t.Helper()
	cluster.RunFor(20 * nodetest.Latency)
	var actual []string
	for _, entry := range nodetest.ListEntries[auditlog.Verdict](cluster.Validators[0], auditlog.TypeVerdict) {
		actual = append(actual, fmt.Sprint(entry.Round, " ", entry.Hospital, " ", entry.Reason))
	}
	if !slices.Equal(actual, expected) {
		cluster.t.Fatalf("verdicts are %q, expected %q", actual, expected)
	}
}

func (cluster *fixture) requireRefusedCheckIn(workstation *nodetest.Workstation, expectedReason string) {
	cluster.t.Helper()
	workstation.Prepare(workstation.Home)
	workstation.StartCheckIn(workstation.Home)
	cluster.WaitForResponses(workstation)
	if refusal := workstation.Response.Refusal; refusal == nil || !strings.Contains(refusal.Reason, expectedReason) {
		cluster.t.Fatalf("the check-in has refusal %v, expected %q", refusal, expectedReason)
	}
}

func (cluster *fixture) restartValidators(validators ...*nodetest.Validator) {
	for _, validator := range validators {
		validator.Stop()
		validator.Start()
	}
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().IsReady
	})
}
