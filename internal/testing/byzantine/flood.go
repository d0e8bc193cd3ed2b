package byzantine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

const (
	floodPollInterval = 20 * time.Millisecond
	// floodRedialDelay keeps the flooder's own TLS handshakes from using up the machine that it shares.
	floodRedialDelay = 10 * time.Second
)

// flooder sends the part of scenario.Flood that needs its own connections.
type flooder struct {
	*Adversary
	// messages holds the costly messages of round, the latest one.
	messages atomic.Pointer[[]wire.Message]
	round    uint64
}

// requestFlood is what one client connection sends without waiting for responses.
type requestFlood struct {
	requests       []any
	readsResponses bool
}

var getLargestAction = sync.OnceValue(func() cbor.RawMessage {
	return wire.Encode([]any{protocol.SubmitAction, 0, newNullTensorAction(110_000)})
})

// floodStarter opens the connections of one flood to victim. They run in group until ctx ends.
type floodStarter func(ctx context.Context, victim membership.Hospital, group *sync.WaitGroup)

// RunFlood floods the other validators of the genesis file while a kind of flood is enabled, until ctx ends.
func (adversary *Adversary) RunFlood(ctx context.Context) {
	var floods sync.WaitGroup
	defer floods.Wait()
	run := func(kind scenario.ValidatorFaultKind, refresh func(), start floodStarter) {
		floods.Go(func() {
			repeatUntilCanceled(ctx, floodPollInterval, func() {
				if adversary.isEnabled(kind) {
					adversary.floodWhileEnabled(ctx, kind, refresh, start)
				}
			})
		})
	}
	flood := &flooder{Adversary: adversary}
	run(scenario.Flood, flood.updateMessages, flood.startConnections)
	run(scenario.UploadFlood, func() {}, adversary.startUploadFlood)
	run(scenario.HandshakeFlood, func() {}, adversary.startHandshakeFlood)
}

// repeatUntilCanceled calls action at once, and again delay after each return.
func repeatUntilCanceled(ctx context.Context, delay time.Duration, action func()) {
	for err := ctx.Err(); err == nil; err = monitor.Sleep(ctx, delay) {
		action()
	}
}

// floodWhileEnabled calls refresh before start, and then at each floodPollInterval.
func (adversary *Adversary) floodWhileEnabled(
	ctx context.Context, kind scenario.ValidatorFaultKind, refresh func(), start floodStarter,
) {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	refresh()
	for index, victim := range adversary.genesis.Membership.Hospitals[:len(adversary.committee.Keys)] {
		if index != int(adversary.self) {
			start(ctx, victim, &connections)
		}
	}
	for monitor.Sleep(ctx, floodPollInterval) == nil && adversary.isEnabled(kind) {
		refresh()
	}
}

func (flood *flooder) updateMessages() {
	if status := flood.status.Load(); flood.messages.Load() == nil || status.Round != flood.round {
		flood.messages.Store(new(flood.listCostlyMessages(status, 1)))
		flood.round = status.Round
	}
}

// startConnections opens one connection to victim on each lane, and one for each key and each requestFlood.
func (flood *flooder) startConnections(ctx context.Context, victim membership.Hospital, connections *sync.WaitGroup) {
	start := func(key *identity.PrivateKey, path string, send func(io.ReadWriter)) {
		connections.Go(func() {
			repeatUntilCanceled(ctx, floodRedialDelay, func() { useStream(ctx, key, victim, path, send) })
		})
	}
	for lane := range wire.LaneCount {
		start(flood.key, transport.GetLanePath(lane), func(stream io.ReadWriter) { flood.sendMessages(stream, lane) })
	}
	for index, key := range append(slices.Collect(maps.Values(flood.workstationKeys)), flood.key) {
		for _, requests := range flood.listRequestFloods(index) {
			start(key, transport.ClientPath, func(stream io.ReadWriter) { flood.sendRequests(stream, requests) })
		}
	}
}

func (flood *flooder) listRequestFloods(keyIndex int) []requestFlood {
	const laterRound = 1 << 40
	reads := []any{
		protocol.Request{Operation: protocol.GetEntries, End: protocol.MaxEntriesPerResponse},
		protocol.Request{Operation: protocol.GetArtifact, Digest: &flood.genesis.Model},
		protocol.Request{Operation: protocol.GetRoster, Round: 1},
		protocol.Request{Operation: protocol.GetOpening},
		protocol.Request{Operation: protocol.GetStatus},
	}
	// Each key has one of these: a request that waits for ever, the largest check-in, or the largest action.
	others := []any{
		protocol.Request{Operation: protocol.GetResult, Round: laterRound},
		protocol.Request{
			Operation:   protocol.SubmitCheckIn,
			Ciphertexts: slices.Repeat([][]byte{make([]byte, 150)}, membership.MaxValidators),
		},
		getLargestAction(),
	}
	return []requestFlood{{reads, true}, {reads, false}, {others[keyIndex%len(others):][:1], true}}
}

func (flood *flooder) sendMessages(stream io.ReadWriter, lane wire.Lane) {
	go discardStream(stream)
	for {
		for _, message := range *flood.messages.Load() {
			if message.Kind.GetLane() != lane {
				continue
			}
			if err := writeFrame(stream, message); err != nil {
				return
			}
			flood.countAction(scenario.Flood, "frames")
		}
	}
}

func (flood *flooder) sendRequests(stream io.ReadWriter, plan requestFlood) {
	if plan.readsResponses {
		go discardStream(stream)
	}
	// One write holds many requests, so that the flooder takes little of the machine's processor time itself.
	var frames bytes.Buffer
	for _, request := range plan.requests {
		_ = writeFrame(&frames, wire.NewMessage(0, request)) // A buffer never fails.
	}
	count := max(1, 16<<10/frames.Len())
	batch := bytes.Repeat(frames.Bytes(), count)
	for err := error(nil); err == nil; _, err = stream.Write(batch) {
		flood.countAction(scenario.Flood, "request_batches")
	}
}

func writeFrame(destination io.Writer, message wire.Message) error {
	writer := transport.NewFrameWriter(destination)
	return errors.Join(writer.WriteMessage(message), writer.Flush())
}

func discardStream(stream io.Reader) { _, _ = io.Copy(io.Discard, stream) }

// streamTap redirects a client's upgrade request to path, and keeps the upgraded stream.
type streamTap struct {
	path   string
	next   http.RoundTripper
	stream io.ReadWriter
}

// RoundTrip implements http.RoundTripper.
func (tap *streamTap) RoundTrip(request *http.Request) (*http.Response, error) {
	request.URL.Path = tap.path
	response, err := tap.next.RoundTrip(request)
	if err == nil {
		tap.stream, _ = response.Body.(io.ReadWriter)
	}
	return response, err
}

// useStream calls use with a connection to path at victim, unless victim refuses it.
func useStream(
	ctx context.Context, key *identity.PrivateKey, victim membership.Hospital, path string, use func(io.ReadWriter),
) {
	tap := &streamTap{path: path}
	dialer := transport.Dialer{Key: key, SilenceTimeout: time.Hour}
	dialer.WrapRoundTripper = func(next http.RoundTripper) http.RoundTripper {
		tap.next = next
		return tap
	}
	client, err := dialer.Dial(ctx, victim.Address, victim.Key)
	if err != nil {
		return
	}
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	use(tap.stream)
}
