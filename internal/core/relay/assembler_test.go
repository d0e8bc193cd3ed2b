package relay

import (
	"bytes"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

type testCustodian struct{ shards [][]byte }

func (custodian *testCustodian) HandleShard(_ identity.GatewayIndex, _ *protocol.ShardDelivery, shard []byte) error {
	custodian.shards = append(custodian.shards, shard)
	return nil
}

func (*testCustodian) CheckDelivery(identity.GatewayIndex, *protocol.ShardDelivery) error { return nil }

func (*testCustodian) IsHeld(wire.Digest) bool { return false }

type assemblerTest struct {
	*testHost
	assembler *Assembler
	custodian testCustodian
	shard     []byte
	digests   []wire.Digest
}

func newAssemblerTest() *assemblerTest {
	state := newSmallState()
	shards := makeShards(state)
	test := &assemblerTest{testHost: newHost(state), shard: field.AsBytes(shards[5])}
	test.assembler = NewAssembler(test.getConfig(5), state, &test.custodian)
	test.digests = NewSender(test.getConfig(member)).HashFragments(shards[5:6])[0]
	return test
}

// announce has from announce a batch of the member. Roots that differ by a multiple of 10 have the same parent.
func (test *assemblerTest) announce(from identity.GatewayIndex, root byte) (wire.Digest, error) {
	delivery := &protocol.ShardDelivery{Round: 1, FragmentDigests: test.digests}
	delivery.Manifest.Commitment = protocol.BatchCommitment{
		Gateway: member, Root: wire.Digest{root}, Parent: wire.Digest{root % 10},
	}
	return delivery.Manifest.ComputeDigest(test.state.Domain), test.assembler.HandleAnnouncement(from, delivery)
}

// probe returns the report for batch, or nil.
func (test *assemblerTest) probe(batch wire.Digest) *protocol.FragmentReport {
	if !test.assembler.HandleProbe(member, &protocol.DeliveryProbe{Round: 1, Subject: batch}) {
		return nil
	}
	reports := test.takeMessages(wire.KindFragmentReport)
	return decodeHeader[protocol.FragmentReport](reports[len(reports)-1])
}

func TestWrongFragmentsNeverReachTheCustodian(t *testing.T) {
	test := newAssemblerTest()
	batch, _ := test.announce(member, 1)
	planned := test.assembler.plan
	for index := range planned.pieceCount {
		header := &protocol.Fragment{Gateway: member, Batch: batch, Index: index}
		fragment := planned.getFragment(test.shard, index)
		altered := bytes.Clone(fragment)
		altered[0] ^= 1
		for _, wrong := range [][]byte{altered, fragment[4:], nil} {
			test.assembler.HandleFragment(header, wrong)
		}
		test.assembler.HandleFragment(&protocol.Fragment{Gateway: member, Batch: batch, Index: -1 - index}, fragment)
		if missing := test.probe(batch).Missing; !missing.IsSet(index) || index > 0 && missing.IsSet(index-1) {
			t.Fatalf("before fragment %d, the report lists %08b as missing", index, missing)
		}
		for range 2 {
			test.assembler.HandleFragment(header, fragment)
		}
	}
	test.Clock.RunFor(time.Second)
	if shards := test.custodian.shards; len(shards) != 1 || !bytes.Equal(shards[0], test.shard) {
		t.Errorf("the custodian has %d shards, expected only the gateway's", len(shards))
	}
}

func TestOnlyTheGatewayAnnouncesAndAtMostTwoShards(t *testing.T) {
	test := newAssemblerTest()
	if _, err := test.announce(0, 1); err == nil {
		t.Error("a relay's announcement is accepted, expected an error")
	}
	var batches []wire.Digest
	for root := range byte(3) {
		batch, _ := test.announce(member, root)
		batches = append(batches, batch)
	}
	if test.probe(batches[0]) != nil || test.probe(batches[1]) == nil || test.probe(batches[2]) == nil {
		t.Error("the assembler does not hold exactly the last two shards")
	}
	test.state.Phase = protocol.PhaseRecovery
	test.assembler.Update()
	if test.probe(batches[2]) != nil {
		t.Error("the assembler holds the shard of a batch that the ledger can no longer accept")
	}
}

func TestReportStatesALastingFullDownlink(t *testing.T) {
	test := newAssemblerTest()
	batch, _ := test.announce(member, 1)
	for _, step := range []struct {
		isFull     bool
		duration   time.Duration
		isExpected bool
	}{{true, time.Second, true}, {false, time.Millisecond, true}, {false, time.Second, false}} {
		test.isDownlinkFull = step.isFull
		test.Clock.RunFor(step.duration)
		test.assembler.Update()
		if actual := test.probe(batch).IsDownlinkFull; actual != step.isExpected {
			t.Errorf("after %+v, IsDownlinkFull is %t", step, actual)
		}
	}
}

func TestAnnouncementReplacesItsSiblingAndNotItsParent(t *testing.T) {
	test := newAssemblerTest()
	var abandoned []wire.Digest
	test.assembler.OnAbandoned = func(batch wire.Digest) { abandoned = append(abandoned, batch) }
	parent, _ := test.announce(member, 1)
	sibling, _ := test.announce(member, 2)
	replacement, _ := test.announce(member, 12)
	if test.probe(parent) == nil || test.probe(sibling) != nil || test.probe(replacement) == nil {
		t.Error("the assembler does not hold exactly the parent and the replacement")
	}
	if len(abandoned) != 1 || abandoned[0] != sibling {
		t.Errorf("the abandoned batches are %v, expected %v", abandoned, sibling)
	}
}

func TestFragmentsAreReportedTogetherWithoutAProbe(t *testing.T) {
	test := newAssemblerTest()
	batch, _ := test.announce(member, 1)
	for index := range 3 {
		header := &protocol.Fragment{Gateway: member, Batch: batch, Index: index}
		test.assembler.HandleFragment(header, test.assembler.plan.getFragment(test.shard, index))
	}
	test.Clock.RunFor(time.Minute)
	reports := test.takeMessages(wire.KindFragmentReport)
	if len(reports) != 1 || decodeHeader[protocol.FragmentReport](reports[0]).Missing[0] != 0b11111000 {
		t.Errorf("%d reports are sent, expected one that lacks all but three fragments", len(reports))
	}
}
