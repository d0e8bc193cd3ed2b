package transfer

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Inbox is where a process receives the messages of one kind.
type Inbox struct {
	Host          host.Host
	TimeoutFactor host.TimeoutFactor
	Kind          wire.Kind
	// PrecedingKind, if not 0, is that of a message that may be ahead on the connection. Its bytes count as progress.
	PrecedingKind wire.Kind
	// CountRelayedBytes, if not nil, returns the progress that the message has made through other peers.
	CountRelayedBytes func() int
	// GetTimeout, if not nil, replaces StallTimeout.
	GetTimeout func() time.Duration
	// IsReachable, if not nil, reports whether messages have recently passed to and from a source.
	IsReachable func(source identity.PublicKey) bool
	// FaultLimit is how many sources can answer without showing that the others' messages pass too.
	FaultLimit int
}

func (inbox Inbox) getStallTimeout() time.Duration {
	if inbox.GetTimeout != nil {
		return inbox.GetTimeout()
	}
	return inbox.TimeoutFactor.Scale(StallTimeout)
}

func (inbox Inbox) getProgress(from identity.PublicKey) host.Progress {
	progress := inbox.Host.GetProgress(from, inbox.Kind)
	if inbox.PrecedingKind != 0 {
		progress.ReceivedBytes += inbox.Host.GetProgress(from, inbox.PrecedingKind).ReceivedBytes
	}
	if inbox.CountRelayedBytes != nil {
		progress.ReceivedBytes += inbox.CountRelayedBytes()
	}
	return progress
}

// Decline makes from cancel the messages that it has queued for inbox.
func (inbox Inbox) Decline(from identity.PublicKey) {
	inbox.Host.Send(from, wire.NewMessage(wire.KindDecline, inbox.Kind))
}

// ComputeLinkTime returns the time of sizeBytes between two links like the own one.
func ComputeLinkTime(local host.Host, sizeBytes int) time.Duration {
	rates := local.GetLinkRates()
	return min(rates.Send, rates.Receive).ComputeTime(sizeBytes)
}

// Watch tells an expected message that is on its way from one that its sender withholds or trickles.
type Watch struct {
	inbox Inbox
	from  identity.PublicKey
	// receivedBytes of sizeBytes have arrived since the sender's progress was startBytes.
	sizeBytes, startBytes, receivedBytes int
	// lag is the time until updatedAt that the received bytes do not account for.
	lag                   time.Duration
	updatedAt, receivedAt time.Time
}

// NewWatch starts to wait for a message of sizeBytes.
func (inbox Inbox) NewWatch(from identity.PublicKey, sizeBytes int) *Watch {
	return &Watch{
		inbox: inbox, from: from, sizeBytes: sizeBytes, updatedAt: inbox.Host.Now(),
		startBytes: inbox.getProgress(from).ReceivedBytes,
	}
}

// Update expects the sender to keep half the rate that it would have as one of shareCount on a link like the own one.
// No time counts while the own downlink is full, since the sender then waits for the receiver.
func (watch *Watch) Update(shareCount int) {
	inbox := watch.inbox
	now := inbox.Host.Now()
	progress := inbox.getProgress(watch.from)
	if !progress.IsDownlinkFull {
		watch.lag += now.Sub(watch.updatedAt)
	}
	watch.updatedAt = now
	// Bytes beyond one message earn no time, or a sender could keep the wait open by starting over.
	addedBytes := min(progress.ReceivedBytes-watch.startBytes, watch.sizeBytes) - watch.receivedBytes
	if addedBytes > 0 {
		watch.receivedBytes += addedBytes
		watch.receivedAt = now
		watch.lag = max(watch.lag-inbox.TimeoutFactor.Scale(ComputeLinkTime(inbox.Host, 2*shareCount*addedBytes)), 0)
	}
}

// IsOverdue reports a lag of StallTimeout. A message that has begun gets twice that, because its first grant may wait
// in a long queue.
func (watch *Watch) IsOverdue() bool {
	if watch.receivedBytes > 0 {
		return watch.lag >= 2*watch.inbox.getStallTimeout()
	}
	return watch.lag >= watch.inbox.getStallTimeout()
}

// countLiveBytes returns the received bytes of a message that still grows, and otherwise 0.
func (watch *Watch) countLiveBytes() int {
	if watch.updatedAt.Sub(watch.receivedAt) >= watch.inbox.TimeoutFactor.Scale(2*StallTimeout) {
		return 0
	}
	return watch.receivedBytes
}
