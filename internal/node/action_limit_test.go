package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestOverviewReportsTheActionLimit(t *testing.T) {
	for _, hospital := range []int{1, 4} {
		cluster := nodetest.NewClusterWithMembers(t, 4, 1, 1, nodetest.ParameterCount,
			func(settings *membership.Settings) { settings.CheckInTimeout = membership.Duration(10 * time.Minute) })
		cluster.CheckIn(cluster.Workstations[0])
		getOverview := func() *governance.Overview {
			request := protocol.Request{Operation: protocol.GetGovernance}
			return cluster.Validators[1].Call(cluster.Validators[hospital].Key, request).Overview
		}
		enrolled := getOverview().Workstations[0]
		action := governance.Action{Enroll: []governance.Enrollment{
			{Name: enrolled.Name, Key: enrolled.Key, MaxSampleCount: enrolled.MaxSampleCount},
		}}
		for getOverview().ActionCount < governance.MaxActionsPerRound {
			if getOverview().IsActionLimitReached {
				t.Fatalf("hospital %d: IsActionLimitReached is true below the limit", hospital)
			}
			if hospital == 1 {
				cluster.Validators[1].SubmitAction(&action)
			} else if response := submitMemberAction(cluster, action); response.Refusal != nil {
				t.Fatal(response.Refusal)
			}
		}
		if !getOverview().IsActionLimitReached {
			t.Errorf("hospital %d: IsActionLimitReached is false at the limit", hospital)
		}
	}
}
