// Package pacing shares a validator's uplink between its connections, so that data waits here, where priorities apply,
// and not in the network's queues, where it would delay votes.
//
// A Scheduler grants chunks at one rate for all peers. While it does, it has probes sent to all of them. The queueing
// delay that is common to the replies sets the rate (rate.go), and a delay beyond that slows the data to that peer
// alone (path.go).
package pacing

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	// A chunk lasts chunkTime at the current rate, and is a whole number of TLS records.
	chunkTime     = 2 * time.Millisecond
	minChunkBytes = 16 << 10
	maxChunkBytes = 256 << 10
	// maxBurstTime is how much unused time is made up for, since a busy process wakes late.
	maxBurstTime = 10 * time.Millisecond
)

// Scheduler paces the writes of one process. It is safe for concurrent use.
type Scheduler struct {
	sendProbes func(sequence uint64)
	nonEmpty   chan struct{}

	mutex      sync.Mutex
	controller rateController
	// maxRate, unless 0, caps the controller's rate.
	maxRate float64
	queue   classQueue
	probes  probeLog
	paths   map[*Path]struct{}
	// nextGrantAt is when the granted bytes will have left at the current rate.
	nextGrantAt time.Time
	// interval and unpacedBytes describe the time since probedAt.
	interval     rateSample
	unpacedBytes int
	probedAt     time.Time
}

// NewScheduler returns a scheduler that grants nothing before Run. sendProbes must send each peer a probe without
// blocking, and the replies go to Path.RecordDelay.
func NewScheduler(sendProbes func(sequence uint64)) *Scheduler {
	return &Scheduler{
		sendProbes: sendProbes,
		nonEmpty:   make(chan struct{}, 1),
		controller: newRateController(),
		interval:   rateSample{rate: initialRate},
		paths:      map[*Path]struct{}{},
	}
}

// Run grants requests until ctx ends. Without requests it has no timer and sends no probe.
func (scheduler *Scheduler) Run(ctx context.Context) {
	for ctx.Err() == nil {
		delay, isIdle := scheduler.grantRequests(time.Now())
		nonEmpty := scheduler.nonEmpty
		var due <-chan time.Time
		if !isIdle {
			nonEmpty = nil
			due = time.After(delay)
		}
		select {
		case <-nonEmpty:
		case <-due:
		case <-ctx.Done():
		}
	}
}

// grantRequests grants what the rate allows at now, and returns the time until the next grant.
func (scheduler *Scheduler) grantRequests(now time.Time) (delay time.Duration, isIdle bool) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.limitBurst(now)
	for !scheduler.nextGrantAt.After(now) {
		next := scheduler.queue.popRequest()
		if next == nil {
			return 0, true
		}
		if now.Sub(scheduler.probedAt) >= probeInterval {
			scheduler.startProbe(now)
		}
		scheduler.chargeBytes(next.sizeBytes)
		close(next.granted)
	}
	return scheduler.nextGrantAt.Sub(now), false
}

func (scheduler *Scheduler) limitBurst(now time.Time) {
	if now.Sub(scheduler.nextGrantAt) > maxBurstTime {
		scheduler.nextGrantAt = now.Add(-maxBurstTime)
	}
}

func (scheduler *Scheduler) chargeBytes(sizeBytes int) {
	scheduler.interval.sentBytes += sizeBytes
	sendTime := time.Duration(float64(sizeBytes) / scheduler.getCappedRate() * float64(time.Second))
	scheduler.nextGrantAt = scheduler.nextGrantAt.Add(sendTime)
}

func (scheduler *Scheduler) startProbe(now time.Time) {
	sample := scheduler.interval
	sample.duration = now.Sub(scheduler.probedAt)
	blockedCount := 0
	for path := range scheduler.paths {
		if path.writeCount > 0 {
			blockedCount++
		}
	}
	// At a rate far above that of the link, TCP blocks the writes. Faulty peers can block only their own.
	sample.isNetworkLimited = blockedCount > countFaulty(len(scheduler.paths))
	scheduler.probedAt = now
	scheduler.unpacedBytes = 0
	scheduler.controller.rate = scheduler.getCappedRate()
	scheduler.interval = rateSample{rate: scheduler.controller.rate}
	scheduler.sendProbes(scheduler.probes.openProbe(sample))
}

// ChargeUnpaced delays the next grants by the time of sizeBytes that were sent without one. Peers can cause such
// messages at will, so they count for half of the rate at most.
func (scheduler *Scheduler) ChargeUnpaced(sizeBytes int) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	maxBytes := int(scheduler.getCappedRate() * probeInterval.Seconds() / 2)
	sizeBytes = max(min(sizeBytes, maxBytes-scheduler.unpacedBytes), 0)
	scheduler.unpacedBytes += sizeBytes
	scheduler.limitBurst(time.Now())
	scheduler.chargeBytes(sizeBytes)
}

// GetRate returns the current rate in bytes per second.
func (scheduler *Scheduler) GetRate() float64 {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.getCappedRate()
}

func (scheduler *Scheduler) getCappedRate() float64 {
	return min(scheduler.controller.rate, cmp.Or(scheduler.maxRate, scheduler.controller.rate))
}

// SetMaxRate caps the rate at bytesPerSecond. With 0 there is no cap.
func (scheduler *Scheduler) SetMaxRate(bytesPerSecond float64) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.maxRate = bytesPerSecond
}

func (scheduler *Scheduler) getChunkSize() int {
	sizeBytes := int(scheduler.GetRate() * chunkTime.Seconds())
	return min(max(sizeBytes-sizeBytes%minChunkBytes, minChunkBytes), maxChunkBytes)
}

func (scheduler *Scheduler) waitForGrant(ctx context.Context, waiting *request) error {
	scheduler.mutex.Lock()
	scheduler.queue.pushRequest(waiting)
	scheduler.mutex.Unlock()
	select {
	case scheduler.nonEmpty <- struct{}{}:
	default:
	}
	select {
	case <-waiting.granted:
	case <-ctx.Done():
	}
	return ctx.Err()
}
