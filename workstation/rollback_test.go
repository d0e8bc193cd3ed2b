package workstation

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// beInFirstRound holds every request, except that it states round 1 for itself and its peers.
func beInFirstRound(isReady bool) behavior {
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		if request.Operation != protocol.GetStatus {
			return beStalled(ctx, request, serve)
		}
		peers := slices.Repeat([]protocol.PeerHealth{{IsConnected: true, Round: 1}}, 4)
		return &protocol.Response{Status: &protocol.Status{IsReady: isReady, Round: 1, LogSize: 2, Peers: peers}}, nil
	}
}

func TestClientReportsOnlyAProvenRollback(t *testing.T) {
	rolledBack, waiting := beInFirstRound(true), beInFirstRound(false)
	for name, test := range map[string]struct {
		// behaviors begins with that of the own validator.
		behaviors  []behavior
		isReported bool
	}{
		"all":                         {[]behavior{rolledBack, rolledBack, rolledBack, rolledBack}, true},
		"a quorum without the own":    {[]behavior{beDead, rolledBack, rolledBack, rolledBack}, true},
		"the own behind a firewall":   {[]behavior{rolledBack, beDead, beSilent, beDead}, true},
		"a liar and a lagging one":    {[]behavior{rolledBack, rolledBack, nil, nil}, false},
		"those two with others down":  {[]behavior{rolledBack, rolledBack, beDead, beDead}, false},
		"a quorum that awaits a peer": {[]behavior{rolledBack, waiting, waiting, beDead}, false},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			cluster.EndRound(auditlog.OutcomeAborted)
			var saved []byte
			first := cluster.newClient(0, Config{SaveTrust: func(trust []byte) error {
				saved = trust
				return nil
			}})
			requireValue(first.WaitForRound(t.Context(), 2))
			for index, hospital := range cluster.listOrder() {
				cluster.setBehavior(test.behaviors[index], hospital)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := cluster.newClient(0, Config{Trust: saved}).WaitForRound(ctx, 3)
			conflict, isReported := errors.AsType[*ConflictError](err)
			if isReported != test.isReported {
				t.Fatalf("WaitForRound returns %v, expected a conflict: %t", err, test.isReported)
			}
			if !isReported {
				return
			}
			var evidence auditlog.Conflict
			err = json.Unmarshal(conflict.Evidence, &evidence)
			head := requireValue(first.trust.GetVerifier().VerifyCheckpoint(evidence.OwnCheckpoint))
			if err != nil || head.Size != 4 {
				t.Fatalf("the evidence certifies %d entries with error %v, expected 4", head.Size, err)
			}
		})
	}
}
