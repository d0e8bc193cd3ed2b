package host

import "time"

// Debouncer runs one function on the event loop at the earliest of the requested times, so that a burst of events
// costs one run.
type Debouncer struct {
	host Host
	run  func()
	// dueAt is when the scheduled run is due. It is zero during a run.
	dueAt  time.Time
	cancel func()
}

// NewDebouncer returns a debouncer of run.
func NewDebouncer(host Host, run func()) *Debouncer { return &Debouncer{host: host, run: run} }

// Request makes the function run within delay.
func (debouncer *Debouncer) Request(delay time.Duration) {
	dueAt := debouncer.host.Now().Add(delay)
	if !debouncer.dueAt.IsZero() {
		if !dueAt.Before(debouncer.dueAt) {
			return
		}
		debouncer.cancel()
	}
	debouncer.dueAt = dueAt
	debouncer.cancel = debouncer.host.After(delay, func() {
		debouncer.dueAt = time.Time{}
		debouncer.run()
	})
}
