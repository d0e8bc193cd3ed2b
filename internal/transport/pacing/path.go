package pacing

import (
	"context"
	"math"
	"time"

	"tavora.example/fedledger/internal/wire"
)

const (
	// downlinkQueueBytes is what all senders together keep in the queue of a congested receiver: 80 ms at 100 Mbit/s.
	downlinkQueueBytes = 1 << 20
	// maxDownlinkDelay bounds the effect of one sample, which only a further chunk renews.
	maxDownlinkDelay = 200 * time.Millisecond
	// maxReplyLag is the number of probes by which a distant or busy peer may reply later than a quorum.
	maxReplyLag = 12
	// downlinkHalfLife is the time without a delay in which a path's pauses halve.
	downlinkHalfLife = 10 * probeInterval
	// Each reply raises downlinkPeak by at most the factor peakGrowth, plus peakStep. A jump to the delay of a long
	// queue would leave the downlink idle after that queue, and the return from there would overshoot.
	peakGrowth = 1.25
	peakStep   = 100 * time.Microsecond
)

// Path is the scheduler's state for one peer. The scheduler's mutex guards its fields.
type Path struct {
	scheduler *Scheduler
	// turns holds a semaphore for each priority, so that a peer gains nothing by requesting data on several lanes.
	turns [wire.PriorityCount]chan struct{}
	// sequence and repliedAt are those of the last reply.
	sequence  uint64
	repliedAt time.Time
	// downlinkDelays holds the delays that other paths did not share, which are those of the peer's downlink.
	downlinkDelays recentDelays
	// downlinkPeak decays slowly, so that the full rate does not return as soon as a slow downlink has drained.
	downlinkPeak time.Duration
	// writeCount counts the granted chunks that the sockets have not yet accepted.
	writeCount int
}

// AddPath registers a peer, whose replies are expected if isProbed. The caller must Close the result.
func (scheduler *Scheduler) AddPath(isProbed bool) *Path {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	path := &Path{scheduler: scheduler}
	for priority := range path.turns {
		path.turns[priority] = make(chan struct{}, 1)
	}
	if isProbed {
		scheduler.paths[path] = struct{}{}
	}
	return path
}

// IsMeasuring reports whether any peer gets probes. Otherwise the rate says nothing about the link.
func (scheduler *Scheduler) IsMeasuring() bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return len(scheduler.paths) > 0
}

// Close stops the scheduler from expecting the peer's replies.
func (path *Path) Close() {
	path.scheduler.mutex.Lock()
	defer path.scheduler.mutex.Unlock()
	delete(path.scheduler.paths, path)
}

// RecordDelay takes the peer's reply to the probe with sequence. It ignores a repeated reply.
func (path *Path) RecordDelay(sequence uint64, delay time.Duration) {
	scheduler := path.scheduler
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if sequence <= path.sequence {
		return
	}
	path.sequence = sequence
	path.addDownlinkDelay(min(max(delay-scheduler.probes.uplinkDelay-maxDelay, 0), maxDownlinkDelay))
	sample, isComplete := scheduler.probes.addReply(sequence, delay, len(scheduler.paths))
	if isComplete {
		scheduler.controller.addSample(sample)
	}
}

func (path *Path) addDownlinkDelay(delay time.Duration) {
	path.downlinkDelays.addSample(delay)
	decay := 63.0 / 64
	if delay == 0 {
		// The decay follows the time and not the probes, so that one transfer's congestion does not slow the next.
		decay = math.Exp2(-time.Since(path.repliedAt).Seconds() / downlinkHalfLife.Seconds())
	}
	maxPeak := time.Duration(peakGrowth*float64(path.downlinkPeak)) + peakStep
	raisedPeak := min(path.downlinkDelays.getStandingDelay(), maxPeak)
	path.downlinkPeak = max(raisedPeak, time.Duration(decay*float64(path.downlinkPeak)))
	path.repliedAt = time.Now()
}

// limitChunk returns how many of maxBytes suit the peer's downlink, and the pause before them. By Little's law, the
// pauses leave this sender its share of downlinkQueueBytes in that queue.
func (path *Path) limitChunk(maxBytes int) (sizeBytes int, pause time.Duration) {
	scheduler := path.scheduler
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	delay := max(path.downlinkDelays[0], path.downlinkPeak)
	// A long queue also holds back the replies that would report it, so their absence counts as congestion.
	if _, isProbed := scheduler.paths[path]; isProbed && path.sequence+maxReplyLag < scheduler.probes.completeSequence {
		delay = maxDownlinkDelay
	}
	sizeBytes = maxBytes
	pause = delay * time.Duration(sizeBytes*len(scheduler.paths)) / downlinkQueueBytes
	for pause > probeInterval/2 && sizeBytes >= 2*minChunkBytes {
		sizeBytes /= 2
		pause /= 2
	}
	return sizeBytes, pause
}

func (path *Path) addWrites(count int) {
	path.scheduler.mutex.Lock()
	defer path.scheduler.mutex.Unlock()
	path.writeCount += count
}

// Writer paces the writes to one connection of a Path. It is for one goroutine.
type Writer struct {
	Path *Path
	// Context ends a wait for the scheduler.
	Context context.Context
	// WriteChunk writes to the connection.
	WriteChunk func(chunk []byte) (int, error)
	// SetWaiting is called at the start and the end of each wait for the scheduler.
	SetWaiting func(isWaiting bool)
	// Priority applies to the next writes.
	Priority wire.Priority
	// requestedAt is when the previous chunk began to wait for its grant. That wait counts toward the next pause.
	requestedAt time.Time
}

// Write returns once all of data was granted and written.
func (writer *Writer) Write(data []byte) (totalCount int, err error) {
	for totalCount < len(data) && err == nil {
		var count int
		count, err = writer.reserveChunk(len(data) - totalCount)
		if err != nil {
			break
		}
		writer.Path.addWrites(1)
		count, err = writer.WriteChunk(data[totalCount : totalCount+count])
		writer.Path.addWrites(-1)
		totalCount += count
	}
	return totalCount, err
}

// reserveChunk waits until some of remainingBytes may be written, and returns how many.
func (writer *Writer) reserveChunk(remainingBytes int) (int, error) {
	writer.SetWaiting(true)
	defer writer.SetWaiting(false)
	scheduler := writer.Path.scheduler
	sizeBytes := min(remainingBytes, scheduler.getChunkSize())
	limitedBytes, pause := writer.Path.limitChunk(sizeBytes)
	if pause >= time.Millisecond && writer.Priority != wire.PriorityPayload {
		sizeBytes = limitedBytes
		select {
		case <-time.After(pause - time.Since(writer.requestedAt)):
		case <-writer.Context.Done():
		}
	}
	writer.requestedAt = time.Now()
	turn := writer.Path.turns[writer.Priority]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-writer.Context.Done():
		return 0, writer.Context.Err()
	}
	waiting := &request{priority: writer.Priority, sizeBytes: sizeBytes, granted: make(chan struct{})}
	return sizeBytes, scheduler.waitForGrant(writer.Context, waiting)
}
