package failover

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// countFirstChoices returns, by validator index, in how many of the hospitals' orders of 50 rounds it is among the
// three first gateways.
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
			for _, gateway := range order[:3] {
				counts[slices.Index(validators, gateway)]++
			}
		}
	}
	return counts
}

func TestFailoverPrefersFastLinksWithoutMeetingAtOneValidator(t *testing.T) {
	const evenCount = 50 * 3
	for name, test := range map[string]struct {
		fastCount                  int
		fastRate, slowRate         uint32
		maxFastCount, maxSlowCount int
	}{
		"equal rates":              {60, 1000, 0, evenCount, 0},
		"a few slow links":         {50, 0, 10, 3 * evenCount / 2, 0},
		"a third of fast links":    {20, 1000, 0, 4 * evenCount, 0},
		"two thirds of fast links": {41, 1000, 300, 2 * evenCount, 0},
		"similar rates":            {20, 1000, 600, evenCount, evenCount},
		"f very fast validators":   {19, 100_000, 0, evenCount, evenCount},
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

// A gateway with more uploads than one hospital has would take longer than that hospital's own link.
func TestFailureOfFHospitalsGivesNoGatewayMoreThanAboutOneOfThem(t *testing.T) {
	const validatorCount, faultLimit, quota, roundCount = 60, 19, 40, 21
	validators := listValidators(validatorCount)
	random := rand.New(rand.NewPCG(1, 2))
	var maxCounts []int
	for round := range uint64(roundCount) {
		isFailed := map[Gateway]bool{}
		for _, index := range random.Perm(validatorCount)[:faultLimit] {
			isFailed[validators[index]] = true
		}
		counts := make([]int, validatorCount)
		for failed := range isFailed {
			order := NewTopology(wire.Digest{}, validators, failed.Hospital).ListRemoteGateways(round, failed.Hospital)
			for position := range uint16(quota) {
				dealt := SpreadOrder(order, ComputeUploadSpread(quota, validatorCount), position)
				selected := slices.DeleteFunc(dealt, func(gateway Gateway) bool { return isFailed[gateway] })[0]
				counts[slices.Index(validators, selected)]++
			}
		}
		maxCounts = append(maxCounts, slices.Max(counts))
	}
	slices.Sort(maxCounts)
	if median := maxCounts[roundCount/2]; median > quota {
		t.Errorf("the busiest gateway gets %v uploads, expected a median of at most %d", maxCounts, quota)
	}
}
