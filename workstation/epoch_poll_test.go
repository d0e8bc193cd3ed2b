package workstation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// serveForgedLedger stops the own validator of workstation 0. Its next two validators answer at once from forged, and
// the last one is honest but slow.
func (cluster *cluster) serveForgedLedger(forged *ledgertest.Ledger) {
	key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(0)).GetPublicKey()
	order := cluster.listOrder()
	cluster.setBehavior(beDead, order[0])
	cluster.setBehavior(func(
		ctx context.Context, request *protocol.Request, _ func() *protocol.Response,
	) (*protocol.Response, error) {
		request.KnownEpoch = 1
		return forged.OpenSession(key).HandleRequest(ctx, request, nil), nil
	}, order[1:3]...)
	cluster.setBehavior(editResponse(func(*protocol.Response) { time.Sleep(time.Second) }), order[3])
}

func TestRemoteClientOfAnEndedEpochLearnsOfItsEndFromOneHonestValidator(t *testing.T) {
	for name, wasRunning := range map[string]bool{"restarted": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newCluster(t, 4, 1)
				client := cluster.newClient(0, Config{})
				if wasRunning {
					requireValue(client.WaitForRound(t.Context(), 1))
					time.Sleep(auditlog.TrustPeriod)
				}
				cluster.EndEpoch()
				cluster.serveForgedLedger(ledgertest.New(4, 1, testParameterCount))
				if epoch := requireValue(client.WaitForRound(t.Context(), 1)).opening.Domain.Epoch; epoch != 2 {
					t.Errorf("the accepted opening is of epoch %d, expected 2", epoch)
				}
				time.Sleep(time.Minute) // The slow validator's probes end.
			})
		})
	}
}

func TestRemoteClientFollowsNeitherOfTwoEpochChainsUntilItsOwnValidatorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		cluster.EndEpoch()
		forged := ledgertest.New(4, 1, testParameterCount)
		forged.EndRound(auditlog.OutcomeAborted)
		forged.EndEpoch()
		cluster.serveForgedLedger(forged)
		client := cluster.newClient(0, Config{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.WaitForRound(ctx, 1); err == nil || client.trust.GetEpoch() != 1 {
			t.Fatalf("the error is %v in epoch %d, expected a timeout in epoch 1", err, client.trust.GetEpoch())
		}
		cluster.setBehavior(nil, ledgertest.FormatHospital(0))
		if number := requireValue(client.WaitForRound(t.Context(), 1)).GetNumber(); number != 2 {
			t.Errorf("the round is %d, expected the true round 2", number)
		}
		time.Sleep(time.Minute) // The slow validator's probes end.
	})
}

func TestConcurrentAndCanceledCallsShareOneEpochPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hospitalCount = 7
		cluster := newCluster(t, hospitalCount, 1)
		order := cluster.listOrder()
		cluster.setBehavior(beDead, order[0])
		cluster.setBehavior(beSilent, order[hospitalCount-1])
		client := cluster.newClient(0, Config{})
		ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout/2)
		defer cancel()
		if _, err := client.WaitForRound(ctx, 1); err == nil {
			t.Fatal("the opening is accepted before the silent validator's timeout")
		}
		var group sync.WaitGroup
		for range 2 {
			group.Go(func() { requireValue(client.WaitForRound(t.Context(), 1)) })
		}
		group.Wait()
		if count := len(cluster.listReceivers(protocol.GetCheckpoint)); count > hospitalCount {
			t.Errorf("the client sent %d requests for epochs, expected at most %d", count, hospitalCount)
		}
	})
}

func TestOwnValidatorThatCatchesUpReplacesThePollOnlyForItsConfirmedEpoch(t *testing.T) {
	for confirmedEpoch, expectsPoll := range map[uint64]bool{0: true, 1: false, 2: true} {
		runSimulated(t, fmt.Sprint("confirmedEpoch=", confirmedEpoch), func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			order := cluster.listOrder()
			stateStatus := func(status protocol.Status) behavior {
				return editResponse(func(response *protocol.Response) {
					*response = protocol.Response{Status: &status}
				})
			}
			cluster.setBehavior(stateStatus(protocol.Status{ConfirmedEpoch: confirmedEpoch}), order[0])
			remoteStatus := protocol.Status{IsReady: true, ConfirmedEpoch: 1}
			cluster.setBehavior(restrictTo(stateStatus(remoteStatus), protocol.GetStatus), order[1:]...)
			requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			if hasPolled := len(cluster.listReceivers(protocol.GetCheckpoint)) > 0; hasPolled != expectsPoll {
				t.Errorf("hasPolled=%t, expected %t", hasPolled, expectsPoll)
			}
		})
	}
}
