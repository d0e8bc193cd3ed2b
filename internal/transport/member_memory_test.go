package transport

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// The faulty members try to hold 768 MiB. Member 0 is honest.
const (
	faultyMemberCount = 96
	memberFloodBytes  = 8 << 20
)

func newMemberKey(index int) *identity.PrivateKey { return newTestKey(byte(110 + index)) }

// startValidatorWithMembers also returns the function that starts a round.
func startValidatorWithMembers(
	t *testing.T, serveClient func(context.Context, *Connection) error,
) (validator *testValidator, startRound func()) {
	validator = startTestValidator(t, 1, serveClient)
	validator.config.MessageTypes = testMessageTypes
	policy := ratelimit.Policy{
		ShardBytes: memberFloodBytes, GetHospital: identity.PublicKey.String, MemberQuotas: map[string]int{},
	}
	addresses := map[identity.PublicKey]string{}
	for index := range 1 + faultyMemberCount {
		key := newMemberKey(index).GetPublicKey()
		policy.MemberQuotas[key.String()] = 40
		addresses[key] = ""
	}
	startRound = func() {
		policy.Round++
		validator.acceptor.SetPolicy(policy)
		validator.acceptor.SetAccess(addresses, testMaxBodyBytes, func(identity.PublicKey) bool { return true })
	}
	startRound()
	return validator, startRound
}

// dialAsMember returns a connection on which only the test reads and writes.
func (validator *testValidator) dialAsMember(t *testing.T, index int, path string) io.ReadWriter {
	certificate, err := getCertificate(newMemberKey(index))
	requireSuccess(t, err)
	upgrader := &upgrader{certificate: certificate, serverKey: validator.key, silenceTimeout: testTimeout}
	connection, err := upgrader.upgrade(t.Context(), validator.address, path)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func sendMessage(t *testing.T, connection io.Writer, message wire.Message) {
	writer := NewFrameWriter(connection)
	requireSuccess(t, writer.WriteMessage(message))
	requireSuccess(t, writer.Flush())
}

func measureLiveBytes() int {
	synctest.Wait()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// requireBoundedFlood runs flood for each faulty member. The limit leaves 1 MiB for both ends of their connections.
func requireBoundedFlood(t *testing.T, poolBytes int, flood func(index int)) {
	t.Helper()
	startBytes := measureLiveBytes()
	for index := range faultyMemberCount {
		flood(1 + index)
	}
	actual := (measureLiveBytes() - startBytes) >> 20
	t.Logf("the members hold %d MiB", actual)
	if limit := poolBytes>>20 + faultyMemberCount; actual > limit {
		t.Errorf("the members hold %d MiB, expected at most %d", actual, limit)
	}
}

func TestMembersThatStallInMessagesShareOnePoolAndDelayNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		path := GetLanePath(wire.LaneBulk)
		requireBoundedFlood(t, 128<<20, func(index int) {
			writer := NewFrameWriter(validator.dialAsMember(t, index, path))
			frame := Frame{Type: FrameContent, Kind: wire.KindShardSum, BodyLength: memberFloodBytes}
			requireSuccess(t, writer.WriteFrame(frame))
			requireSuccess(t, writer.Flush())
		})
		startedAt := time.Now()
		connection := validator.dialAsMember(t, 0, path)
		body := makeRandomBytes(memberFloodBytes - 3)
		// These exceed a pool, so they also show that it is released.
		for range 20 {
			sendMessage(t, connection, wire.NewMessage(wire.KindShardSum, "honest").WithBody(body))
			if actual := validator.receiveMessage(t).Body; !bytes.Equal(actual, body) {
				t.Fatalf("the honest member's message has %d other bytes", len(actual))
			}
		}
		if delay := time.Since(startedAt); delay > 0 {
			t.Errorf("the honest member waited %v, expected 0", delay)
		}
	})
}

func TestWaitingRequestsOfMembersAreSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		request := wire.NewMessage(wire.KindArtifactRequest, make([]byte, 128<<10))
		requireBoundedFlood(t, 0, func(index int) {
			connection := validator.dialAsMember(t, index, GetLanePath(wire.LaneConsensus))
			for range maxWaitingFetchCount {
				sendMessage(t, connection, request)
			}
		})
	})
}

func TestMembersThatDoNotReadLoseOnlyTheirOwnMessages(t *testing.T) {
	for name, newMessage := range map[string]func() wire.Message{
		"header": func() wire.Message { return wire.NewMessage(wire.KindShardProbe, make([]byte, memberFloodBytes)) },
		"old model": func() wire.Message {
			return wire.NewMessage(wire.KindArtifact, 0).WithBody(make([]byte, memberFloodBytes))
		},
	} {
		t.Log(name)
		synctest.Test(t, func(t *testing.T) {
			validator, startRound := startValidatorWithMembers(t, nil)
			var honest wire.Transfer
			probe := wire.NewMessage(wire.KindShardProbe, 0).WithTransfer(&honest)
			validator.Send(newMemberKey(0).GetPublicKey(), probe)
			requireBoundedFlood(t, 256<<20, func(index int) {
				time.Sleep(time.Millisecond)
				startRound()
				validator.dialAsMember(t, index, GetLanePath(wire.LaneBulk)+reversePathSuffix)
				validator.Send(newMemberKey(index).GetPublicKey(), newMessage())
			})
			if !honest.IsPending() {
				t.Error("the message to the honest member is dropped")
			}
		})
	}
}

func TestDownloadsOfTheRoundsModelDoNotFillThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		model := wire.NewMessage(wire.KindArtifact, 0).WithBody(make([]byte, memberFloodBytes))
		var downloads [faultyMemberCount]wire.Transfer
		for index := range downloads {
			validator.Send(newMemberKey(index).GetPublicKey(), model.WithTransfer(&downloads[index]))
		}
		for index := range downloads {
			if !downloads[index].IsPending() {
				t.Fatalf("the download of member %d is dropped", index)
			}
		}
	})
}

func TestClientsOfMembersShareOnePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heldBytes atomic.Int64
		honestKey := newMemberKey(0)
		validator, _ := startValidatorWithMembers(t, func(ctx context.Context, connection *Connection) error {
			if connection.Key == honestKey.GetPublicKey() {
				return serveEcho(ctx, connection)
			}
			heldBytes.Add(memberFloodBytes)
			defer heldBytes.Add(-memberFloodBytes)
			return sendResponse(connection, make([]byte, memberFloodBytes))
		})
		honest, err := Dialer{Key: honestKey}.Dial(t.Context(), validator.address, validator.key)
		requireSuccess(t, err)
		defer honest.Close()
		for index := range faultyMemberCount {
			validator.dialAsMember(t, 1+index, ClientPath)
			synctest.Wait()
		}
		if actual := heldBytes.Load() >> 20; actual > 256 {
			t.Errorf("the unread responses hold %d MiB, expected at most 256", actual)
		}
		_, err = honest.Call(t.Context(), testRequest)
		requireSuccess(t, err)
	})
}

func TestMemberSendsOnOneConnectionOfALane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, _ := startValidatorWithMembers(t, nil)
		path := GetLanePath(wire.LaneConsensus)
		first := validator.dialAsMember(t, 0, path)
		second := validator.dialAsMember(t, 0, path)
		// A replacement that stays unused ends no transfer.
		sendMessage(t, first, wire.NewMessage(wire.KindPeerStatus, "first"))
		validator.requireHeader(t, "first")
		sendMessage(t, second, wire.NewMessage(wire.KindPeerStatus, "second"))
		validator.requireHeader(t, "second")
		startedAt := time.Now()
		_, _ = io.Copy(io.Discard, first)
		if delay := time.Since(startedAt); delay > 0 {
			t.Errorf("the replaced connection ends after %v, expected 0", delay)
		}
	})
}
