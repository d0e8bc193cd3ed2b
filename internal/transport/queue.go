package transport

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/transfer/pacing"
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
	// taken is the entry that is being written, even if it has been dropped since.
	taken *queueEntry
}

type queueEntry struct {
	message  wire.Message
	queuedAt time.Time
	// sequence is the entry's number on the current connection, from 1.
	sequence  uint64
	sendCount int
	// isQueued holds until the message is written. A small one counts as written once taken.
	isQueued bool
	// isCanceled is set if the queue has withdrawn the message, and not its sender.
	isCanceled bool
}

func (entry *queueEntry) isWithdrawn() bool { return entry.isCanceled || entry.message.IsCanceled() }

func newSendQueue(maxCount int) *sendQueue {
	return &sendQueue{nonEmpty: newSignal(), shrunk: newSignal(), maxCount: maxCount}
}

// push appends message unless it repeats others as host.Host.Send states, then drops the oldest entries
// beyond the bounds.
func (queue *sendQueue) push(message wire.Message, maxBytes int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	copyCount := 0
	for _, entry := range queue.entries {
		isEqual := entry.message.Kind == message.Kind && bytes.Equal(entry.message.Header, message.Header)
		if isEqual && !entry.isWithdrawn() {
			copyCount++
			if entry.isQueued || copyCount == host.MaxCopyCount {
				return
			}
		}
		// A speculative message may never get its turn, and would hold up the connection.
		if entry.message.GetPriority() == wire.PrioritySpeculative && message.GetPriority() > wire.PrioritySpeculative {
			entry.isCanceled = true
		}
	}
	queue.entries = append(queue.entries, &queueEntry{message: message, queuedAt: time.Now(), isQueued: true})
	message.RecordQueued()
	queue.sizeBytes += message.GetSize()
	for len(queue.entries) > queue.maxCount || (queue.sizeBytes > maxBytes && len(queue.entries) > 1) {
		queue.dropOldest()
	}
	queue.nonEmpty.notify()
}

// releaseEntry accounts for an entry that the caller removes.
func (queue *sendQueue) releaseEntry(entry *queueEntry) {
	queue.sizeBytes -= entry.message.GetSize()
	entry.message.RecordEnded()
	queue.shrunk.notify()
}

func (queue *sendQueue) dropOldest() {
	queue.releaseEntry(queue.entries[0])
	queue.entries[0] = nil
	queue.entries = queue.entries[1:]
	queue.takenCount = max(queue.takenCount-1, 0)
}

// take marks the previous message as written, and returns the oldest one of the highest priority, numbered sequence.
func (queue *sendQueue) take(sequence uint64) (message wire.Message, isFound bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.taken = nil
	if queue.takenCount > 0 {
		queue.entries[queue.takenCount-1].isQueued = false
	}
	for queue.takenCount < len(queue.entries) {
		waiting := queue.entries[queue.takenCount:]
		entry := slices.MaxFunc(waiting, func(left, right *queueEntry) int {
			return cmp.Compare(left.message.GetPriority(), right.message.GetPriority())
		})
		queue.entries = removeElement(queue.entries, entry)
		if entry.isWithdrawn() {
			queue.releaseEntry(entry)
			continue
		}
		queue.entries = slices.Insert(queue.entries, queue.takenCount, entry)
		queue.takenCount++
		queue.taken = entry
		entry.sendCount++
		entry.sequence = sequence
		entry.isQueued = pacing.NeedsOffer(entry.message.GetSize())
		return entry.message, true
	}
	return wire.Message{}, false
}

func (queue *sendQueue) isTakenCanceled() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.taken.isWithdrawn()
}

// dropTaken drops the latest message that was taken, of which the peer has seen nothing to acknowledge.
func (queue *sendQueue) dropTaken() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.takenCount > 0 {
		queue.takenCount--
		queue.entries = removeElement(queue.entries, queue.taken)
		queue.releaseEntry(queue.taken)
	}
}

// cancelKind withdraws the messages of kind that the peer has declined.
func (queue *sendQueue) cancelKind(kind wire.Kind) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, entry := range queue.entries {
		entry.isCanceled = entry.isCanceled || entry.message.IsDeclinedBy(kind)
	}
	queue.nonEmpty.notify()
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
	queue.taken = nil
	queue.entries = slices.DeleteFunc(queue.entries, func(entry *queueEntry) bool {
		if entry.isQueued = entry.sendCount < maxSendCount; !entry.isQueued {
			queue.releaseEntry(entry)
		}
		return !entry.isQueued
	})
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

// listEntries returns all entries that hold memory. Only their message and queuedAt may be read.
func (queue *sendQueue) listEntries() []*queueEntry {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	entries := slices.Clone(queue.entries)
	if queue.taken != nil && !slices.Contains(entries, queue.taken) {
		entries = append(entries, queue.taken)
	}
	return entries
}
