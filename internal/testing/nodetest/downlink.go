package nodetest

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/wire"
)

// LimitDownlink passes the messages of kind for receivers through one queue with bytesPerSecond, which it returns. It
// replaces Intercept and CountReceivedBytes. Each queued message shows progress, as if the link interleaved them. The
// messages between the receivers use their local network.
func (cluster *Cluster) LimitDownlink(kind wire.Kind, bytesPerSecond int, receivers ...*Validator) *ratednet.Queue {
	type transfer struct {
		from              identity.PublicKey
		to, sizeBytes     int
		sentAt, arrivesAt time.Duration
	}
	queue := &ratednet.Queue{BytesPerSecond: bytesPerSecond}
	var transfers []transfer
	for _, receiver := range receivers {
		receiver.LinkRates.Receive = host.Rate(bytesPerSecond)
	}
	cluster.Intercept = func(envelope *Envelope) {
		isInbound := slices.Contains(receivers, cluster.Validators[envelope.To]) &&
			!slices.Contains(receivers, cluster.Validators[envelope.From])
		if envelope.Message.Kind == kind && isInbound {
			_, end := queue.EnqueueBytes(cluster.Elapsed, len(envelope.Message.Body))
			envelope.Delay += end - cluster.Elapsed
			transfers = append(transfers, transfer{
				from: cluster.Validators[envelope.From].Key.GetPublicKey(), to: envelope.To,
				sizeBytes: len(envelope.Message.Body), sentAt: cluster.Elapsed, arrivesAt: end + Latency,
			})
		}
	}
	cluster.CountReceivedBytes = func(from identity.PublicKey, to int, receivedKind wire.Kind) (sizeBytes int) {
		for _, sent := range transfers {
			if sent.from == from && sent.to == to && receivedKind == kind {
				fraction := float64(cluster.Elapsed-sent.sentAt) / float64(sent.arrivesAt-sent.sentAt)
				sizeBytes += int(min(fraction, 1) * float64(sent.sizeBytes))
			}
		}
		return sizeBytes
	}
	return queue
}
