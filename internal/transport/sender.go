package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/transport/pacing"
	"tavora.example/fedledger/internal/wire"
)

// maxHeartbeatRate bounds the CPU that a peer can consume with heartbeats.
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
	// delays belongs to readHeartbeats.
	delays pacing.DelayEstimator

	mutex                    sync.Mutex
	sentCount, receivedCount uint64
	// lastProgressAt is the last heartbeat, or the first write after all earlier ones were acknowledged.
	lastProgressAt time.Time
	silenceTimer   *time.Timer
	// waitingSince is the start of the current wait for the scheduler, or zero.
	waitingSince time.Time
}

func startSender(connection io.ReadWriteCloser, link *link, silenceTimeout time.Duration) *sender {
	started := &sender{
		link: link, startedAt: time.Now(), silenceTimeout: silenceTimeout, changed: newSignal(), connection: connection,
	}
	started.ctx, started.cancel = context.WithCancelCause(context.Background())
	started.silenceTimer = time.AfterFunc(silenceTimeout, started.changed.notify)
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
	isHeartbeatOwed := sender.receivedCount < sender.sentCount && sender.waitingSince.IsZero()
	return !sender.hasEnded() && (!isHeartbeatOwed || time.Since(sender.lastProgressAt) < sender.silenceTimeout)
}

// setWaiting stops the silence timeout during a wait for the scheduler. The peer cannot acknowledge unwritten data.
func (sender *sender) setWaiting(isWaiting bool) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if isWaiting {
		sender.waitingSince = time.Now()
		return
	}
	silence := max(sender.waitingSince.Sub(sender.lastProgressAt), 0)
	sender.waitingSince = time.Time{}
	sender.lastProgressAt = time.Now().Add(-silence)
	sender.silenceTimer.Reset(sender.silenceTimeout - silence)
}

func (sender *sender) writeMessages(connection io.Writer) error {
	link := sender.link
	paced := &pacing.Writer{
		Path: link.peer.path, Context: sender.ctx, WriteChunk: connection.Write, SetWaiting: sender.setWaiting,
	}
	writer := NewFrameWriter(connection)
	if link.isPaced() {
		writer = NewFrameWriter(paced)
	}
	var err error
	for sequence := uint64(1); err == nil; {
		message, isFound := link.queue.take(sequence)
		if !isFound {
			err = sender.waitForMessage(writer)
			continue
		}
		sequence++
		if message.GetPriority() != paced.Priority {
			// The buffered end of the previous message keeps its own priority.
			err = writer.Flush()
			paced.Priority = message.GetPriority()
		}
		if link.peer.path != nil && !link.isPaced() {
			// A leader's proposals take up to a third of a slow link, and would overflow its queue.
			link.mesh.scheduler.ChargeUnpaced(getMessageSize(message))
		}
		if err == nil {
			sender.recordSend()
			err = writer.WriteMessage(message)
			message.RecordSent(message.GetSize())
		}
	}
	return err
}

// waitForMessage flushes writer. It returns when the queue may have a message, or after it has written a probe.
func (sender *sender) waitForMessage(writer *FrameWriter) error {
	err := writer.Flush()
	if err != nil {
		return err
	}
	select {
	case <-sender.link.queue.nonEmpty:
		return nil
	case sequence := <-sender.link.dueProbes:
		return writer.sendProbe(delayProbe{Sequence: sequence, SentAt: time.Since(sender.startedAt)})
	case <-sender.ctx.Done():
		return sender.ctx.Err()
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

func (sender *sender) readHeartbeats(reader *FrameReader) error {
	limiter := rate.NewLimiter(maxHeartbeatRate, maxHeartbeatRate)
	for {
		frame, err := reader.ReadFrame(FrameLimits{})
		if err == nil {
			err = sender.handleReply(frame)
		}
		if err == nil {
			err = limiter.Wait(sender.ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (sender *sender) handleReply(frame Frame) error {
	if frame.Type == FrameProbe {
		return sender.recordProbeReply(frame.Header)
	}
	heartbeat, err := wire.Decode[Heartbeat](frame.Header)
	if err == nil {
		sender.link.queue.acknowledge(heartbeat.ReceivedCount)
		sender.recordHeartbeat(heartbeat.ReceivedCount)
	}
	return err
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
