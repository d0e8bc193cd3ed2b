package pacing

import (
	"testing"
	"testing/synctest"
	"time"
)

const checkInBytes, certificateBytes, quorumBytes, surplusBytes, sumBytes = 7e6, 3.3e6, 41e6, 18e6, 19e6

// sendRound sends the transfers of a full-size round, each on an idle link. It returns the time in which the shards of
// a quorum have left, and the longest queue of the round.
func (network *network) sendRound(t *testing.T, path *Path) (quorumTime, maxQueue time.Duration) {
	writer := &Writer{Path: path, Context: t.Context(), SetWaiting: func(bool) {}}
	var drainedAt time.Time
	writer.WriteChunk = func(chunk []byte) (int, error) {
		network.mutex.Lock()
		defer network.mutex.Unlock()
		network.uplink.enqueueBytes(len(chunk))
		drainedAt = network.uplink.drainedAt
		maxQueue = max(maxQueue, network.uplink.getDelay())
		return len(chunk), nil
	}
	data := make([]byte, quorumBytes)
	for _, sizeBytes := range []int{checkInBytes, certificateBytes, quorumBytes, sumBytes, sumBytes} {
		startedAt := time.Now()
		_, _ = writer.Write(data[:sizeBytes])
		if sizeBytes == quorumBytes {
			quorumTime = drainedAt.Sub(startedAt)
			_, _ = writer.Write(data[:surplusBytes])
		}
		time.Sleep(time.Second)
	}
	return quorumTime, maxQueue
}

func TestShortTransfersFindAFastLinkWithoutOverflowingItsQueue(t *testing.T) {
	for _, rate := range []float64{50e6, 80e6, 100e6, 108e6, 115e6, 124e6} {
		synctest.Test(t, func(t *testing.T) {
			sender := &network{uplink: fifoLink{rate: rate}}
			var path *Path
			scheduler := NewScheduler(func(sequence uint64) { sender.answerProbes([]*Path{path}, sequence) })
			path = scheduler.AddPath(true)
			go scheduler.Run(t.Context())
			for round := 1; round <= 4; round++ {
				quorumTime, maxQueue := sender.sendRound(t, path)
				utilization := quorumBytes / rate / quorumTime.Seconds()
				if maxQueue > 65*time.Millisecond || round > 1 && utilization < 0.85 {
					t.Errorf("round %d at %.0f bytes per second has a queue of %v and a utilization of %.2f, "+
						"expected at most 65ms and at least 0.85", round, rate, maxQueue, utilization)
				}
			}
		})
	}
}
