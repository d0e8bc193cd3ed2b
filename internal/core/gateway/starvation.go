package gateway

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// All times in this package are on the run clock. While the process is starved of CPU, it therefore seals no more
// bundles and expires no more drafts for the same work. This file converts the times of the Timer and the Peers, and
// returns the time that the starvation has taken from the workstations (journal/overload-feedback.md).

// arrivalTimeout is the time without a new submission after which a starved gateway expects none. It is a workstation's
// longest backoff.
const arrivalTimeout = 2 * time.Second

// runClockView is the Timer and the Peers of a Config, with their times on the run clock.
type runClockView struct {
	Timer
	Peers
	wallHost host.Host
	clock    *host.RunClock
	// initialOffset is the result of getOffset at the gateway's creation.
	initialOffset time.Duration
	// dueAt is zero until the phase is due. extensionEnd is then later by the starved time of the phase.
	dueAt, extensionEnd time.Time
}

// applyRunClock returns config on the run clock, and the view that is its Timer and its Peers.
func applyRunClock(config Config) (Config, *runClockView) {
	view := &runClockView{Timer: config.Timer, Peers: config.Peers, wallHost: config.Host, clock: config.RunClock}
	view.initialOffset = view.getOffset()
	requestUpdate := config.RequestUpdate
	config.RequestUpdate = func(delay time.Duration) { requestUpdate(view.clock.ComputeWallDelay(delay)) }
	config.Host = view.clock.WrapHost(config.Host)
	config.Timer = view
	config.Peers = view
	return config, view
}

// getOffset returns what converts a time from the wall clock to the run clock.
func (view *runClockView) getOffset() time.Duration {
	return -view.clock.GetStarvedTime(view.wallHost.Now())
}

func (view *runClockView) GetWindow() (start, deadline time.Time) {
	offset := view.getOffset()
	if dueAt := view.GetDueTime(); !dueAt.IsZero() {
		offset = dueAt.Sub(view.Timer.GetDueTime()) // A past deadline does not move.
	}
	start, deadline = view.Timer.GetWindow()
	return start.Add(offset), deadline.Add(offset)
}

func (view *runClockView) GetDueTime() time.Time {
	if dueAt := view.Timer.GetDueTime(); view.dueAt.IsZero() && !dueAt.IsZero() {
		view.dueAt = dueAt.Add(view.getOffset())
		view.extensionEnd = dueAt.Add(view.initialOffset)
	}
	return view.dueAt
}

func (view *runClockView) FindDueTime(
	committee *identity.Committee, round uint64, phase protocol.Phase,
) (time.Time, bool) {
	dueAt, isFound := view.Peers.FindDueTime(committee, round, phase)
	return dueAt.Add(view.getOffset()), isFound
}

// isDeadlineExtended reports whether the phase is due, but has not lasted its whole timeout on the run clock. The
// gateway may then have delayed the roster or the requests of its workstations, so it refuses none as late.
func (environment *environment) isDeadlineExtended() bool {
	view := environment.view
	return environment.isDue() && view.extensionEnd.After(view.dueAt) &&
		environment.Host.Now().Before(view.extensionEnd)
}

// expectsDelayedSubmissions reports whether own workstations still arrive during the extension. Without arrivals, the
// missing ones are dropouts, and the starvation costs no time.
func (gateway *Gateway) expectsDelayedSubmissions() bool {
	lastArrivalAt := getLater(gateway.sealer.createdAt, gateway.submissions.histories[gateway.Hospital].lastRequestAt)
	return gateway.isDeadlineExtended() && gateway.Host.Now().Sub(lastArrivalAt) < arrivalTimeout
}
