// Package ratednet models wide-area links in virtual time, and runs the product's pacing on them. It loses no data.
package ratednet

import (
	"time"

	"tavora.example/fedledger/internal/testing/virtualtime"
)

// maxQueueTime is the depth of a link's queue. Connections keep further data in their sockets.
const maxQueueTime = time.Second

// Site is a hospital's connection to the wide-area network.
type Site struct{ Uplink, Downlink Queue }

// NewSite returns a site with the same rate in both directions. With 0 it has no limit.
func NewSite(bytesPerSecond int) *Site {
	return &Site{Uplink: Queue{BytesPerSecond: bytesPerSecond}, Downlink: Queue{BytesPerSecond: bytesPerSecond}}
}

// Queue is one direction of a link. It sends one message or chunk at a time, first in, first out.
type Queue struct {
	// BytesPerSecond may change at any time.
	BytesPerSecond int
	// MaxDelay is the longest wait so far, and TotalBytes all that has entered.
	MaxDelay   time.Duration
	TotalBytes int
	// DrawJitter, if not nil, returns a delay that does not occupy the link.
	DrawJitter            func() time.Duration
	busyUntil, releasedAt time.Duration
	// approachingBytes are on their way to the queue.
	approachingBytes int
}

func (queue *Queue) computeTime(sizeBytes int) time.Duration {
	if queue.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(sizeBytes) * time.Second / time.Duration(queue.BytesPerSecond)
}

// getRoomTime returns when the queue is no longer full.
func (queue *Queue) getRoomTime(now time.Duration) time.Duration {
	return max(now, queue.busyUntil) + queue.computeTime(queue.approachingBytes) - maxQueueTime
}

// EnqueueBytes returns the times at which the first and the last of sizeBytes that are queued at now leave.
func (queue *Queue) EnqueueBytes(now time.Duration, sizeBytes int) (start, end time.Duration) {
	queue.TotalBytes += sizeBytes
	if queue.BytesPerSecond == 0 {
		return now, now
	}
	start = max(now, queue.busyUntil)
	queue.MaxDelay = max(queue.MaxDelay, start-now)
	queue.busyUntil = start + queue.computeTime(sizeBytes)
	if queue.DrawJitter == nil {
		return start, queue.busyUntil
	}
	// Jitter holds up the bytes behind it too.
	jitter := queue.DrawJitter()
	start = max(start+jitter, queue.releasedAt)
	queue.releasedAt = max(queue.busyUntil+jitter, start)
	return start, queue.releasedAt
}

// Route leads through the uplink of From, Latency, and the downlink of To. Traffic within a site uses no link.
type Route struct {
	Clock    *virtualtime.Clock
	From, To *Site
	Latency  time.Duration
}

// TransferBytes calls deliver once sizeBytes have arrived.
func (route Route) TransferBytes(sizeBytes int, deliver func()) {
	route.transferBytes(sizeBytes, func(_, end time.Duration) { route.runAt(end, deliver) })
}

// transferBytes passes schedule the times at which the first and the last byte will arrive.
func (route Route) transferBytes(sizeBytes int, schedule func(start, end time.Duration)) {
	now := route.Clock.Elapsed
	if route.From == route.To {
		schedule(now+route.Latency, now+route.Latency)
		return
	}
	sendStart, sendEnd := route.From.Uplink.EnqueueBytes(now, sizeBytes)
	if route.To.Downlink.BytesPerSecond == 0 {
		schedule(sendStart+route.Latency, sendEnd+route.Latency)
		return
	}
	route.To.Downlink.approachingBytes += sizeBytes
	// The downlink starts with the first byte, so that two links of one rate do not double the transfer time.
	route.runAt(sendStart+route.Latency, func() {
		route.To.Downlink.approachingBytes -= sizeBytes
		start, end := route.To.Downlink.EnqueueBytes(route.Clock.Elapsed, sizeBytes)
		schedule(start, max(end, sendEnd+route.Latency))
	})
}

func (route Route) runAt(at time.Duration, run func()) {
	route.Clock.RunAfter(at-route.Clock.Elapsed, run)
}
