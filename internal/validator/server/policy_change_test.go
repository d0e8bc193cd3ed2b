package server

import (
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

// A validator with a new key belongs to no hospital until it has caught up.
func TestOpenConnectionFollowsAChangeOfTheOwnHospital(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var setOwnHospital func(string)
		fixture := startConfiguredFixture(t, nil, pacing.Limits{}, func(acceptor *transport.Acceptor) {
			setOwnHospital = func(name string) {
				getHospital := func(identity.PublicKey) string { return "own" }
				acceptor.SetPolicy(ratelimit.Policy{OwnHospital: name, GetHospital: getHospital})
			}
			setOwnHospital("")
		})
		limiter := receiveValue(t, fixture.limiters)
		for _, name := range []string{"own", "", "own"} {
			setOwnHospital(name)
			fixture.call(t, protocol.GetStatus)
			if expected := name == ""; limiter.Account.IsRemote() != expected {
				t.Fatalf("with OwnHospital=%q, IsRemote() is %t, expected %t", name, !expected, expected)
			}
		}
		// Two such responses exceed the memory of a remote hospital.
		for range 2 {
			_, err := limiter.ReserveMemory(t.Context(), protocol.ResponseSize{Bytes: 16 << 20, IsBulk: true})
			requireSuccess(t, err)
		}
	})
}
