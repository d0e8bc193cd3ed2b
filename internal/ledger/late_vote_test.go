package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// One vote for the finalizing block crosses before the split. A validator that lacks the payload adds the third later.
func TestVotesFromBeforeASplitFinalizeOnlyTheirBlockDuringIt(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	leader, late := order[0], order[1]
	voteCount := 0
	for _, sender := range order {
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			if sender == order[3] && message.Kind == consensus.KindVote {
				voteCount++
				return voteCount < len(order)
			}
			return to != late || message.Kind != KindPayloads
		}
	}
	body := leader.submitBody("data")
	cluster.RunFor(5 * cluster.latency)
	order[2].side, order[3].side = 1, 1
	height := leader.state.height
	cluster.RunFor(5 * time.Second)
	if leader.state.height != height {
		t.Fatalf("the leader has executed %q before the third vote", body)
	}
	dropMessages(order, func(wire.Kind) bool { return false })
	cluster.requireExecuted(body, leader, 5*time.Second)
	leader.submitBody("data")
	cluster.RunFor(30 * time.Second)
	if cluster.getHeight() != height+1 {
		t.Errorf("the height is %d during the split, expected %d", cluster.getHeight(), height+1)
	}
}
