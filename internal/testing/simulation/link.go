package simulation

import "time"

// link is one direction of a site's wide-area connection. It sends one message at a time, first in, first out. Its
// queue drops nothing, because it also stands for the socket buffers of the senders.
type link struct {
	// busyUntil is the time at which the queue is empty.
	busyUntil time.Duration
}

// enqueueMessage returns the times at which the first and the last byte of a message that is queued at now are sent.
func (link *link) enqueueMessage(now time.Duration, sizeBytes, bytesPerSecond int) (start, end time.Duration) {
	if bytesPerSecond == 0 {
		return now, now
	}
	start = max(now, link.busyUntil)
	link.busyUntil = start + time.Duration(sizeBytes)*time.Second/time.Duration(bytesPerSecond)
	return start, link.busyUntil
}

// transferBytes calls deliver once sizeBytes have passed the uplink of from, latency, and the downlink of to. Traffic
// within a site uses no link.
func (world *world) transferBytes(from, to *validator, sizeBytes int, latency time.Duration, deliver func()) {
	from = from.getSite()
	to = to.getSite()
	if from == to {
		world.RunAfter(latency, deliver)
		return
	}
	world.result.Counts["wide-area bytes"] += sizeBytes
	sendStart, sendEnd := from.uplink.enqueueMessage(world.Elapsed, sizeBytes, from.hospital.LinkBytesPerSecond)
	world.result.MaxQueueDelay = max(world.result.MaxQueueDelay, sendStart-world.Elapsed)
	if to.hospital.LinkBytesPerSecond == 0 {
		world.RunAfter(sendEnd+latency-world.Elapsed, deliver)
		return
	}
	// The downlink starts with the first byte, so that two links of one rate do not double the transfer time.
	world.RunAfter(sendStart+latency-world.Elapsed, func() {
		receiveStart, receiveEnd := to.downlink.enqueueMessage(world.Elapsed, sizeBytes, to.hospital.LinkBytesPerSecond)
		world.result.MaxQueueDelay = max(world.result.MaxQueueDelay, receiveStart-world.Elapsed)
		world.RunAfter(max(receiveEnd, sendEnd+latency)-world.Elapsed, deliver)
	})
}
