package operator

import (
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transport"
)

// recordRoundsWithoutShareKey returns a validator's status in rounds 1 to 6. It has a share key from round 4 on.
func recordRoundsWithoutShareKey(t *testing.T) (statuses []*protocol.Status) {
	cluster := nodetest.NewCluster(t, 4, 1)
	validator := cluster.Validators[3]
	for round := 1; round <= 6; round++ {
		if round == 1 || round == 4 {
			validator.AdjustConfig = func(config *core.Config) {
				if round == 1 {
					config.ShareKeys = nil
				}
			}
			validator.Stop()
			validator.Start()
		}
		cluster.RunFor(10 * time.Second)
		statuses = append(statuses, validator.Node.GetStatus())
		cluster.RunRound(cluster.Workstations[:3]...)
	}
	if first := statuses[1].Rounds[0]; first.Outcome != auditlog.OutcomePublished {
		t.Fatalf("round %d is %q, expected it to be published", first.Round, first.Outcome)
	}
	return statuses
}

func TestWaitCountsOnlyRoundsWithAShareKey(t *testing.T) {
	t.Parallel()
	statuses := recordRoundsWithoutShareKey(t)
	for startRound, expectedRound := range map[int32]uint64{1: 5, 3: 5, 4: 6} {
		var requestCount atomic.Int32
		address := ledgertest.New(4, 1, 1).StartServer(t, func(response *protocol.Response) {
			response.Status = statuses[startRound+requestCount.Add(1)-2]
		})
		key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(0))
		dialer := transport.Dialer{Key: key, SilenceTimeout: testTimeout}
		serverKey := ledgertest.DeriveKey(ledgertest.FormatHospital(0)).GetPublicKey()
		client := &Client{endpoint: apiclient.NewEndpoint(dialer, address, serverKey)}
		status, err := client.WaitUntilReady(t.Context(), 1)
		client.Close()
		if err != nil {
			t.Fatal(err)
		}
		if status.Round != expectedRound {
			t.Errorf("a wait from round %d ends in round %d, expected %d", startRound, status.Round, expectedRound)
		}
	}
}
