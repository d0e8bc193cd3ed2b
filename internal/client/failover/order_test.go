package failover

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// countFirstChoices returns, by validator index, in how many of the hospitals' orders of 50 rounds it is among the
// UploadSpread first gateways.
func countFirstChoices(rates []uint32) []int {
	validators := listValidators(len(rates))
	var hospitals []membership.Hospital
	for index, validator := range validators {
		hospitals = append(hospitals, membership.Hospital{Name: validator.Hospital, LinkMbitPerSecond: rates[index]})
	}
	counts := make([]int, len(rates))
	for round := range uint64(50) {
		for _, hospital := range hospitals {
			order := NewTopology(wire.Digest{}, validators, hospital.Name).ListRemoteGateways(round, hospital.Name)
			preferFastLinks(order, hospitals)
			for _, gateway := range order[:UploadSpread] {
				counts[slices.Index(validators, gateway)]++
			}
		}
	}
	return counts
}

func TestFailoverPrefersFastLinksWithoutMeetingAtOneValidator(t *testing.T) {
	const evenCount = 50 * UploadSpread
	for name, test := range map[string]struct {
		fastCount                  int
		fastRate, slowRate         uint32
		maxFastCount, maxSlowCount int
	}{
		"equal rates":            {60, 1000, 0, evenCount, 0},
		"a few slow links":       {50, 0, 10, 3 * evenCount / 2, 0},
		"a third of fast links":  {20, 1000, 0, 4 * evenCount, evenCount / 2},
		"f very fast validators": {19, 100_000, 0, evenCount, evenCount},
	} {
		rates := slices.Repeat([]uint32{test.slowRate}, 60)
		copy(rates, slices.Repeat([]uint32{test.fastRate}, test.fastCount))
		for index, count := range countFirstChoices(rates) {
			limit := test.maxSlowCount
			if index < test.fastCount {
				limit = test.maxFastCount
			}
			if count > limit {
				t.Errorf("%s: validator %d is a first choice %d times, expected at most %d", name, index, count, limit)
			}
		}
	}
}
