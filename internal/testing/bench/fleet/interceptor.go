package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// maxRecordedRequests holds the check-ins and countersignatures of about three rounds.
const maxRecordedRequests = 6

var errDisconnected = errors.New("the workstation disconnected")

// tampering is the fault that applies to the requests of one round.
type tampering struct {
	round    uint64
	fault    scenario.WorkstationFaultKind
	wrongKey *identity.PrivateKey
	// onWithheld is called when the last byte of an upload has been held back.
	onWithheld func()
}

// interceptor sees the requests of one workstation on all its connections. It records the signed ones and tampers.
type interceptor struct {
	mutex     sync.Mutex
	tampering tampering
	signed    []protocol.Request
}

func (shared *interceptor) setTampering(active *tampering) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	shared.tampering = *active
}

func (shared *interceptor) listSignedRequests() []protocol.Request {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	return slices.Clone(shared.signed)
}

// observeRequest returns the tampering that applies to request.
func (shared *interceptor) observeRequest(request protocol.Request) tampering {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if request.CheckIn != nil || request.Countersignature != nil {
		shared.signed = append(shared.signed[max(0, len(shared.signed)+1-maxRecordedRequests):], request)
	}
	if request.Round != shared.tampering.round {
		return tampering{}
	}
	return shared.tampering
}

func (shared *interceptor) wrap(inner http.RoundTripper) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		response, err := inner.RoundTrip(request)
		wrapUpgradedBody(response, func(stream io.ReadWriteCloser) io.ReadWriteCloser {
			return &interceptedStream{ReadWriteCloser: stream, shared: shared}
		})
		return response, err
	})
}

// interceptedStream relies on a client writing each frame's header in one call, apart from its body.
type interceptedStream struct {
	io.ReadWriteCloser
	shared *interceptor
	// The rest describes the request in progress.
	tampering                  tampering
	bodyLength, remainingBytes int
}

func (stream *interceptedStream) Write(data []byte) (int, error) {
	if stream.remainingBytes > 0 {
		return len(data), stream.writeBody(data)
	}
	return len(data), stream.writeHeader(data)
}

func (stream *interceptedStream) writeHeader(data []byte) error {
	frame, err := transport.NewFrameReader(bytes.NewReader(data)).ReadFrame(transport.FrameLimits{
		MaxHeaderBytes: len(data), MaxBodyBytes: math.MaxInt32,
	})
	if err != nil {
		return fmt.Errorf("intercept a request: %w", err)
	}
	request, err := wire.Decode[protocol.Request](frame.Header)
	if err != nil {
		return err
	}
	stream.tampering = stream.shared.observeRequest(*request)
	stream.bodyLength = frame.BodyLength
	stream.remainingBytes = frame.BodyLength
	if stream.tampering.fault == scenario.ForgeSignature && request.Countersignature != nil {
		forged := *request.Countersignature
		forged.Signature, request.Countersignature = stream.tampering.wrongKey.Sign(*request.Digest), &forged
		frame.Header = wire.Encode(request)
	}
	if stream.tampering.fault == scenario.GarbageUpdate && request.Evidence != nil {
		request.Evidence.Proof[len(request.Evidence.Proof)/2]++
		frame.Header = wire.Encode(request)
	}
	writer := transport.NewFrameWriter(stream.ReadWriteCloser)
	return errors.Join(writer.WriteFrame(frame), writer.Flush())
}

func (stream *interceptedStream) writeBody(data []byte) error {
	fault, omittedBytes := stream.tampering.fault, 0
	switch fault {
	case scenario.DropMidUpload:
		omittedBytes = (stream.bodyLength + 1) / 2
	case scenario.WithholdBytes:
		omittedBytes = (stream.bodyLength + 99) / 100
	}
	if sent := data[:max(0, min(len(data), stream.remainingBytes-omittedBytes))]; len(sent) > 0 {
		if _, err := stream.ReadWriteCloser.Write(sent); err != nil {
			return err
		}
	}
	stream.remainingBytes -= len(data)
	if fault == scenario.WithholdBytes && stream.remainingBytes == 0 {
		stream.tampering.onWithheld()
	}
	if (fault == scenario.DropMidUpload || fault == scenario.DropAfterUpload) && stream.remainingBytes <= omittedBytes {
		return errors.Join(errDisconnected, stream.Close())
	}
	return nil
}
