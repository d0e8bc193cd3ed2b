package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Limits of the client protocol.
const (
	DefaultSilenceTimeout = 3 * time.Second
	// MaxHeartbeatDelay is the longest delay that a heartbeat may announce.
	MaxHeartbeatDelay = 2 * time.Second
	// StarvationAllowance extends the timeouts for a process that is starved of CPU. A client then notices its failure
	// within 7.5 s, for which the validators still wait.
	StarvationAllowance = 3 * time.Second
	// MaxRequestHeaderBytes holds a check-in with ciphertexts for membership.MaxValidators validators.
	MaxRequestHeaderBytes = 256 << 10
	// DefaultMaxResponseBodyBytes holds the largest model, with F64 parameters.
	DefaultMaxResponseBodyBytes = maxFramePartLength
)

// After maxUploadTimeoutCount timeouts in a row, TCP waits over 3 s for its next attempt, and then twice as long. A
// heartbeat shows that the path works again, so a new connection continues the upload sooner.
const maxUploadTimeoutCount = 4

var errBackingOff = errors.New("TCP has lost a packet of the upload repeatedly, although heartbeats arrive")

// Dialer connects clients to validators. It honors HTTPS_PROXY and NO_PROXY.
type Dialer struct {
	Key *identity.PrivateKey
	// WrapRoundTripper is optional. It may replace the body of the 101 response with another io.ReadWriteCloser.
	WrapRoundTripper func(http.RoundTripper) http.RoundTripper
	// SilenceTimeout bounds the time without a byte from the server. With 0 it is DefaultSilenceTimeout.
	SilenceTimeout time.Duration
	// MaxResponseItemCount, if not 0, lowers the item limit of each response.
	MaxResponseItemCount int
}

// Client is a connection to a validator. It makes one call at a time, and is closed by the first call that fails.
type Client struct {
	address        string
	body           io.ReadWriteCloser
	socket         *bufferedSocket
	reader         *FrameReader
	writer         *FrameWriter
	silenceTimeout time.Duration
	maxItemCount   int
	maxBodyBytes   atomic.Int64
	callMutex      sync.Mutex
	closeOnce      sync.Once
	// countTimeouts is countRetransmissionTimeouts, except in tests.
	countTimeouts func(net.Conn) int
}

// Dial connects to the validator at address (host:port), which must prove serverKey. The Client outlives ctx.
func (dialer Dialer) Dial(ctx context.Context, address string, serverKey identity.PublicKey) (*Client, error) {
	certificate, err := getCertificate(dialer.Key)
	if err != nil {
		return nil, err
	}
	silenceTimeout := cmp.Or(dialer.SilenceTimeout, DefaultSilenceTimeout)
	upgrader := &upgrader{
		certificate: certificate, serverKey: serverKey, wrapRoundTripper: dialer.WrapRoundTripper,
		silenceTimeout: silenceTimeout,
	}
	stopLateTimer := startLateTimer(ctx, silenceTimeout/LateHeartbeatDivisor)
	body, err := upgrader.upgrade(ctx, address, ClientPath)
	stopLateTimer(err == nil)
	if err != nil {
		return nil, fmt.Errorf("connect to validator %s: %w", address, err)
	}
	client := &Client{
		address: address, body: body, socket: upgrader.socket.Load(),
		reader: NewFrameReader(body), writer: NewFrameWriter(body), silenceTimeout: silenceTimeout,
		maxItemCount: cmp.Or(dialer.MaxResponseItemCount, math.MaxInt), countTimeouts: countRetransmissionTimeouts,
	}
	// Bytes that wait in a full send buffer leave the cache before they are sent (journal/update-cpu.md).
	limitUnsentBytes(client.socket.Conn)
	client.SetMaxResponseBodyBytes(DefaultMaxResponseBodyBytes)
	return client, nil
}

// SetMaxResponseBodyBytes makes later calls fail if the response has a body of more than maxBodyBytes.
func (client *Client) SetMaxResponseBodyBytes(maxBodyBytes int) {
	client.maxBodyBytes.Store(int64(maxBodyBytes))
}

// Close ends the connection and any call in progress. It may be called repeatedly, from any goroutine.
func (client *Client) Close() {
	client.closeOnce.Do(func() {
		_ = client.socket.Close()
		_ = client.body.Close()
	})
}

// Call sends request and waits for its response. A refusal is a response, not an error.
func (client *Client) Call(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	return client.CallWithBody(ctx, request, 0, nil)
}

// CallWithBody is Call with a body, which must write exactly bodyLength bytes. body runs on the caller's goroutine.
// Its writes are not copied if each has at least 64 KiB.
func (client *Client) CallWithBody(
	ctx context.Context, request *protocol.Request, bodyLength int, body io.WriterTo,
) (*protocol.Response, error) {
	client.callMutex.Lock()
	defer client.callMutex.Unlock()
	// The first failure on either side closes the connection, which ends the other side.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(ctx, client.Close)()

	var response *protocol.Response
	if ctx.Err() == nil {
		client.socket.setTimeouts(GetSilenceTimeout(ctx, client.silenceTimeout), 0)
		client.socket.suspendReadTimeout()
		var reading sync.WaitGroup
		reading.Go(func() {
			var err error
			response, err = client.readResponse(ctx, request.Operation)
			if errors.Is(err, ErrSilent) || errors.Is(err, errBackingOff) {
				client.discardUnsentUpload(request.Operation)
			}
			if err != nil {
				fail(err)
			}
			// No heartbeat follows a response, so a server that answers early must not block the writer forever.
			client.socket.limitPendingWrite(client.silenceTimeout)
		})
		if err := client.writeRequest(request, bodyLength, body); err != nil {
			fail(err)
		}
		reading.Wait()
	}
	if ctx.Err() != nil {
		client.Close()
		return nil, fmt.Errorf("call validator %s: %w", client.address, context.Cause(ctx))
	}
	return response, nil
}

// discardUnsentUpload makes Close reset the connection. The kernel would otherwise go on sending the request, which
// could then arrive after its repetition and replace that.
func (client *Client) discardUnsentUpload(operation protocol.Operation) {
	tcpConnection, isTCP := client.socket.Conn.(*net.TCPConn)
	if isTCP && (operation == protocol.BeginUpload || operation == protocol.FinishUpload) {
		_ = tcpConnection.SetLinger(0) // It fails only on a closed connection.
	}
}

func (client *Client) writeRequest(request *protocol.Request, bodyLength int, body io.WriterTo) error {
	frame := Frame{Type: FrameContent, Header: wire.Encode(request), BodyLength: bodyLength}
	if err := (FrameLimits{MaxRequestHeaderBytes, maxFramePartLength}).check(len(frame.Header),
		bodyLength); err != nil {
		return err
	}
	// The header leaves first, so that the server sends heartbeats however slowly the body is produced.
	if err := errors.Join(client.writer.WriteFrame(frame), client.writer.Flush()); err != nil {
		return err
	}
	destination := &boundedWriter{client.writer, bodyLength}
	if body != nil {
		if _, err := body.WriteTo(destination); err != nil {
			return err
		}
	}
	if destination.remainingBytes != 0 {
		return fmt.Errorf("body wrote %d bytes, expected bodyLength=%d",
			bodyLength-destination.remainingBytes, bodyLength)
	}
	return client.writer.Flush()
}

func (client *Client) readResponse(ctx context.Context, operation protocol.Operation) (*protocol.Response, error) {
	limits := operation.GetResponseLimits()
	limits.MaxItemCount = min(limits.MaxItemCount, client.maxItemCount)
	var extraDelay time.Duration
	for {
		stopLateTimer := startLateTimer(ctx, client.silenceTimeout/LateHeartbeatDivisor+extraDelay)
		frame, err := client.reader.ReadFrame(FrameLimits{limits.MaxBytes, int(client.maxBodyBytes.Load())})
		stopLateTimer(err == nil && frame.Type == FrameContent)
		if err != nil {
			return nil, err
		}
		if frame.Type == FrameContent {
			response, err := wire.DecodeWithin[protocol.Response](frame.Header, limits)
			if err != nil {
				return nil, err
			}
			if frame.BodyLength > 0 {
				ReportProgress(ctx, ProgressBody)
			}
			response.Body, err = client.reader.ReadBody()
			return response, err
		}
		heartbeat, err := wire.Decode[Heartbeat](frame.Header)
		if err != nil {
			return nil, err
		}
		if operation == protocol.FinishUpload && client.countTimeouts(client.socket.Conn) >= maxUploadTimeoutCount {
			return nil, errBackingOff
		}
		ReportHeartbeat(ctx, heartbeat)
		if heartbeat.ReceivedCount > 0 {
			ReportProgress(ctx, ProgressFetching)
		}
		nextDelay := min(max(heartbeat.NextDelay, protocol.HeartbeatInterval), MaxHeartbeatDelay)
		extraDelay = nextDelay - protocol.HeartbeatInterval
		if heartbeat.IsStarved {
			extraDelay += StarvationAllowance
		}
		client.socket.setTimeouts(GetSilenceTimeout(ctx, client.silenceTimeout)+extraDelay, 0)
	}
}

// boundedWriter refuses bytes beyond the announced length, which the server would parse as the next frame.
type boundedWriter struct {
	destination    io.Writer
	remainingBytes int
}

func (writer *boundedWriter) Write(data []byte) (int, error) {
	if len(data) > writer.remainingBytes {
		return 0, fmt.Errorf("body exceeds bodyLength by %d bytes", len(data)-writer.remainingBytes)
	}
	writer.remainingBytes -= len(data)
	return writer.destination.Write(data)
}
