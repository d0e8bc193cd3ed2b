package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// startSlowPair returns two validators, of which the one with slowIndex has a link that carries bytesPerSecond of data.
func startSlowPair(
	t *testing.T, slowIndex int, bytesPerSecond host.Rate,
) (sender, receiver *testValidator, link *relay) {
	sender = startTestValidator(t, 1, nil)
	receiver = startTestValidator(t, 2, nil)
	limits := pacing.Limits{LinkRate: bytesPerSecond / host.UsableShare}
	[]*testValidator{sender, receiver}[slowIndex].wideArea = pacing.NewLink(systemClock{}, limits)
	link = startRelay(t, receiver.address, 0)
	receiver.setPeerAddresses(map[identity.PublicKey]string{sender.key: sender.address})
	sender.setPeerAddresses(map[identity.PublicKey]string{receiver.key: link.address})
	receiver.wideArea.SetValidatorCount(4) // One slow sender of four says nothing about the downlink.
	requireDeliveryOnAllLanes(t, sender, receiver, "start", func() {})
	return sender, receiver, link
}

// Each chunk waits for longer than the timeout of a silent connection.
func TestSlowerEndSetsTheRateAndKeepsTheConnection(t *testing.T) {
	for slowIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver, link := startSlowPair(t, slowIndex, 5000)
			acceptCount := link.acceptCount.Load()
			data := makeRandomBytes(100_000)
			var transfer wire.Transfer
			message := wire.Message{Kind: wire.KindShardDelivery, Header: data[:20_001], Body: data[20_001:]}
			sender.Send(receiver.key, message.WithTransfer(&transfer))
			time.Sleep(9 * time.Second)
			progress := receiver.GetProgress(sender.key, message.Kind)
			expected := host.Progress{ReceivedBytes: transfer.CountSentBytes(), IsDownlinkFull: slowIndex == 1}
			isRateKept := progress.ReceivedBytes >= 45_000 && progress.ReceivedBytes <= 45_000+pacing.MinChunkBytes
			if progress != expected || !isRateKept || !transfer.IsPending() {
				t.Errorf("progress is %+v, expected %+v with one chunk more than 45,000 bytes", progress, expected)
			}
			actual := receiver.receiveMessage(t)
			if !bytes.Equal(actual.Header, message.Header) || !bytes.Equal(actual.Body, message.Body) {
				t.Error("the message has other bytes")
			}
			waitUntil(t, "the transfer has ended", func() bool { return !transfer.IsPending() })
			if dialCount := link.acceptCount.Load() - acceptCount; dialCount != 0 {
				t.Errorf("the waits caused %d dials, expected 0", dialCount)
			}
		})
	}
}

func TestTransferInProgressCanBeWithdrawn(t *testing.T) {
	for _, cause := range []string{"cancellation", "decline", "speculation"} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver, link := startSlowPair(t, 1, 100_000)
			acceptCount := link.acceptCount.Load()
			var transfer wire.Transfer
			for number := range 2 {
				message := wire.NewMessage(wire.KindStripe, number).WithBody(make([]byte, 10<<20))
				sender.Send(receiver.key, message.WithTransfer(&transfer).WithPriority(wire.PrioritySpeculative))
			}
			time.Sleep(time.Second)
			next := wire.NewMessage(wire.KindShardSum, 0).WithPriority(wire.PrioritySpeculative)
			switch cause {
			case "cancellation":
				transfer.Cancel()
			case "decline":
				receiver.Send(sender.key, wire.NewMessage(wire.KindDecline, wire.KindStripe))
			default:
				next = next.WithPriority(wire.PriorityDefault)
			}
			sender.Send(receiver.key, next)
			if kind := receiver.receiveMessage(t).Kind; kind != next.Kind || transfer.CountSentBytes() > 150_000 {
				t.Errorf("%s: kind %d arrived after %d bytes, expected kind %d after at most 150,000",
					cause, kind, transfer.CountSentBytes(), next.Kind)
			}
			waitUntil(t, "all is acknowledged", sender.getPeer(receiver.key).links[wire.LaneBulk].queue.isEmpty)
			if transfer.IsPending() || link.acceptCount.Load() != acceptCount {
				t.Errorf("%s: the transfer is pending, or the connection was replaced", cause)
			}
		})
	}
}

func TestInvalidChunksCloseTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, _ := startTestPair(t, 0)
		newOffer := func(kind wire.Kind, bodyLength uint32) Frame {
			header := offerHeader{BodyLength: bodyLength, Offer: pacing.Offer{Priority: -100, PrefixBytes: -1}}
			return Frame{Type: FrameOffer, Kind: kind, Header: wire.Encode(header)}
		}
		offer := newOffer(wire.KindShardDelivery, 100)
		stamp := wire.Encode(pacing.Stamp{})
		for name, frames := range map[string][]Frame{
			"offer on the consensus lane": {newOffer(wire.KindPeerStatus, 0)},
			"oversized offer":             {newOffer(wire.KindShardDelivery, testMaxBodyBytes+1)},
			"chunk without an offer":      {{Type: FrameChunk, Kind: wire.KindShardDelivery, Header: stamp}},
			"empty chunk":                 {offer, {Type: FrameChunk, Header: stamp}},
			"chunk beyond the offer":      {offer, {Type: FrameChunk, Header: stamp, BodyLength: 101}},
			"chunk without a stamp":       {offer, {Type: FrameChunk, BodyLength: 1}},
			"second offer":                {offer, offer},
		} {
			upgrader := &upgrader{certificate: first.certificate, serverKey: second.key, silenceTimeout: testTimeout}
			connection, err := upgrader.upgrade(t.Context(), second.address, GetLanePath(frames[0].Kind.GetLane()))
			requireSuccess(t, err)
			writer := NewFrameWriter(connection)
			for _, frame := range frames {
				requireSuccess(t, writer.WriteFrame(frame))
			}
			requireSuccess(t, writer.Flush())
			_, err = io.ReadAll(connection)
			if errors.Is(err, ErrSilent) || len(second.deliveries) != 0 {
				t.Errorf("%s: read ended with %v after %d deliveries", name, err, len(second.deliveries))
			}
			_ = connection.Close()
		}
	})
}
