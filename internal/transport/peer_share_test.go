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
		ownStandby := newTestKey(hospitalCount).GetPublicKey()
		policy := PacingPolicy{
			IsStandby: map[identity.PublicKey]bool{}, IsLocal: map[identity.PublicKey]bool{ownStandby: true},
		}
		for number := byte(1); number < 2*hospitalCount; number++ {
			key := newTestKey(number).GetPublicKey()
			addresses[key] = address
			policy.IsStandby[key] = number >= hospitalCount
		}
		validator.SetPacingPolicy(policy)
		// The burst is then 4 s.
		validator.setPeers(addresses, 1e9)
		for key, expected := range map[identity.PublicKey]time.Duration{
			newTestKey(1).GetPublicKey(): 19 * 16 * time.Second,
			ownStandby:                   16 * time.Second,
		} {
			work := validator.getPeer(key).links[wire.LanePayload].sendingWork
			work.Charge(4 * time.Second)
			work.Charge(4 * time.Second)
			delay := work.GetDelay()
			if (delay - expected).Abs() > time.Millisecond {
				t.Errorf("a debt of 4s is repaid in %v, expected %v", delay, expected)
			}
		}
	})
}
