package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// The requester asks another peer at each timeout, in which the downlink carries a fifth of one answer.
func TestLargeAnswerCompletesOnADownlinkThatItsCopiesShare(t *testing.T) {
	const sizeBytes, bytesPerTimeout, maxTimeoutCount = 1000, 200, 10
	var answers largeAnswers
	receivedBytes := map[*Connection]int{}
	for range maxTimeoutCount {
		connection := &Connection{}
		connection.cancel = func() { delete(receivedBytes, connection) }
		receivedBytes[connection] = 0
		answers.addRead(largeAnswer{connection, wire.KindArtifact, sizeBytes}, 2*sizeBytes)
		for _, read := range slices.Clone(answers.reads) {
			if _, isOpen := receivedBytes[read.connection]; !isOpen {
				answers.removeRead(read.connection)
				continue
			}
			receivedBytes[read.connection] += bytesPerTimeout / len(receivedBytes)
			if receivedBytes[read.connection] >= sizeBytes {
				return
			}
		}
	}
	t.Errorf("no answer is complete after %d timeouts, which is the time of two copies", maxTimeoutCount)
}

func TestUnexpectedLargeAnswerEndsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		victim, sender := startVictim(t)
		listConnections := func() []*Connection {
			victim.acceptor.mutex.Lock()
			defer victim.acceptor.mutex.Unlock()
			return slices.Clone(victim.acceptor.keys[sender.key].connections[wire.LaneBulk])
		}
		sender.Send(victim.key, wire.NewMessage(wire.KindShardProbe, "first"))
		victim.requireHeader(t, "first")
		time.Sleep(time.Second) // The acknowledgement prevents a repetition of that message.
		first := listConnections()[0]
		body := make([]byte, minLargeAnswerBytes)
		sender.Send(victim.key, wire.NewMessage(wire.KindArtifact, "unexpected").WithBody(body))
		sender.Send(victim.key, wire.NewMessage(wire.KindShardProbe, "last"))
		victim.requireHeader(t, "last")
		if slices.Contains(listConnections(), first) {
			t.Error("the answer was read to its end, expected a new connection")
		}
	})
}

func TestPieceIsPricedByItsBytes(t *testing.T) {
	const pieceBytes, packedBytes, duration = 256 << 10, 72 << 10, 5 * time.Second
	// A peer's share is 1/64 core. Each piece costs 0.1 ms, and 1 ns for each byte that is sent or scanned.
	for scannedBytes, expectedCount := range map[int]int{0: 450, pieceBytes: 180} {
		synctest.Test(t, func(t *testing.T) {
			source, requester := startVictim(t)
			overdrawWork(source.getPeer(requester.key).links[wire.LaneBulk].sendingWork, 0)
			pieceCount := 0
			for start := time.Now(); time.Since(start) < duration; pieceCount++ {
				requester.Send(source.key, wire.NewMessage(wire.KindArtifactRequest, pieceCount))
				request := receiveValue(t, source.deliveries)
				answer := wire.NewMessage(wire.KindArtifact, pieceCount).WithBody(make([]byte, packedBytes))
				source.Send(requester.key, answer.WithScannedBytes(scannedBytes))
				request.release()
				requester.receiveMessage(t)
			}
			if pieceCount < expectedCount*9/10 || pieceCount > expectedCount*11/10 {
				t.Errorf("scannedBytes=%d: the peer got %d pieces in %v, expected about %d",
					scannedBytes, pieceCount, duration, expectedCount)
			}
		})
	}
}
