package ratelimit

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
)

func TestRenewedAllowanceEndsTheWaitForTheAccount(t *testing.T) {
	const renewalDelay, accountDelay = 10 * time.Millisecond, 4 * time.Second
	// Debt carries over, so a key that has spent two allowances still waits for its account.
	for spent, expected := range map[time.Duration]time.Duration{RoundCost: renewalDelay, 2 * RoundCost: accountDelay} {
		synctest.Test(t, func(t *testing.T) {
			accounts := NewAccounts()
			client := accounts.NewClient(identity.PublicKey{1})
			client.Charge(spent)
			client.Account.work.Charge(time.Duration(faultyCoreCount * float64(accountDelay)))
			time.AfterFunc(renewalDelay, func() { accounts.RenewAllowance(client) })
			startedAt := time.Now()
			_, err := client.WaitAndCharge(t.Context(), RequestCost)
			if elapsed := time.Since(startedAt); err != nil || elapsed != expected {
				t.Errorf("spent=%v: WaitAndCharge returned %v after %v, expected %v", spent, err, elapsed, expected)
			}
		})
	}
}
