package workstation

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// All durations in this file are on the simulated clock.

// statedTime is what a gateway states for a receipt in a long phase.
const statedTime = 2 * time.Minute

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
			select {
			case <-time.After(time.Second):
				return &protocol.Response{Commitment: commitment}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		response, err := stateLongTime(nil)(ctx, request, serve)
		commitment = response.Commitment
		return response, err
	}
}

func TestUploadLeavesAGatewayThatSendsHeartbeatsOnlyAtItsDeadline(t *testing.T) {
	const phaseLength, deadline = 200 * time.Second, 150 * time.Second
	for name, test := range map[string]struct {
		// first holds the behaviors at the start of the hospital's order, into which uploadIndexes points.
		first         []behavior
		expected      time.Duration
		uploadIndexes []int
	}{
		"slow link": {
			[]behavior{stateLongTime(answerAfter(140 * time.Second))}, 140 * time.Second, []int{0},
		},
		"stalled":                {[]behavior{stateLongTime(beStalled)}, deadline, []int{0, 1}},
		"rebuilt without end":    {[]behavior{rebuildForever()}, deadline, []int{0, 1}},
		"stalled remote gateway": {[]behavior{beDead, stateLongTime(beStalled)}, deadline, []int{1, 2}},
		"failed before its time": {
			[]behavior{stateLongTime(failAfter(9 * time.Second))}, 18 * time.Second, []int{0, 0, 1},
		},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 7, 1)
			update, order := cluster.prepareUpdate(), cluster.listUploadOrder(0)
			for index, faulty := range test.first {
				cluster.setBehavior(faulty, order[index])
			}
			start := time.Now()
			update.round.uploadEnd.Store(new(start.Add(phaseLength)))
			requireValue(update.Submit(t.Context()))
			var expectedUploads []string
			for _, index := range test.uploadIndexes {
				expectedUploads = append(expectedUploads, order[index])
			}
			actual, elapsed := cluster.listReceivers(protocol.FinishUpload), time.Since(start)
			if !slices.Equal(actual, expectedUploads) || (elapsed-test.expected).Abs() > time.Second/2 {
				t.Errorf("uploads went to %v within %v, expected %v after %v",
					actual, elapsed, expectedUploads, test.expected)
			}
		})
	}
}

func TestReturnOfTheOwnGatewayCancelsARemoteUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage, batchTime = 5 * time.Second, 20 * time.Second
		cluster := newCluster(t, 4, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		cluster.setBehavior(beDead, order[0])
		time.AfterFunc(outage, func() { cluster.setBehavior(stateLongTime(answerAfter(batchTime)), order[0]) })
		start := time.Now()
		var canceledAfter time.Duration
		cluster.setBehavior(restrictTo(func(
			ctx context.Context, _ *protocol.Request, _ func() *protocol.Response,
		) (*protocol.Response, error) {
			<-ctx.Done()
			canceledAfter = time.Since(start)
			return nil, ctx.Err()
		}, protocol.BeginUpload), order[1:]...)
		requireValue(update.Submit(t.Context()))
		if canceledAfter < outage || canceledAfter > outage+maxBackoff+time.Second {
			t.Errorf("the remote upload ended after %v, expected one backoff after %v", canceledAfter, outage)
		}
	})
}

func TestWorkstationsWithoutAGatewayDownloadFromDifferentValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hospitalCount, workstationCount = 13, 6
		cluster := newCluster(t, hospitalCount, workstationCount*hospitalCount)
		cluster.setBehavior(beDead, cluster.listOrder()[0])
		for index := range workstationCount {
			round := requireValue(cluster.newClient(index*hospitalCount, Config{}).WaitForRound(t.Context(), 1))
			requireValue(round.GetModel(t.Context()))
		}
		sources := slices.Compact(slices.Sorted(slices.Values(cluster.listReceivers(protocol.GetArtifact))))
		if len(sources) < workstationCount/2 {
			t.Errorf("the models came from %v, expected at least %d validators", sources, workstationCount/2)
		}
	})
}

func TestCutoffOfAGatewayLeavesHalfOfThePhase(t *testing.T) {
	for stated, expected := range map[time.Duration]time.Duration{
		time.Minute: time.Minute, math.MaxInt64: 5 * time.Minute, -1: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			state := editResponse(func(response *protocol.Response) { response.CutoffLead = stated })
			cluster.setBehavior(state, cluster.listOrder()[0])
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			round.opening.Settings = membership.GetDefaultSettings(membership.PrivacyExact)
			if actual := round.GetCutoffLead(); actual != expected {
				t.Errorf("a stated lead of %v gives %v, expected %v", stated, actual, expected)
			}
		})
	}
}
