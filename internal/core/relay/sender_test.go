package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

type senderTest struct {
	*testHost
	sender      *Sender
	shards      [][]uint32
	timeoutAt   time.Time
	isCertified bool
	// isFragmentLost keeps the fragment of piece 1 from validator 4.
	isFragmentLost bool
	dispersers     []*transfer.Disperser
}

func (test *senderTest) GetDeliveryTimeout() time.Duration { return test.timeoutAt.Sub(test.Now()) }

func (test *senderTest) IsCertificatePending() bool { return !test.isCertified }

// startSender has the member deliver one batch, whose digest is zero.
func startSender(timeout time.Duration) *senderTest {
	test := newSenderTest(newSmallState(), timeout)
	test.startBatch(wire.Digest{})
	test.takeMessages(wire.KindShardDelivery)
	return test
}

// newSenderTest has the sender of the last hospital of state.
func newSenderTest(state *round.State, timeout time.Duration) *senderTest {
	self := identity.GatewayIndex(len(state.Membership.Hospitals) - 1)
	test := &senderTest{testHost: newHost(state), shards: makeShards(state)}
	test.sendRate = getApprovedRate(state.Context, self.GetHospital())
	test.timeoutAt = test.Now().Add(timeout)
	test.sender = NewSender(test.getConfig(self))
	return test
}

func (test *senderTest) startBatch(digest wire.Digest) {
	var parts, announcements []wire.Message
	for _, shard := range test.shards {
		announcements = append(announcements, wire.Message{Kind: wire.KindShardDelivery})
		parts = append(parts, wire.Message{Kind: wire.KindShardDelivery, Body: field.AsBytes(shard)})
	}
	disperser := transfer.NewDisperser(transfer.Dispersal{
		Host: test, TimeoutFactor: 1, Committee: test.state.Committee, IsConnected: test.sender.IsReachable,
		GetReceiveRate: func(identity.PublicKey) host.Rate { return 1 }, Parts: parts,
		Probe: wire.Message{Kind: wire.KindShardProbe},
	})
	test.dispersers = append(test.dispersers, disperser)
	test.sender.Start(test, digest, disperser, announcements)
}

// runRelays lets all relays but stalled take their pieces for duration, and returns the relay of each piece.
func (test *senderTest) runRelays(duration time.Duration, stalled ...int) (relays map[int][]int) {
	relays = map[int][]int{}
	for range duration / tickInterval {
		for _, piece := range test.takeMessages(wire.KindPiece, stalled...) {
			index := decodeHeader[protocol.Piece](piece).Index
			relays[index] = append(relays[index], piece.to)
			test.reportPiece(piece)
		}
		test.Clock.RunFor(tickInterval)
	}
	return relays
}

// reportPiece has each validator report its fragment of piece, apart from the lost one.
func (test *senderTest) reportPiece(piece sentMessage) {
	header := decodeHeader[protocol.Piece](piece)
	for validator := range test.shards {
		if !test.isFragmentLost || validator != 4 || header.Index != 1 {
			test.reportFragment(validator, header.Batch, header.Index)
		}
	}
}

func (test *senderTest) reportFragment(validator int, batch wire.Digest, received int) {
	report := &protocol.FragmentReport{
		Batch: batch, Missing: protocol.NewBitmap(test.sender.plan.pieceCount), IsDownlinkFull: test.isDownlinkFull,
	}
	for index := range test.sender.plan.pieceCount {
		if index != received {
			report.Missing.Set(index)
		}
	}
	test.sender.HandleReport(identity.ValidatorIndex(validator), report)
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
	test.reportFragment(4, wire.Digest{}, 0)
	if len(test.takeMessages(wire.KindFragment)) > 0 {
		t.Error("a report is answered before any piece has been sent")
	}
	test.isDownlinkFull = true
	test.isFragmentLost = true
	test.runRelays(5 * time.Second)
	if len(test.takeMessages(wire.KindFragment)) > 0 {
		t.Error("a validator with a full downlink is sent a second copy")
	}
	test.isDownlinkFull = false
	test.reportFragment(4, wire.Digest{}, 0)
	test.runRelays(tickInterval)
	expected := test.sender.plan.getFragment(field.AsBytes(test.shards[4]), 1)
	actual := test.takeMessages(wire.KindFragment)
	if len(actual) != 1 || actual[0].to != 4 || !bytes.Equal(actual[0].Body, expected) {
		t.Errorf("%d fragments are sent, expected only the missing one", len(actual))
	}
	for range 10 {
		test.runRelays(time.Second)
		test.reportFragment(4, wire.Digest{}, 0)
		if len(test.takeMessages(wire.KindFragment)) > 0 {
			t.Fatal("a fragment is sent directly twice")
		}
		test.takeMessages(wire.KindShardProbe)
	}
	if shards := test.takeMessages(wire.KindShardDelivery); len(shards) != 1 || shards[0].to != 4 {
		t.Errorf("%d whole shards are sent, expected that of the validator which has lost the fragment", len(shards))
	}
	if !test.sender.IsUseful() {
		t.Error("the reports of one validator have ended the use of relays")
	}
}

func TestCanceledBatchFreesTheLinkForItsReplacement(t *testing.T) {
	test := startSender(time.Hour)
	test.dispersers[0].Cancel()
	test.startBatch(wire.Digest{1})
	test.Clock.RunFor(tickInterval)
	pieces := test.takeMessages(wire.KindPiece)
	isOld := func(piece sentMessage) bool { return decodeHeader[protocol.Piece](piece).Batch != wire.Digest{1} }
	if len(pieces) != windowPieceCount || slices.ContainsFunc(pieces, isOld) {
		t.Errorf("%d pieces are queued, expected %d of the replacement alone", len(pieces), windowPieceCount)
	}
}

func TestLinkThatIsFasterThanApprovedUsesNoRelays(t *testing.T) {
	test := startSender(time.Hour)
	test.sendRate = host.InitialRate
	if test.sender.IsUseful() {
		t.Error("relays are used for a dispersal of 40 ms")
	}
}

// Validator 0 is faulty, and acknowledges the queued batch before it has got anything.
func TestThirdBatchIsAnnouncedOnceAQuorumHasTheFirst(t *testing.T) {
	test := startSender(time.Hour)
	acknowledge := func(validator identity.ValidatorIndex, batch wire.Digest) {
		test.sender.HandleReply(validator,
			&protocol.DeliveryReply{Subject: batch, Acknowledgement: &protocol.Acknowledgement{}})
	}
	requireAnnouncements := func(expected int) {
		test.runRelays(4 * time.Second)
		if actual := len(test.takeMessages(wire.KindShardDelivery)); actual != expected {
			t.Errorf("%d announcements are sent, expected %d", actual, expected)
		}
	}
	test.startBatch(wire.Digest{1})
	test.startBatch(wire.Digest{2})
	acknowledge(0, wire.Digest{2})
	requireAnnouncements(7)
	for validator := range identity.ValidatorIndex(test.state.Committee.GetQuorum()) {
		acknowledge(validator, wire.Digest{})
	}
	requireAnnouncements(7)
	if slices.ContainsFunc(test.sent, func(message sentMessage) bool { return message.Kind == 0 }) {
		t.Error("the validator that has acknowledged is sent an empty message")
	}
}
