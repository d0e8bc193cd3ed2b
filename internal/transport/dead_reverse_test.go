package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

func TestReverseConnectionThatDiesBetweenChunksIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, validator, link := startThrottledAnswer(t)
		link.partition()
		time.Sleep(2 * time.Second)
		link.heal()
		time.Sleep(2 * reverseIdleTimeout)
		gateway.Send(validator.key, wire.NewMessage(wire.KindDecline, wire.KindArtifact))
		gateway.Send(validator.key, wire.NewMessage(wire.KindArtifactRequest, "second"))
		validator.receiveMessage(t)
		validator.Send(gateway.key, wire.NewMessage(wire.KindArtifact, "second"))
		gateway.requireHeader(t, "second")
	})
}

func TestAnswerThatWaitsForTheUplinkKeepsItsReverseConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _, _ := startThrottledAnswer(t)
		time.Sleep(5 * time.Minute)
		gateway.requireHeader(t, "first")
	})
}

// startThrottledAnswer returns during an answer whose chunks are further apart than reverseIdleTimeout.
func startThrottledAnswer(t *testing.T) (gateway, validator *testValidator, link *relay) {
	const sizeBytes = 256 << 10
	gateway = startTestValidator(t, 1, nil)
	gateway.config.IsDialOnly = true
	gateway.config.MessageTypes = testMessageTypes
	validator = startTestValidator(t, 2, nil)
	validator.wideArea = pacing.NewLink(systemClock{}, pacing.Limits{MaxSendRate: 2000})
	validator.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
	link = startRelay(t, validator.address, 0)
	gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: link.address})
	gateway.Send(validator.key, wire.NewMessage(wire.KindArtifactRequest, "first").WithMaxAnswerBytes(sizeBytes))
	validator.receiveMessage(t)
	validator.Send(gateway.key, wire.NewMessage(wire.KindArtifact, "first").WithBody(make([]byte, sizeBytes)))
	time.Sleep(2 * time.Second)
	return gateway, validator, link
}

func TestStarvationDoesNotKeepADeadReverseConnection(t *testing.T) {
	for _, isStillStarved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gateway, validator := startTestValidator(t, 1, nil), startTestValidator(t, 2, nil)
			gateway.config.IsDialOnly = true
			gateway.isStarved.Store(true)
			validator.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
			link := startRelay(t, validator.address, 0)
			gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: link.address})
			time.Sleep(time.Second)
			gateway.isStarved.Store(isStillStarved)
			link.partition()
			gateway.Send(validator.key, wire.NewMessage(wire.KindPeerStatus, "heartbeat"))
			time.Sleep(2 * time.Second)
			link.heal()
			time.Sleep(2 * reverseIdleTimeout)
			validator.Send(gateway.key, wire.NewMessage(wire.KindPeerStatus, "heartbeat"))
			time.Sleep(time.Second)
			if len(gateway.deliveries) == 0 {
				t.Errorf("isStillStarved=%t: the gateway has no heartbeat 11s after the outage", isStillStarved)
			}
		})
	}
}
