package light_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
)

func TestInspectionHasARollbackToTheCurrentModel(t *testing.T) {
	fixture := newFixture(t).startMember()
	validator := fixture.Validators[0].Node
	current := validator.Inspect().Models[0]
	for index, change := range []governance.Change{
		{Kind: governance.PauseTraining},
		governance.NewRollbackChange(current.GetReference(), &fixture.Genesis.Membership.Manifest, current.Optimizer),
		{Kind: governance.ResumeTraining},
	} {
		fixture.ApproveChange(change)
		fixture.waitForEndedRounds(index + 1)
	}
	for name, inspect := range map[string]func() *core.Inspection{
		"validator": validator.Inspect, "member": fixture.member.Core.Inspect,
	} {
		inspect()
		fixture.RunFor(5 * time.Second)
		var rounds []uint64
		for _, retained := range inspect().Models {
			if retained.IsReplaced {
				rounds = append(rounds, retained.EndRound)
			}
		}
		if !slices.Equal(rounds, []uint64{2}) {
			t.Errorf("the %s has replacements in rounds %v, expected only round 2", name, rounds)
		}
	}
}
