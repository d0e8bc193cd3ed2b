package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// censorHonestPayloads keeps all honest payloads from faultyNodes, which also neither announce nor serve any payload.
func (cluster *cluster) censorHonestPayloads(faultyNodes []*node) {
	for _, sender := range cluster.nodes {
		sender.isByzantine = slices.Contains(faultyNodes, sender)
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			isDissemination := message.Kind == KindPayloads || message.Kind == KindInventory
			return !isDissemination || !sender.isByzantine && !to.isByzantine
		}
	}
}

// sendPayloadToQuorum gives a payload of a faulty author to faultyNodes, and to as few random honestNodes as a quorum
// needs. The authors take turns, and stay within their quotas.
func (cluster *cluster) sendPayloadToQuorum(faultyNodes, honestNodes []*node, payloadIndex int) {
	author := faultyNodes[payloadIndex%len(faultyNodes)]
	committee := author.state.committee
	payload := protocol.Payload{
		Epoch: committee.Epoch, Round: author.state.round, Author: identity.ValidatorIndex(author.index),
		Kind: protocol.PayloadRecovery, Body: make([]byte, 32_000),
	}
	copy(payload.Body, fmt.Sprint("data-of-faulty-author-", payloadIndex))
	payload.Signature = author.key.Sign(payload.ComputeDigest(committee.Ledger))
	message := consensus.NewMessage(KindPayloads, committee.Epoch, []protocol.Payload{payload})
	recipients := slices.Clone(faultyNodes)
	for _, honestIndex := range cluster.random.Perm(len(honestNodes))[:committee.GetQuorum()-len(faultyNodes)] {
		recipients = append(recipients, honestNodes[honestIndex])
	}
	for _, recipient := range recipients {
		cluster.transmit(author, recipient, func() {
			if err := recipient.ledger.HandleMessage(author.key.GetPublicKey(), message); err != nil {
				cluster.test.Fatal(err)
			}
		})
	}
}

// The leader censors all honest payloads and keeps committing those of faulty authors, each of which reaches only a
// quorum. Every follower then lacks a payload of some recent block.
func TestCensoringLeaderIsReplacedWhileFollowersFetchPayloads(t *testing.T) {
	const validatorCount, faultyCount = 16, 5
	// payloadInterval is the time of one block.
	const payloadInterval, timeout = 46 * time.Millisecond, 2 * commitTimeoutFactor * DefaultViewTimeout
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	honestNodes := order[1 : validatorCount-faultyCount+1]
	faultyNodes := slices.Concat(order[:1], order[validatorCount-faultyCount+1:])
	cluster.censorHonestPayloads(faultyNodes)
	for index := range faultyCount * (mempool.QuotaPayloadCount - 1) {
		cluster.RunAfter(time.Duration(index)*payloadInterval, func() {
			cluster.sendPayloadToQuorum(faultyNodes, honestNodes, index)
		})
	}
	cluster.RunFor(3 * time.Second)
	author := honestNodes[0]
	body := author.submitBody("data")
	isResolved := func() bool { return cluster.finalizedHeights[body] > 0 || cluster.getLeader(author) != order[0] }
	if !cluster.RunUntil(timeout, isResolved) {
		t.Fatalf("the leader has censored %q for %v, expected its replacement after %v\n%s", body, timeout,
			commitTimeoutFactor*DefaultViewTimeout, cluster.describeNodes())
	}
}

// withholdPayloads drops all payloads that are sent to target.
func (cluster *cluster) withholdPayloads(target *node) {
	for _, sender := range cluster.nodes {
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			return to != target || message.Kind != KindPayloads
		}
	}
}

func TestNoVoteForAnEmptyBlockWithoutThePayloadsOfItsParent(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	cluster.withholdPayloads(order[3])
	voteCount := countVotes(order[3:])
	body := order[1].submitBody("data")
	cluster.RunFor(time.Second)
	if cluster.finalizedHeights[body] == 0 || *voteCount != 0 {
		t.Fatalf("%q is finalized at height %d with %d votes of a validator that lacks it, expected a commit with 0",
			body, cluster.finalizedHeights[body], *voteCount)
	}
}

// The lagging validator's payload is of a round that has ended in a block that it cannot execute yet.
func TestLaggingValidatorDoesNotBlameTheLeaderForAnObsoletePayload(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	lagging := order[3]
	cluster.withholdPayloads(lagging)
	order[1].submitBody(bodyEndRound)
	for step := range 50 {
		cluster.RunFor(100 * time.Millisecond)
		order[1].submitBody("data")
		if step == 3 {
			lagging.submitBody("obsolete")
		}
	}
	pendingCount := lagging.ledger.GetStatus().PendingCount
	if terms := lagging.ledger.instance.replica.GetTerms(); pendingCount != 1 || terms.Requested != terms.Current {
		t.Fatalf("PendingCount=%d and terms=%+v, expected 1 and no suspicion", pendingCount, terms)
	}
}
