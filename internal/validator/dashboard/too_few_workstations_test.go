package dashboard

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestNoticesNameTooFewWorkstationsAndDenyNoCheckIn(t *testing.T) {
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 1, nodetest.ParameterCount, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(10 * time.Minute)
	})
	validator := cluster.Validators[0]
	member := cluster.Validators[4]
	member.Start()
	for _, other := range cluster.Validators[1:4] {
		name := cluster.Genesis.Membership.Workstations[other.Index].Name
		other.SubmitAction(&governance.Action{Revoke: []string{name}})
	}
	requireNotice := func(process *nodetest.Validator, label string, isExpected bool) {
		t.Helper()
		cluster.RunFor(30 * time.Second)
		notices := listNotices(&observation{Inspection: process.Core.Inspect()})
		if slices.ContainsFunc(notices, func(actual notice) bool { return actual.Label == label }) != isExpected {
			t.Errorf("process %d has the notices %v, expected %q: %t", process.Index, notices, label, isExpected)
		}
	}
	requireNotice(validator, "Too few workstations", true)
	requireNotice(member, "No check-ins", true)
	cluster.CheckIn(cluster.Workstations[0])
	requireNotice(member, "No check-ins", false)
	cluster.CheckIn(cluster.Workstations[4])
	requireNotice(member, "No check-ins", false)
	if rounds := member.Core.GetStatus().Rounds; rounds[len(rounds)-1].RosterCount != 1 {
		t.Errorf("the member counts %d check-ins, expected 1", rounds[len(rounds)-1].RosterCount)
	}
}
