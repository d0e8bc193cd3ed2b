package workstation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// forgeOwnGateway makes the gateway of workstation 0 answer from forged, which the keys of the first epoch sign.
func (cluster *cluster) forgeOwnGateway(forged *ledgertest.Ledger) {
	key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(0)).GetPublicKey()
	cluster.setBehavior(func(
		ctx context.Context, request *protocol.Request, _ func() *protocol.Response,
	) (*protocol.Response, error) {
		request.KnownEpoch = 1
		return forged.OpenSession(key).HandleRequest(ctx, request, nil), nil
	}, ledgertest.FormatHospital(0))
}

func TestOwnGatewayCannotHideTheEndOfAnEpoch(t *testing.T) {
	for name, isRunning := range map[string]bool{"restarted": false, "running": true} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			cluster.forgeOwnGateway(ledgertest.New(4, 1, testParameterCount))
			client := cluster.newClient(0, Config{})
			cluster.EndEpoch()
			for range 6 {
				if isRunning {
					requireValue(client.WaitForRound(t.Context(), 1))
				}
				time.Sleep(auditlog.TrustPeriod / 6)
			}
			if epoch := requireValue(client.WaitForRound(t.Context(), 1)).opening.Domain.Epoch; epoch != 2 {
				t.Errorf("the accepted opening is of epoch %d, expected 2", epoch)
			}
		})
	}
}

func TestOwnGatewayCannotSelectOneOfTwoEpochChains(t *testing.T) {
	runSimulated(t, "forged successors", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		cluster.EndEpoch()
		forged := ledgertest.New(4, 1, testParameterCount)
		forged.EndRound(auditlog.OutcomeAborted)
		forged.EndEpoch()
		cluster.forgeOwnGateway(forged)
		time.Sleep(auditlog.TrustPeriod)
		client := cluster.newClient(0, Config{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.WaitForRound(ctx, 1)
		if err == nil || !strings.Contains(err.Error(), "genesis file") || client.trust.GetEpoch() != 1 {
			t.Errorf("the error is %v in epoch %d, expected one that names the genesis file in epoch 1",
				err, client.trust.GetEpoch())
		}
	})
}

func TestFirewalledWorkstationWaitsOnlyForItsFirstEpochPoll(t *testing.T) {
	runFirewalled(t, "three hours", func(t *testing.T, cluster firewalledCluster) {
		time.Sleep(auditlog.TrustPeriod)
		client := cluster.newClient(0, Config{})
		maxDuration := silenceTimeout + time.Second
		for number := uint64(1); number <= 18; number++ {
			start := time.Now()
			requireValue(cluster.joinRound(number, client)[0].Submit(t.Context(), cluster.Model))
			if duration := time.Since(start); duration > maxDuration {
				t.Errorf("round %d took %v, expected at most %v", number, duration, maxDuration)
			}
			maxDuration = time.Second
			cluster.EndRound(auditlog.OutcomePublished)
			time.Sleep(10 * time.Minute)
		}
	})
}

// The workstation receives the same bytes as in a consortium whose first epoch has not ended.
func TestOwnGatewayCannotMisleadAFirewalledWorkstation(t *testing.T) {
	runFirewalled(t, "ended epoch", func(t *testing.T, cluster firewalledCluster) {
		cluster.EndEpoch()
		cluster.forgeOwnGateway(ledgertest.New(10, 11, testParameterCount))
		time.Sleep(auditlog.TrustPeriod)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		round, err := cluster.newClient(0, Config{}).WaitForRound(ctx, 1)
		knownissue.ExpectFailure(t, "a workstation behind a firewall believes its gateway's epoch", func() error {
			if err == nil {
				return fmt.Errorf("the accepted opening is of the ended epoch %d", round.opening.Domain.Epoch)
			}
			return nil
		})
	})
}

// The workstation of a later member learns of its gateway only through this request.
func TestRefreshOfTheOwnGatewayOutlastsTheEpochPoll(t *testing.T) {
	runFirewalled(t, "old ledger", func(t *testing.T, cluster firewalledCluster) {
		time.Sleep(auditlog.TrustPeriod)
		client := cluster.newClient(0, Config{})
		own, _ := client.findOwnValidator()
		if err := client.refreshValidators(t.Context(), own); err != nil {
			t.Error(err)
		}
	})
}
