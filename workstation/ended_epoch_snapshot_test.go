package workstation

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// All retired validators and snapshotCount current ones run on disk snapshots of epoch 1, and count as connected.
func TestSnapshotsOfAnEndedEpochHaltAClientOnlyBeyondTheFaultLimit(t *testing.T) {
	const validatorCount, unchangedCount = 7, 4
	peers := make([]protocol.PeerHealth, validatorCount)
	for index := range peers {
		peers[index] = protocol.PeerHealth{IsConnected: true, Round: 1}
	}
	outdated := protocol.Status{IsReady: true, Epoch: 1, ConfirmedEpoch: 1, Round: 1, LogSize: 2, Peers: peers}
	for snapshotCount := range unchangedCount {
		for _, isCurrentReady := range []bool{false, true} {
			runSimulated(t, fmt.Sprintf("snapshots=%d,ready=%t", snapshotCount, isCurrentReady), func(t *testing.T) {
				cluster := newCluster(t, validatorCount, 1)
				trust := cluster.followChanges(func() { cluster.ReplaceKeysFrom(unchangedCount) })
				cluster.setBehavior(serveStatus(outdated), cluster.listOrder()...)
				current := protocol.Status{IsReady: isCurrentReady, Epoch: 2, ConfirmedEpoch: 2, Round: 2, LogSize: 99}
				for index := snapshotCount; index < unchangedCount; index++ {
					cluster.setBehavior(serveStatus(current), ledgertest.FormatHospital(index))
				}
				err := cluster.waitForConflict(trust, cluster.genesis.newTrust().GetValidators())
				expectsConflict := snapshotCount >= identity.GetThreshold(validatorCount) && !isCurrentReady
				if (err == nil) != expectsConflict {
					t.Errorf("waitForConflict returns %v, expected a conflict: %t", err, expectsConflict)
				}
				cluster.setBehavior(nil, cluster.listOrder()...)
				requireValue(cluster.newClient(0, Config{Trust: trust}).WaitForRound(t.Context(), 2))
			})
		}
	}
}
