package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/wire"
)

// maxHeartbeatRate bounds the CPU that a peer can consume with heartbeats.
const maxHeartbeatRate = 100

// sender writes a queue to one outgoing connection and reads the peer's heartbeats.
type sender struct {
	startedAt      time.Time
	silenceTimeout time.Duration
	// changed is notified when the connection ends or falls silent.
	changed    signal
	ctx        context.Context
	cancel     context.CancelCauseFunc
	connection io.Closer
	goroutines sync.WaitGroup

	mutex                    sync.Mutex
	sentCount, receivedCount uint64
	// lastProgressAt is the last heartbeat, or the first write after all earlier ones were acknowledged.
	lastProgressAt time.Time
	silenceTimer   *time.Timer
}

func startSender(connection io.ReadWriteCloser, queue *sendQueue, silenceTimeout time.Duration) *sender {
	started := &sender{
		startedAt: time.Now(), silenceTimeout: silenceTimeout, changed: newSignal(), connection: connection,
	}
	started.ctx, started.cancel = context.WithCancelCause(context.Background())
	started.silenceTimer = time.AfterFunc(silenceTimeout, started.changed.notify)
	started.goroutines.Go(func() { started.end(started.writeMessages(NewFrameWriter(connection), queue)) })
	started.goroutines.Go(func() { started.end(started.readHeartbeats(NewFrameReader(connection), queue)) })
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
	return !sender.hasEnded() &&
		(sender.receivedCount >= sender.sentCount || time.Since(sender.lastProgressAt) < sender.silenceTimeout)
}

func (sender *sender) writeMessages(writer *FrameWriter, queue *sendQueue) error {
	for sequence := uint64(1); ; {
		if message, isFound := queue.take(sequence); isFound {
			sender.recordSend()
			sequence++
			if err := writer.WriteMessage(message); err != nil {
				return err
			}
			continue
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		select {
		case <-queue.nonEmpty:
		case <-sender.ctx.Done():
			return nil
		}
	}
}

func (sender *sender) recordSend() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.receivedCount >= sender.sentCount {
		sender.lastProgressAt = time.Now()
		sender.silenceTimer.Reset(sender.silenceTimeout)
	}
	sender.sentCount++
}

func (sender *sender) readHeartbeats(reader *FrameReader, queue *sendQueue) error {
	limiter := rate.NewLimiter(maxHeartbeatRate, maxHeartbeatRate)
	for {
		frame, err := reader.ReadFrame(FrameLimits{})
		if err != nil {
			return err
		}
		heartbeat, err := wire.Decode[Heartbeat](frame.Header)
		if err != nil {
			return err
		}
		queue.acknowledge(heartbeat.ReceivedCount)
		sender.recordHeartbeat(heartbeat.ReceivedCount)
		if err := limiter.Wait(sender.ctx); err != nil {
			return err
		}
	}
}

func (sender *sender) recordHeartbeat(receivedCount uint64) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.receivedCount, sender.lastProgressAt = receivedCount, time.Now()
	if receivedCount >= sender.sentCount {
		sender.silenceTimer.Stop()
	} else {
		sender.silenceTimer.Reset(sender.silenceTimeout)
	}
}
