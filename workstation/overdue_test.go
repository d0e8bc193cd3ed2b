package workstation

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// All durations in this file are on the simulated clock.

// statedTime is what a gateway states for a receipt in a long phase.
const statedTime = 2 * time.Minute

// reportMedian is an honest validator that reports median.
func reportMedian(median time.Duration) behavior {
	return restrictTo(editResponse(func(response *protocol.Response) { response.Status.MedianBatchTime = median }),
		protocol.GetStatus)
}

// stateLongTime is a gateway that states statedTime, and handles countersignatures with afterCommitment.
func stateLongTime(afterCommitment behavior) behavior {
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		if request.Operation == protocol.BeginUpload {
			return &protocol.Response{ReceiptWithin: statedTime}, nil
		}
		return restrictTo(afterCommitment, protocol.Countersign)(ctx, request, serve)
	}
}

func answerAfter(delay time.Duration) behavior {
	return func(_ context.Context, _ *protocol.Request, serve func() *protocol.Response) (*protocol.Response, error) {
		time.Sleep(delay)
		return serve(), nil
	}
}

func failAfter(delay time.Duration) behavior {
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		time.Sleep(delay)
		return beDead(ctx, request, serve)
	}
}

// rebuildForever repeats its commitment every second.
func rebuildForever() behavior {
	var commitment *protocol.BatchCommitment
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		if request.Operation == protocol.Countersign {
			time.Sleep(time.Second)
			return &protocol.Response{Commitment: commitment}, nil
		}
		response, err := stateLongTime(nil)(ctx, request, serve)
		commitment = response.Commitment
		return response, err
	}
}

func TestOverdueBatchStartsAFailover(t *testing.T) {
	const gracePeriod, healthyMedian = 10 * time.Second, time.Second
	for name, test := range map[string]struct {
		own behavior
		// first holds the behaviors of the first validators of other hospitals. The rest report median.
		first    []behavior
		median   time.Duration
		expected time.Duration
		// uploadIndexes is in the hospital's order.
		uploadIndexes []int
	}{
		"stalled":             {stateLongTime(beStalled), nil, healthyMedian, gracePeriod, []int{0, 1}},
		"rebuilt without end": {rebuildForever(), nil, healthyMedian, gracePeriod, []int{0, 1}},
		"failed before its time": {
			stateLongTime(failAfter(9 * time.Second)), nil, healthyMedian, 9 * time.Second, []int{0, 1},
		},
		"silent status source": {
			stateLongTime(beStalled), []behavior{beSilent}, healthyMedian, gracePeriod, []int{0, 2},
		},
		"false high median": {
			stateLongTime(beStalled), []behavior{reportMedian(math.MaxInt64)}, healthyMedian, gracePeriod, []int{0, 1},
		},
		"stalled guest gateway": {
			beDead, []behavior{stateLongTime(beStalled)}, healthyMedian, gracePeriod - uploadLeadTime, []int{1, 2},
		},
		"stalled on a slow ledger": {
			stateLongTime(beStalled), nil, 20 * time.Second, overdueFactor * 20 * time.Second, []int{0, 1},
		},
		"honest on a slow ledger": {
			stateLongTime(answerAfter(50 * time.Second)), nil, 20 * time.Second, 50 * time.Second, []int{0},
		},
		"unknown median": {stateLongTime(answerAfter(50 * time.Second)), nil, 0, 50 * time.Second, []int{0}},
		"false low median": {
			stateLongTime(answerAfter(6 * time.Second)), []behavior{reportMedian(1)}, 6 * time.Second,
			6 * time.Second, []int{0},
		},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 7, 1)
			update, order := cluster.prepareUpdate(), cluster.listOrder()
			cluster.setBehavior(reportMedian(test.median), order...)
			for index, faulty := range append([]behavior{test.own}, test.first...) {
				cluster.setBehavior(faulty, order[index])
			}
			start := time.Now()
			requireValue(update.Submit(t.Context()))
			var expectedUploads []string
			for _, index := range test.uploadIndexes {
				expectedUploads = append(expectedUploads, order[index])
			}
			actual, elapsed := cluster.listReceivers(protocol.FinishUpload), time.Since(start)
			t.Logf("receipt after %v, with %d probes", elapsed, len(cluster.listReceivers(protocol.GetStatus)))
			if !slices.Equal(actual, expectedUploads) || (elapsed-test.expected).Abs() > time.Second/2 {
				t.Errorf("uploads went to %v within %v, expected %v after %v",
					actual, elapsed, expectedUploads, test.expected)
			}
		})
	}
}

func TestSlowOwnGatewayKeepsItsBatchExclusive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		client, order := cluster.newClient(0, Config{}), cluster.listOrder()
		cluster.setBehavior(reportMedian(time.Second), order...)
		cluster.setBehavior(stateLongTime(answerAfter(9*time.Second)), order[0])
		for round := uint64(1); round <= 2; round++ {
			update := requireValue(cluster.joinRound(round, client)[0].MaskEncoded(func(encoded []int32) {
				encoded[0] = int32(round)
			}))
			requireValue(update.Submit(t.Context()))
			cluster.EndRound(auditlog.OutcomePublished)
		}
		if actual, expected := cluster.listReceivers(protocol.Countersign),
			[]string{order[0], order[0]}; !slices.Equal(actual, expected) {
			t.Errorf("countersignatures went to %v, expected %v", actual, expected)
		}
		if actual, expected := cluster.listReceivers(protocol.FinishUpload),
			[]string{order[0], order[1], order[0]}; !slices.Equal(actual, expected) {
			t.Errorf("uploads went to %v, expected %v: only round 1 has a second one", actual, expected)
		}
	})
}

func TestNextGatewayLearnsTheTimeInEarlierQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueTimeout = 6 * time.Second
		cluster := newCluster(t, 7, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		var actual []time.Duration
		cluster.setBehavior(beDead, order[0])
		cluster.setBehavior(restrictTo(func(
			_ context.Context, request *protocol.Request, _ func() *protocol.Response,
		) (*protocol.Response, error) {
			actual = append(actual, request.QueuedFor.Round(time.Second))
			time.Sleep(queueTimeout)
			return protocol.Refuse(protocol.RefusalUnavailable, "queue timeout"), nil
		}, protocol.BeginUpload), order[1:4]...)
		requireValue(update.Submit(t.Context()))
		if expected := []time.Duration{0, queueTimeout, 2 * queueTimeout}; !slices.Equal(actual, expected) {
			t.Errorf("QueuedFor was %v, expected %v", actual, expected)
		}
	})
}
