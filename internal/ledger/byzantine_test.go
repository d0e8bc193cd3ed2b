package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func (node *node) signPayload(round uint64, body string) protocol.Payload {
	committee := node.state.committee
	payload := protocol.Payload{
		Epoch:  committee.Epoch,
		Round:  round,
		Author: identity.ValidatorIndex(node.ledger.instance.self),
		Kind:   protocol.PayloadBatch,
		Body:   []byte(body),
	}
	payload.Signature = node.key.Sign(payload.ComputeDigest(committee.Ledger))
	return payload
}

func (node *node) sendValue(to *node, kind wire.Kind, value any) {
	node.isByzantine = true
	node.process.Send(to.key.GetPublicKey(), consensus.NewMessage(kind, node.state.committee.Epoch, value))
}

// newProposal signs a block of view that extends the highest certificate in justification.
func (node *node) newProposal(
	justification safety.Certificates, view uint64, payloads ...protocol.Payload,
) consensus.Proposal {
	committee := node.state.committee
	var references []safety.Reference
	for _, payload := range payloads {
		references = append(references, safety.Reference{
			Digest: payload.ComputeDigest(committee.Ledger), BodyBytes: uint32(len(payload.Body)),
		})
	}
	block := safety.NewBlock(committee, justification.Highest.Header, view, references)
	return consensus.Proposal{
		Block:         *block,
		Justification: justification,
		Signature:     safety.NewVote(committee, node.key, block.Header).Signature,
	}
}

// countVotes returns a counter of the votes that nodes send from now on.
func countVotes(nodes []*node) *int {
	voteCount := new(int)
	for _, voter := range nodes {
		voter.alterMessage = func(_ *node, message *wire.Message) bool {
			if message.Kind == consensus.KindVote {
				*voteCount++
			}
			return true
		}
	}
	return voteCount
}

func TestPayloadOfOneHonestHolderIsFinalized(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	order := cluster.listNextLeaders(7)
	author, holder := order[5], order[6]
	author.sendValue(holder, KindPayloads, []protocol.Payload{author.signPayload(1, "withheld")})
	crashNodes([]*node{author, order[0]})
	cluster.requireExecuted("withheld", holder, 3*time.Second)
}

// censorPayloads makes censors finalize their own payloads without pause while they never receive those of others.
func (cluster *cluster) censorPayloads(censors []*node) {
	for _, peer := range cluster.nodes {
		peer.alterMessage = func(to *node, message *wire.Message) bool {
			if message.Kind != KindPayloads || !slices.Contains(censors, to) {
				return true
			}
			return !slices.ContainsFunc(decodeEnvelope[[]protocol.Payload](*message).Value,
				func(payload protocol.Payload) bool {
					return !slices.Contains(censors, cluster.nodes[payload.Author])
				})
		}
	}
	for _, censor := range censors {
		censor.isByzantine = true
	}
	var submitNext func()
	submitNext = func() {
		if leader := cluster.getLeader(censors[0]); leader.isByzantine {
			leader.submitBody("data")
		}
		cluster.RunAfter(100*time.Millisecond, submitNext)
	}
	submitNext()
}

func TestCensoringLeadersAreReplaced(t *testing.T) {
	for censorCount, maxGap := range map[int]time.Duration{1: 3 * time.Second, 4: 5 * time.Second} {
		cluster := startCluster(t, 13, Options{})
		target := cluster.getLastLeader()
		cluster.censorPayloads(cluster.listNextLeaders(censorCount))
		t.Logf("commit gap with %d censors: %v", censorCount, cluster.requireCommit(target, maxGap))
		if cluster.getLeader(target).isByzantine {
			t.Fatal("a censor still leads")
		}
	}
}

func TestNoVoteWithoutValidPayloads(t *testing.T) {
	for _, body := range []string{"valid", "withheld", bodyInvalid} {
		cluster := startCluster(t, 4, Options{})
		leader, voteCount := cluster.getLeader(cluster.nodes[0]), countVotes(cluster.nodes)
		replica, payload := leader.ledger.instance.replica, leader.signPayload(1, body)
		for _, voter := range cluster.listNextLeaders(4)[1:] {
			leader.sendValue(voter, consensus.KindProposal,
				leader.newProposal(*replica.GetCertificates(), replica.GetView(), payload))
			if body != "withheld" {
				leader.sendValue(voter, KindPayloads, []protocol.Payload{payload})
			}
		}
		crashNodes([]*node{leader})
		if cluster.RunFor(DefaultViewTimeout / 2); (*voteCount > 0) != (body == "valid") {
			t.Fatalf("a block with a %s payload got %d votes", body, *voteCount)
		}
		cluster.requireCommit(cluster.getLastLeader(), 3*time.Second)
	}
}

// After a view change the leader extends the root, which would undo a finalized block.
func TestNoVoteBelowTheLock(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	leader, voteCount := cluster.getLeader(cluster.nodes[0]), countVotes(cluster.nodes)
	replica := leader.ledger.instance.replica
	replica.TimeOutView()
	leader.ledger.instance.advance()
	cluster.RunFor(time.Second)
	justification := safety.NewState(0).Certificates
	if justification.Timeout = replica.GetCertificates().Timeout; justification.Timeout == nil {
		t.Fatal("the leader's timeout did not end the view")
	}
	for _, voter := range cluster.listNextLeaders(4)[1:] {
		leader.sendValue(voter, consensus.KindProposal, leader.newProposal(justification, replica.GetView()))
	}
	if cluster.RunFor(DefaultViewTimeout / 2); *voteCount > 0 {
		t.Fatalf("a block below the lock got %d votes", *voteCount)
	}
}

func TestEquivocationIsReportedOnce(t *testing.T) {
	// The leader shows another proposal to deceivedCount peers: too few or enough to prevent a quorum.
	for _, deceivedCount := range []int{1, 5} {
		t.Run(fmt.Sprintf("proposals/deceived=%d", deceivedCount), func(t *testing.T) {
			cluster := startCluster(t, 10, Options{})
			order := cluster.listNextLeaders(10)
			leader := order[0]
			leader.isByzantine = true
			leader.alterMessage = func(to *node, message *wire.Message) bool {
				if message.Kind == consensus.KindProposal && slices.Contains(order[1:1+deceivedCount], to) {
					proposal := decodeEnvelope[consensus.Proposal](*message).Value
					*message = consensus.NewMessage(message.Kind, 0,
						leader.newProposal(proposal.Justification, proposal.Block.Header.View,
							leader.signPayload(1, "other")))
				}
				return true
			}
			cluster.requireOneAccusation(leader, order[9])
			if cluster.getLeader(order[9]) == leader {
				t.Fatal("the equivocating leader still leads")
			}
		})
	}
	t.Run("votes", func(t *testing.T) {
		cluster := startCluster(t, 10, Options{})
		order := cluster.listNextLeaders(10)
		header := safety.Header{View: order[0].ledger.GetStatus().View}
		for _, peer := range order[:9] {
			for header.Height = 0; header.Height < 2; header.Height++ {
				order[9].sendValue(peer, consensus.KindVote, safety.NewVote(peer.state.committee, order[9].key, header))
			}
		}
		cluster.requireOneAccusation(order[9], order[1])
	})
}

func (cluster *cluster) requireOneAccusation(offender, author *node) {
	cluster.test.Helper()
	cluster.requireCommit(author, 5*time.Second)
	cluster.RunFor(10 * time.Second)
	if len(cluster.accusations) != 1 || int(cluster.accusations[0].Offender) != offender.index {
		cluster.test.Fatalf("%d accusations are finalized, expected one of node %d",
			len(cluster.accusations), offender.index)
	}
}

func TestFalseAccusationIsNotOrdered(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	faultyNode, target := cluster.nodes[3], cluster.nodes[1]
	vote := safety.NewVote(target.state.committee, target.key, safety.Header{View: 9})
	forged := vote
	forged.Header.Height++
	for _, evidence := range []safety.Evidence{{First: vote, Second: vote}, {First: vote, Second: forged}} {
		digest := faultyNode.ledger.Submit(protocol.PayloadEquivocation,
			wire.Encode(protocol.Equivocation{Offender: 1, View: 9, Evidence: wire.Encode(evidence)}))
		if cluster.RunFor(time.Second); cluster.orderedCounts[digest] > 0 || target.ledger.IsPending(digest) {
			t.Fatal("a false accusation is ordered or pending")
		}
	}
}

func TestForgedSignatureDoesNotDisplaceAPayload(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	author, faultyNode, target := cluster.nodes[1], cluster.nodes[2], cluster.nodes[3]
	payload := author.signPayload(1, "genuine")
	forged := payload
	forged.Signature[0] ^= 1
	for index, sender := range []*node{faultyNode, author} {
		message := consensus.NewMessage(KindPayloads, 0, []protocol.Payload{[]protocol.Payload{forged, payload}[index]})
		if err := target.ledger.HandleMessage(sender.key.GetPublicKey(), message); err != nil {
			t.Fatal(err)
		}
	}
	if pending := target.ledger.ListPending(protocol.PayloadBatch); len(pending) != 1 {
		t.Fatalf("%d payloads are pending during validation, expected 1", len(pending))
	}
	cluster.requireExecuted("genuine", target, 2*time.Second)
}

// Followers may defer the signature of a payload that came from its author. A wrong one must neither stay pending
// nor cost an honest leader its term.
func TestAuthorWithWrongSignatures(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	for step := range 50 {
		if step < 10 {
			order[1].submitBody("data")
		}
		payload := order[3].signPayload(1, fmt.Sprint("unsigned-", step))
		payload.Signature[0] ^= 1
		cluster.RunFor(10 * time.Millisecond)
		for _, target := range order[:3] {
			order[3].sendValue(target, KindPayloads, []protocol.Payload{payload})
		}
		cluster.RunFor(90 * time.Millisecond)
	}
	cluster.RunFor(time.Second)
	for _, target := range order[:3] {
		if status, terms := target.ledger.GetStatus(),
			target.ledger.instance.replica.GetTerms(); status.PendingCount != 0 || terms.Requested != 0 {
			t.Fatalf("node %d has status %+v and terms %+v, expected nothing pending and no suspicion",
				target.index, status, terms)
		}
	}
	if count := len(cluster.orderedCounts); count != 11 {
		t.Fatalf("%d payloads are finalized, expected the 11 honest ones", count)
	}
}

// The followers vote for a payload whose only correct signature is lost with the leader's disk.
func TestCatchUpOverAWrongSignature(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	order := cluster.listNextLeaders(7)
	author, genuine := order[6], order[6].signPayload(1, "genuine")
	forged := genuine
	forged.Signature[0] ^= 1
	order[1].submitBody("data")
	cluster.RunFor(30 * time.Millisecond)
	author.sendValue(order[0], KindPayloads, []protocol.Payload{genuine})
	for _, follower := range order[1:6] {
		author.sendValue(follower, KindPayloads, []protocol.Payload{forged})
	}
	crashNodes([]*node{author})
	cluster.requireExecuted("genuine", order[1], time.Second)
	stored := order[1].getDurableArchive(0).readPayload(cluster.finalizedHeights["genuine"],
		genuine.ComputeDigest(author.state.committee.Ledger))
	if stored.Signature != forged.Signature {
		t.Fatal("the follower did not defer the signature")
	}
	order[0].wipeAndStart()
	cluster.requireCaughtUp(order[0], 5*time.Second)
}

func TestForgedAuthorIsRejectedUnderLoad(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order, voteCount := cluster.listNextLeaders(4), countVotes(cluster.nodes)
	leader, replica := order[0], order[0].ledger.instance.replica
	leader.alterMessage = func(*node, *wire.Message) bool { return false }
	justification, forged := *replica.GetCertificates(), leader.signPayload(1, "forged")
	forged.Author = identity.ValidatorIndex(order[2].index)
	order[1].submitBody("data")
	view := replica.GetView()
	cluster.RunFor(50 * time.Millisecond)
	leader.alterMessage = nil
	for _, voter := range order[1:] {
		leader.sendValue(voter, KindPayloads, []protocol.Payload{forged})
		leader.sendValue(voter, consensus.KindProposal, leader.newProposal(justification, view, forged))
	}
	crashNodes(order[:1])
	if cluster.RunFor(DefaultViewTimeout / 2); *voteCount > 0 {
		t.Fatalf("a payload in another validator's name got %d votes", *voteCount)
	}
}

// A faulty author gives each validator different payloads beyond the quota, of the current and of later rounds.
func TestFloodIsBoundedAndDrains(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	flooder := order[3]
	for _, target := range order[:3] {
		var payloads []protocol.Payload
		for index := range 4 * mempool.QuotaPayloadCount {
			payloads = append(payloads, flooder.signPayload(uint64(1+index%3),
				fmt.Sprint("flood-", target.index, index)))
		}
		flooder.sendValue(target, KindPayloads, payloads)
	}
	crashNodes([]*node{flooder})
	cluster.requireCommit(order[1], 3*time.Second)
	cluster.RunFor(5 * time.Second)
	if count := len(cluster.orderedCounts) - 2; count != mempool.QuotaPayloadCount {
		t.Fatalf("%d payloads of one author are finalized, expected %d", count, mempool.QuotaPayloadCount)
	}
	for _, target := range order[:3] {
		if count := target.ledger.GetStatus().PendingCount; count != 0 {
			t.Fatalf("%d payloads stay pending on node %d", count, target.index)
		}
	}
}

// A faulty leader can make a validator fetch payloads of the next round from an honest one. They cannot be finalized
// in this round, so they must not use up that sender's quota.
func TestRelayedPayloadsOfTheNextRoundDoNotBlockTheirSender(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	var payloads []protocol.Payload
	for index := range mempool.QuotaPayloadCount {
		payloads = append(payloads, order[3].signPayload(2, fmt.Sprint("early-", index)))
	}
	crashNodes(order[3:])
	for _, target := range order[:2] {
		order[2].process.Send(target.key.GetPublicKey(), consensus.NewMessage(KindPayloads, 0, payloads))
	}
	cluster.RunFor(time.Second)
	cluster.requireCommit(order[2], 3*time.Second)
}

// An honest validator may relay a wrong signature, which it need not verify, but never an invalid body.
func TestOnlyAFaultySenderOfAnInvalidPayloadIsBanned(t *testing.T) {
	for _, test := range []struct {
		body                string
		isRelayed, isBanned bool
	}{{bodyInvalid, false, true}, {bodyInvalid, true, true}, {"forged", false, true}, {"forged", true, false}} {
		cluster := startCluster(t, 4, Options{})
		target := cluster.nodes[1]
		sender := cluster.nodes[2]
		payload := sender.signPayload(1, test.body)
		if test.body != bodyInvalid {
			payload.Signature[0] ^= 1
		}
		if test.isRelayed {
			sender = cluster.nodes[3]
		}
		sender.sendValue(target, KindPayloads, []protocol.Payload{payload})
		cluster.RunFor(banDuration / 2)
		sender.sendValue(target, KindPayloads, []protocol.Payload{sender.signPayload(1, "valid")})
		cluster.RunFor(2 * time.Second)
		if _, isFinalized := cluster.finalizedHeights["valid"]; isFinalized == test.isBanned {
			t.Errorf("%+v: the sender's next payload has isFinalized=%t", test, isFinalized)
		}
	}
}
