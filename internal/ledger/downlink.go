package ledger

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// fetchHost is the downlink as the ledger's fetches see it.
type fetchHost struct {
	host.Host
	instance    *instance
	isSizeKnown bool
}

// Send declines no answer of unknown size. An honest, long one is overdue as soon as one that a faulty source pads.
func (view fetchHost) Send(to identity.PublicKey, message wire.Message) {
	if view.isSizeKnown || message.Kind != wire.KindDecline {
		view.Host.Send(to, message)
	}
}

// GetProgress counts only payloads toward a full downlink. Shards can fill it for minutes, but payloads overtake them.
func (view fetchHost) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	progress := view.Host.GetProgress(from, kind)
	progress.IsDownlinkFull = view.instance.isBurstArriving()
	return progress
}

// burstDetector finds that the payloads of many validators fill the downlink. A missing payload is then most likely
// among them, and its fetch would add a copy to the link that delays it.
type burstDetector struct {
	arrivals []arrival // by validator index
	// detectedAt is the last tick during a burst.
	detectedAt time.Time
}

// arrival holds the payload bytes from one validator so far, and when they last grew.
type arrival struct {
	receivedBytes int
	receivedAt    time.Time
}

// detectBurst needs f+1 senders, so faulty validators cannot hold up a fetch for much longer than honest ones send.
func (instance *instance) detectBurst(now time.Time) {
	burst, threshold := &instance.burst, instance.committee.GetThreshold()
	isFull := false
	for index, key := range instance.committee.Keys {
		progress := instance.host.GetProgress(key, KindPayloads)
		if progress.ReceivedBytes != burst.arrivals[index].receivedBytes {
			burst.arrivals[index] = arrival{progress.ReceivedBytes, now}
		}
		isFull = isFull || progress.IsDownlinkFull
	}
	senderCount := burst.countSenders(now.Add(-instance.getStallTimeout()))
	// No vote waits for a validator that catches up, and its link may serve the senders one after the other.
	isCatchingUp := instance.isFarBehind() && senderCount > 0 &&
		burst.countSenders(now.Add(-2*transfer.StallTimeout)) >= threshold
	if isFull && senderCount >= threshold || isCatchingUp {
		burst.detectedAt = now
	}
}

func (burst *burstDetector) countSenders(since time.Time) (senderCount int) {
	for _, last := range burst.arrivals {
		if last.receivedAt.After(since) {
			senderCount++
		}
	}
	return senderCount
}

func (instance *instance) isBurstArriving() bool {
	return instance.host.Now().Sub(instance.burst.detectedAt) < instance.getStallTimeout()/2
}
