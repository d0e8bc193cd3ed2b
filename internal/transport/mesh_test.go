package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/wire"
)

var kindsByLane = [wire.LaneCount]wire.Kind{wire.KindPeerStatus, wire.KindCheckInDelivery, wire.KindShardDelivery}

// startTestPair returns two connected validators. The first reaches the second through the relay.
func startTestPair(t *testing.T, chunkDelay time.Duration) (first, second *testValidator, link *relay) {
	first, second = startTestValidator(t, 1, serveEcho), startTestValidator(t, 2, serveEcho)
	link = startRelay(t, second.address, chunkDelay)
	second.setPeerAddresses(map[identity.PublicKey]string{first.key: first.address})
	first.setPeerAddresses(map[identity.PublicKey]string{second.key: link.address})
	if key := receiveValue(t, first.connected); key != second.key {
		t.Fatalf("connected to %v, expected %v", key, second.key)
	}
	requireDeliveryOnAllLanes(t, first, second, "start", func() {})
	return first, second, link
}

// requireDeliveryOnAllLanes sends header once on each lane, calls afterSend, and waits for delivery and
// acknowledgement.
func requireDeliveryOnAllLanes(t *testing.T, sender, receiver *testValidator, header string, afterSend func()) {
	t.Helper()
	missingKinds := map[wire.Kind]bool{}
	for _, kind := range kindsByLane {
		sender.Send(receiver.key, wire.Message{Kind: kind, Header: []byte(header)})
		missingKinds[kind] = true
	}
	afterSend()
	for len(missingKinds) > 0 {
		received := receiveValue(t, receiver.deliveries)
		if received.release(); string(received.message.Header) == header && received.from == sender.key {
			delete(missingKinds, received.message.Kind)
		}
	}
	for _, link := range sender.getPeer(receiver.key).links {
		waitUntil(t, "the message is acknowledged", link.queue.isEmpty)
	}
}

func TestMeshDeliversInOrderAndCountsEgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, _ := startTestPair(t, 0)
		body, egressBefore := makeRandomBytes(100_001), first.GetEgressBytes()
		first.Send(newTestKey(3).GetPublicKey(), wire.NewMessage(wire.KindShardDelivery, "no such peer"))
		first.Send(second.key, wire.NewMessage(wire.KindPeerStatus, "body on the wrong lane").WithBody(body))
		for number := range 100 {
			first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, number).WithBody(body))
		}
		for number := range 100 {
			if message := second.receiveMessage(t); !bytes.Equal(message.Header, wire.Encode(number)) ||
				!bytes.Equal(message.Body, body) {
				t.Fatalf("message %d has header %x and %d bytes", number, message.Header, len(message.Body))
			}
		}
		waitUntil(t, "the bodies are counted", func() bool { return first.GetEgressBytes()-egressBefore >= 10_000_100 })
		if egress := first.GetEgressBytes() - egressBefore; egress > 10_100_000 {
			t.Errorf("egress = %d bytes for 10,000,100 bytes of bodies", egress)
		}
	})
}

func TestHealedPartitionResumesWithoutOldConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, link := startTestPair(t, 0)
		link.partition()
		acceptCount := link.acceptCount.Load()
		requireDeliveryOnAllLanes(t, first, second, "sent during the partition", func() {
			waitUntil(t, "each lane has dialed again", func() bool {
				return link.acceptCount.Load() >= acceptCount+int64(wire.LaneCount)
			})
			link.heal()
		})
		receiveValue(t, first.connected)
	})
}

// Package transfer repeats a lost request late, but a partition that the heartbeats do not show loses none.
func TestShortPartitionLosesNoMessage(t *testing.T) {
	// A dial that starts just before the end of the partition must time out first.
	const maxDelay = peerSilenceTimeout + maxRedialDelay
	for duration := 100 * time.Millisecond; duration < 5*time.Second; duration += 400 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			first, second, link := startTestPair(t, 0)
			link.partition()
			first.Send(second.key, wire.NewMessage(wire.KindShardRequest, 0))
			first.Send(second.key, wire.NewMessage(wire.KindShardResponse, 0).WithBody(makeRandomBytes(100_000)))
			time.Sleep(duration)
			link.heal()
			healedAt := time.Now()
			kinds := []wire.Kind{second.receiveMessage(t).Kind, second.receiveMessage(t).Kind}
			if delay := time.Since(healedAt); kinds[0] == kinds[1] || delay > maxDelay {
				t.Errorf("the kinds %v arrive %v after a partition of %v, expected both within %v",
					kinds, delay, duration, maxDelay)
			}
		})
	}
}

// The old connection survives the partition, and then delivers all that was written to it.
func TestLongPartitionEndsWithoutABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 120
		first, second, link := startTestPair(t, time.Millisecond)
		link.target.Store(new(memorynet.NewAddress()))
		link.nextDelay.Store(int64(messageCount * time.Second))
		first.Send(second.key, wire.Message{Kind: wire.KindShardRequest, Header: makeRandomBytes(8 << 10)})
		for index := range messageCount {
			first.Send(second.key, wire.NewMessage(wire.KindShardRequest, index))
			time.Sleep(time.Second)
		}
		deliveredCount := 1
		last := wire.NewMessage(wire.KindShardRequest, messageCount-1)
		for !bytes.Equal(second.receiveMessage(t).Header, last.Header) {
			deliveredCount++
		}
		if maxCount := int(2 * maxUnreachableAge / time.Second); deliveredCount > maxCount {
			t.Errorf("%d of %d messages arrive at once, expected at most %d", deliveredCount, messageCount, maxCount)
		}
	})
}

func TestRestartedPeerGetsQueuedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, link := startTestPair(t, 0)
		second.stop()
		restarted := startTestValidator(t, 2, serveEcho)
		requireDeliveryOnAllLanes(t, first, restarted, "sent while the peer was down", func() {
			link.target.Store(&restarted.address)
			restarted.setPeerAddresses(map[identity.PublicKey]string{first.key: first.address})
		})
	})
}

func TestSlowTransferKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, _ := startTestPair(t, 40*time.Millisecond)
		body, egressBefore := makeRandomBytes(300<<10), first.GetEgressBytes()
		first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, 0).WithBody(body))
		first.Send(second.key, wire.NewMessage(wire.KindPeerStatus, 0))
		if message := second.receiveMessage(t); message.Kind != wire.KindPeerStatus {
			t.Errorf("kind %d arrived before the consensus message", message.Kind)
		}
		if message := second.receiveMessage(t); !bytes.Equal(message.Body, body) {
			t.Errorf("received %d other bytes", len(message.Body))
		}
		if egress := first.GetEgressBytes() - egressBefore; egress > 400<<10 {
			t.Errorf("egress = %d bytes, expected one transfer of %d", egress, len(body))
		}
	})
}

func TestStallShorterThanTheProgressDoesNotRestartATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyBytes = 4 << 20
		first, second, link := startTestPair(t, 10*time.Millisecond)
		first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, 0).WithBody(make([]byte, bodyBytes)))
		time.Sleep(5 * time.Second)
		link.nextDelay.Store(int64(2 * acknowledgementTimeout))
		second.receiveMessage(t)
		if actual, limit := first.GetEgressBytes(), uint64(bodyBytes*9/8); actual > limit {
			t.Errorf("the sender wrote %d bytes, expected at most %d", actual, limit)
		}
	})
}

func TestUnhandledMessagesStallOnlyTheirLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, link := startTestPair(t, 0)
		maxCount, acceptCount := limitsByLane[wire.LaneBulk].maxPendingCount, link.acceptCount.Load()
		for number := range 2 * maxCount {
			first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, number))
		}
		var pending []delivery
		for range maxCount {
			pending = append(pending, receiveValue(t, second.deliveries))
		}
		time.Sleep(2 * acknowledgementTimeout)
		first.Send(second.key, wire.NewMessage(wire.KindPeerStatus, 0))
		if message := second.receiveMessage(t); message.Kind != wire.KindPeerStatus {
			t.Fatalf("kind %d exceeded the limit of %d messages", message.Kind, maxCount)
		}
		pending[0].release()
		for number := maxCount; number < 2*maxCount; number++ {
			if message := second.receiveMessage(t); !bytes.Equal(message.Header, wire.Encode(number)) {
				t.Fatalf("message %d has header %x", number, message.Header)
			}
		}
		if actual := link.acceptCount.Load(); actual != acceptCount {
			t.Errorf("backpressure caused %d dials", actual-acceptCount)
		}
	})
}

func TestPeersChangeAtRunTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, _ := startTestPair(t, 0)
		second.setPeerAddresses(nil)
		waitUntil(t, "the removed peer has no connection", func() bool {
			first.acceptor.mutex.Lock()
			defer first.acceptor.mutex.Unlock()
			state := first.acceptor.keys[second.key]
			return state == nil || len(state.connections[wire.LaneConsensus]) == 0
		})
		requireDeliveryOnAllLanes(t, first, second, "sent while removed", func() {
			select {
			case <-second.deliveries:
				t.Error("a removed peer delivered a message")
			case <-time.After(300 * time.Millisecond):
			}
			second.setPeerAddresses(map[identity.PublicKey]string{first.key: first.address})
		})
	})
}

func TestInvalidPeerFrameClosesConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, _ := startTestPair(t, 0)
		for name, test := range map[string]struct {
			lane  wire.Lane
			frame Frame
		}{
			"kind of another lane":       {wire.LaneConsensus, Frame{Type: FrameContent, Kind: wire.KindShardDelivery}},
			"body on the consensus lane": {wire.LaneConsensus, Frame{Type: FrameContent, BodyLength: 1}},
			"oversized body": {
				wire.LaneBulk, Frame{
					Type: FrameContent, Kind: wire.KindShardDelivery, BodyLength: testMaxBodyBytes + 1,
				},
			},
			"heartbeat": {wire.LaneConsensus, Frame{Type: FrameHeartbeat}},
		} {
			upgrader := &upgrader{certificate: first.certificate, serverKey: second.key, silenceTimeout: testTimeout}
			connection, err := upgrader.upgrade(t.Context(), second.address, GetLanePath(test.lane))
			requireSuccess(t, err)
			writer := NewFrameWriter(connection)
			requireSuccess(t, errors.Join(writer.WriteFrame(test.frame), writer.Flush()))
			if _, err := io.ReadAll(connection); errors.Is(err, ErrSilent) || len(second.deliveries) != 0 {
				t.Errorf("%s: read ended with %v after %d deliveries", name, err, len(second.deliveries))
			}
			_ = connection.Close()
		}
	})
}
