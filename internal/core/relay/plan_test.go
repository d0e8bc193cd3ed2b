package relay

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
)

func repeatRates(countsAndRates ...int) (rates []uint32) {
	for pair := range slices.Chunk(countsAndRates, 2) {
		rates = append(rates, slices.Repeat([]uint32{uint32(pair[1])}, pair[0])...)
	}
	return rates
}

func TestOnlyTheBottleneckIsRelayed(t *testing.T) {
	for name, test := range map[string]struct {
		parameterCount, validatorCount           int
		rates                                    []uint32
		expectedRelayCount, expectedRelayedCount int
	}{
		"slow members":    {100e6, 31, repeatRates(21, 1000, 45, 300, 33, 100, 13, 50, 8, 30), 21, 21},
		"slow validators": {5e6, 31, repeatRates(23, 300, 6, 100, 1, 50, 1, 25), 23, 2},
		"equal links":     {5e6, 60, repeatRates(60, 15), 60, 0},
		"equal members":   {2e6, 16, repeatRates(200, 40), 16, 0},
		"slow quorum":     {5e6, 31, repeatRates(20, 1000, 11, 50), 20, 0},
		"one fastest":     {5e6, 7, repeatRates(1, 10000, 6, 1000, 1, 10), 7, 1},
		"memory limit":    {100e6, 31, repeatRates(31, 10000, 100, 30), 31, 29},
	} {
		planned := newPlan(newState(test.parameterCount, test.validatorCount, test.rates...).Context)
		if len(planned.relays) != test.expectedRelayCount || len(planned.isRelayed) != test.expectedRelayedCount {
			t.Errorf("%s: %d relays serve %d hospitals, expected %d and %d", name,
				len(planned.relays), len(planned.isRelayed), test.expectedRelayCount, test.expectedRelayedCount)
		}
	}
}

func TestPiecesCoverAShardAndFitItsSizeLimit(t *testing.T) {
	const minShardLimitBytes = 1 << 20
	for _, validatorCount := range []int{4, 31, 60, 250} {
		for parameterCount := 1; parameterCount < 400e6; parameterCount += parameterCount/3 + 1 {
			planned := newPlan(newState(parameterCount, validatorCount, repeatRates(validatorCount, 100)...).Context)
			shardBytes := field.ElementSize * planned.shardLength
			lastBytes := planned.getFragmentBytes(planned.pieceCount - 1)
			totalBytes := (planned.pieceCount-1)*planned.getFragmentBytes(0) + lastBytes
			pieceBytes := planned.rowCount * planned.getFragmentBytes(0)
			if totalBytes != shardBytes || lastBytes <= 0 || pieceBytes > max(shardBytes, minShardLimitBytes) {
				t.Fatalf("n=%d, %d parameters: fragments have %d bytes, the last %d and a piece %d, for a shard of %d",
					validatorCount, parameterCount, totalBytes, lastBytes, pieceBytes, shardBytes)
			}
		}
	}
}

func TestStandbysDoNotReduceTheRelayedHospitals(t *testing.T) {
	state := newState(100e6, 31, repeatRates(21, 1000, 45, 300, 33, 100, 13, 50, 8, 30)...)
	for index := range state.Membership.Hospitals {
		state.Membership.Hospitals[index].Standby.Key[0] = 1
	}
	if actual := len(newPlan(state.Context).isRelayed); actual != 21 {
		t.Errorf("%d hospitals are relayed, expected the 21 slowest", actual)
	}
}
