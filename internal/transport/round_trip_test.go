package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/wire"
)

// startDelayingRelay returns an address from which target has the round trip roundTrip.
func startDelayingRelay(t *testing.T, target string, roundTrip time.Duration) string {
	listener := memorynet.Listen(memorynet.NewAddress(), roundTrip/2)
	// The virtual clock stops with the test, so the delayed bytes must arrive first.
	t.Cleanup(func() { time.Sleep(2 * roundTrip) })
	return serveRelay(t, listener, target, 0).address
}

func TestMemberWithALongRoundTripKeepsItsConnections(t *testing.T) {
	for _, roundTrip := range []time.Duration{1800 * time.Millisecond, 2200 * time.Millisecond, 4 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway := startTestValidator(t, 1, nil)
				gateway.config.IsDialOnly = true
				gateway.config.MessageTypes = testMessageTypes
				validator := startTestValidator(t, 2, nil)
				validator.config.MessageTypes = testMessageTypes
				validator.setPeerAddresses(map[identity.PublicKey]string{gateway.key: ""})
				address := startDelayingRelay(t, validator.address, roundTrip)
				gateway.setPeerAddresses(map[identity.PublicKey]string{validator.key: address})
				defer gateway.stop()
				receiveValue(t, gateway.connected)
				receiveValue(t, validator.connected)
				for index := range 30 {
					header := fmt.Sprint(index)
					gateway.Send(validator.key, wire.NewMessage(wire.KindPeerStatus, header))
					validator.Send(gateway.key, wire.NewMessage(wire.KindPeerStatus, header))
					validator.requireHeader(t, header)
					gateway.requireHeader(t, header)
					time.Sleep(time.Duration(index) * 20 * time.Millisecond)
				}
				if count := len(gateway.connected) + len(validator.connected); count > 0 {
					t.Errorf("%d connections are replaced, expected 0", count)
				}
			})
		})
	}
}
