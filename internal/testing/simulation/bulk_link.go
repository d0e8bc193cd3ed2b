package simulation

import (
	"bytes"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// BulkLinkShare is the part of a link's rate that the transport gives to bulk data.
const BulkLinkShare = 0.9

// maxChunkBytes is what one receiver gets in its turn.
const maxChunkBytes = 1 << 20

// bulkLinks carries a site's bulk messages if Schedule.BodyScale is set. Other messages do not queue behind them, and
// the receivers take turns on the uplink.
type bulkLinks struct {
	uplink, downlink link
	queues           map[*validator][]*bulkTransfer
}

type bulkTransfer struct {
	message        wire.Message
	remainingBytes int
	latency        time.Duration
	deliver        func()
}

// transferBulk is transferBytes for a bulk message. A body that grows with the model counts Schedule.BodyScale times.
// As host.Host states, a message that equals one in the queue is dropped.
func (world *world) transferBulk(from, to *validator, message wire.Message, latency time.Duration, deliver func()) {
	queue := from.bulk.queues[to]
	for _, queued := range queue {
		if queued.message.Kind == message.Kind && bytes.Equal(queued.message.Header, message.Header) {
			return
		}
	}
	bodyBytes := len(message.Body)
	switch message.Kind {
	case wire.KindShardDelivery, wire.KindShardResponse, wire.KindShardSum, wire.KindStripe, wire.KindArtifact:
		bodyBytes *= world.schedule.BodyScale
	}
	if from.bulk.queues == nil {
		from.bulk.queues = map[*validator][]*bulkTransfer{}
	}
	from.bulk.queues[to] = append(queue, &bulkTransfer{message, len(message.Header) + bodyBytes, latency, deliver})
	if len(queue) == 0 {
		world.sendChunk(from, to)
	}
}

func (world *world) sendChunk(from, to *validator) {
	transfer := from.bulk.queues[to][0]
	chunkBytes := min(transfer.remainingBytes, maxChunkBytes)
	transfer.remainingBytes -= chunkBytes
	isLast := transfer.remainingBytes == 0
	sizeBytes := int(float64(chunkBytes) / BulkLinkShare)
	sendStart, sendEnd := from.bulk.uplink.enqueueMessage(world.Elapsed, sizeBytes, from.hospital.LinkBytesPerSecond)
	world.RunAfter(sendStart+transfer.latency-world.Elapsed, func() {
		_, receiveEnd := to.bulk.downlink.enqueueMessage(world.Elapsed, sizeBytes, to.hospital.LinkBytesPerSecond)
		if isLast {
			world.RunAfter(max(receiveEnd, sendEnd+transfer.latency)-world.Elapsed, transfer.deliver)
		}
	})
	world.RunAfter(sendEnd-world.Elapsed, func() {
		if isLast {
			from.bulk.queues[to] = from.bulk.queues[to][1:]
		}
		if len(from.bulk.queues[to]) > 0 {
			world.sendChunk(from, to)
		}
	})
}
