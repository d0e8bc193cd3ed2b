package workstation

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

func TestProbeRedialsAnIdleConnectionAndSkipsAValidatorThatIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 10, 1)
		order := cluster.listOrder()
		cluster.setBehavior(beDead, order[0])
		beNotReady := editResponse(func(response *protocol.Response) { response.Status.IsReady = false })
		cluster.setBehavior(restrictTo(beNotReady, protocol.GetStatus), order[1])
		update := cluster.prepareUpdate()
		// Only the first call fails, which is on the connection of the check-in.
		cluster.setBehavior(func(
			ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			cluster.setBehavior(nil, order[2])
			return beDead(ctx, request, serve)
		}, order[2])
		cluster.EndRound(auditlog.OutcomePublished)
		requireValue(update.round.WaitForResult(t.Context()))
		if actual := cluster.listReceivers(protocol.GetResult); !slices.Equal(actual, order[2:3]) {
			t.Errorf("requests went to %v, expected %s", actual, order[2])
		}
	})
}

func TestUnansweredProbeIsRepeated(t *testing.T) {
	runFirewalled(t, "own validator", func(t *testing.T, cluster firewalledCluster) {
		update := cluster.prepareUpdate()
		cluster.setBehavior(beDead, cluster.ownHospital)
		time.AfterFunc(time.Second, func() { cluster.setBehavior(beStalled, cluster.ownHospital) })
		time.AfterFunc(5*time.Second, func() { cluster.setBehavior(nil, cluster.ownHospital) })
		if _, err := update.Submit(cluster.ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestKeyThatAllHandshakesRejectIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newCluster(t, 4, 1).newClient(0, Config{})
		client.pool.dial = func(context.Context, validator) (connection, error) { return nil, transport.ErrKeyRejected }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.WaitForRound(ctx, 1); GetOutcome(err) != OutcomeRefused {
			t.Errorf("error is %v, expected a refusal", err)
		}
	})
}

func TestGatewayGetsALimitedNumberOfCountersignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = 2 * membership.MaxBatchSize
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		own := cluster.listOrder()[0]
		cluster.setBehavior(
			restrictTo(rebuildForever(), protocol.BeginUpload, protocol.FinishUpload, protocol.Countersign), own)
		ctx, cancel := context.WithTimeout(t.Context(), 2*expected*time.Second)
		defer cancel()
		_, err := update.SubmitTo(ctx, own)
		if actual := len(cluster.listReceivers(protocol.Countersign)); err == nil || actual != expected {
			t.Errorf("error is %v after %d countersignatures, expected an error after %d", err, actual, expected)
		}
	})
}
