package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/migration"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// forgeVersion1Snapshot returns a snapshot of roundNumber whose log has an entry that no block has appended.
func forgeVersion1Snapshot(cluster *nodetest.Cluster, roundNumber uint64) []byte {
	genesisBytes, _ := migration.EncodeGenesisSnapshot(&cluster.Genesis.Charter)
	snapshot, _ := round.NewGenesisSnapshot(cluster.Genesis)
	snapshot.Domain.Round = roundNumber
	snapshot.Frontier.Append([]byte(`{"type":"contribution","round":1,"workstation":"forged"}`))
	fields := *nodetest.Decode[map[string]any](genesisBytes)
	fields["Domain"] = snapshot.Domain
	fields["Frontier"] = snapshot.Frontier
	return wire.Encode(fields)
}

// A ledger that was founded under protocol 1 grows from 5 to 7 hospitals, of which two founders are faulty. That is
// fewer than q-1 = 3 keys of epoch 1, so condition 2 of docs/trust.md holds for a validator that knows only epoch 1.
func TestThresholdOfAnEndedEpochCannotInstallAnUncertifiedSnapshot(t *testing.T) {
	const victimIndex, forgedRound = 0, 1000
	for _, answerDelay := range []time.Duration{nodetest.Latency, 4 * time.Second} {
		t.Run(fmt.Sprint("answerDelay=", answerDelay), func(t *testing.T) {
			cluster := nodetest.NewCluster(t, 5, 1)
			cluster.RestartWithGenesisVersion(1)
			cluster.RunFor(5 * time.Second)
			cluster.AddHospital()
			cluster.AddHospital()

			victim := cluster.Validators[victimIndex]
			faulty := cluster.Validators[3:5]
			for _, validator := range faulty {
				validator.Stop()
			}
			forgery := wire.NewMessage(wire.KindSnapshot, catchup.SnapshotHeader{}).
				WithBody(forgeVersion1Snapshot(cluster, forgedRound))
			heartbeat := wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: 1, Round: forgedRound})
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				if envelope.To == victimIndex && envelope.Message.Kind != wire.KindPeerStatus {
					envelope.Delay = answerDelay
				}
			}
			victim.Stop()
			victim.Disk = memorystore.New()
			victim.TrustStore = nodetest.MemoryTrustStore{}
			victim.Start()
			for range 100 {
				for _, sender := range faulty {
					cluster.Inject(sender.Index, victimIndex, heartbeat)
					cluster.Inject(sender.Index, victimIndex, forgery)
				}
				cluster.RunFor(100 * time.Millisecond)
			}
			if status := victim.Node.GetStatus(); status.Round == forgedRound {
				t.Fatalf("Round=%d and Conflict=%q, expected no snapshot from %d keys of epoch 1", status.Round,
					status.Conflict, len(faulty))
			}
		})
	}
}
