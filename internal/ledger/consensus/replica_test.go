package consensus

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/wire"
)

// fixture is the replica of validator 0 of 7, with the keys of its peers. Package ledger tests whole clusters.
type fixture struct {
	*Replica
	test *testing.T
	keys []*identity.PrivateKey
}

func newFixture(test *testing.T) *fixture {
	fixture, committee := &fixture{test: test}, &identity.Committee{}
	for index := range 7 {
		key := identity.NewKeyFromSeed([32]byte{byte(index)})
		fixture.keys, committee.Keys = append(fixture.keys, key), append(committee.Keys, key.GetPublicKey())
	}
	fixture.Replica = NewReplica(Config{
		Committee: committee, Key: fixture.keys[0], State: safety.NewState(0), Nonce: Nonce{1},
	})
	return fixture
}

func (fixture *fixture) deliver(from int, kind wire.Kind, value any) {
	fixture.test.Helper()
	if err := fixture.HandleMessage(from, NewMessage(kind, 0, value)); err != nil {
		fixture.test.Fatal(err)
	}
}

func (fixture *fixture) newVote(signer int, header safety.Header) safety.Vote {
	return safety.NewVote(fixture.committee, fixture.keys[signer], header)
}

func (fixture *fixture) newTimeout(signer int, votes ...safety.Vote) Timeout {
	return Timeout{
		Signature: fixture.keys[signer].Sign(safety.ComputeTimeoutDigest(fixture.committee, 1, 0)), Votes: votes,
	}
}

func TestRecoveryCountsDistinctFreshAnswers(t *testing.T) {
	fixture := newFixture(t)
	fixture.deliver(1, KindRecoveryRequest, Nonce{2})
	if output := fixture.TakeOutput(); len(output.Messages) != 1 ||
		output.Messages[0].Message.Kind != KindRecoveryResponse {
		t.Fatalf("a recovering replica answered with %+v", output)
	}
	for from := 1; from < 7; from++ {
		fixture.deliver(from, KindRecoveryResponse, RecoveryResponse{Nonce: Nonce{2}})
		fixture.deliver(1+from%3, KindRecoveryResponse, RecoveryResponse{Nonce: Nonce{1}})
	}
	if fixture.IsRecovered() {
		t.Fatal("stale or repeated answers completed the restart rule")
	}
	if fixture.deliver(4, KindRecoveryResponse, RecoveryResponse{Nonce: Nonce{1}}); !fixture.IsRecovered() {
		t.Fatal("a quorum of answers did not complete the restart rule")
	}
}

func TestInvalidSignaturesDoNotCountOrBlock(t *testing.T) {
	for _, kind := range []wire.Kind{KindVote, KindTimeout} {
		fixture := newFixture(t)
		for from := 1; from < 7; from++ {
			vote, timeout := fixture.newVote(from, safety.Header{View: 1, Height: 1}), fixture.newTimeout(from)
			if from == 2 {
				vote.Signature[0] ^= 1
				timeout.Signature[0] ^= 1
			}
			for range 2 {
				fixture.deliver(from, kind, map[wire.Kind]any{KindVote: vote, KindTimeout: timeout}[kind])
			}
			if hasAdvanced := fixture.GetView() == 2; hasAdvanced != (from == 6) {
				t.Fatalf("kind %d: view is %d after %d signers, one of them invalid", kind, fixture.GetView(), from)
			}
		}
	}
}

func TestVotesInTimeoutsFormAQuorumCertificate(t *testing.T) {
	fixture := newFixture(t)
	header := safety.Header{View: 1, Height: 1}
	for from := 1; from <= 5; from++ {
		fixture.deliver(from, KindTimeout, fixture.newTimeout(from, fixture.newVote(from, header)))
	}
	if fixture.GetCertificates().Highest.Header != header || fixture.GetViewChangeCount() != 0 {
		t.Fatalf("certificates are %+v, expected one for %+v", fixture.GetCertificates(), header)
	}
}

func TestFutureVotesAreBounded(t *testing.T) {
	fixture := newFixture(t)
	for view := range uint64(10000) {
		fixture.deliver(1, KindVote, safety.Vote{Header: safety.Header{View: view}, Signer: 1})
	}
	if limit := pastViewCount + 1 + futureViewCount; len(fixture.votes) > limit {
		t.Fatalf("votes of %d views are held, expected at most %d", len(fixture.votes), limit)
	}
}

func TestForgedVoteIsNoEvidence(t *testing.T) {
	fixture := newFixture(t)
	forged := safety.Vote{Header: safety.Header{View: 1, Height: 9}, Signer: 1}
	if fixture.HandleMessage(2, NewMessage(KindVote, 0, forged)) == nil {
		t.Fatal("a forged, relayed vote was accepted")
	}
	fixture.deliver(1, KindVote, forged)
	fixture.deliver(1, KindVote, fixture.newVote(1, safety.Header{View: 1, Height: 1}))
	if evidence := fixture.TakeOutput().Evidence; len(evidence) != 0 {
		t.Fatalf("one valid vote gave evidence %+v", evidence)
	}
	fixture.deliver(3, KindVote, fixture.newVote(1, safety.Header{View: 1, Height: 2}))
	if evidence := fixture.TakeOutput().Evidence; len(evidence) != 1 ||
		evidence[0].Verify(fixture.committee, 1, 1) != nil {
		t.Fatalf("two valid votes gave evidence %+v", evidence)
	}
}

func TestElectionIgnoresFaultyRequests(t *testing.T) {
	fixture := newFixture(t)
	for _, step := range []struct {
		from     int
		term     uint64
		expected Terms
	}{
		{1, 1 << 60, Terms{}},
		{2, 1 << 60, Terms{}},
		{3, 4, Terms{Requested: 4}},
		{4, 3, Terms{Requested: 4, Current: 3}},
		{5, 4, Terms{Requested: 4, Current: 4}},
	} {
		if fixture.deliver(step.from, KindStatus,
			Status{RequestedTerm: step.term}); fixture.GetTerms() != step.expected {
			t.Fatalf("terms after validator %d are %+v, expected %+v", step.from, fixture.GetTerms(), step.expected)
		}
	}
	for range 2 {
		fixture.SuspectLeader(func(validator int) bool { return slices.Contains([]int{2, 6}, validator) })
	}
	if expected := (Terms{Requested: 6, Current: 4}); fixture.GetTerms() != expected {
		t.Fatalf("terms after a suspicion are %+v, expected %+v", fixture.GetTerms(), expected)
	}
}

// In an epoch that began before protocol 6, the votes of another history's committee would verify.
func TestVotesThatNameAnotherCommitteeAreIgnored(t *testing.T) {
	for _, isOwnCommittee := range []bool{true, false} {
		fixture := newFixture(t)
		committeeID := fixture.committeeID
		if !isOwnCommittee {
			committeeID++
		}
		for from := 1; from < 7; from++ {
			vote := fixture.newVote(from, safety.Header{View: 1, Height: 1})
			message := wire.NewMessage(KindVote, Envelope[safety.Vote]{CommitteeID: committeeID, Value: vote})
			if err := fixture.HandleMessage(from, message); err != nil {
				t.Fatal(err)
			}
		}
		if isCertified := fixture.GetView() == 2; isCertified != isOwnCommittee {
			t.Errorf("isOwnCommittee=%t gives view %d", isOwnCommittee, fixture.GetView())
		}
	}
}
