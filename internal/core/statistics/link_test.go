package statistics_test

import (
	"testing"

	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestApprovedLinkRateIsNeverAtRisk(t *testing.T) {
	t.Parallel()
	const bytesPerMbit = 1e6 / 8
	genesis := nodetest.NewClusterWithMembers(t, 4, 0, 1, 4_000_000).Genesis
	hospital := &genesis.Membership.Hospitals[0]
	for _, approvedMbitPerSecond := range []uint32{1, 4, 10} {
		hospital.LinkMbitPerSecond = approvedMbitPerSecond
		snapshot, _ := round.NewGenesisSnapshot(genesis)
		state, _ := round.Open(snapshot)
		link := statistics.DescribeLink(host.LinkRates{}, state.Context, hospital.Key)
		actual := float64(link.RequiredSendBytesPerSecond)
		if approved := float64(approvedMbitPerSecond) * bytesPerMbit; actual > 0.67*approved || actual < 0.4*approved {
			t.Errorf("the required uplink is %.0f bytes/s, expected 40%% to 67%% of %.0f", actual, approved)
		}
	}
}
