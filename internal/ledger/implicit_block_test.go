package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// startExactCluster returns an idle cluster in which only messages take time, and its nodes from the leader on.
func startExactCluster(t *testing.T, validatorCount int) (*cluster, []*node) {
	cluster := startCluster(t, validatorCount, Options{})
	cluster.RunFor(time.Second)
	cluster.maxJitter = 0
	cluster.maxWorkDelay = 0
	return cluster, cluster.listNextLeaders(validatorCount)
}

func TestCommitTakesFourDelaysAndOneMessageOfTheLeader(t *testing.T) {
	cluster, order := startExactCluster(t, 7)
	body := order[1].submitBody("data")
	cluster.RunAfter(cluster.latency*3/2, func() { crashNodes(order[:1]) })
	if gap := cluster.requireExecuted(body, order[1], time.Second); gap != 4*cluster.latency {
		t.Errorf("the commit took %v, expected %v", gap, 4*cluster.latency)
	}
}

// The faulty validator sends its votes only to a validator whose copy of the payload is late. That one forms the
// certificate without voting, and the other two cannot.
func TestCertificateThatOneValidatorFormsReachesTheOthers(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	late, faulty := order[2], order[3]
	faulty.isByzantine = true
	faulty.alterMessage = func(to *node, message *wire.Message) bool {
		return to == late && message.Kind == consensus.KindVote
	}
	order[1].alterMessage = func(to *node, message *wire.Message) bool {
		if to != late || message.Kind != KindPayloads {
			return true
		}
		cluster.RunAfter(4*cluster.latency, func() {
			_ = to.ledger.HandleMessage(order[1].key.GetPublicKey(), *message)
		})
		return false
	}
	cluster.requireCommit(order[1], 8*cluster.latency)
}

func TestValidatorThatCannotVoteIsSentNoCertificates(t *testing.T) {
	cluster, order := startExactCluster(t, 7)
	lagging := order[6]
	lagging.extraLatency = cluster.latency
	for _, sender := range order[:6] {
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			if message.Kind == consensus.KindCertificates {
				t.Errorf("node %d sends node %d certificates that it can form itself", sender.index, to.index)
			}
			return to != lagging || message.Kind != KindPayloads
		}
	}
	order[1].submitBody("data")
	cluster.RunFor(DefaultViewTimeout / 2)
}

// The faulty leader proposes a block in the view of the implicit one, to a validator that has not voted yet.
func TestViewThatTheLeaderSplitsIsSkipped(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	leader, deceived := order[0], order[2]
	leader.isByzantine = true
	deceived.extraLatency = cluster.latency / 2
	replica := leader.ledger.instance.replica
	implicitView := replica.GetView() + 1
	body := order[1].submitBody("data")
	cluster.RunUntil(time.Second, func() bool { return replica.GetView() == implicitView })
	crashNodes(order[:1])
	payload := leader.signPayload(1, "split")
	proposal := leader.newProposal(*replica.GetCertificates(), implicitView, payload)
	for _, err := range []error{
		deceived.receiveValue(leader, KindPayloads, []protocol.Payload{payload}),
		deceived.receiveValue(leader, consensus.KindProposal, proposal),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	viewChangeCount := deceived.ledger.GetStatus().ViewChangeCount
	cluster.requireExecuted(body, order[1], 2*DefaultViewTimeout)
	if actual := deceived.ledger.GetStatus().ViewChangeCount; actual != viewChangeCount+1 {
		t.Errorf("ViewChangeCount is %d, expected %d", actual, viewChangeCount+1)
	}
}

// Exactly a quorum runs. Each has synced its vote for the implicit block, and does not count that vote after a restart.
func TestImplicitViewEndsAfterItsVotersRestart(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	body := order[1].submitBody("data")
	cluster.RunFor(cluster.latency * 7 / 2)
	crashNodes(order)
	cluster.RunFor(time.Second)
	startNodes(order[:3])
	cluster.requireExecuted(body, order[1], 3*DefaultViewTimeout)
}

func TestLeaderWaitsOneTickForAQuorumOfNotices(t *testing.T) {
	const quorum = 5
	for _, authorCount := range []int{quorum - 1, quorum} {
		cluster, order := startExactCluster(t, 7)
		expected := 4 * cluster.latency
		if authorCount < quorum {
			expected = DefaultViewTimeout/ticksPerTimeout + 3*cluster.latency
		}
		order[0].ledger.Submit(protocol.PayloadDropoutNotice, []byte("first"))
		for _, author := range order[1:authorCount] {
			author.ledger.Submit(protocol.PayloadDropoutNotice, []byte("later"))
		}
		if gap := cluster.requireExecuted("later", order[1], time.Second); gap != expected {
			t.Errorf("%d notices took %v, expected %v", authorCount, gap, expected)
		}
	}
}
