package statistics_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// clockHost implements only Now.
type clockHost struct {
	host.Host
	now time.Time
}

func (clock *clockHost) Now() time.Time { return clock.now }

func openFirstRound(t *testing.T, hospitalCount int) *round.State {
	snapshot, _ := round.NewGenesisSnapshot(nodetest.NewCluster(t, hospitalCount, 1).Genesis)
	state, _ := round.Open(snapshot)
	return state
}

// In the committee of the snapshot, the index of the earlier leader is another hospital's, or out of range.
func TestSnapshotDiscardsWaitForLeaderOfEarlierCommittee(t *testing.T) {
	for _, leaderIndex := range []int{3, 4} {
		t.Run(fmt.Sprint("leader ", leaderIndex), func(t *testing.T) {
			earlier, later := openFirstRound(t, 5), openFirstRound(t, 4)
			clock := &clockHost{now: time.Unix(1, 0)}
			table := peers.NewTable(clock, earlier.Committee.Keys[0], 1)
			for _, key := range earlier.Committee.Keys {
				table.Record(key, peers.Status{})
			}
			status := ledger.Status{Leader: leaderIndex, PendingCount: 1}
			recorder := statistics.NewRecorder(statistics.Config{
				History: statistics.LoadHistory(nil),
				Host:    clock, Peers: table, GetLedgerStatus: func() ledger.Status { return status },
			})
			recorder.OpenRound(earlier)
			recorder.RecordTimer(protocol.PhaseCheckIn, time.Time{}, nil)
			clock.now = clock.now.Add(time.Second)
			recorder.OpenRound(later)
			status = ledger.Status{}
			recorder.RecordBlock()
			if actual := recorder.GetCurrentRound().Waits; len(actual) > 0 {
				t.Errorf("the waits are %v, expected none", actual)
			}
		})
	}
}
