package simulation_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
)

// The consortium for which docs/guarantees.md states the bounds.
const (
	validatorCount, faultLimit, quorum, threshold = 60, 19, 40, 20

	modelBytes         = 20_000_000
	shardBytes         = modelBytes / threshold
	fastLink, slowLink = 125_000_000, 12_500_000
	// maxHeadCount allows each validator outside the connected quorum its own chain, its remote one, and that of its
	// standby.
	maxHeadCount = (validatorCount - quorum) * (round.ChainsPerValidator + 1)
)

// boundTerms holds the terms G, L, Q, R, X, C and U of docs/guarantees.md.
type boundTerms struct {
	grace, ordering, quota, repair, exchange, shareWait, unmasking time.Duration
}

func computeBoundTerms(bytesPerSecond, headCount int) boundTerms {
	const (
		viewTimeout        = 400 * time.Millisecond
		maskCount          = 85_000
		maskBytesPerSecond = 8 * 4e9
		repairDelay        = 2 * transfer.StallTimeout
		// A gateway may trickle for the time of 2k shards, and as many may be invalid or redundant.
		wastedShardCount = 4 * threshold
	)
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	computeTransferTime := func(sizeBytes int) time.Duration {
		return toDuration(float64(sizeBytes) / (host.UsableShare * float64(bytesPerSecond)))
	}
	return boundTerms{
		grace:     time.Duration(membership.GetDefaultSettings(membership.PrivacyExact).GracePeriod),
		ordering:  4*viewTimeout + threshold*(2*viewTimeout+100*time.Millisecond),
		quota:     computeTransferTime(faultLimit * (mempool.QuotaBodyBytes + mempool.StandbyQuotaBodyBytes)),
		repair:    repairDelay + computeTransferTime(headCount*modelBytes+wastedShardCount*shardBytes),
		exchange:  computeTransferTime(validatorCount*shardBytes + modelBytes),
		shareWait: 200 * time.Millisecond,
		unmasking: 2*time.Second + toDuration(maskCount*modelBytes/maskBytesPerSecond),
	}
}

func (terms boundTerms) getCloseBound() time.Duration {
	return terms.grace + 3*terms.ordering + terms.quota +
		max(terms.repair+terms.exchange, terms.shareWait+terms.ordering+terms.unmasking)
}

// addFloods gives the flood its sixteenth of each link, and each faulty validator the repairs that a source cannot
// tell from needed ones: one head of each of n−q hospitals.
func (terms boundTerms) addFloods(bytesPerSecond host.Rate) boundTerms {
	terms.repair += (host.UsableShare * bytesPerSecond).ComputeTime(faultLimit * (validatorCount - quorum) * shardBytes)
	terms.repair = terms.repair * 16 / 15
	terms.exchange = terms.exchange * 16 / 15
	return terms
}

// addHolds extends grace to the bound H of a liar, beside a silent one with silentCount workstations.
func (terms boundTerms) addHolds(bytesPerSecond host.Rate, silentCount int) boundTerms {
	rate := host.UsableShare * bytesPerSecond
	terms.grace += 3*max(membership.MinBatchTime, rate.ComputeTime(validatorCount*shardBytes)) +
		rate.ComputeTime(silentCount*modelBytes)
	return terms
}

func TestStatedBoundsFitTheDefaultPeriod(t *testing.T) {
	const hospitalSize = 40
	fast := computeBoundTerms(fastLink, maxHeadCount).addHolds(fastLink, hospitalSize)
	slow := computeBoundTerms(slowLink, maxHeadCount).addHolds(slowLink, hospitalSize)
	t.Logf("terms: %v and %v", fast, slow)
	page, err := os.ReadFile("../../../docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	flooded := [2]boundTerms{fast.addFloods(fastLink), slow.addFloods(slowLink)}
	restarted := flooded
	for index := range restarted {
		restarted[index].grace *= 2
	}
	for _, row := range [][2]boundTerms{{fast, slow}, flooded, restarted} {
		totals := fmt.Sprintf("| **%.0f s** | **%.0f s** |",
			row[0].getCloseBound().Seconds(), row[1].getCloseBound().Seconds())
		if !strings.Contains(string(page), totals) {
			t.Errorf("docs/guarantees.md lacks the totals %s", totals)
		}
	}
	// Check-in starts with one ordered step and ends with two. A quota is spent once in a round, so Q counts once.
	const sealInterval = 5250 * time.Millisecond
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	checkInHold := time.Duration(settings.GracePeriod) + 3*membership.MinBatchTime
	total := sealInterval + checkInHold + 3*slow.ordering + slow.getCloseBound() +
		time.Duration(settings.CheckInTimeout+settings.SubmitTimeout)
	if statement := fmt.Sprintf("thus takes %.0f s", total.Seconds()); !strings.Contains(string(page), statement) {
		t.Errorf("docs/guarantees.md lacks %q", statement)
	}
	if total > time.Duration(settings.RoundPeriod) {
		t.Errorf("the longest round takes %v, expected at most the period of %v", total, settings.RoundPeriod)
	}
}
