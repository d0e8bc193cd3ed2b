package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

type senderTest struct {
	*testHost
	sender      *Sender
	shards      [][]uint32
	deadline    time.Time
	isCertified bool
}

func (test *senderTest) GetRemainingTime() time.Duration { return test.deadline.Sub(test.Now()) }

func (test *senderTest) IsCertificatePending() bool { return !test.isCertified }

// startSender has the member deliver one batch, whose digest is zero.
func startSender(timeout time.Duration) *senderTest {
	state := newSmallState()
	test := &senderTest{testHost: newHost(state), shards: makeShards(state)}
	test.sendRate = getApprovedRate(state.Context, member.GetHospital())
	test.deadline = test.Now().Add(timeout)
	test.sender = NewSender(test.getConfig(member))
	test.startBatch(wire.Digest{})
	test.takeMessages(wire.KindShardDelivery)
	return test
}

func (test *senderTest) startBatch(digest wire.Digest) {
	var parts, announcements []wire.Message
	for _, shard := range test.shards {
		announcements = append(announcements, wire.Message{Kind: wire.KindShardDelivery})
		parts = append(parts, wire.Message{Kind: wire.KindShardDelivery, Body: field.AsBytes(shard)})
	}
	test.sender.Start(test, digest, transfer.NewDisperser(transfer.Dispersal{
		Host: test, TimeoutFactor: 1, Committee: test.state.Committee, IsConnected: test.sender.IsReachable,
		GetReceiveRate: func(identity.PublicKey) host.Rate { return 1 }, Parts: parts,
		Probe: wire.Message{Kind: wire.KindShardProbe},
	}), announcements)
}

// runRelays lets all relays but stalled take their pieces for duration, and returns the relay of each piece.
func (test *senderTest) runRelays(duration time.Duration, stalled ...int) (relays map[int][]int) {
	relays = map[int][]int{}
	for range duration / tickInterval {
		for _, piece := range test.takeMessages(wire.KindPiece, stalled...) {
			index := decodeHeader[protocol.Piece](piece).Index
			relays[index] = append(relays[index], piece.to)
		}
		test.Clock.RunFor(tickInterval)
	}
	return relays
}

// report has validator report its second fragment missing, and returns the fragments that it is then sent.
func (test *senderTest) report(validator identity.ValidatorIndex, isDownlinkFull bool) []sentMessage {
	test.sender.HandleReport(validator,
		&protocol.FragmentReport{Missing: protocol.Bitmap{2}, IsDownlinkFull: isDownlinkFull})
	return test.takeMessages(wire.KindFragment)
}

func TestEachPieceReachesOneRelayThatReads(t *testing.T) {
	for _, stalled := range [][]int{nil, {0, 1}} {
		test := startSender(time.Hour)
		relays := test.runRelays(4*time.Second, stalled...)
		pieceCounts := make([]int, 7)
		for index := range test.sender.plan.pieceCount {
			if len(relays[index]) != 1 {
				t.Fatalf("stalled=%v: piece %d has reached relays %v, expected one", stalled, index, relays[index])
			}
			pieceCounts[relays[index][0]]++
		}
		if counts := pieceCounts[len(stalled):]; slices.Max(counts)-slices.Min(counts) > 1 {
			t.Errorf("stalled=%v: the relays have %v pieces, expected an even spread", stalled, pieceCounts)
		}
		if count := len(test.takeMessages(wire.KindPiece)); count != 0 {
			t.Errorf("stalled=%v: %d pieces are still queued, expected none", stalled, count)
		}
	}
}

func TestProgressCountsThePiecesThatHaveLeft(t *testing.T) {
	test := startSender(time.Hour)
	expectedTotal := test.sender.plan.rowCount * len(field.AsBytes(test.shards[0]))
	for _, expected := range []int{0, expectedTotal} {
		if sent, total := test.sender.GetProgress(wire.Digest{}); sent != expected || total != expectedTotal {
			t.Errorf("%d of %d bytes are sent, expected %d of %d", sent, total, expected, expectedTotal)
		}
		test.runRelays(4 * time.Second)
	}
}

func TestOutageOfTheOwnLinkDoesNotEndTheUseOfRelays(t *testing.T) {
	test := startSender(time.Hour)
	test.runRelays(10*time.Second, 0, 1, 2, 3, 4, 5, 6)
	if slices.ContainsFunc(test.sent, sentMessage.IsCanceled) {
		t.Error("a piece is canceled, so its bytes cross the link twice")
	}
	if actual := len(test.runRelays(2 * time.Second)); actual != test.sender.plan.pieceCount {
		t.Errorf("%d pieces have reached a relay, expected %d", actual, test.sender.plan.pieceCount)
	}
}

func TestOnlyMissingFragmentsAreSentDirectlyAndOnce(t *testing.T) {
	test := startSender(time.Hour)
	if len(test.report(4, false)) > 0 {
		t.Error("a report without a probe is answered")
	}
	test.runRelays(3 * time.Second)
	if len(test.report(4, true)) > 0 {
		t.Error("a validator with a full downlink is sent a second copy")
	}
	expected := test.sender.plan.getFragment(field.AsBytes(test.shards[4]), 1)
	if actual := test.report(4, false); len(actual) != 1 || !bytes.Equal(actual[0].Body, expected) {
		t.Errorf("%d fragments are sent, expected only the missing one", len(actual))
	}
	for range 10 {
		test.runRelays(time.Second)
		if len(test.report(4, false)) > 0 {
			t.Fatal("a fragment is sent directly twice")
		}
		test.takeMessages(wire.KindShardProbe)
	}
	if !test.sender.IsUseful(test) {
		t.Error("the reports of one validator have ended the use of relays")
	}
}

// The relays keep just the rate that is expected of them, and the validators' downlinks are full.
func TestRelaysAreGivenUpByTheDeadlineOrAfterTheTimeOfADirectDispersal(t *testing.T) {
	for _, times := range []struct{ timeout, fallbackAt time.Duration }{
		{10 * time.Second, 10 * time.Second}, {time.Hour, 43 * time.Second},
	} {
		test := startSender(times.timeout)
		for test.Clock.Elapsed < times.fallbackAt {
			if test.Clock.Elapsed < times.fallbackAt-3*time.Second && len(test.report(4, true)) > 0 {
				t.Fatalf("%+v: the relays are given up after %v", times, test.Clock.Elapsed)
			}
			for _, message := range test.sent {
				tickBytes := int(float64(test.sendRate) * tickInterval.Seconds())
				message.RecordSent(tickBytes / (rateDivisor * windowPieceCount))
			}
			test.Clock.RunFor(tickInterval)
		}
		if len(test.report(4, true)) != 1 || len(test.takeMessages(wire.KindPiece)) > 0 || test.sender.IsUseful(test) {
			t.Errorf("%+v: the gateway still relies on the relays", times)
		}
	}
}

func TestLinkThatIsFasterThanApprovedUsesNoRelays(t *testing.T) {
	test := startSender(time.Hour)
	test.sendRate = host.InitialRate
	if test.sender.IsUseful(test) {
		t.Error("relays are used for a dispersal of 40 ms")
	}
}

// Validator 0 is faulty, and acknowledges the queued batch before it has got anything.
func TestQueuedBatchGoesDirectlyOnceKValidatorsHaveLostTheirShards(t *testing.T) {
	test := startSender(time.Hour)
	test.runRelays(3 * time.Second)
	first, queued := wire.Digest{1}, wire.Digest{2}
	test.startBatch(first)
	test.startBatch(queued)
	test.sender.HandleReply(0, &protocol.DeliveryReply{Subject: queued, Acknowledgement: &protocol.Acknowledgement{}})
	for validator := range identity.ValidatorIndex(test.state.Layout.RowCount) {
		for range 2 {
			if !test.sender.IsUseful(test) {
				t.Fatalf("the relays are given up before the last reply of validator %d", validator)
			}
			test.takeMessages(wire.KindShardDelivery)
			test.Clock.RunFor(transfer.StallTimeout + tickInterval)
			test.takeMessages(wire.KindShardDelivery)
			test.sender.HandleReply(validator, &protocol.DeliveryReply{IsMissing: true})
			if int(validator) == test.state.Layout.RowCount-1 {
				break
			}
		}
	}
	test.takeMessages(wire.KindShardDelivery)
	test.Clock.RunFor(tickInterval)
	shards := test.takeMessages(wire.KindShardDelivery)
	if len(shards) != 6 || len(shards[0].Body) == 0 || test.sender.IsUseful(test) {
		t.Errorf("%d messages are sent, expected the shards of the queued batch for 6 validators", len(shards))
	}
	if slices.ContainsFunc(test.sent, func(message sentMessage) bool { return message.Kind == 0 }) {
		t.Error("the validator that has acknowledged is sent an empty message")
	}
}
