package ledger

import (
	"errors"
	"math"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// certifyHeader returns the certificate that the honest validators could have made for header.
func (cluster *cluster) certifyHeader(header safety.Header) safety.QuorumCertificate {
	committee, certificate := cluster.history[0].committee, safety.QuorumCertificate{Header: header}
	for _, key := range cluster.keys[:committee.GetQuorum()] {
		vote := safety.NewVote(committee, key, header)
		certificate.Attestations = append(certificate.Attestations,
			identity.Attestation{Signer: vote.Signer, Signature: vote.Signature})
	}
	return certificate
}

func (node *node) receiveValue(from *node, kind wire.Kind, value any) error {
	return node.ledger.HandleMessage(from.key.GetPublicKey(), consensus.NewMessage(kind, 0, value))
}

// After a skipped view a certified child does not finalize its parent, because a sibling of the parent may be certified
// too.
func TestCertificateAfterASkippedViewFinalizesNothing(t *testing.T) {
	for childView, expectedHeight := range map[uint64]uint64{4: 1, 5: 0} {
		for _, kind := range []wire.Kind{consensus.KindCertificates, KindBlocks} {
			cluster := newCluster(t, 4, 1)
			target, committee := cluster.nodes[0], cluster.history[0].committee
			startNodes(cluster.nodes[:1])
			parent := safety.NewBlock(committee, safety.NewRootHeader(0), 3, nil)
			proof := cluster.certifyHeader(safety.NewBlock(committee, parent.Header, childView, nil).Header)
			target.ledger.instance.trackBlock(parent)
			err := target.receiveValue(cluster.nodes[1], kind, map[wire.Kind]any{
				consensus.KindCertificates: safety.Certificates{Highest: proof},
				KindBlocks:                 Blocks{Blocks: []safety.Block{*parent}, Proof: &proof},
			}[kind])
			if actual := target.ledger.instance.chain.getDecidedHeight(); actual != expectedHeight {
				t.Errorf("kind %d, views 3 and %d: finalized height is %d with error %v, expected %d",
					kind, childView, actual, err, expectedHeight)
			}
		}
	}
}

// A validator votes in view v+1 as the only honest holder of the certificate of view v, and loses its disk.
// The others then report view v-1 as the highest, so the floor must be two views above that.
func TestWipedVoterDoesNotVoteTwice(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	leader, voter, voteCount := order[0], order[1], countVotes(order[1:2])
	certificates := *leader.ledger.instance.replica.GetCertificates()
	view := certificates.GetView()
	voter.wipeAndStart()
	crashNodes(order[:1])
	cluster.RunFor(100 * time.Millisecond)
	if !voter.ledger.instance.replica.IsRecovered() {
		t.Fatal("the restart rule is not complete")
	}
	// Without the chain the voter would abstain whatever its floor.
	if !cluster.RunUntil(time.Second, voter.ledger.instance.hasCertifiedChain) {
		t.Fatal("the voter has not fetched the certified chain")
	}
	// Only the leader and the voter receive anything from here on. The third view is the first that is safe.
	crashNodes(order[2:])
	for offset := range uint64(3) {
		payload := leader.signPayload(1, string(rune('a'+offset)))
		proposal := leader.newProposal(certificates, view+offset, payload)
		if err := errors.Join(voter.receiveValue(leader, KindPayloads, []protocol.Payload{payload}),
			voter.receiveValue(leader, consensus.KindProposal, proposal)); err != nil {
			t.Fatal(err)
		}
		if cluster.RunFor(20 * time.Millisecond); (*voteCount > 0) != (offset == 2) {
			t.Fatalf("%d votes up to view %d after a restart with highest certified view %d",
				*voteCount, view+offset, view-1)
		}
		certificates = safety.Certificates{Highest: cluster.certifyHeader(proposal.Block.Header)}
	}
}

func TestAccusationOfAFutureViewDoesNotCoverLaterOffenses(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	offender := order[3]
	offender.isByzantine = true
	newEvidence := func(view uint64) safety.Evidence {
		committee := offender.state.committee
		return safety.Evidence{
			First:  safety.NewVote(committee, offender.key, safety.Header{View: view}),
			Second: safety.NewVote(committee, offender.key, safety.Header{View: view, Height: 1}),
		}
	}
	const futureView = math.MaxUint64 - 1
	offender.ledger.Submit(protocol.PayloadEquivocation, wire.Encode(protocol.Equivocation{
		Offender: identity.ValidatorIndex(offender.index),
		View:     futureView,
		Evidence: wire.Encode(newEvidence(futureView)),
	}))
	cluster.RunFor(time.Second)
	cluster.requireExecuted(order[0].submitBody(bodyEndRound), order[0], time.Second)
	evidence := newEvidence(order[0].ledger.GetStatus().View)
	offender.sendValue(order[0], consensus.KindVote, evidence.First)
	offender.sendValue(order[0], consensus.KindVote, evidence.Second)
	if cluster.RunFor(5 * time.Second); len(cluster.accusations) != 2 {
		t.Fatalf("%d accusations are finalized, expected the offender's own and one in the next round",
			len(cluster.accusations))
	}
}

// A replica keeps one proposal of each validator, with the outdated certificates in it, which it does not verify.
func TestOversizedCertificateIsRejected(t *testing.T) {
	oversized := make([]identity.Attestation, 5)
	for name, justification := range map[string]safety.Certificates{
		"highest":    {Highest: safety.QuorumCertificate{Attestations: oversized}},
		"commit":     {Commit: &safety.QuorumCertificate{Attestations: oversized}},
		"timeouts":   {Timeout: &safety.TimeoutCertificate{Attestations: oversized}},
		"lock views": {Timeout: &safety.TimeoutCertificate{LockViews: make([]uint64, 5)}},
	} {
		cluster := newCluster(t, 4, 1)
		startNodes(cluster.nodes)
		sender := cluster.nodes[1]
		if err := cluster.nodes[0].receiveValue(sender, consensus.KindProposal,
			sender.newProposal(justification, 1)); !errors.Is(err, identity.ErrInvalidCertificate) {
			t.Errorf("%s: error is %v, expected %v", name, err, identity.ErrInvalidCertificate)
		}
	}
}

func TestSenderOfAForgedCertificateIsBannedBriefly(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	forged := safety.Certificates{Highest: cluster.certifyHeader(safety.Header{View: 99})}
	forged.Highest.Header.View++
	for index, step := range []struct {
		delay      time.Duration
		sender     int
		isVerified bool
	}{{0, 1, true}, {banDuration / 2, 1, false}, {0, 2, true}, {banDuration / 2, 1, true}} {
		cluster.RunFor(step.delay)
		if err := cluster.nodes[0].receiveValue(cluster.nodes[step.sender], consensus.KindCertificates,
			forged); (err != nil) != step.isVerified {
			t.Fatalf("step %d: error is %v, expected isVerified=%t", index, err, step.isVerified)
		}
	}
}

// The follower's vote is needed. It always holds an unverified copy of the proposed payload, from a validator that
// forges one faster than they are rejected. No announcement helps it.
func TestForgedCopiesDoNotSuppressTheFetchOfAProposal(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	order := cluster.listNextLeaders(7)
	follower := order[1]
	crashNodes(order[5:])
	dropMessages(order, func(kind wire.Kind) bool { return kind == KindInventory })
	slowHost := *follower.process
	slowHost.DrawWorkDelay = func() time.Duration { return 20 * time.Millisecond }
	follower.ledger.instance.host = &slowHost
	genuine := order[5].signPayload(1, "genuine")
	forged := genuine
	forged.Signature[0] ^= 1
	err := order[0].receiveValue(order[5], KindPayloads, []protocol.Payload{genuine})
	for step := 0; err == nil && step < 3000; step++ {
		err = follower.receiveValue(order[6], KindPayloads, []protocol.Payload{forged})
		cluster.RunFor(DefaultViewTimeout / 3000)
	}
	if err != nil || !cluster.isExecuted("genuine", follower) {
		t.Fatalf("no commit within %v, with error %v\n%s", DefaultViewTimeout, err, cluster.describeNodes())
	}
}
