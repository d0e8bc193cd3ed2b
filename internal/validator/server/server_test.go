package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

const (
	uploadSizeBytes = 300_000
	testEgressBytes = 42
)

// testSession accepts uploads and echoes them, answers GetStatus, and hands the reply of other requests to the test.
type testSession struct {
	upload  testUpload
	pending chan func(*protocol.Response)
	closed  chan struct{}
	reserve protocol.MemoryReserver
	// limiters gets the limiter of the connection.
	limiters chan *ratelimit.Client
	// chargeWork is the argument of SetWorkCharger.
	chargeWork func(time.Duration)
}

type testUpload struct {
	bytes.Buffer
	isBackingOff, isPaused atomic.Bool
	// The fixture has no TCP socket, so it counts the queries for the size of the window.
	windowLimitCount, windowShareCount atomic.Int32
}

func (upload *testUpload) IsPaused() bool { return upload.isPaused.Load() }

func (upload *testUpload) GetWindowShareBytes() int {
	upload.windowShareCount.Add(1)
	return 0
}

func (upload *testUpload) NeedsSmallWindow() bool {
	upload.windowLimitCount.Add(1)
	return false
}

func (upload *testUpload) NeedsNewConnection() bool { return upload.isBackingOff.Load() }

func (*testUpload) GetSizeBytes() int { return uploadSizeBytes }

func (session *testSession) GetUpload() Upload { return &session.upload }
func (session *testSession) Close()            { close(session.closed) }

func (session *testSession) HandleRequest(request *protocol.Request, reply func(*protocol.Response)) {
	switch request.Operation {
	case protocol.BeginUpload, protocol.FinishUpload:
		reply(&protocol.Response{Body: session.upload.Bytes()})
	case protocol.GetStatus:
		reply(&protocol.Response{Status: &protocol.Status{Round: request.Round}})
	case protocol.GetEntries:
		session.reserve(protocol.ResponseSize{Bytes: 1 << 30, IsBulk: true}, func() { session.pending <- reply })
	default:
		session.pending <- reply
	}
}

type fixture struct {
	*testSession
	server *Server
	client *transport.Client
	// stream is the client's upgraded connection.
	stream io.ReadWriter
	next   http.RoundTripper
}

func (fixture *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := fixture.next.RoundTrip(request)
	if err == nil {
		fixture.stream = response.Body.(io.ReadWriter)
	}
	return response, err
}

func TestMain(m *testing.M) {
	transport.DialContext = memorynet.DialContext
	transport.LookupHost = memorynet.LookupHost
	m.Run()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(20 * time.Second):
		t.Fatalf("timeout waiting for a %T", value)
	}
	return value
}

// startFixture connects one client to a new server, inside synctest.Test. adjust may change the default timeouts.
func startFixture(t *testing.T, adjust func(*Timeouts)) *fixture {
	return startConfiguredFixture(t, adjust, pacing.Limits{}, func(*transport.Acceptor) {})
}

// startConfiguredFixture is startFixture, and calls configure before the client connects.
func startConfiguredFixture(
	t *testing.T, adjust func(*Timeouts), limits pacing.Limits, configure func(*transport.Acceptor),
) *fixture {
	started := &fixture{
		testSession: &testSession{pending: make(chan func(*protocol.Response), 1), closed: make(chan struct{})},
	}
	started.limiters = make(chan *ratelimit.Client, 2)
	server := &Server{
		Post: func(_ any, event func()) { event() }, // One connection posts from one goroutine.
		OpenSession: func(_ identity.PublicKey, reserve protocol.MemoryReserver) Session {
			started.reserve = reserve
			return started.testSession
		},
		GetEgressBytes: func() uint64 { return testEgressBytes },
		Timeouts:       GetDefaultTimeouts(),
	}
	started.server = server
	if adjust != nil {
		adjust(&server.Timeouts)
	}
	key, logger := identity.NewKeyFromSeed([32]byte{1}), slog.New(slog.DiscardHandler)
	mesh, err := transport.NewMesh(transport.MeshConfig{Key: key, Logger: logger, Limits: limits})
	requireSuccess(t, err)
	t.Cleanup(mesh.Close)
	serveClient := func(ctx context.Context, connection *transport.Connection) error {
		connection.IsOperator = false
		started.limiters <- connection.Limiter
		return server.ServeClient(ctx, connection)
	}
	acceptor := transport.NewAcceptor(transport.AcceptorConfig{Mesh: mesh, ServeClient: serveClient, Logger: logger})
	acceptor.SetAccess(nil, 0, func(identity.PublicKey) bool { return true })
	configure(acceptor)
	listener := memorynet.Listen(memorynet.NewAddress(), 0)
	var serving sync.WaitGroup
	serving.Go(func() { _ = acceptor.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	dialer := transport.Dialer{Key: key, SilenceTimeout: 1500 * time.Millisecond,
		WrapRoundTripper: func(next http.RoundTripper) http.RoundTripper {
			started.next = next
			return started
		}}
	started.client, err = dialer.Dial(t.Context(), listener.Addr().String(), key.GetPublicKey())
	requireSuccess(t, err)
	t.Cleanup(started.client.Close)
	return started
}

func (fixture *fixture) call(t *testing.T, operation protocol.Operation) *protocol.Response {
	t.Helper()
	response, err := fixture.client.Call(t.Context(), &protocol.Request{Operation: operation, Round: 7})
	requireSuccess(t, err)
	return response
}

// sendFrame writes a frame that announces bodyLength bytes, and none of them.
func (fixture *fixture) sendFrame(t *testing.T, header any, bodyLength int) {
	writer := transport.NewFrameWriter(fixture.stream)
	frame := transport.Frame{Type: transport.FrameContent, Header: wire.Encode(header), BodyLength: bodyLength}
	requireSuccess(t, errors.Join(writer.WriteFrame(frame), writer.Flush()))
}

type writerToFunc func(io.Writer) (int64, error)

func (function writerToFunc) WriteTo(writer io.Writer) (int64, error) { return function(writer) }

func TestUploadSlowerThanSilenceTimeoutSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, body := startFixture(t, nil), bytes.Repeat([]byte("abc"), uploadSizeBytes/3)
		fixture.call(t, protocol.BeginUpload)
		response, err := fixture.client.CallWithBody(t.Context(),
			&protocol.Request{Operation: protocol.FinishUpload}, len(body),
			writerToFunc(func(writer io.Writer) (int64, error) {
				time.Sleep(2 * time.Second)
				return bytes.NewReader(body).WriteTo(writer)
			}))
		requireSuccess(t, err)
		if !bytes.Equal(response.Body, body) {
			t.Errorf("the session got %d other bytes", len(response.Body))
		}
		if status := fixture.call(t, protocol.GetStatus).Status; status.Round != 7 ||
			status.EgressBytes != testEgressBytes {
			t.Errorf("status = %+v", status)
		}
	})
}

func TestUploadReportsProgressAndEndsWhenItNeedsANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		fixture.call(t, protocol.BeginUpload)
		var reportCount atomic.Int32
		ctx := transport.WithProgressHandler(t.Context(), func(transport.Progress) { reportCount.Add(1) })
		_, err := fixture.client.CallWithBody(ctx, &protocol.Request{Operation: protocol.FinishUpload}, uploadSizeBytes,
			writerToFunc(func(writer io.Writer) (int64, error) {
				time.Sleep(2 * time.Second)
				fixture.server.uploadReadCount.Add(1) // Another upload advances.
				time.Sleep(2 * time.Second)
				fixture.upload.isBackingOff.Store(true)
				time.Sleep(time.Second)
				return bytes.NewReader(make([]byte, uploadSizeBytes)).WriteTo(writer)
			}))
		if err == nil || reportCount.Load() != 1 {
			t.Errorf("the error is %v after %d reports of progress, expected an error after 1", err, reportCount.Load())
		}
	})
}

func TestPausedUploadIsNotReadAndOutlastsTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseTime = 5 * time.Second
		fixture := startFixture(t, func(timeouts *Timeouts) { timeouts.UploadStall = time.Second })
		fixture.call(t, protocol.BeginUpload)
		fixture.upload.isPaused.Store(true)
		time.AfterFunc(pauseTime, func() { fixture.upload.isPaused.Store(false) })
		startedAt := time.Now()
		_, err := fixture.client.CallWithBody(t.Context(), &protocol.Request{Operation: protocol.FinishUpload},
			uploadSizeBytes, bytes.NewReader(make([]byte, uploadSizeBytes)))
		if elapsed := time.Since(startedAt); err != nil || elapsed < pauseTime {
			t.Errorf("the upload ends after %v with error %v, expected no error after %v", elapsed, err, pauseTime)
		}
	})
}

func TestWindowOfAnUploadIsSetAtItsStartAndAtEachHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heartbeatCount = 4
		fixture := startFixture(t, nil)
		upload := &fixture.upload
		fixture.call(t, protocol.BeginUpload)
		if limitCount, shareCount := upload.windowLimitCount.Load(), upload.windowShareCount.Load(); limitCount != 1 ||
			shareCount != 1 {
			t.Fatalf("the start has limitCount=%d and shareCount=%d, expected 1 of each", limitCount, shareCount)
		}
		upload.isPaused.Store(true)
		time.AfterFunc(heartbeatCount*protocol.HeartbeatInterval, func() { upload.isPaused.Store(false) })
		_, err := fixture.client.CallWithBody(t.Context(), &protocol.Request{Operation: protocol.FinishUpload},
			uploadSizeBytes, bytes.NewReader(make([]byte, uploadSizeBytes)))
		requireSuccess(t, err)
		if shareCount := upload.windowShareCount.Load(); shareCount <= heartbeatCount {
			t.Errorf("shareCount=%d after %d heartbeats, expected more", shareCount, heartbeatCount)
		}
	})
}

func TestPausedUploadEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		fixture.call(t, protocol.BeginUpload)
		fixture.upload.isPaused.Store(true)
		time.AfterFunc(time.Second, func() { fixture.upload.isBackingOff.Store(true) })
		_, _ = fixture.client.CallWithBody(t.Context(), &protocol.Request{Operation: protocol.FinishUpload},
			uploadSizeBytes, bytes.NewReader(make([]byte, uploadSizeBytes)))
		select {
		case <-fixture.closed:
		case <-time.After(2 * time.Second):
			t.Error("the session is open 2 s after the end of its connection")
		}
	})
}

func TestPendingRequestOutlastsSilenceAndIdleTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, func(timeouts *Timeouts) {
			timeouts.Idle, timeouts.SlowHeartbeatAfter = 2*time.Second, 0
		})
		go func() {
			reply := <-fixture.pending
			time.Sleep(4500 * time.Millisecond)
			reply(&protocol.Response{Checkpoint: "late"})
		}()
		if response := fixture.call(t, protocol.GetResult); response.Checkpoint != "late" {
			t.Errorf("response = %+v", response)
		}
		receiveValue(t, fixture.closed) // The idle timeout runs again after the response.
	})
}

func TestOnlyLongWaitsGetSlowHeartbeats(t *testing.T) {
	for operation, expected := range map[protocol.Operation]time.Duration{
		protocol.GetRoster: transport.MaxHeartbeatDelay, protocol.Countersign: protocol.HeartbeatInterval,
	} {
		t.Run(expected.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fixture := startFixture(t, func(timeouts *Timeouts) { timeouts.SlowHeartbeatAfter = 0 })
				fixture.sendFrame(t, protocol.Request{Operation: operation}, 0)
				frame, err := transport.NewFrameReader(fixture.stream).ReadFrame(transport.FrameLimits{})
				requireSuccess(t, err)
				if heartbeat, err := wire.Decode[transport.Heartbeat](frame.Header); err != nil ||
					heartbeat.NextDelay != expected {
					t.Errorf("heartbeat = %+v, %v, expected a delay of %v", heartbeat, err, expected)
				}
			})
		})
	}
}

func TestStarvedServerAnnouncesItsDelayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		fixture.server.IsStarved = func() bool { return true }
		fixture.sendFrame(t, protocol.Request{Operation: protocol.Countersign}, 0)
		sentAt := time.Now()
		frame, err := transport.NewFrameReader(fixture.stream).ReadFrame(transport.FrameLimits{})
		requireSuccess(t, err)
		expected := transport.Heartbeat{NextDelay: transport.MaxHeartbeatDelay, IsStarved: true}
		heartbeat, err := wire.Decode[transport.Heartbeat](frame.Header)
		if delay := time.Since(sentAt); err != nil || *heartbeat != expected || delay > 0 {
			t.Errorf("heartbeat = %+v, %v after %v, expected %+v at once", heartbeat, err, delay, expected)
		}
	})
}

func TestHeartbeatsStateReadinessUntilItsReportExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		fixture.sendFrame(t, protocol.Request{Operation: protocol.GetReceipt}, 0)
		frames := transport.NewFrameReader(fixture.stream)
		for _, isReady := range []bool{true, false, true} {
			fixture.server.ReportReadiness(isReady)
			for start := time.Now(); time.Since(start) < 2*transport.DefaultSilenceTimeout; {
				frame, err := frames.ReadFrame(transport.FrameLimits{})
				requireSuccess(t, err)
				heartbeat, err := wire.Decode[transport.Heartbeat](frame.Header)
				requireSuccess(t, err)
				expected := !isReady || time.Since(start) > transport.DefaultSilenceTimeout
				if heartbeat.IsUnready != expected {
					t.Fatalf("IsUnready is %t at %v after isReady=%t", !expected, time.Since(start), isReady)
				}
			}
		}
	})
}

func TestClientThatWaitsForAModelLearnsOfTheGatewaysProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		var chunkCount atomic.Uint64
		chunkCount.Store(7)
		fixture.server.GetChunkCount = chunkCount.Load
		var reports []transport.Progress
		ctx := transport.WithProgressHandler(t.Context(), func(progress transport.Progress) {
			reports = append(reports, progress)
		})
		go func() {
			reply := receiveValue(t, fixture.pending)
			for range 2 {
				time.Sleep(2 * time.Second)
				chunkCount.Add(3)
			}
			time.Sleep(2 * time.Second)
			reply(&protocol.Response{Body: []byte("model")})
		}()
		fixture.client.SetMaxResponseBodyBytes(len("model"))
		_, err := fixture.client.Call(ctx, &protocol.Request{Operation: protocol.GetArtifact})
		requireSuccess(t, err)
		expected := []transport.Progress{transport.ProgressFetching, transport.ProgressFetching, transport.ProgressBody}
		if !slices.Equal(reports, expected) {
			t.Errorf("the reports are %v, expected %v", reports, expected)
		}
	})
}

func TestDisconnectClosesSessionWithPendingRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, nil)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _, _ = fixture.client.Call(ctx, &protocol.Request{Operation: protocol.GetRoster}) }()
		reply := receiveValue(t, fixture.pending)
		cancel()
		receiveValue(t, fixture.closed)
		reply(&protocol.Response{}) // A reply that races with the close must not block the loop.
	})
}

func TestLateUploadClosesSession(t *testing.T) {
	for name, test := range map[string]struct {
		isStarted, isTrickling bool
		minBytesPerSecond      int
	}{"never started": {false, false, 1}, "stalled": {true, false, 1}, "trickling": {true, true, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fixture := startFixture(t, func(timeouts *Timeouts) {
					timeouts.UploadStall, timeouts.MinUploadBytesPerSecond = time.Second, test.minBytesPerSecond
				})
				fixture.call(t, protocol.BeginUpload)
				if test.isStarted {
					fixture.sendFrame(t, protocol.Request{Operation: protocol.FinishUpload}, uploadSizeBytes)
				}
				var writing sync.WaitGroup
				defer writing.Wait()
				defer fixture.client.Close()
				writing.Go(func() {
					for err := error(nil); test.isTrickling && err == nil; time.Sleep(50 * time.Millisecond) {
						_, err = fixture.stream.Write([]byte{0})
					}
				})
				receiveValue(t, fixture.closed)
			})
		})
	}
}

func TestProtocolErrorIsExplainedAndCloses(t *testing.T) {
	for expected, test := range map[string]struct {
		isUploadAccepted bool
		header           any
		bodyLength       int
	}{
		"decode protocol.Request":          {false, "not a request", 0},
		"more than 180 items":              {false, []any{protocol.SubmitAction, 0, make([]any, 1000)}, 0},
		"body of 5 bytes, expected 0":      {false, protocol.Request{Operation: protocol.FinishUpload}, 5},
		"body of 5 bytes, expected 300000": {true, protocol.Request{Operation: protocol.FinishUpload}, 5},
		"operation 12 follows an accepted": {true, protocol.Request{Operation: protocol.GetStatus}, 0},
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fixture := startFixture(t, nil)
				if test.isUploadAccepted {
					fixture.call(t, protocol.BeginUpload)
				}
				fixture.sendFrame(t, test.header, test.bodyLength)
				frame, err := transport.NewFrameReader(fixture.stream).
					ReadFrame(transport.FrameLimits{MaxHeaderBytes: 1000})
				requireSuccess(t, err)
				response, err := wire.Decode[protocol.Response](frame.Header)
				requireSuccess(t, err)
				if response.Refusal == nil || response.Refusal.Code != protocol.RefusalInvalid ||
					!strings.Contains(response.Refusal.Reason, expected) {
					t.Errorf("refusal = %v, expected %q", response.Refusal, expected)
				}
				receiveValue(t, fixture.closed)
			})
		})
	}
}

func TestResponseHoldsItsHospitalsMemoryUntilItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyBytes = 64 << 20 // More than the sockets buffer.
		fixture := startFixture(t, nil)
		clientLimiter := receiveValue(t, fixture.limiters)
		canReserve := func(timeout time.Duration) bool {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := clientLimiter.ReserveMemory(ctx, protocol.ResponseSize{Bytes: 1, IsBulk: true})
			return err == nil
		}
		fixture.sendFrame(t, protocol.Request{Operation: protocol.GetEntries}, 0)
		receiveValue(t, fixture.pending)(&protocol.Response{Body: make([]byte, bodyBytes)})
		if canReserve(200 * time.Millisecond) {
			t.Fatal("the memory of an unread response is free")
		}
		reader := transport.NewFrameReader(fixture.stream)
		for bodyLength := 0; bodyLength == 0; {
			frame, err := reader.ReadFrame(transport.FrameLimits{MaxHeaderBytes: 100, MaxBodyBytes: bodyBytes})
			requireSuccess(t, err)
			bodyLength = frame.BodyLength
		}
		_, err := io.Copy(io.Discard, reader)
		requireSuccess(t, err)
		if !canReserve(time.Minute) {
			t.Error("the memory of a response is not freed after it is read")
		}
	})
}

func TestSlowlyReadResponseClosesSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := startFixture(t, func(timeouts *Timeouts) {
			timeouts.UploadStall = time.Second
			timeouts.MinUploadBytesPerSecond = 1 << 30
		})
		fixture.sendFrame(t, protocol.Request{Operation: protocol.GetArtifact}, 0)
		receiveValue(t, fixture.pending)(&protocol.Response{Body: make([]byte, 64<<20)})
		receiveValue(t, fixture.closed)
	})
}
