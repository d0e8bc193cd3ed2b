package ledger

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

func TestSuddenCongestionReplacesNoLeader(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	observer := cluster.getLastLeader()
	expected := cluster.getLeader(observer).index
	cluster.latency = 400 * time.Millisecond
	for range 3 {
		cluster.requireCommit(observer, time.Minute)
		if actual := cluster.getLeader(observer).index; actual != expected {
			t.Fatalf("the leader is validator %d, expected still %d", actual, expected)
		}
	}
}

func TestLeadersThatProposeAndStallCannotRaiseTheTimeout(t *testing.T) {
	const faultyCount = 6
	cluster := startCluster(t, 3*faultyCount+1, Options{})
	author, leaders := cluster.getLastLeader(), cluster.listNextLeaders(faultyCount)
	proposers := map[int]bool{}
	for _, leader := range leaders {
		// Each leader proposes an own payload that it withholds, and answers no ping.
		leader.isByzantine = true
		leader.alterMessage = func(_ *node, message *wire.Message) bool {
			if message.Kind == consensus.KindProposal {
				proposers[leader.index] = true
			}
			return message.Kind != KindPayloads && message.Kind != KindPong
		}
		leader.submitBody("withheld")
	}
	const maxTermTime = 2*DefaultViewTimeout + 100*time.Millisecond
	t.Logf("commit gap: %v", cluster.requireCommit(author, faultyCount*maxTermTime))
	if len(proposers) != faultyCount {
		t.Errorf("%d faulty leaders have proposed, expected %d", len(proposers), faultyCount)
	}
}

// At the close, all validators broadcast a large payload at once, and the leader's uplink is the last to drain.
func TestTimeoutOutlastsThePayloadQueueThatRaisedIt(t *testing.T) {
	const drainTime, leaderDrainTime = 450 * time.Millisecond, 700 * time.Millisecond
	cluster := startCluster(t, 7, Options{})
	observer := cluster.getLastLeader()
	leader := cluster.getLeader(observer)
	for _, sender := range cluster.nodes {
		drainedAt := cluster.Elapsed + drainTime
		if sender == leader {
			drainedAt = cluster.Elapsed + leaderDrainTime
		}
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			if message.Kind.GetLane() != wire.LanePayload || cluster.Elapsed >= drainedAt {
				return true
			}
			cluster.RunAfter(drainedAt-cluster.Elapsed, func() { sender.process.Send(to.key.GetPublicKey(), *message) })
			return false
		}
		sender.submitBody(strings.Repeat(strconv.Itoa(sender.index), 1<<20))
	}
	cluster.requireCommit(observer, time.Minute)
	if actual := cluster.getLeader(observer); actual != leader {
		t.Errorf("the leader is validator %d, expected still %d", actual.index, leader.index)
	}
}
