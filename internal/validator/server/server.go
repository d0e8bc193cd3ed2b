// Package server connects client connections to sessions on a validator's event loop.
//
// A connection has one request in progress at a time. Decoding, uploads, heartbeats and encoding stay off the loop.
package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// Session is the state of one connection. All its methods are called on the event loop.
type Session interface {
	// SetWorkCharger precedes the first request. charge takes the cost of work that the size of a request does not
	// show, and is safe for concurrent use.
	SetWorkCharger(charge func(cost time.Duration))
	// HandleRequest calls reply once on the loop, now or later, or never if the session is closed first.
	// The response must not be modified afterwards, except for its Status.
	HandleRequest(request *protocol.Request, reply func(*protocol.Response))
	// GetUpload is called inside the reply to BeginUpload or BeginModelUpload. It returns nil unless a body must
	// follow.
	GetUpload() Upload
	// Close is called when the connection has ended, and never during Upload.ReadFrom.
	Close()
}

// Upload receives the body of FinishUpload on the connection's goroutine.
type Upload = session.Upload

// Timeouts bounds how long a client may hold a connection or an upload's buffer without using it.
type Timeouts struct {
	// Idle runs from a response to the next request.
	Idle time.Duration
	// UploadStall runs from the acceptance of an upload to its first byte, and between its bytes.
	UploadStall time.Duration
	// MinUploadBytesPerSecond gives a whole upload or response its time, on top of UploadStall.
	MinUploadBytesPerSecond int
	// SlowHeartbeatAfter is the wait from which a request for a later phase gets fewer heartbeats.
	SlowHeartbeatAfter time.Duration
}

func (timeouts Timeouts) computeTransferTimeout(sizeBytes int) time.Duration {
	return timeouts.UploadStall + time.Duration(sizeBytes)*time.Second/time.Duration(timeouts.MinUploadBytesPerSecond)
}

// GetDefaultTimeouts returns the timeouts of a validator. Idle outlasts the training in a 10-minute round.
func GetDefaultTimeouts() Timeouts {
	return Timeouts{
		Idle:                    15 * time.Minute,
		UploadStall:             transport.StallTimeout,
		MinUploadBytesPerSecond: 32 << 10,
		SlowHeartbeatAfter:      10 * time.Second,
	}
}

// Server serves clients.
type Server struct {
	// Post runs event on the event loop, in order with the other events of account, and never blocks.
	Post func(account any, event func())
	// OpenSession is called on the loop.
	OpenSession    func(key identity.PublicKey, reserve protocol.MemoryReserver) Session
	GetEgressBytes func() uint64
	// Tasks completes each status for the operator.
	Tasks *host.TaskMonitor
	// GetChunkCount, if not nil, is that of transport.Mesh.
	GetChunkCount func() uint64
	// TimeoutFactor multiplies the interval between heartbeats, up to transport.MaxHeartbeatDelay.
	TimeoutFactor host.TimeoutFactor
	Timeouts      Timeouts
	// IsStarved, if not nil, reports that the process lacks CPU time. Heartbeats then come early, rarely, and say so.
	IsStarved func() bool

	// readyUntil is nil before the first ReportReadiness.
	readyUntil atomic.Pointer[time.Time]
	// uploadReadCount is the number of reads of all uploads.
	uploadReadCount atomic.Uint64
}

// ReportReadiness sets what the heartbeats state. A positive report expires, so that clients also leave a process whose
// event loop is blocked.
func (server *Server) ReportReadiness(isReady bool) {
	var until time.Time
	if isReady {
		until = time.Now().Add(server.TimeoutFactor.Scale(transport.DefaultSilenceTimeout))
	}
	server.readyUntil.Store(&until)
}

func (server *Server) isUnready() bool {
	until := server.readyUntil.Load()
	if until != nil && server.isStarved() {
		return time.Now().After(until.Add(transport.StarvationAllowance))
	}
	return until != nil && time.Now().After(*until)
}

func (server *Server) isStarved() bool { return server.IsStarved != nil && server.IsStarved() }

var errProtocol = errors.New("protocol error")

// client is the state of one connection.
type client struct {
	server     *Server
	connection *transport.Connection
	// session and handled, the latest exchange that the session was given, belong to the event loop.
	session Session
	handled *exchange
	// closeTimer closes the connection when the client is late.
	closeTimer *time.Timer
	// exchange is the latest request, or nil.
	exchange *exchange
}

// ServeClient serves connection until it fails or ctx ends. It implements transport.AcceptorConfig.ServeClient.
func (server *Server) ServeClient(ctx context.Context, connection *transport.Connection) error {
	client := &client{
		server: server, connection: connection, closeTimer: time.AfterFunc(server.Timeouts.Idle, connection.Close),
	}
	client.post(client.openSession)
	var err error
	for err == nil {
		err = client.serveRequest(ctx)
	}
	client.post(func() { client.session.Close() })
	if errors.Is(err, errProtocol) {
		// The refusal only explains the close.
		_ = writeResponse(connection.Writer, wire.Encode(protocol.Refuse(protocol.RefusalInvalid, "%v", err)), nil)
	}
	connection.Close()
	client.exchange.waitForResponse()
	client.closeTimer.Stop()
	return err
}

func (client *client) openSession() {
	client.session = client.server.OpenSession(client.connection.Key, client.reserveMemory)
	client.session.SetWorkCharger(client.connection.Limiter.Charge)
}

func (client *client) post(event func()) {
	client.server.Post(client.connection.Limiter.Account, event)
}

// serveRequest reads one request and hands it to the loop. It does not wait for the response, so that the next read
// notices at once if the connection drops.
func (client *client) serveRequest(ctx context.Context) error {
	limits := transport.FrameLimits{MaxHeaderBytes: client.getRequestLimits().MaxBytes, MaxBodyBytes: math.MaxInt32}
	frame, err := client.connection.Reader.ReadFrame(limits)
	if err != nil {
		return err
	}
	upload := client.exchange.waitForResponse()
	client.closeTimer.Stop()
	request, err := client.parseRequest(frame, upload)
	if err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	cost := ratelimit.RequestCost + ratelimit.ComputeFrameCost(len(frame.Header), 0)
	if upload != nil {
		cost += client.connection.Limiter.PriceFrame(request.Operation, 0, frame.BodyLength)
	}
	exchange := client.startExchange(ctx, request.Operation, upload)
	client.exchange = exchange
	exchange.charge, err = client.connection.Limiter.WaitAndChargeForRound(ctx, request.Round, cost)
	if err != nil {
		return err
	}
	if upload != nil {
		if err := client.readUpload(exchange.ctx, upload, frame.BodyLength); err != nil {
			return err
		}
	}
	client.post(func() {
		client.handled = exchange
		client.session.HandleRequest(request, func(response *protocol.Response) {
			client.handleReply(exchange, response)
		})
	})
	return nil
}

// getRequestLimits returns the limits of the largest request that the client's role may make.
func (client *client) getRequestLimits() wire.Limits {
	if client.connection.IsOperator {
		return protocol.OperatorRequestLimits
	}
	if client.connection.IsPeer {
		return protocol.PeerRequestLimits
	}
	return protocol.MemberRequestLimits
}

// parseRequest checks frame against upload, the one that the previous response accepted, if any.
func (client *client) parseRequest(frame transport.Frame, upload Upload) (*protocol.Request, error) {
	if frame.Type != transport.FrameContent {
		return nil, fmt.Errorf("frame type is %d, expected %d", frame.Type, transport.FrameContent)
	}
	request, err := wire.DecodeWithin[protocol.Request](frame.Header, client.getRequestLimits())
	if err != nil {
		return nil, err
	}
	expectedLength := 0
	if upload != nil {
		if request.Operation != protocol.FinishUpload {
			return nil, fmt.Errorf("operation %d follows an accepted upload, expected %d",
				request.Operation, protocol.FinishUpload)
		}
		expectedLength = upload.GetSizeBytes()
	}
	if frame.BodyLength != expectedLength {
		return nil, fmt.Errorf("operation %d has a body of %d bytes, expected %d",
			request.Operation, frame.BodyLength, expectedLength)
	}
	return request, nil
}

func (client *client) readUpload(ctx context.Context, upload Upload, sizeBytes int) error {
	timeouts := client.server.Timeouts
	client.closeTimer.Reset(timeouts.computeTransferTimeout(sizeBytes))
	defer client.closeTimer.Stop()
	client.connection.SetReadTimeout(timeouts.UploadStall)
	defer client.connection.SetReadTimeout(0)
	count, err := upload.ReadFrom(uploadReader{ctx, upload, client.connection.Reader, &client.server.uploadReadCount})
	if err == nil && count != int64(sizeBytes) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("read an upload of %d bytes: %w", sizeBytes, err)
	}
	return nil
}

// pausePollInterval is short beside the time of an upload that has to share its link.
const pausePollInterval = 50 * time.Millisecond

// uploadReader counts the reads of upload, and delays them while that is paused. TCP then stops the sender.
type uploadReader struct {
	ctx       context.Context
	upload    Upload
	source    io.Reader
	readCount *atomic.Uint64
}

func (reader uploadReader) Read(buffer []byte) (int, error) {
	for reader.upload.IsPaused() {
		if err := reader.ctx.Err(); err != nil {
			return 0, err
		}
		time.Sleep(pausePollInterval)
	}
	defer reader.readCount.Add(1)
	return reader.source.Read(buffer)
}
