package transport

import (
	"sync"
	"time"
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
// small message, so it waits for the next multiple of twice interval on the clock, when those of all connections share
// one wake-up of the process. An idle connection has no timer.
type acknowledger struct {
	connection *Connection
	interval   time.Duration
	// isFrameLarge describes the latest frame. It belongs to the connection's reader.
	isFrameLarge bool

	mutex         sync.Mutex
	receivedCount uint64
	lastSentAt    time.Time
	isScheduled   bool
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
		acknowledger.sendHeartbeat()
		return
	}
	if acknowledger.isScheduled {
		return
	}
	acknowledger.isScheduled = true
	period := 2 * acknowledger.interval
	time.AfterFunc(period-time.Duration(time.Now().UnixNano())%period, func() {
		acknowledger.mutex.Lock()
		defer acknowledger.mutex.Unlock()
		acknowledger.isScheduled = false
		acknowledger.sendHeartbeat()
	})
}

func (acknowledger *acknowledger) sendHeartbeat() {
	acknowledger.lastSentAt = time.Now()
	if acknowledger.connection.Writer.SendHeartbeat(Heartbeat{ReceivedCount: acknowledger.receivedCount}) != nil {
		acknowledger.connection.Close()
	}
}
