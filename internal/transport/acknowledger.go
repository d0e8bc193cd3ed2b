package transport

import (
	"context"
	"sync"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
)

const (
	// acknowledgementInterval separates the heartbeats to a peer during a large frame. Otherwise twice that does.
	acknowledgementInterval = 250 * time.Millisecond
	// minProgressBytes is the size from which a read is acknowledged before its message is complete.
	minProgressBytes = 1024
	// minLargeFrameBytes is the size from which a frame is costly to send again on a new connection.
	minLargeFrameBytes = 128 << 10
)

// acknowledger answers progress on an incoming connection with a heartbeat. A heartbeat costs both sides as much as a
// small message. Unless it has a new grant, it therefore waits for the next multiple of twice interval on the clock,
// when those of all connections share one wake-up of the process. An idle connection has no timer.
type acknowledger struct {
	interval time.Duration
	due      signal
	// isStarved, if not nil, gives Heartbeat.IsStarved.
	isStarved func() bool
	// isFrameLarge describes the latest frame. It belongs to the connection's reader.
	isFrameLarge bool

	mutex         sync.Mutex
	receivedCount uint64
	// grant is nil once it is sent.
	grant                    *pacing.Grant
	lastSentAt               time.Time
	isScheduled, isKeptAlive bool
}

// writeHeartbeats returns when ctx ends or a write fails.
func (acknowledger *acknowledger) writeHeartbeats(ctx context.Context, writer *FrameWriter) {
	for acknowledger.due.wait(ctx) == nil {
		acknowledger.mutex.Lock()
		heartbeat := Heartbeat{ReceivedCount: acknowledger.receivedCount, Grant: acknowledger.grant}
		acknowledger.grant = nil
		acknowledger.lastSentAt = time.Now()
		if acknowledger.isKeptAlive {
			acknowledger.scheduleHeartbeat()
		}
		acknowledger.mutex.Unlock()
		heartbeat.IsStarved = acknowledger.isStarved != nil && acknowledger.isStarved()
		err := writer.SendHeartbeat(heartbeat)
		if err != nil {
			return
		}
	}
}

func (acknowledger *acknowledger) sendGrant(grant pacing.Grant) {
	acknowledger.mutex.Lock()
	defer acknowledger.mutex.Unlock()
	acknowledger.grant = &grant
	acknowledger.due.notify()
}

// setKeepAlive starts or ends the heartbeats that need no progress.
func (acknowledger *acknowledger) setKeepAlive(isKeptAlive bool) {
	acknowledger.mutex.Lock()
	defer acknowledger.mutex.Unlock()
	acknowledger.isKeptAlive = isKeptAlive
	acknowledger.scheduleHeartbeat()
}

func (acknowledger *acknowledger) recordRead(length int) {
	if length >= minProgressBytes {
		acknowledger.recordProgress(0)
	}
}

func (acknowledger *acknowledger) recordProgress(messageCount uint64) {
	acknowledger.mutex.Lock()
	defer acknowledger.mutex.Unlock()
	acknowledger.receivedCount += messageCount
	// After a stall the peer is already dialing a replacement, which would restart the frame unless this heartbeat
	// arrives before the handshake ends.
	if acknowledger.isFrameLarge && time.Since(acknowledger.lastSentAt) >= acknowledger.interval {
		acknowledger.due.notify()
	} else {
		acknowledger.scheduleHeartbeat()
	}
}

func (acknowledger *acknowledger) scheduleHeartbeat() {
	if acknowledger.isScheduled {
		return
	}
	acknowledger.isScheduled = true
	period := 2 * acknowledger.interval
	time.AfterFunc(period-time.Duration(time.Now().UnixNano())%period, func() {
		acknowledger.mutex.Lock()
		defer acknowledger.mutex.Unlock()
		acknowledger.isScheduled = false
		acknowledger.due.notify()
	})
}
