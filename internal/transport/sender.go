package transport

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// maxHeartbeatRate bounds the CPU that a peer can consume with heartbeats that no message calls for.
const maxHeartbeatRate = 100

// sender writes a queue to one outgoing connection and reads the peer's heartbeats.
type sender struct {
	link           *link
	startedAt      time.Time
	silenceTimeout time.Duration
	// changed is notified when the connection ends or falls silent.
	changed    signal
	ctx        context.Context
	cancel     context.CancelCauseFunc
	connection io.Closer
	goroutines sync.WaitGroup
	// outflow is nil on the consensus lane. It admits each write through chunks.
	outflow *pacing.Outflow
	chunks  chan pacing.Chunk
	// expectedGrantCount is how many more heartbeats the grants of the offered messages may take.
	expectedGrantCount atomic.Int64
	// isSuspended is set from suspend until the next heartbeat.
	isSuspended atomic.Bool

	mutex                    sync.Mutex
	sentCount, receivedCount uint64
	// lastProgressAt is the last heartbeat, or the first write after all earlier ones were acknowledged.
	lastProgressAt time.Time
	// messageStartedAt is since when the oldest unacknowledged message has been in transit.
	messageStartedAt time.Time
	silenceTimer     *time.Timer
}

func startSender(connection io.ReadWriteCloser, link *link, silenceTimeout time.Duration) *sender {
	started := &sender{
		link: link, startedAt: time.Now(), silenceTimeout: silenceTimeout, changed: newSignal(), connection: connection,
	}
	started.ctx, started.cancel = context.WithCancelCause(context.Background())
	started.silenceTimer = time.AfterFunc(silenceTimeout, started.changed.notify)
	if link.lane != wire.LaneConsensus {
		started.chunks = make(chan pacing.Chunk, 1)
		started.outflow = link.peer.pacer.NewOutflow(func(chunk pacing.Chunk) { started.chunks <- chunk })
	}
	started.goroutines.Go(func() { started.end(started.writeMessages(connection)) })
	started.goroutines.Go(func() { started.end(started.readHeartbeats(NewFrameReader(connection))) })
	return started
}

func (sender *sender) end(cause error) {
	sender.cancel(cause)
	_ = sender.connection.Close()
	sender.changed.notify()
}

// stop closes the connection, waits until the queue is no longer used, and returns why the connection ended.
func (sender *sender) stop() error {
	sender.end(context.Canceled)
	sender.goroutines.Wait()
	sender.silenceTimer.Stop()
	return context.Cause(sender.ctx)
}

func (sender *sender) hasEnded() bool { return sender.ctx.Err() != nil }

func (sender *sender) isHealthy() bool {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	isHeartbeatOwed := sender.receivedCount < sender.sentCount
	return !sender.hasEnded() && (!isHeartbeatOwed || time.Since(sender.lastProgressAt) < sender.getSilenceTimeout())
}

// suspend keeps further messages in the queue, where they expire, while the peer owes a heartbeat. The kernel would
// keep those of a whole partition, and deliver them at its end, when every peer must handle the others' too.
func (sender *sender) suspend() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.isSuspended.Store(sender.receivedCount < sender.sentCount)
}

// getSilenceTimeout includes the time that a new connection would take to repeat the progress of the current message.
// Otherwise, retransmission timeouts on a congested link would keep restarting its longest transfers.
func (sender *sender) getSilenceTimeout() time.Duration {
	return sender.silenceTimeout + min(sender.lastProgressAt.Sub(sender.messageStartedAt), maxUnreachableAge)
}

func (sender *sender) writeMessages(connection io.Writer) (err error) {
	queue := sender.link.queue
	writer := NewFrameWriter(connection)
	for sequence := uint64(1); err == nil; {
		var message wire.Message
		var isFound bool
		if !sender.isSuspended.Load() {
			message, isFound = queue.take(sequence)
		}
		isBegun := isFound
		switch {
		case !isFound:
			err = writer.Flush()
			if err == nil {
				err = queue.nonEmpty.wait(sender.ctx)
			}
		case sender.outflow != nil:
			isBegun, err = sender.writePacedMessage(writer, message)
		default:
			// A leader's proposals take up to a third of a slow link, and would overflow its queue.
			sender.link.peer.pacer.ChargeSent(message.GetSize())
			sender.recordSend()
			err = writer.WriteMessage(message)
		}
		if isBegun {
			sequence++
		} else if isFound && err == nil {
			queue.dropTaken()
		}
	}
	return err
}

func (sender *sender) recordSend() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.receivedCount >= sender.sentCount {
		sender.lastProgressAt = time.Now()
		sender.messageStartedAt = sender.lastProgressAt
		sender.silenceTimer.Reset(sender.silenceTimeout)
	}
	sender.sentCount++
}

func (sender *sender) readHeartbeats(reader *FrameReader) error {
	limiter := rate.NewLimiter(maxHeartbeatRate, maxHeartbeatRate)
	for {
		frame, err := reader.ReadFrame(FrameLimits{})
		if err == nil {
			err = sender.handleReply(frame)
		}
		if err == nil && sender.expectedGrantCount.Add(-1) < 0 {
			sender.expectedGrantCount.Add(1)
			err = limiter.Wait(sender.ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (sender *sender) handleReply(frame Frame) error {
	heartbeat, err := wire.Decode[Heartbeat](frame.Header)
	if err != nil {
		return err
	}
	if heartbeat.IsStarved {
		sender.link.peer.starvedAt.Store(new(time.Now()))
	}
	sender.link.queue.acknowledge(heartbeat.ReceivedCount)
	sender.recordHeartbeat(heartbeat.ReceivedCount)
	if heartbeat.Grant != nil && sender.outflow != nil {
		sender.outflow.HandleGrant(*heartbeat.Grant)
	}
	return nil
}

func (sender *sender) recordHeartbeat(receivedCount uint64) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.isSuspended.Load() {
		sender.isSuspended.Store(false)
		sender.link.queue.nonEmpty.notify()
	}
	sender.lastProgressAt = time.Now()
	if receivedCount > sender.receivedCount {
		sender.messageStartedAt = sender.lastProgressAt
	}
	sender.receivedCount = receivedCount
	if receivedCount >= sender.sentCount {
		sender.silenceTimer.Stop()
	} else {
		sender.silenceTimer.Reset(sender.getSilenceTimeout())
	}
}
