package workstation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// serveStatus answers GetStatus with status, and fails every other request at once.
func serveStatus(status protocol.Status) behavior {
	return func(_ context.Context, request *protocol.Request, _ func() *protocol.Response) (*protocol.Response, error) {
		if request.Operation != protocol.GetStatus {
			return nil, errors.New("connection reset")
		}
		return &protocol.Response{Status: &status}, nil
	}
}

// serveEpochStatus is serveStatus for a ready validator that is connected to the first connectedCount of 4.
func serveEpochStatus(epoch, confirmedEpoch, round uint64, connectedCount int) behavior {
	peers := make([]protocol.PeerHealth, 4)
	for index := range connectedCount {
		peers[index] = protocol.PeerHealth{IsConnected: true, Round: round}
	}
	return serveStatus(protocol.Status{
		IsReady: true, Epoch: epoch, ConfirmedEpoch: confirmedEpoch, Round: round, LogSize: int64(3*round - 1),
		Peers: peers,
	})
}

// followChanges returns the trust of a client that has seen the round that each of changes opens.
func (cluster *cluster) followChanges(changes ...func()) (saved []byte) {
	client := cluster.newClient(0, Config{SaveTrust: func(trust []byte) error {
		saved = trust
		return nil
	}})
	for index, applyChange := range changes {
		applyChange()
		requireValue(client.WaitForRound(cluster.t.Context(), uint64(index+2)))
	}
	return saved
}

// waitForConflict returns nil if a client that starts from trust and reaches only listeners reports a conflict.
func (cluster *cluster) waitForConflict(trust []byte, listeners []validator) error {
	client := cluster.newClient(0, Config{Trust: trust})
	dial := client.pool.dial
	client.pool.dial = func(ctx context.Context, target validator) (connection, error) {
		if !slices.Contains(listeners, target) {
			return nil, errors.New("connection refused")
		}
		return dial(ctx, target)
	}
	ctx, cancel := context.WithTimeout(cluster.t.Context(), time.Minute)
	defer cancel()
	_, err := client.WaitForRound(ctx, client.trust.GetLatestRound()+1)
	if _, isConflict := errors.AsType[*ConflictError](err); !isConflict {
		return fmt.Errorf("WaitForRound returns %w, expected a conflict", err)
	}
	return nil
}

func TestClientReportsALossThatUndoesMoves(t *testing.T) {
	for _, movedCount := range []int{2, 4} {
		runSimulated(t, fmt.Sprint(movedCount), func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			listeners := cluster.genesis.newTrust().GetValidators()
			var changes []func()
			for _, address := range []string{"restored:1", "lost:1"} {
				changes = append(changes, func() {
					for index := range movedCount {
						cluster.SetAddress(index, address)
						listeners[index].Address = "restored:1"
					}
					cluster.EndRound(auditlog.OutcomeAborted)
				})
			}
			trust := cluster.followChanges(changes...)
			cluster.setBehavior(beInFirstRound(true), cluster.listOrder()...)
			if err := cluster.waitForConflict(trust, listeners); err != nil {
				t.Error(err)
			}
		})
	}
}

// Hospitals 2 and 3 have replaced their keys. Their retired keys always deny that.
func TestOnlyCurrentKeysProveALossThatUndoesNewKeys(t *testing.T) {
	restored, overtaking := serveEpochStatus(1, 1, 1, 4), serveEpochStatus(1, 1, 9, 4)
	for name, test := range map[string]struct {
		first, second          behavior
		isNewKeyUp, isReported bool
	}{
		"both unchanged validators":    {first: restored, second: restored, isReported: true},
		"a longer restored log":        {first: overtaking, second: overtaking, isReported: true},
		"one faulty validator":         {first: beDead, second: restored},
		"no retired peer is connected": {first: serveEpochStatus(1, 1, 1, 2), second: restored},
		"one knows of the next epoch":  {first: serveEpochStatus(1, 2, 1, 4), second: restored},
		"a new key is ready":           {first: restored, second: restored, isNewKeyUp: true},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			trust := cluster.followChanges(func() { cluster.ReplaceKeysFrom(2) })
			listeners := cluster.genesis.newTrust().GetValidators()
			for index, serve := range []behavior{test.first, test.second, restored, restored} {
				cluster.setBehavior(serve, ledgertest.FormatHospital(index))
			}
			if test.isNewKeyUp {
				listeners[3] = cluster.newClient(0, Config{Trust: trust}).trust.GetValidators()[3]
				cluster.setBehavior(serveEpochStatus(2, 2, 2, 4), listeners[3].Hospital)
			}
			if err := cluster.waitForConflict(trust, listeners); (err == nil) != test.isReported {
				t.Errorf("waitForConflict returns %v, expected a conflict: %t", err, test.isReported)
			}
		})
	}
}

func TestClientReportsALossThatUndoesAllKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		trust := cluster.followChanges(cluster.EndEpoch)
		cluster.setBehavior(serveEpochStatus(1, 1, 1, 4), cluster.listOrder()...)
		knownissue.ExpectFailure(t, "nobody reports a loss that leaves at most f keys unchanged", func() error {
			return cluster.waitForConflict(trust, cluster.genesis.newTrust().GetValidators())
		})
	})
}
