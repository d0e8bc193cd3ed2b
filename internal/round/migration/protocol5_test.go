package migration_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/round"
)

func TestUpgradeFromProtocol5InEachPhaseOfAStudy(t *testing.T) {
	t.Parallel()
	caseCounts := map[string]int{}
	for _, chain := range *readFixture[[]chain](5, "blocks.cbor.gz") {
		state := chain.openFirstRound()
		for _, block := range chain.Blocks {
			_, next := state.ExecuteBlock(&block)
			if next != nil {
				state, _ = round.Open(next)
			}
			if state.Snapshot.Version == 5 && (next != nil || block.Height%5 == 0) {
				caseCounts[chain.checkUpgradeOfStudy(t, state)]++
			}
		}
	}
	for _, name := range []string{"halted", "before the roster", "before the close", "after the close"} {
		if caseCounts[name] == 0 {
			t.Errorf("no upgrade has interrupted a round that is %s: %v", name, caseCounts)
		}
	}
}

// checkUpgradeOfStudy upgrades a copy of state, and returns the case that its round was in.
func (chain *chain) checkUpgradeOfStudy(t *testing.T, state *round.State) (name string) {
	entries, next := chain.upgradeCopy(state)
	result := parseEntries[auditlog.RoundResult](entries, auditlog.TypeRoundResult)[0]
	current, _ := round.Open(next)
	if current.IsMigrating() || current.Domain.Round != state.Domain.Round+1 {
		t.Fatalf("round %d is followed by round %d of version %d", result.Round, current.Domain.Round, next.Version)
	}
	switch {
	case state.Snapshot.IsHalted:
		name = "halted"
	case round.HasEndedForChange(result.AbortReason):
		name = "before the roster"
	case result.Outcome == auditlog.OutcomeAborted:
		name = "before the close"
	default:
		name = "after the close"
	}
	before := state.StudyState
	after, isFound := next.GetStudy(state.Study.GetID())
	if !isFound {
		return name
	}
	if isReleased := name == "after the close"; (after.ReleaseCount > before.ReleaseCount) != isReleased ||
		!isReleased && after.SpentRho != before.SpentRho {
		t.Errorf("a round that is %s takes the releases from %d to %d, and rho from %v to %v",
			name, before.ReleaseCount, after.ReleaseCount, before.SpentRho, after.SpentRho)
	}
	if after.IsAfterFailure && !before.IsAfterFailure && state.Snapshot.Investigation == nil {
		t.Errorf("the upgrade in round %d makes an investigation due, expected none", result.Round)
	}
	return name
}
