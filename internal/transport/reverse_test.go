package transport

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestPeerThatOnlyDialsGetsMessagesAndAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := startTestValidator(t, 1, nil)
		gateway.config.IsDialOnly = true
		gateway.config.MessageTypes = testMessageTypes
		startValidator := func() *testValidator {
			started := startTestValidator(t, 2, nil)
			started.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
			return started
		}
		validator := startValidator()
		link := startRelay(t, validator.address, 0)
		gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: link.address})
		body := makeRandomBytes(3 << 20)
		requireExchange := func(step string) {
			t.Helper()
			validator.Send(gateway.key, wire.NewMessage(wire.KindPeerStatus, step))
			gateway.requireHeader(t, step)
			gateway.Send(validator.key, wire.NewMessage(wire.KindArtifactRequest, step).WithMaxAnswerBytes(len(body)))
			validator.receiveMessage(t)
			validator.Send(gateway.key, wire.NewMessage(wire.KindArtifact, step).WithBody(body))
			if actual := gateway.receiveMessage(t).Body; !bytes.Equal(actual, body) {
				t.Fatalf("%s: the answer has %d other bytes", step, len(actual))
			}
			time.Sleep(time.Second) // The acknowledgements prevent repetitions.
		}
		requireExchange("start")
		time.Sleep(time.Minute)
		requireExchange("after idle time")
		link.partition()
		time.Sleep(2 * time.Second)
		link.heal()
		requireExchange("after a partition")
		validator.stop()
		validator = startValidator()
		link.target.Store(&validator.address)
		requireExchange("after a restart")
	})
}
