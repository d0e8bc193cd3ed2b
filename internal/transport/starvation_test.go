package transport

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestStarvedGatewayIsSilentAfterItsAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			_, _ = connection.Reader.ReadFrame(FrameLimits{MaxHeaderBytes: 100})
			_ = connection.Writer.SendHeartbeat(Heartbeat{NextDelay: time.Hour, IsStarved: true})
			<-ctx.Done()
			return nil
		})
		client := validator.dial(t, Dialer{})
		startedAt := time.Now()
		_, err := client.Call(t.Context(), testRequest)
		const expected = 7500 * time.Millisecond
		if actual := time.Since(startedAt); !errors.Is(err, ErrSilent) || (actual-expected).Abs() > time.Second/10 {
			t.Errorf("Call: %v after %v, expected ErrSilent after %v", err, actual, expected)
		}
	})
}

func TestLongerSilenceTimeoutKeepsTheConnectionAndStillReportsLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 2 * DefaultSilenceTimeout
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			_, _ = connection.Reader.ReadFrame(FrameLimits{MaxHeaderBytes: 100})
			time.Sleep(delay)
			_ = sendResponse(connection, nil)
			<-ctx.Done()
			return nil
		})
		lateTimes := make(chan time.Time, 2)
		ctx := WithLateHeartbeatHandler(WithSilenceTimeout(t.Context(), 2*delay), func(isLate, _ bool) {
			if isLate {
				lateTimes <- time.Now()
			}
		})
		// The relay holds the first bytes of the handshake, and then each of the client's.
		relay := startRelay(t, validator.address, delay)
		dialCtx := WithSilenceTimeout(t.Context(), 4*delay)
		client, err := Dialer{Key: clientKey}.Dial(dialCtx, relay.address, validator.key)
		requireSuccess(t, err)
		client.Close()
		client = validator.dial(t, Dialer{})
		startedAt := time.Now()
		_, err = client.Call(ctx, testRequest)
		requireSuccess(t, err)
		const expected = DefaultSilenceTimeout / LateHeartbeatDivisor
		if actual := receiveValue(t, lateTimes).Sub(startedAt); actual != expected {
			t.Errorf("the heartbeat is late after %v, expected %v", actual, expected)
		}
	})
}

func TestStarvedProcessKeepsAConnectionWithALateAcknowledgement(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			first, second, link := startTestPair(t, time.Millisecond)
			first.isStarved.Store(isStarved)
			time.Sleep(2 * maxRedialDelay)
			acceptCount := link.acceptCount.Load()
			link.nextDelay.Store(int64(acknowledgementTimeout + StarvationAllowance/2))
			first.Send(second.key, wire.Message{Kind: wire.KindShardRequest, Header: makeRandomBytes(8 << 10)})
			time.Sleep(2 * StarvationAllowance)
			second.receiveMessage(t)
			if dialCount := link.acceptCount.Load() - acceptCount; dialCount == 0 != isStarved {
				t.Errorf("isStarved=%t: %d dials, expected one only without starvation", isStarved, dialCount)
			}
		})
	}
}

func TestStarvedLightGatewayKeepsAnIdleReverseConnection(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gateway, validator := startTestValidator(t, 1, nil), startTestValidator(t, 2, nil)
			gateway.config.IsDialOnly = true
			gateway.isStarved.Store(isStarved)
			validator.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
			link := startRelay(t, validator.address, 0)
			gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: link.address})
			time.Sleep(handshakeTimeout)
			const neededCount = int64(wire.LaneCount) + 1
			if dialCount := link.acceptCount.Load(); dialCount == neededCount != isStarved {
				t.Errorf("isStarved=%t: %d dials, expected more than %d only without starvation",
					isStarved, dialCount, neededCount)
			}
		})
	}
}

func TestConnectionToAPeerThatHasStatedItsStarvationIsKept(t *testing.T) {
	for age, isKept := range map[time.Duration]bool{2 * time.Second: true, 2 * handshakeTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			first, second, link := startTestPair(t, time.Millisecond)
			second.isStarved.Store(true)
			first.Send(second.key, wire.Message{Kind: wire.KindShardRequest, Header: makeRandomBytes(10)})
			second.receiveMessage(t)
			time.Sleep(age)
			acceptCount := link.acceptCount.Load()
			link.nextDelay.Store(int64(acknowledgementTimeout + StarvationAllowance/2))
			first.Send(second.key, wire.Message{Kind: wire.KindShardRequest, Header: makeRandomBytes(8 << 10)})
			time.Sleep(2 * StarvationAllowance)
			second.receiveMessage(t)
			if dialCount := link.acceptCount.Load() - acceptCount; dialCount == 0 != isKept {
				t.Errorf("%d dials %v after the statement, expected none=%t", dialCount, age, isKept)
			}
		})
	}
}
