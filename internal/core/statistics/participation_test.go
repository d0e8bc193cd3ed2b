package statistics_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func waitForParticipation(cluster *nodetest.Cluster, round int) statistics.Participation {
	validator := cluster.Validators[0]
	cluster.WaitUntil("the round ends", func() bool { return len(validator.Node.Inspect().EndedRounds) >= round })
	return validator.Node.Inspect().EndedRounds[round-1]
}

func TestInspectionDistinguishesDropoutFromAbsence(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 3)
	cluster.CheckIn(cluster.Workstations[1:]...)
	cluster.Mask(cluster.Workstations[2:]...)
	cluster.Upload(cluster.Workstations[2:]...)
	actual := waitForParticipation(cluster, 1)
	expected := []statistics.WorkstationState{
		statistics.StateAbsent, statistics.StateOnRoster, statistics.StateCredited,
	}
	if actual.IsIdle || !slices.Equal(actual.States[:3], expected) {
		t.Errorf("round 1 is %+v, expected states that start with %v", actual, expected)
	}
}

func TestCheckInWithoutRosterIsNoDropout(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Workstations[0].Prepare(cluster.Validators[0])
	cluster.Workstations[0].StartCheckIn(cluster.Validators[0])
	actual := waitForParticipation(cluster, 1)
	expected := []statistics.WorkstationState{statistics.StateCheckedIn, statistics.StateAbsent}
	if actual.IsIdle || !slices.Equal(actual.States[:2], expected) {
		t.Errorf("round 1 is %+v, expected states that start with %v", actual, expected)
	}
}

func TestInspectionShowsIdleRoundAndSuspension(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 7, 2)
	name := cluster.Validators[0].Node.GetStatus().Hospital
	cluster.ApproveChange(governance.Change{Kind: governance.SuspendHospital, Name: name})
	if ended := waitForParticipation(cluster, 1); !ended.IsIdle {
		t.Errorf("round 1 is %+v, expected an idle round", ended)
	}
	actual := cluster.Validators[0].Node.Inspect().CurrentRound.States[1:3]
	expected := []statistics.WorkstationState{statistics.StateSuspended, statistics.StateAbsent}
	if !slices.Equal(actual, expected) {
		t.Errorf("states are %v, expected %v", actual, expected)
	}
}

func TestValidatorKeepsOnlyLatestValidReportOfOwnWorkstation(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	latest := protocol.FailureReport{Round: 2, Outcome: "late", Reason: "second"}
	for _, test := range []struct {
		workstation int
		report      protocol.FailureReport
		refusal     string
	}{
		{0, latest, ""},
		{0, protocol.FailureReport{Round: 1, Outcome: "late"}, ""},
		{1, latest, "only the validator of"},
		{0, protocol.FailureReport{Round: 3, Outcome: "late"}, "round is 3"},
		{0, protocol.FailureReport{Round: 2, Outcome: "other"}, `outcome is "other"`},
		{0, protocol.FailureReport{Round: 2, Outcome: "late", Reason: strings.Repeat("x", 401)}, "401 bytes"},
	} {
		request := protocol.Request{Operation: protocol.ReportFailure, FailureReport: test.report}
		actual := cluster.Validators[0].Call(cluster.Workstations[test.workstation].Key, request).Refusal
		if (actual == nil) != (test.refusal == "") || actual != nil && !strings.Contains(actual.Reason, test.refusal) {
			t.Errorf("%+v: the refusal is %v", test, actual)
		}
	}
	actual := cluster.Validators[0].Node.Inspect().FailureReports
	if expected := map[uint32]protocol.FailureReport{0: latest}; !maps.Equal(actual, expected) {
		t.Errorf("reports are %v, expected %v", actual, expected)
	}
}
