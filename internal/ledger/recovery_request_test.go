package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

func TestLostRecoveryRequestsAreRepeatedWhileOthersCommit(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	leader := cluster.getLeader(cluster.nodes[0])
	restarted := cluster.nodes[(leader.index+2)%4]
	crashNodes([]*node{restarted})
	restarted.alterMessage = func(_ *node, message *wire.Message) bool {
		return message.Kind != consensus.KindRecoveryRequest
	}
	startNodes([]*node{restarted})
	for index := range 40 {
		if index == 10 {
			restarted.alterMessage = nil
		}
		cluster.requireCommit(leader, time.Second)
	}
	if !restarted.ledger.IsReady() {
		t.Error("the validator is not ready 30 commits after its last lost request")
	}
}
