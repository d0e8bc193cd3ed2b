package transport

import (
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

func TestClientsBeyondTheDescriptorShareCostTheLargestOtherHospital(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, serveEcho)
		synctest.Wait()
		validator.acceptor.shares.Clients = 10
		hospitals := map[identity.PublicKey]string{}
		validator.acceptor.SetPolicy(ratelimit.Policy{
			OwnHospital: "own", GetHospital: func(key identity.PublicKey) string { return hospitals[key] },
		})
		validator.acceptor.SetAccess(nil, 0, func(identity.PublicKey) bool { return true })
		groups := []struct {
			hospital                 string
			dialCount, expectedCount int
		}{{"own", 5, 5}, {"small", 2, 2}, {"large", 20, 3}}
		clients := map[string][]*Client{}
		for _, group := range groups {
			for range group.dialCount {
				key := newTestKey(byte(10 + len(hospitals)))
				hospitals[key.GetPublicKey()] = group.hospital
				client, err := Dialer{Key: key}.Dial(t.Context(), validator.address, validator.key)
				requireSuccess(t, err)
				t.Cleanup(client.Close)
				clients[group.hospital] = append(clients[group.hospital], client)
			}
		}
		synctest.Wait()
		for _, group := range groups {
			openCount := 0
			for _, client := range clients[group.hospital] {
				_, err := client.Call(t.Context(), testRequest)
				if err == nil {
					openCount++
				}
			}
			if openCount != group.expectedCount {
				t.Errorf("hospital %q has %d connections, expected %d", group.hospital, openCount, group.expectedCount)
			}
		}
	})
}
