package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func getFirstRoundStatistics(validator *nodetest.Validator) protocol.RoundStatistics {
	return validator.Node.GetStatus().Rounds[0]
}

func TestUnmaskingDoesNotWaitForTheOrderOfTheSharesButTheVoteDoes(t *testing.T) {
	isHalted := false
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		isHalted = isHalted || len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0
		kind := envelope.Message.Kind
		envelope.IsDropped = isHalted && (kind == consensus.KindVote || kind == consensus.KindTimeout)
	})
	cluster.WaitUntil("a recovery message", func() bool { return isHalted })
	cluster.RunFor(time.Second)
	if countMessages(cluster, wire.KindStripeDigest, 1, 2) == 0 {
		t.Error("validator 1 has expanded no stripe")
	}
	if slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	}) {
		t.Error("a validator has voted before any recovery message was ordered")
	}
	cluster.Intercept = nil
	cluster.RequirePublished(credited...)
}

func TestEarlySumsAreDecodedBeforeTheClose(t *testing.T) {
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	cluster.RequirePublished(credited...)
	statistics := getFirstRoundStatistics(cluster.Validators[0])
	if elapsed := statistics.DecodedAt.Sub(statistics.ClosedAt); elapsed != 0 {
		t.Errorf("the sum was decoded %v after the close, expected 0", elapsed)
	}
}

// Validator 4 gets the sum of validator 3 only. Its first substitute, validator 12, is faulty too.
func TestAnnouncedSumsThatAreWithheldAreReplacedBeforeTheTimeout(t *testing.T) {
	const victim, retryDelay = 4, time.Second
	cluster := startSubmitPhase(t, 13, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		isFaulty := slices.Contains([]int{12, 0, 1, 2}, envelope.From)
		isSum := envelope.Message.Kind == wire.KindShardSum
		envelope.IsDropped = isFaulty && (isVote || isSum) || isStripeMessage(envelope)
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	statistics := getFirstRoundStatistics(cluster.Validators[victim])
	if elapsed := statistics.DecodedAt.Sub(statistics.ClosedAt); elapsed > retryDelay/2 {
		t.Errorf("the sum was decoded %v after the close, expected at most %v", elapsed, retryDelay/2)
	}
}

func TestStripeOfASilentValidatorHasAnotherSource(t *testing.T) {
	const slow, silent = 1, 5
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		delayLedgerOf(slow, ledgerLag, envelope)
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		envelope.IsDropped = envelope.From >= silent && isVote || envelope.From == silent && isStripeMessage(envelope)
	})
	cluster.RequirePublished(credited...)
	if expandedCount := countMessages(cluster, wire.KindStripeDigest, slow, 0); expandedCount != 0 {
		t.Errorf("the slow validator expanded %d of 7 stripes, expected 0", expandedCount)
	}
}

func TestValidatorWhoseSumsArriveAfterTheResultDownloadsNoModel(t *testing.T) {
	// k sums of this model take 640 ms at 100 Mbit/s.
	const slow, parameterCount, sumDelay = 3, 2_000_000, 1500 * time.Millisecond
	cluster := nodetest.NewClusterOfSize(t, 4, 1, parameterCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == slow && envelope.Message.Kind == wire.KindShardSum {
			envelope.Delay = sumDelay
		}
		if envelope.Message.Kind == wire.KindArtifactRequest {
			t.Errorf("validator %d requests an artifact", envelope.From)
		}
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	cluster.RunFor(2 * sumDelay)
}

// Without a division of the missing announcements, a validator would expand about 2/3 of the stripes.
func TestValidatorsDivideTheQuotasOfAdjacentSilentOnes(t *testing.T) {
	const silentCount, validatorCount, stripeCount = 7, 22, 60
	const minCount = stripeCount * (silentCount + 1)
	cluster := nodetest.NewClusterOfSize(t, validatorCount, 1, stripeCount*stripeLength-1000)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	expandedCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From < silentCount && isStripeMessage(envelope)
		if envelope.Message.Kind == wire.KindStripeDigest && envelope.To == 0 && !envelope.IsDropped {
			expandedCount++
		}
	}
	for _, validator := range cluster.Validators {
		validator.ExtraTimerWorkTime = 10 * nodetest.Latency
	}
	cluster.RequirePublished(cluster.Workstations[1:]...)
	if maxCount := minCount * 6 / 5; expandedCount < minCount || expandedCount > maxCount {
		t.Errorf("the validators expanded %d stripes, expected %d to %d", expandedCount, minCount, maxCount)
	}
}
