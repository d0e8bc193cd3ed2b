package byzantine

import (
	"bytes"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

const validatorCount = 7

type recordingHost struct {
	host.Host
	messages []wire.Message
}

func (recorder *recordingHost) Send(_ identity.PublicKey, message wire.Message) {
	recorder.messages = append(recorder.messages, message)
}

// testValidator is validator 0, which holds the keys of workstations 0 and 1.
type testValidator struct{ *faultyHost }

func newTestValidator(fault scenario.ValidatorFaultKind) testValidator {
	manifest, _ := model.NewFlatModel(30)
	genesis := &membership.Genesis{}
	genesis.Membership.Manifest = *manifest
	newKey := func(seed byte) *identity.PrivateKey { return identity.NewKeyFromSeed([32]byte{seed}) }
	for index := range byte(validatorCount) {
		genesis.Membership.Hospitals = append(genesis.Membership.Hospitals,
			membership.Hospital{Key: newKey(index).GetPublicKey()})
	}
	adversary := New(genesis, newKey(0), map[uint32]*identity.PrivateKey{0: newKey(100), 1: newKey(101)})
	adversary.SetFaults([]scenario.ValidatorFaultKind{fault})
	return testValidator{adversary.WrapHost(nil).(*faultyHost)}
}

// send returns what goes out for message to peer.
func (validator testValidator) send(peer int, message wire.Message) []wire.Message {
	recorder := &recordingHost{}
	validator.Host = recorder
	validator.Send(validator.committee.Keys[peer], message)
	return recorder.messages
}

func (validator testValidator) newMessage(kind wire.Kind, value any) wire.Message {
	return consensus.NewMessage(kind, validator.committee.Epoch, value)
}

func (validator testValidator) newProposal(bodySizes ...uint32) (*consensus.Proposal, safety.Vote) {
	var references []safety.Reference
	for index, size := range bodySizes {
		references = append(references, safety.Reference{Digest: wire.Digest{byte(index)}, BodyBytes: size})
	}
	original := &consensus.Proposal{
		Justification: safety.NewState(0).Certificates, Block: safety.Block{Header: safety.Header{View: 1}},
	}
	proposal := validator.signProposal(original, references)
	return proposal, safety.Vote{Header: proposal.Block.Header, Signature: proposal.Signature}
}

func TestCensorOmitsCertificatesWithoutEquivocating(t *testing.T) {
	validator := newTestValidator(scenario.Censor)
	proposal, vote := validator.newProposal(5000, 100, 20)
	sent := decodeEnvelope[consensus.Proposal](validator.send(1,
		validator.newMessage(consensus.KindProposal, proposal))[0])
	if expected := []safety.Reference{
		proposal.Block.References[2], proposal.Block.References[1],
	}; !slices.Equal(sent.Block.References, expected) {
		t.Errorf("references are %v, expected %v", sent.Block.References, expected)
	}
	validator.SetFaults(nil)
	timeout := validator.send(2,
		validator.newMessage(consensus.KindTimeout, consensus.Timeout{Votes: []safety.Vote{vote}}))[0]
	for _, vote := range []*safety.Vote{
		decodeEnvelope[safety.Vote](validator.send(2, validator.newMessage(consensus.KindVote, vote))[0]),
		&decodeEnvelope[consensus.Timeout](timeout).Votes[0],
	} {
		if err := vote.Verify(validator.committee); err != nil || vote.Header != sent.Block.Header {
			t.Errorf("a later vote is for %+v with error %v, expected the censored header", vote.Header, err)
		}
	}
}

func TestEquivocatorGivesOnePeerEvidence(t *testing.T) {
	validator := newTestValidator(scenario.Equivocate)
	proposal, _ := validator.newProposal(100)
	var votes []safety.Vote
	for _, message := range validator.send(1, validator.newMessage(consensus.KindProposal, proposal)) {
		sent := decodeEnvelope[consensus.Proposal](message)
		votes = append(votes, safety.Vote{Header: sent.Block.Header, Signature: sent.Signature})
	}
	if err := (&safety.Evidence{First: votes[0], Second: votes[len(votes)-1]}).Verify(validator.committee, 0,
		1); err != nil {
		t.Error(err)
	}
}

func TestWrongSharesAreSignedAndStable(t *testing.T) {
	validator := newTestValidator(scenario.BadShares)
	honest := validator.signPayload(protocol.Payload{Epoch: 1, Round: 1, Kind: protocol.PayloadRecovery},
		protocol.Recovery{Shares: make([]byte, 4*shareSizeBytes)})
	first := validator.send(1, validator.newMessage(ledger.KindPayloads, []protocol.Payload{honest}))[0]
	sent := (*decodeEnvelope[[]protocol.Payload](first))[0]
	if bytes.Equal(sent.Body, honest.Body) ||
		!validator.committee.Keys[0].Verify(sent.ComputeDigest(validator.committee.Ledger), sent.Signature) {
		t.Error("the recovery message is unchanged or its signature does not verify")
	}
	if second := validator.send(2, first)[0]; !bytes.Equal(second.Header, first.Header) {
		t.Error("serving the altered payload altered it again")
	}
}

func (validator testValidator) newDelivery(round uint64, peer int) wire.Message {
	domain, sum := validator.committee.GetDomain(round), make([]uint32, validator.layout.ParameterCount)
	for index := range sum {
		sum[index] = uint32(index * index)
	}
	shards := validator.layout.Encode(sum)
	tree := dispersal.CommitShards(domain, shards)
	commitment := protocol.BatchCommitment{Root: tree.GetRoot(), Members: []protocol.BatchMember{{Workstation: 1}}}
	fingerprint := field.AsBytes(validator.layout.FingerprintVector(commitment.ComputeChallenge(domain), sum))
	manifest := validator.countersign(round, protocol.BatchManifest{
		Commitment: commitment, Countersignatures: []protocol.Countersignature{{Fingerprint: fingerprint}},
	})
	return wire.NewMessage(wire.KindShardDelivery, protocol.ShardDelivery{
		Round: round, Manifest: *manifest, Proof: tree.ProveLeaf(peer),
	}).WithBody(field.AsBytes(shards[peer]))
}

func TestForgedBatchFailsOnlyTheFingerprintCheck(t *testing.T) {
	validator := newTestValidator(scenario.CorruptData)
	for _, round := range []uint64{1, 2} {
		const peer = 3
		message := validator.send(peer, validator.newDelivery(round, peer))[0]
		domain := validator.committee.GetDomain(round)
		delivery, shard := decodeOwn[protocol.ShardDelivery](message.Header), field.AsVector[uint32](message.Body)
		challenge := delivery.Manifest.Commitment.ComputeChallenge(domain)
		answer := delivery.Manifest.Countersignatures[0]
		if err := validator.layout.VerifyShard(domain, delivery.Manifest.Commitment.Root, peer, shard,
			delivery.Proof); err != nil {
			t.Error(err)
		}
		digest := protocol.ComputeContributionDigest(domain, scenario.SampleCount, wire.Digest{},
			protocol.ComputeBatchBinding(domain, challenge, answer.Fingerprint))
		if !validator.workstationKeys[1].GetPublicKey().Verify(digest, answer.Signature) {
			t.Errorf("round %d: the countersignature does not verify", round)
		}
		if validator.layout.MatchesFingerprint(challenge, peer, shard, field.AsVector[uint32](answer.Fingerprint)) {
			t.Errorf("round %d: the shard matches the fingerprint", round)
		}
	}
}

func TestWithholdingGatewayReachesOnlyAQuorum(t *testing.T) {
	validator, recipientCount := newTestValidator(scenario.WithholdData), 0
	for peer := 1; peer < validatorCount; peer++ {
		if messages := validator.send(peer, validator.newDelivery(1, peer)); len(messages) > 0 {
			recipientCount++
			if members := decodeOwn[protocol.ShardDelivery](messages[0].Header).
				Manifest.Commitment.Members; len(members) != 2 {
				t.Errorf("the first delivery has members %v, expected an absent one too", members)
			}
		}
	}
	if expected := validator.committee.GetQuorum() - 1; recipientCount != expected {
		t.Errorf("%d peers got a shard, expected %d", recipientCount, expected)
	}
	if messages := validator.send(1,
		wire.NewMessage(wire.KindShardSum, protocol.ShardSumReference{Round: 1})); len(messages) > 0 {
		t.Error("the shard sum was sent")
	}
}
