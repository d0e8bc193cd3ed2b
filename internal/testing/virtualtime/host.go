package virtualtime

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Host implements the clock, the timers and the workers of host.Host for one run of a validator. The type that embeds
// it adds the network and the source of randomness.
type Host struct {
	Clock *Clock
	// StartTime is the validator's local time when Clock.Elapsed is 0.
	StartTime time.Time
	// RunEvent runs handle on the validator's event loop. It may hold it during a pause, or drop it after a crash.
	RunEvent func(handle func())
	// DrawWorkDelay returns the time from a call of Go to its work, and DrawCompletionDelay that from the work to its
	// completion.
	DrawWorkDelay, DrawCompletionDelay func() time.Duration
}

// Now implements host.Host.
func (host *Host) Now() time.Time { return host.StartTime.Add(host.Clock.Elapsed) }

// After implements host.Host. A canceled timer counts in Clock.EventCount at its cancellation instead of its expiry.
func (host *Host) After(delay time.Duration, callback func()) (cancel func()) {
	isPending := true
	host.Clock.RunAfter(delay, func() {
		if !isPending {
			host.Clock.EventCount-- // RunEvent would drop this after a crash.
		}
		host.RunEvent(func() {
			if isPending {
				isPending = false
				callback()
			}
		})
	})
	return func() {
		if isPending {
			isPending = false
			host.Clock.EventCount++
		}
	}
}

// Go implements host.Host. The work and its completion are separate events, so a crash can fall before or between them.
func (host *Host) Go(work func() (completion func())) {
	host.PostEvent(host.DrawWorkDelay(), func() {
		completion := work()
		if completion != nil {
			host.PostEvent(host.DrawCompletionDelay(), completion)
		}
	})
}

// GetLinkRates implements host.Host for a link that is never full.
func (*Host) GetLinkRates() host.LinkRates {
	return host.LinkRates{Send: host.InitialRate, Receive: host.InitialRate}
}

// GetProgress implements host.Host for a network on which each message arrives whole.
func (*Host) GetProgress(identity.PublicKey, wire.Kind) host.Progress { return host.Progress{} }

// PostEvent passes handle to RunEvent after delay.
func (host *Host) PostEvent(delay time.Duration, handle func()) {
	host.Clock.RunAfter(delay, func() { host.RunEvent(handle) })
}
