package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// longWaitOperations may wait for most of a round. Every workstation has one pending, so they set the idle cost.
var longWaitOperations = []protocol.Operation{
	protocol.GetOpening, protocol.GetRoster, protocol.GetResult, protocol.GetStatus, protocol.GetTask,
}

// exchange is one request. Its goroutine is the connection's only writer until done is closed.
type exchange struct {
	operation protocol.Operation
	replies   chan reply
	done      chan struct{}
	// ctx ends with the exchange, which frees the memory of its response.
	ctx context.Context
	// hasMemory, isBulk and reservation, which is nil until the memory is granted, belong to the event loop.
	hasMemory, isBulk bool
	reservation       *ratelimit.Reservation
	// charge takes the price of the response from the client's limit.
	charge func(time.Duration)
	// body receives the body of this request, and upload that of the next one. Each may be nil.
	body, upload Upload
}

type reply struct {
	response *protocol.Response
	// header is set if response was already encoded.
	header []byte
	upload Upload
	isBulk bool
}

func (client *client) startExchange(ctx context.Context, operation protocol.Operation, body Upload) *exchange {
	ctx, end := context.WithCancel(ctx)
	started := &exchange{
		ctx: ctx, operation: operation, body: body, replies: make(chan reply, 1), done: make(chan struct{}),
	}
	go func() {
		defer close(started.done)
		defer end()
		if client.respond(ctx, started) != nil {
			client.connection.Close()
		}
	}()
	return started
}

// waitForResponse returns once the response was written or the connection has failed, with the accepted upload.
func (exchange *exchange) waitForResponse() Upload {
	if exchange == nil {
		return nil
	}
	<-exchange.done
	return exchange.upload
}

// reserveMemory implements protocol.MemoryReserver. The memory stays reserved until the response is written.
func (client *client) reserveMemory(size protocol.ResponseSize, build func()) {
	exchange := client.handled
	if exchange.hasMemory {
		build()
		return
	}
	exchange.hasMemory = true
	exchange.isBulk = size.IsBulk
	go func() {
		reservation, err := client.connection.Limiter.ReserveMemory(exchange.ctx, size)
		if err == nil {
			context.AfterFunc(exchange.ctx, reservation.Release)
			client.post(func() {
				exchange.reservation = reservation
				build()
			})
		}
	}()
}

// handleReply runs on the event loop.
func (client *client) handleReply(exchange *exchange, response *protocol.Response) {
	result := reply{response: response, isBulk: exchange.isBulk}
	if (exchange.operation == protocol.BeginUpload || exchange.operation == protocol.BeginModelUpload) &&
		response.Refusal == nil && response.Proof == nil {
		result.upload = client.session.GetUpload()
	}
	if response.Status != nil {
		// A status may share slices with live state, so it is encoded here.
		completed, status := *response, *response.Status
		completed.Status, status.EgressBytes = &status, client.server.GetEgressBytes()
		if client.connection.IsOperator {
			status.FailingTasks = client.server.Tasks.ListFailures()
		}
		result.header = wire.Encode(&completed)
	}
	reservation := exchange.reservation
	if reservation == nil {
		exchange.sendReply(result)
		return
	}
	// The reservation was for the largest response. The goroutine of exchange cannot shrink it, because it may be
	// writing a heartbeat that the client does not read.
	go func() {
		result.encodeHeader()
		reservation.Shrink(2*len(result.header) + len(response.Body)) // The header's fields and their encoding.
		exchange.sendReply(result)
	}()
}

func (result *reply) encodeHeader() {
	if result.header == nil {
		result.header = wire.Encode(result.response)
	}
}

func (exchange *exchange) sendReply(result reply) {
	select {
	case exchange.replies <- result:
	default:
		panic("server: a session replied twice to one request")
	}
}

// respond writes heartbeats until the reply comes, and then the reply.
func (client *client) respond(ctx context.Context, exchange *exchange) error {
	timeouts, startedAt := client.server.Timeouts, time.Now()
	timer := time.NewTimer(protocol.HeartbeatInterval)
	defer timer.Stop()
	if client.server.isStarved() {
		timer.Reset(0) // A sleeping goroutine would wait for the run queue again.
	}
	chunkCount := client.countChunks(exchange)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-exchange.replies:
			response := result.response
			result.encodeHeader()
			headerBytes := len(result.header) + response.ScannedBytes
			exchange.charge(client.connection.Limiter.PriceFrame(exchange.operation, headerBytes, len(response.Body)))
			// A client that reads a byte now and then could otherwise keep the model of each round in memory.
			client.closeTimer.Reset(timeouts.computeTransferTimeout(len(result.header) + len(response.Body)))
			writer := client.connection.Writer
			if result.isBulk {
				writer = client.connection.GetBulkWriter(ctx)
			}
			if result.upload != nil {
				client.connection.LimitReceiveWindow(result.upload.NeedsSmallWindow())
				client.connection.ShareReceiveWindow(result.upload.GetWindowShareBytes())
			}
			err := writeResponse(writer, result.header, response.Body)
			if exchange.upload = result.upload; result.upload != nil {
				client.closeTimer.Reset(timeouts.UploadStall)
			} else {
				client.closeTimer.Reset(timeouts.Idle)
			}
			return err
		case now := <-timer.C:
			if exchange.body != nil && exchange.body.NeedsNewConnection() {
				return errors.New("the upload has stalled while others advance")
			}
			if exchange.body != nil {
				client.connection.ShareReceiveWindow(exchange.body.GetWindowShareBytes())
			}
			delay := min(client.server.TimeoutFactor.Scale(protocol.HeartbeatInterval), transport.MaxHeartbeatDelay)
			isStarved := client.server.isStarved()
			if isStarved || now.Sub(startedAt) >= timeouts.SlowHeartbeatAfter &&
				slices.Contains(longWaitOperations, exchange.operation) {
				delay = transport.MaxHeartbeatDelay
			}
			heartbeat := transport.Heartbeat{NextDelay: delay, IsStarved: isStarved}
			heartbeat.IsUnready = client.server.isUnready()
			previousCount := chunkCount
			chunkCount = client.countChunks(exchange)
			heartbeat.ReceivedCount = min(1, chunkCount-previousCount)
			err := client.connection.Writer.SendHeartbeat(heartbeat)
			if err != nil {
				return err
			}
			// With a common phase, the heartbeats of all connections cost one wake-up of the process.
			timer.Reset(delay - time.Duration(time.Now().UnixNano())%delay)
		}
	}
}

// countChunks returns a count that grows with the transfers for which exchange may wait: the gateway's fetch of a
// model, or the uploads that share its local network.
func (client *client) countChunks(exchange *exchange) uint64 {
	switch {
	case exchange.operation == protocol.BeginUpload, exchange.operation == protocol.FinishUpload:
		return client.server.uploadReadCount.Load()
	case exchange.operation == protocol.GetArtifact && client.server.GetChunkCount != nil:
		return client.server.GetChunkCount()
	}
	return 0
}

func writeResponse(writer *transport.FrameWriter, header, body []byte) error {
	return errors.Join(writer.WriteMessage(wire.Message{Header: header, Body: body}), writer.Flush())
}
