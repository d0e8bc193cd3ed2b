package transport

import (
	"io"
	"sync/atomic"
	"time"
)

const (
	// rateWatchInterval is the time over which a rateWatch measures.
	rateWatchInterval = 2 * time.Second
	// A message is slow if an interval brings less than 1/maxWatchedIntervalCount of it, and less than
	// sufficientIntervalBytes (1 Mbit/s). Without the latter, two large honest messages would abort each other.
	maxWatchedIntervalCount = 15
	sufficientIntervalBytes = 250_000
)

// rateWatch reads a message that holds memory of a receivePool, and aborts it if it is slow while others wait.
type rateWatch struct {
	source    io.Reader
	readBytes atomic.Int64
	isStopped atomic.Bool
}

func startRateWatch(message arrival, source io.Reader, waitingCount *atomic.Int64) *rateWatch {
	watch := &rateWatch{source: source}
	var scheduleCheck func(startBytes int)
	scheduleCheck = func(startBytes int) {
		time.AfterFunc(rateWatchInterval, func() {
			readBytes := int(watch.readBytes.Load())
			isSlow := readBytes-startBytes <= min(message.sizeBytes/maxWatchedIntervalCount, sufficientIntervalBytes)
			switch {
			case watch.isStopped.Load() || readBytes == message.sizeBytes:
			case isSlow && waitingCount.Load() > 0 && !message.isHeldBack():
				message.abort()
			default:
				scheduleCheck(readBytes)
			}
		})
	}
	scheduleCheck(0)
	return watch
}

// Read implements io.Reader.
func (watch *rateWatch) Read(buffer []byte) (int, error) {
	byteCount, err := watch.source.Read(buffer)
	watch.readBytes.Add(int64(byteCount))
	return byteCount, err
}
