package monitor

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// A validator on a slow link sends the shards and sums of round 2 while it still fetches the stripes of round 1.
func TestEgressAfterTheNextRosterCountsTowardTheNextRound(t *testing.T) {
	watcher := New([]Target{{}}, time.Now()).watchers[0]
	unserved := []protocol.RoundStatistics{{Round: 1}}
	served := []protocol.RoundStatistics{{Round: 1, ServedAt: time.Now()}, {Round: 2, ServedAt: time.Now()}}
	for _, status := range []*protocol.Status{
		{Round: 1, Phase: protocol.PhaseRecovery, EgressBytes: 12, Rounds: unserved},
		{Round: 2, Phase: protocol.PhaseCheckIn, EgressBytes: 20, Rounds: unserved},
		{Round: 2, Phase: protocol.PhaseSubmit, EgressBytes: 21, Rounds: unserved},
		{Round: 2, Phase: protocol.PhaseRecovery, EgressBytes: 33, Rounds: unserved},
		{Round: 3, Phase: protocol.PhaseCheckIn, EgressBytes: 41, Rounds: served},
	} {
		watcher.recordStatus(status)
	}
	for round, expected := range map[int]int64{1: 21, 2: 20} {
		if actual := watcher.meter.getUsage(round).EgressBytes; actual != expected {
			t.Errorf("round %d: EgressBytes is %d, expected %d", round, actual, expected)
		}
	}
}

func TestCloseEndsBeforeTheVerdicts(t *testing.T) {
	watcher := New([]Target{{}}, time.Now()).watchers[0]
	for _, servedAt := range []time.Time{{}, time.Now()} {
		watcher.recordStatus(&protocol.Status{
			Round: 2, Phase: protocol.PhaseCheckIn,
			Rounds: []protocol.RoundStatistics{{Round: 1, IsInvestigated: true, ServedAt: servedAt}},
		})
		if actual := watcher.isServing(1); actual == servedAt.IsZero() {
			t.Errorf("isServing is %t with ServedAt %v", actual, servedAt)
		}
	}
}
