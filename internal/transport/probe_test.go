package transport

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/transport/pacing"
	"tavora.example/fedledger/internal/wire"
)

// remoteHost makes a peer paced. An in-memory dial ignores the host.
const remoteHost = "remote.invalid"

func TestProbesSetTheRateOfAPacedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := startTestValidator(t, 1, serveEcho), startTestValidator(t, 2, serveEcho)
		second.setPeerAddresses(map[identity.PublicKey]string{first.key: first.address})
		pacedAddress := strings.Replace(second.address, memorynet.Host, remoteHost, 1)
		first.setPeerAddresses(map[identity.PublicKey]string{second.key: pacedAddress})
		body := makeRandomBytes(16 << 20)
		initialRate := first.scheduler.GetRate()
		number := 0
		waitUntil(t, "a probe has changed the rate", func() bool {
			number++
			first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, number).WithBody(body))
			if message := second.receiveMessage(t); !bytes.Equal(message.Body, body) {
				t.Fatalf("message %d has %d other bytes", number, len(message.Body))
			}
			return first.scheduler.GetRate() != initialRate
		})
	})
}

// A hospital could otherwise enroll its standby at a loopback address, move it, and request data that is never paced.
func TestPeerThatLeavesALoopbackAddressIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := startTestValidator(t, 1, serveEcho), startTestValidator(t, 2, serveEcho)
		second.setPeerAddresses(map[identity.PublicKey]string{first.key: first.address})
		for number, host := range []string{memorynet.Host, remoteHost, memorynet.Host} {
			address := strings.Replace(second.address, memorynet.Host, host, 1)
			first.setPeerAddresses(map[identity.PublicKey]string{second.key: address})
			if isPaced := first.getPeer(second.key).path != nil; isPaced == isLoopback(address) {
				t.Fatalf("isPaced is %t for address %s, expected the opposite", isPaced, address)
			}
			first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, number))
			second.receiveMessage(t)
			second.Send(first.key, wire.NewMessage(wire.KindShardDelivery, number))
			// A reconnect may repeat an earlier message.
			for isCurrent := false; !isCurrent; {
				isCurrent = bytes.Equal(first.receiveMessage(t).Header, wire.Encode(number))
			}
		}
	})
}

func TestSilenceCountsFromTheWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := pacing.NewScheduler(func(uint64) {})
		paced := &link{peer: &peer{path: scheduler.AddPath(true)}, lane: wire.LaneBulk, queue: newSendQueue(1)}
		connection, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		sender := startSender(connection, paced, time.Second)
		defer func() { _ = sender.stop() }()
		requireHealthAfter := func(delay time.Duration, expected bool) {
			t.Helper()
			time.Sleep(delay)
			if actual := sender.isHealthy(); actual != expected {
				t.Fatalf("isHealthy is %v, expected %v", actual, expected)
			}
		}
		pushHeaders(paced.queue, "a", 100)
		requireHealthAfter(time.Minute, true)
		go scheduler.Run(t.Context())
		requireHealthAfter(900*time.Millisecond, true)
		requireHealthAfter(200*time.Millisecond, false)
	})
}

func TestQueueSkipsCanceledMessages(t *testing.T) {
	queue := newSendQueue(10)
	var transfer wire.Transfer
	queue.push(wire.Message{Header: []byte("a")}.WithTransfer(&transfer), 100)
	queue.push(wire.Message{Header: []byte("b")}.WithTransfer(&transfer), 100)
	transfer.Cancel()
	pushHeaders(queue, "cb", 100)
	requireHeaders(t, queue, 1, "cb")
	if sizeBytes := queue.getSizeBytes(); sizeBytes != 2 {
		t.Errorf("the queue holds %d bytes, expected 2", sizeBytes)
	}
}
