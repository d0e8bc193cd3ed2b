package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

func TestForwardedFragmentsAreTheColumnsOfEachShard(t *testing.T) {
	state := newSmallState()
	local := newHost(state)
	forwarder := NewForwarder(local.getConfig(0), state)
	shards := makeShards(state)
	for index := range forwarder.plan.pieceCount {
		var rows []byte
		for _, row := range shards[:state.Layout.RowCount] {
			rows = append(rows, forwarder.plan.getFragment(field.AsBytes(row), index)...)
		}
		err := forwarder.HandlePiece(member, &protocol.Piece{Round: 1, Index: index}, rows)
		if err != nil {
			t.Fatal(err)
		}
		local.Clock.RunFor(time.Second)
	}
	joined := make([][]byte, len(shards))
	for _, fragment := range local.takeMessages(wire.KindFragment) {
		joined[fragment.to] = append(joined[fragment.to], fragment.Body...)
	}
	for index, shard := range shards {
		if !bytes.Equal(joined[index], field.AsBytes(shard)) {
			t.Errorf("the fragments for validator %d differ from its shard", index)
		}
	}
}

func TestGatewayCannotAmplifyItsTrafficThroughRelays(t *testing.T) {
	state := newSmallState()
	local := newHost(state)
	forwarder := NewForwarder(local.getConfig(0), state)
	rows := make([]byte, state.Layout.RowCount*forwarder.plan.getFragmentBytes(0))
	for name, err := range map[string]error{
		"fast gateway":   forwarder.HandlePiece(1, &protocol.Piece{Round: 1}, rows),
		"short piece":    forwarder.HandlePiece(member, &protocol.Piece{Round: 1}, rows[4:]),
		"negative index": forwarder.HandlePiece(member, &protocol.Piece{Round: 1, Index: -1}, rows),
		"large index":    forwarder.HandlePiece(member, &protocol.Piece{Round: 1, Index: 1 << 60}, rows),
	} {
		if err == nil {
			t.Errorf("%s: the piece is accepted, expected an error", name)
		}
	}
	for range 1000 {
		_ = forwarder.HandlePiece(member, &protocol.Piece{Round: 1}, rows) // Most exceed the budget.
	}
	local.Clock.RunFor(time.Second)
	// Each of the 7 relays sends as much to each of the 7 validators.
	actualBytes := len(local.takeMessages(wire.KindFragment)) * forwarder.plan.getFragmentBytes(0)
	maxBytes := maxForwardedShardCount * field.ElementSize * forwarder.plan.shardLength
	if actualBytes == 0 || actualBytes > maxBytes {
		t.Errorf("the relays send a validator %d bytes, expected 1 to %d", actualBytes, maxBytes)
	}
}

func TestValidatorThatDoesNotReadHoldsOnlyItsShareOfARelay(t *testing.T) {
	state := newState(100e6, 4, 100, 100, 100, 100, 1)
	local := newHost(state)
	forwarder := NewForwarder(local.getConfig(0), state)
	fragment := make([]uint32, maxFragmentLength)
	const stalled, pieceCount = 3, 1000
	for range pieceCount {
		forwarder.sendFragments(4, &protocol.Piece{}, [][]uint32{fragment, fragment, fragment, fragment})
		if count := len(local.takeMessages(wire.KindFragment, stalled)); count != 3 {
			t.Fatalf("%d other validators are sent their fragment, expected 3", count)
		}
	}
	if actual := len(local.sent) * field.ElementSize * maxFragmentLength; actual != maxForwarderBytes/2 {
		t.Errorf("%d bytes wait for the stalled validator, expected %d", actual, maxForwarderBytes/2)
	}
	forwarder.Stop()
	if count := len(local.takeMessages(wire.KindFragment)); count != 0 {
		t.Errorf("%d fragments are left after Stop, expected none", count)
	}
}

func TestQueuedFragmentsYieldToTheRelaysOwnBatchesUntilTheyAreAbandoned(t *testing.T) {
	state := newSmallState()
	local := newHost(state)
	forwarder := NewForwarder(local.getConfig(0), state)
	forwarder.sendFragments(member, &protocol.Piece{}, make([][]uint32, 7))
	requireQueued := func(priority wire.Priority, expected int) {
		queued := slices.DeleteFunc(slices.Clone(local.sent), sentMessage.IsCanceled)
		hasOther := slices.ContainsFunc(queued, func(sent sentMessage) bool { return sent.GetPriority() != priority })
		if len(queued) != expected || hasOther {
			t.Errorf("%d fragments are queued, expected %d, each with priority %d", len(queued), expected, priority)
		}
	}
	forwarder.UpdateDeadline(time.Second, true)
	requireQueued(wire.PrioritySpeculative, 7)
	forwarder.UpdateDeadline(time.Second, false)
	requireQueued(wire.PrioritySpare, 7)
	forwarder.WithdrawBatch(wire.Digest{})
	requireQueued(wire.PrioritySpare, 0)
}

func TestGatewayQueuesAThirdOfItsBudgetAfterTheDeadline(t *testing.T) {
	countFragments := func(timeAfterDeadline time.Duration) int {
		state := newSmallState()
		local := newHost(state)
		forwarder := NewForwarder(local.getConfig(0), state)
		forwarder.UpdateDeadline(timeAfterDeadline, false)
		rows := make([]byte, forwarder.plan.getPieceBytes(0))
		for range 100 {
			_ = forwarder.HandlePiece(member, &protocol.Piece{Round: 1}, rows) // Most exceed the budget.
		}
		local.Clock.RunFor(time.Second)
		return len(local.sent)
	}
	if before, after := countFragments(-time.Second), countFragments(time.Second); after == 0 || 3*after > before {
		t.Errorf("%d fragments are queued after the deadline, expected 1 to a third of %d", after, before)
	}
}
