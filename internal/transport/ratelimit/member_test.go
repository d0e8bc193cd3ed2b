package ratelimit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

func TestPeerGetsItsPartOfAFastLink(t *testing.T) {
	for bytesPerSecond, expected := range map[int64]time.Duration{
		0: 15625 * time.Microsecond, 280e6: 280 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			work := NewWork(ComputeShare(4, 0).WithMinRate(bytesPerSecond))
			if _, actual := measureFlood([]*Work{work}, time.Second); (actual - expected).Abs() > 2*time.Millisecond {
				t.Errorf("bytesPerSecond=%d: the peer gets %v, expected %v", bytesPerSecond, actual, expected)
			}
		})
	}
}

// measureFlood returns the work that each of works gets in duration if all ask without pause, in this order.
func measureFlood(works []*Work, duration time.Duration) (amounts []time.Duration, total time.Duration) {
	amounts = make([]time.Duration, len(works))
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var flooders sync.WaitGroup
	for index, work := range works {
		flooders.Go(func() {
			for work.WaitAndCharge(ctx, time.Millisecond) == nil {
				amounts[index] += time.Millisecond
			}
		})
		synctest.Wait()
	}
	flooders.Wait()
	for _, amount := range amounts {
		total += amount
	}
	return amounts, total
}

func TestMembersShareOneFixedPoolOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, duration = 1000, 20 * time.Second
		share := ComputeShare(60, 64<<20).DivideAmongMembers(memberCount, NewWork(Share{}))
		works := make([]*Work, memberCount)
		for index := range works {
			works[index] = NewWork(share)
		}
		if _, total := measureFlood(works[:1], duration); total < duration/5 {
			t.Errorf("a lone member gets %v in %v, expected about a quarter of a core", total, duration)
		}
		if _, burst := measureFlood(works, time.Millisecond); burst > 12*time.Second {
			t.Errorf("the bursts of all members add up to %v, expected at most 12s", burst)
		}
		amounts, total := measureFlood(works, duration)
		if total > duration*55/100 {
			t.Errorf("all members get %v in %v, expected about half a core", total, duration)
		}
		if last := amounts[memberCount-1]; last < duration/5/memberCount {
			t.Errorf("the last member gets %v, expected its part of a quarter of a core", last)
		}
	})
}

func TestMembersShareOneFixedPoolOfResponseMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount = 100
		const responseBytes = 20 << 20
		policy := Policy{
			GetHospital: func(key identity.PublicKey) string { return key.String() }, MemberQuotas: map[string]int{},
		}
		for index := range memberCount {
			policy.MemberQuotas[identity.PublicKey{byte(index)}.String()] = 1
		}
		accounts := NewAccounts()
		accounts.SetPolicy(policy)
		var releases []func()
		canReserve := func(index int) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			size := protocol.ResponseSize{Bytes: responseBytes, IsBulk: true}
			reservation, err := accounts.NewClient(identity.PublicKey{byte(index)}).ReserveMemory(ctx, size)
			if err == nil {
				releases = append(releases, reservation.Release)
			}
			return err == nil
		}
		for index := range memberCount {
			canReserve(index)
		}
		if len(releases) != 6 {
			t.Fatalf("the members hold %d responses of 20 MiB, expected 6", len(releases))
		}
		if !canReserve(memberCount) {
			t.Error("the members block a hospital with a validator")
		}
		releases[0]()
		if !canReserve(memberCount - 1) {
			t.Error("released memory is not available to a member whose earlier request timed out")
		}
	})
}

func TestKeysOfAMemberGetNothingBeyondItsShare(t *testing.T) {
	accounts := NewAccounts()
	accounts.SetPolicy(Policy{
		GetHospital: func(identity.PublicKey) string { return "member" }, MemberQuotas: map[string]int{"member": 40},
	})
	client := accounts.NewClient(identity.PublicKey{})
	if cost := client.PriceFrame(protocol.GetArtifact, 0, 1e6); cost == 0 || client.allowance.Load() > 0 {
		t.Errorf("a model costs %v with an allowance of %d ns, expected 1ms and 0", cost, client.allowance.Load())
	}
}
