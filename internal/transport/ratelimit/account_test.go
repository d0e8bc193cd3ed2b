package ratelimit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// newAccounts returns those of 60 hospitals. The first byte of a key names its hospital.
func newAccounts() *Accounts {
	accounts := NewAccounts()
	accounts.SetPolicy(Policy{
		HospitalCount: 60, MaxBodyBytes: 64 << 20, OwnHospital: "own",
		GetHospital: func(key identity.PublicKey) string { return string(key[:1]) },
	})
	return accounts
}

// measureRequests returns how long client waits for count requests that each turn out to have cost.
func measureRequests(t *testing.T, client *Client, count int, cost time.Duration) time.Duration {
	startedAt := time.Now()
	for range count {
		charge, err := client.WaitAndCharge(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		charge(cost)
	}
	return time.Since(startedAt)
}

func TestFloodingKeyDelaysNeitherColleaguesNorOtherHospitals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accounts := newAccounts()
		flooder := accounts.NewClient(identity.PublicKey{'a', 1})
		// 19 hospitals share a quarter of a core, so one second of work beyond the burst takes 76 s.
		if actual := measureRequests(t, flooder, 1275, time.Millisecond); actual.Round(time.Second) != 76*time.Second {
			t.Errorf("the flood took %v, expected 76 s", actual)
		}
		if actual := measureRequests(t, accounts.NewClient(identity.PublicKey{'a', 2}), 20, RequestCost); actual != 0 {
			t.Errorf("a colleague waited %v for the requests of one round, expected 0", actual)
		}
		if actual := measureRequests(t, accounts.NewClient(identity.PublicKey{'b'}), 2000, RequestCost); actual != 0 {
			t.Errorf("another hospital waited %v within its burst, expected 0", actual)
		}
	})
}

func TestDebtCarriesOverAndUnusedAllowanceDoesNot(t *testing.T) {
	accounts := newAccounts()
	idle, indebted := accounts.NewClient(identity.PublicKey{'a'}), accounts.NewClient(identity.PublicKey{'b'})
	measureRequests(t, indebted, 1, 5*RoundCost)
	for client, expected := range map[*Client]time.Duration{idle: RoundCost, indebted: -3 * RoundCost} {
		accounts.RenewAllowance(client)
		if actual := time.Duration(client.allowance.Load()); actual != expected {
			t.Errorf("allowance = %v, expected %v", actual, expected)
		}
	}
}

func TestMemoryOfOneHospitalIsBoundedAndNotShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accounts := newAccounts()
		var reservations []*Reservation
		canReserve := func(key identity.PublicKey, sizeBytes int, isBulk bool) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			size := protocol.ResponseSize{Bytes: sizeBytes, IsBulk: isBulk}
			reservation, err := accounts.NewClient(key).ReserveMemory(ctx, size)
			reservations = append(reservations, reservation)
			return err == nil
		}
		if !canReserve(identity.PublicKey{'a', 1}, 10*remoteMemoryBytes, true) {
			t.Fatal("a response that is larger than the limit is never served")
		}
		if canReserve(identity.PublicKey{'a', 2}, 1, true) {
			t.Error("a hospital exceeds its memory with a second key")
		}
		if !canReserve(identity.PublicKey{'a', 3}, 1<<20, false) || !canReserve(identity.PublicKey{'b'}, 1<<20, true) {
			t.Error("one key blocks a colleague's roster or another hospital's read")
		}
		reservations[0].Release()
		if !canReserve(identity.PublicKey{'a', 2}, 1, true) {
			t.Error("released memory is not available again")
		}
	})
}

func TestScansOfOneHospitalAreBoundedUntilTheirResponsesAreBuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accounts := newAccounts()
		reserveScan := func(key identity.PublicKey) *Reservation {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			size := protocol.ResponseSize{Bytes: 1, ScanBytes: scanMemoryBytes}
			reservation, _ := accounts.NewClient(key).ReserveMemory(ctx, size)
			return reservation
		}
		first := reserveScan(identity.PublicKey{'a', 1})
		if reserveScan(identity.PublicKey{'a', 2}) != nil || reserveScan(identity.PublicKey{'b'}) == nil {
			t.Error("scanMemoryBytes is not the limit of each hospital")
		}
		first.Shrink(scanMemoryBytes)
		if reserveScan(identity.PublicKey{'a', 2}) == nil {
			t.Error("a response that is built still holds the memory of its scan")
		}
	})
}

func TestOnlyOneModelRosterAndUploadOfARoundAreFree(t *testing.T) {
	accounts := newAccounts()
	client := accounts.NewClient(identity.PublicKey{'a'})
	for range 2 {
		for _, expected := range []time.Duration{0, 3 * time.Millisecond} {
			client.PriceFrame(protocol.GetArtifact, 100, 0) // A refusal.
			actual := client.PriceFrame(protocol.GetArtifact, 0, 1e6) + client.PriceFrame(protocol.GetRoster, 25e4, 0) +
				client.PriceFrame(protocol.FinishUpload, 0, 1e6)
			if actual != expected {
				t.Errorf("they cost %v, expected %v", actual, expected)
			}
		}
		accounts.RenewAllowance(client)
	}
}
