package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// startLightGateway returns a process that only dials, and a validator that may send it anything.
func startLightGateway(t *testing.T) (gateway, validator *testValidator) {
	gateway = startTestValidator(t, 1, nil)
	gateway.config.IsDialOnly = true
	gateway.config.MessageTypes = testMessageTypes
	validator = startTestValidator(t, 2, nil)
	validator.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
	gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: validator.address})
	return gateway, validator
}

func TestFloodingValidatorGetsASmallShareOfALightGatewaysDownlink(t *testing.T) {
	const answerBytes = 20 << 20
	request := wire.NewMessage(wire.KindArtifactRequest, 0).WithMaxAnswerBytes(answerBytes)
	for name, prepare := range map[string]func(t *testing.T, gateway, validator *testValidator){
		"no request": func(*testing.T, *testValidator, *testValidator) {},
		"declined request": func(_ *testing.T, gateway, validator *testValidator) {
			gateway.Send(validator.key, request)
			gateway.Send(validator.key, wire.NewMessage(wire.KindDecline, wire.KindArtifact))
			time.Sleep(reverseIdleTimeout)
		},
		"short answer": func(t *testing.T, gateway, validator *testValidator) {
			gateway.Send(validator.key, request)
			validator.Send(gateway.key, wire.NewMessage(wire.KindArtifact, 0).WithBody(make([]byte, answerBytes/4)))
			gateway.receiveMessage(t) // At the flooder's rate this would take minutes.
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway, validator := startLightGateway(t)
			prepare(t, gateway, validator)
			startBytes := gateway.ingressBytes.Load()
			for second := range 30 {
				validator.Send(gateway.key, wire.NewMessage(wire.KindEvents, make([]byte, 1<<20+second)))
				validator.Send(gateway.key, wire.NewMessage(wire.KindShardProbe, make([]byte, 1<<20+second)))
				time.Sleep(time.Second)
			}
			// 19 validators then take half of what 10 Mbit/s carry in one check-in phase.
			if actual := gateway.ingressBytes.Load() - startBytes; actual > 1e6 {
				t.Errorf("%s: the gateway reads %d bytes in 30 s, expected at most 1,000,000", name, actual)
			}
		})
	}
}

func TestGrantsForALightGatewaysUploadsAreNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, validator := startLightGateway(t)
		body := make([]byte, 16<<20)
		limiter := gateway.getPeer(validator.key).downlink
		limiter.work.Charge(time.Hour)
		gateway.Send(validator.key, wire.NewMessage(wire.KindShardSum, 0).WithBody(body))
		validator.receiveMessage(t)
	})
}

func TestLateAnswerLeavesTheAllowanceOfTheNextRequest(t *testing.T) {
	const answerBytes = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		gateway, validator := startLightGateway(t)
		gateway.Send(validator.key, wire.NewMessage(wire.KindArtifactRequest, 0).WithMaxAnswerBytes(answerBytes))
		gateway.Send(validator.key, wire.NewMessage(wire.KindArtifactRequest, 1).WithMaxAnswerBytes(answerBytes))
		for number, sizeBytes := range []int{100, answerBytes / 2} {
			validator.Send(gateway.key, wire.NewMessage(wire.KindArtifact, number).WithBody(make([]byte, sizeBytes)))
			gateway.receiveMessage(t)
		}
	})
}
