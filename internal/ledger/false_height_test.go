package ledger

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
)

// repeatFalseHeight makes faulty claim a height that no validator has reached, once in each interval.
func (cluster *cluster) repeatFalseHeight(faulty *node, interval time.Duration) {
	for _, peer := range cluster.nodes {
		cluster.transmit(faulty, peer, func() {
			peer.ledger.NotePeer(faulty.key.GetPublicKey(), faulty.state.committee.Epoch, 1<<40)
		})
	}
	cluster.RunAfter(interval, func() { cluster.repeatFalseHeight(faulty, interval) })
}

// sendDistinctPayloads sends each validator one message of payloadCount valid payloads that no other validator gets.
func (cluster *cluster) sendDistinctPayloads(faulty *node, payloadCount, bodyBytes int) {
	committee := faulty.state.committee
	for _, peer := range cluster.nodes {
		var payloads []protocol.Payload
		for index := range payloadCount {
			payload := protocol.Payload{
				Epoch: committee.Epoch, Round: faulty.state.round, Author: identity.ValidatorIndex(faulty.index),
				Kind: protocol.PayloadRecovery, Body: make([]byte, bodyBytes),
			}
			copy(payload.Body, fmt.Sprintf("for-%d-%d", peer.index, index))
			payload.Signature = faulty.key.Sign(payload.ComputeDigest(committee.Ledger))
			payloads = append(payloads, payload)
		}
		message := consensus.NewMessage(KindPayloads, committee.Epoch, payloads)
		cluster.transmit(faulty, peer, func() {
			if err := peer.ledger.HandleMessage(faulty.key.GetPublicKey(), message); err != nil {
				cluster.test.Fatal(err)
			}
		})
	}
}

// Each honest leader proposes payloads that only it holds, more than maxInventoryLength. The followers must request
// them from the leader, whatever heights other validators claim.
func TestFalseHeightsDoNotStarveTheFetchOfAProposal(t *testing.T) {
	const validatorCount, faultyCount, bodyBytes = 16, 2, 60_000
	for _, hasFalseHeight := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFalseHeight=", hasFalseHeight), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			order := cluster.listNextLeaders(validatorCount)
			faultyNodes := order[validatorCount-faultyCount:]
			crashNodes(faultyNodes)
			for _, faulty := range faultyNodes {
				faulty.isByzantine = true
				if hasFalseHeight {
					cluster.repeatFalseHeight(faulty, 100*time.Millisecond)
				}
			}
			cluster.RunFor(1050 * time.Millisecond)
			cluster.sendDistinctPayloads(faultyNodes[0], 2*maxInventoryLength, bodyBytes)
			cluster.RunFor(50 * time.Millisecond)
			t.Logf("commit gap: %v", cluster.requireCommit(order[1], DefaultViewTimeout))
		})
	}
}
