package workstation

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func TestClientReportsALostRoster(t *testing.T) {
	runSimulated(t, "same round", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		round := cluster.joinRound(1, cluster.newClient(0, Config{}))[0]
		cluster.setBehavior(beInFirstRound(true), cluster.listOrder()...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := round.WaitForResult(ctx)
		if _, isReported := errors.AsType[*ConflictError](err); !isReported {
			t.Errorf("WaitForResult returns %v, expected a conflict", err)
		}
	})
}

func TestWaitForRosterRepeatsALostCheckIn(t *testing.T) {
	runSimulated(t, "restored validators", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
		requireValue(0, round.CheckIn(t.Context(), testSampleCount))
		var isRestored, isSealed atomic.Bool
		cluster.setBehavior(func(
			ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			if !isRestored.Swap(true) {
				return beDead(ctx, request, serve)
			}
			response := serve()
			if request.Operation == protocol.SubmitCheckIn && !isSealed.Swap(true) {
				cluster.SealRoster()
			}
			return response, nil
		}, cluster.listOrder()...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := round.WaitForRoster(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestRestartedClientReportsALostResult(t *testing.T) {
	runSimulated(t, "surviving receipt", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		var saved []byte
		client := cluster.newClient(0, Config{SaveTrust: func(trust []byte) error {
			saved = trust
			return nil
		}})
		requireValue(cluster.joinRound(1, client)[0].Submit(t.Context(), cluster.Model))
		restored := newCluster(t, 4, 1)
		restored.CopyEntries(cluster.Ledger)
		cluster.EndRound(auditlog.OutcomePublished)
		requireValue(client.WaitForRound(t.Context(), 2))
		restored.EndRound(auditlog.OutcomeFailed)
		restored.EndRound(auditlog.OutcomeAborted)
		_, err := restored.newClient(0, Config{Trust: saved}).WaitForRound(t.Context(), 3)
		if _, isReported := errors.AsType[*ConflictError](err); !isReported {
			t.Errorf("WaitForRound returns %v, expected a conflict", err)
		}
	})
}
