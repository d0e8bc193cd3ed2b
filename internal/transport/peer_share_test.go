package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestStandbysDoNotReduceTheShareOfAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hospitalCount = 60
		validator := startTestValidator(t, 0, nil)
		address := listenInMemory(t).Addr().String()
		addresses := map[identity.PublicKey]string{}
		for number := byte(1); number < hospitalCount; number++ {
			addresses[newTestKey(number).GetPublicKey()] = address
			addresses[newTestKey(hospitalCount+number).GetPublicKey()] = ""
		}
		// The burst is then 4 s.
		validator.setPeers(addresses, 1e9)
		work := validator.getPeer(newTestKey(1).GetPublicKey()).links[wire.LanePayload].sendingWork
		work.Charge(8 * time.Second)
		const expected = 19 * 16 * time.Second
		if delay := work.GetDelay(); (delay - expected).Abs() > time.Millisecond {
			t.Errorf("a debt of 4s is repaid in %v, expected %v", delay, expected)
		}
	})
}
