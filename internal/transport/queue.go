package transport

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// maxSendCount bounds the connections that carry one message, in case the message itself breaks them.
const maxSendCount = 2

// sendQueue holds the messages of one link until the peer acknowledges them.
type sendQueue struct {
	// nonEmpty is notified at each push, and shrunk at each removal.
	nonEmpty, shrunk signal
	maxCount         int

	mutex sync.Mutex
	// entries[:takenCount] were handed to the current connection.
	entries    []*queueEntry
	takenCount int
	sizeBytes  int
}

type queueEntry struct {
	message  wire.Message
	queuedAt time.Time
	// sequence is the entry's number on the current connection, from 1.
	sequence  uint64
	sendCount int
	// isQueued holds until the message is written. A small one counts as written once taken.
	isQueued bool
}

func getMessageSize(message wire.Message) int { return len(message.Header) + len(message.Body) }

func newSendQueue(maxCount int) *sendQueue {
	return &sendQueue{nonEmpty: newSignal(), shrunk: newSignal(), maxCount: maxCount}
}

// push appends message unless an equal one is still queued, then drops the oldest entries beyond the bounds.
func (queue *sendQueue) push(message wire.Message, maxBytes int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, entry := range queue.entries[max(queue.takenCount-1, 0):] {
		isPending := entry.isQueued && !entry.message.IsCanceled()
		if isPending && entry.message.Kind == message.Kind && bytes.Equal(entry.message.Header, message.Header) {
			return
		}
	}
	queue.entries = append(queue.entries, &queueEntry{message: message, queuedAt: time.Now(), isQueued: true})
	message.RecordQueued()
	queue.sizeBytes += getMessageSize(message)
	for len(queue.entries) > queue.maxCount || (queue.sizeBytes > maxBytes && len(queue.entries) > 1) {
		queue.dropOldest()
	}
	queue.nonEmpty.notify()
}

// releaseEntry accounts for an entry that the caller removes.
func (queue *sendQueue) releaseEntry(entry *queueEntry) {
	queue.sizeBytes -= entry.message.GetSize()
	entry.message.RecordEnded()
}

func (queue *sendQueue) dropOldest() {
	queue.releaseEntry(queue.entries[0])
	queue.entries[0] = nil
	queue.entries = queue.entries[1:]
	queue.takenCount = max(queue.takenCount-1, 0)
	queue.shrunk.notify()
}

// take marks the previous message as written, and returns the next that is not canceled, numbered sequence.
func (queue *sendQueue) take(sequence uint64) (message wire.Message, isFound bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.takenCount > 0 {
		queue.entries[queue.takenCount-1].isQueued = false
	}
	for queue.takenCount < len(queue.entries) && queue.entries[queue.takenCount].message.IsCanceled() {
		queue.releaseEntry(queue.entries[queue.takenCount])
		queue.entries = slices.Delete(queue.entries, queue.takenCount, queue.takenCount+1)
		queue.shrunk.notify()
	}
	if queue.takenCount == len(queue.entries) {
		return wire.Message{}, false
	}
	entry := queue.entries[queue.takenCount]
	queue.takenCount++
	entry.sendCount++
	entry.sequence, entry.isQueued = sequence, getMessageSize(entry.message) > frameBufferSize
	return entry.message, true
}

// acknowledge drops the messages numbered up to receivedCount.
func (queue *sendQueue) acknowledge(receivedCount uint64) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for queue.takenCount > 0 && queue.entries[0].sequence <= receivedCount {
		queue.dropOldest()
	}
}

// rewind queues the unacknowledged messages for the next connection.
func (queue *sendQueue) rewind() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.takenCount = 0
	queue.entries = slices.DeleteFunc(queue.entries, func(entry *queueEntry) bool {
		if entry.isQueued = entry.sendCount < maxSendCount; !entry.isQueued {
			queue.releaseEntry(entry)
		}
		return !entry.isQueued
	})
	queue.shrunk.notify()
}

// expire drops the messages that were pushed before cutoff.
func (queue *sendQueue) expire(cutoff time.Time) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.entries) > 0 && queue.entries[0].queuedAt.Before(cutoff) {
		queue.dropOldest()
	}
}

func (queue *sendQueue) isEmpty() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.entries) == 0
}

func (queue *sendQueue) getSizeBytes() int {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.sizeBytes
}
