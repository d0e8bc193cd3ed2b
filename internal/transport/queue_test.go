package transport

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/wire"
)

func pushHeaders(queue *sendQueue, headers string, maxBytes int) {
	for _, header := range []byte(headers) {
		queue.push(wire.Message{Header: []byte{header}}, maxBytes)
	}
}

// requireHeaders takes all messages, numbered from firstSequence.
func requireHeaders(t *testing.T, queue *sendQueue, firstSequence uint64, expected string) {
	t.Helper()
	actual := ""
	for message, isFound := queue.take(firstSequence); isFound; message, isFound = queue.take(firstSequence +
		uint64(len(actual))) {
		actual += string(message.Header)
	}
	if actual != expected {
		t.Fatalf("took %q, expected %q", actual, expected)
	}
}

func TestQueueDropsDuplicatesOnlyWhileQueued(t *testing.T) {
	queue := newSendQueue(10)
	pushHeaders(queue, "abab", 100)
	queue.push(wire.Message{Kind: 1, Header: []byte("a")}, 100)
	requireHeaders(t, queue, 1, "aba")
	pushHeaders(queue, "b", 100)
	requireHeaders(t, queue, 4, "b")

	large := wire.Message{Header: []byte("c"), Body: make([]byte, 1<<20)}
	queue.push(large, 1<<30)
	queue.take(5)
	queue.push(large, 1<<30)
	requireHeaders(t, queue, 6, "")
	queue.push(large, 1<<30)
	requireHeaders(t, queue, 6, "c")
}

func TestQueueDropsOldestBeyondBounds(t *testing.T) {
	queue := newSendQueue(3)
	pushHeaders(queue, "abcd", 100)
	requireHeaders(t, queue, 1, "bcd")
	pushHeaders(queue, "efg", 2)
	requireHeaders(t, queue, 4, "fg")
	pushHeaders(queue, "hi", 0)
	requireHeaders(t, queue, 6, "i")
	pushHeaders(queue, "j", 100)
	queue.expire(time.Now().Add(-time.Hour))
	requireHeaders(t, queue, 7, "j")
	if queue.expire(time.Now().Add(time.Hour)); !queue.isEmpty() || queue.sizeBytes != 0 {
		t.Errorf("%d bytes remain after expiry", queue.sizeBytes)
	}
}

func TestQueueResendsUnacknowledgedMessagesOnce(t *testing.T) {
	queue := newSendQueue(10)
	pushHeaders(queue, "abc", 100)
	requireHeaders(t, queue, 1, "abc")
	pushHeaders(queue, "d", 100)
	queue.acknowledge(1)
	queue.rewind()
	requireHeaders(t, queue, 1, "bcd")
	queue.rewind()
	queue.acknowledge(1 << 60)
	requireHeaders(t, queue, 1, "d")
	if queue.acknowledge(1); !queue.isEmpty() || queue.sizeBytes != 0 {
		t.Errorf("%d bytes remain after the last acknowledgement", queue.sizeBytes)
	}
}

func TestQueueSkipsCanceledMessages(t *testing.T) {
	queue := newSendQueue(10)
	var transfer wire.Transfer
	queue.push(wire.Message{Header: []byte("a")}.WithTransfer(&transfer), 100)
	queue.push(wire.Message{Header: []byte("b")}.WithTransfer(&transfer), 100)
	transfer.Cancel()
	pushHeaders(queue, "cb", 100)
	requireHeaders(t, queue, 1, "cb")
	if sizeBytes := queue.getSizeBytes(); sizeBytes != 2 || transfer.IsPending() {
		t.Errorf("the queue holds %d bytes and IsPending is %t, expected 2 and false", sizeBytes, transfer.IsPending())
	}
}

func TestQueueTakesHigherPrioritiesFirst(t *testing.T) {
	queue := newSendQueue(10)
	pushHeaders(queue, "ab", 100)
	queue.push(wire.Message{Header: []byte("c")}.WithPriority(wire.PriorityRound), 100)
	requireHeaders(t, queue, 1, "cab")
	queue.acknowledge(1)
	queue.rewind()
	requireHeaders(t, queue, 1, "ab")
}

func TestQueueKeepsTwoUnacknowledgedCopiesAtMost(t *testing.T) {
	queue := newSendQueue(10)
	for index, expected := range []string{"a", "a", ""} {
		pushHeaders(queue, "a", 100)
		requireHeaders(t, queue, uint64(index+1), expected)
	}
	queue.acknowledge(1)
	pushHeaders(queue, "a", 100)
	requireHeaders(t, queue, 3, "a")
}
