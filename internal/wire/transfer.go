package wire

import "sync/atomic"

// Transfer lets a sender follow and withdraw the copies of one message. It is safe for concurrent use.
type Transfer struct {
	isCanceled   atomic.Bool
	pendingCount atomic.Int32
	sentBytes    atomic.Int64
}

// Cancel withdraws the bytes that have not been sent.
func (transfer *Transfer) Cancel() { transfer.isCanceled.Store(true) }

// IsPending reports whether a copy is queued or in transit. After that it has arrived or is lost.
func (transfer *Transfer) IsPending() bool { return transfer.pendingCount.Load() > 0 }

// CountSentBytes returns the bytes of all copies that have been written to the network.
func (transfer *Transfer) CountSentBytes() int { return int(transfer.sentBytes.Load()) }

// WithTransfer returns a copy of message that reports to transfer.
func (message Message) WithTransfer(transfer *Transfer) Message {
	message.transfer = transfer
	return message
}

// IsCanceled reports whether the sender has withdrawn message.
func (message Message) IsCanceled() bool {
	return message.transfer != nil && message.transfer.isCanceled.Load()
}

// RecordQueued is for the network, which later calls RecordEnded once.
func (message Message) RecordQueued() {
	if message.transfer != nil {
		message.transfer.pendingCount.Add(1)
	}
}

// RecordSent notes that the network has written sizeBytes more of message.
func (message Message) RecordSent(sizeBytes int) {
	if message.transfer != nil {
		message.transfer.sentBytes.Add(int64(sizeBytes))
	}
}

// RecordEnded notes that the network has delivered or dropped message.
func (message Message) RecordEnded() {
	if message.transfer != nil {
		message.transfer.pendingCount.Add(-1)
	}
}

// GetSize returns the bytes of the header and the body.
func (message Message) GetSize() int { return len(message.Header) + len(message.Body) }

// WithMaxAnswerBytes returns a copy of a request that expects at most sizeBytes, instead of at most a shard.
// The transport refuses an answer that is much larger.
func (message Message) WithMaxAnswerBytes(sizeBytes int) Message {
	message.maxAnswerBytes = sizeBytes
	return message
}

// GetMaxAnswerBytes returns the argument of WithMaxAnswerBytes, or 0.
func (message Message) GetMaxAnswerBytes() int { return message.maxAnswerBytes }

// WithScannedBytes returns a copy of message, an answer, whose Body was computed from sizeBytes.
func (message Message) WithScannedBytes(sizeBytes int) Message {
	message.scannedBytes = sizeBytes
	return message
}

// GetScannedBytes returns the argument of WithScannedBytes, or 0.
func (message Message) GetScannedBytes() int { return message.scannedBytes }
