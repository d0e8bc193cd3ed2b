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

// maxGraceLag is the interval of heartbeats in a due phase.
const maxGraceLag = time.Second

// On a saturated machine, certificates leave at intervals that grow with the number of validators.
const blockIntervalPerValidator, maxBlockInterval = 125 * time.Millisecond, 4 * time.Second

// runClockView is the Timer and the Peers of a Config, with their times on the run clock.
type runClockView struct {
	Timer
	Peers
	wallHost host.Host
	clock    *host.RunClock
	// createdAt is on the wall clock, and initialOffset is the result of getOffset then.
	createdAt     time.Time
	initialOffset time.Duration
	// dueAt is zero until the phase is due. extensionEnd is then later by the starved time of the phase.
	dueAt, extensionEnd time.Time
	// skippedTime is the starved time that followGracePeriod has counted after all.
	skippedTime time.Duration
}

// applyRunClock returns config on the run clock, and the view that is its Timer and its Peers.
func applyRunClock(config Config) (Config, *runClockView) {
	view := &runClockView{Timer: config.Timer, Peers: config.Peers, wallHost: config.Host, clock: config.RunClock}
	view.createdAt = config.Host.Now()
	view.initialOffset = view.getOffset()
	requestUpdate := config.RequestUpdate
	config.RequestUpdate = func(delay time.Duration) { requestUpdate(view.clock.ComputeWallDelay(delay)) }
	config.Host = viewHost{config.Host, view}
	config.Timer = view
	config.Peers = view
	return config, view
}

// getOffset returns what converts a time from the wall clock to the run clock.
func (view *runClockView) getOffset() time.Duration {
	return view.skippedTime - view.clock.GetStarvedTime(view.wallHost.Now())
}

// viewHost has the time of a view. The gateway's only timer is RequestUpdate.
type viewHost struct {
	host.Host
	view *runClockView
}

func (wrapped viewHost) Now() time.Time {
	now := wrapped.Host.Now()
	return now.Add(wrapped.view.skippedTime - wrapped.view.clock.GetStarvedTime(now))
}

// followGracePeriod counts the starved time after the deadline if the validators' grace period has. A gateway that
// alone is starved would otherwise wait beyond its bound.
func (environment *environment) followGracePeriod() {
	view, state := environment.view, environment.Round
	if !environment.isDue() {
		return
	}
	uncountedTime := view.dueAt.Sub(view.Timer.GetDueTime()) - view.getOffset()
	start, isFound := view.FindDueTime(state.Committee, state.Domain.Round, environment.Phase)
	// The age of a heartbeat counts as grace period, also while that is paused.
	if lag := min(view.dueAt.Sub(start)-maxGraceLag, uncountedTime); isFound && lag > 0 {
		view.skippedTime += lag
	}
}

// getOrigin returns the gateway's creation as if the wall clock had measured the time since. Intervals from it end
// together at all gateways, whose run clocks differ.
func (view *runClockView) getOrigin() time.Time { return view.createdAt.Add(view.getOffset()) }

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

// awaitSharedBlock reports whether the certificate of outgoing waits for a time that all gateways have in common. A
// block costs n² messages, and a ledger that orders each certificate alone takes the CPU from the work that would fill
// its blocks. The wait ends as soon as the machine has a free core.
func (certifier *certifier) awaitSharedBlock(outgoing *delivery) bool {
	view := certifier.view
	if !view.clock.IsMachineSaturated() || certifier.isDue() {
		return false
	}
	now := view.wallHost.Now()
	if outgoing.heldUntil.IsZero() {
		interval := min(time.Duration(len(certifier.Round.Committee.Keys))*blockIntervalPerValidator, maxBlockInterval)
		outgoing.heldUntil = now.Truncate(interval).Add(interval)
	}
	return now.Before(outgoing.heldUntil)
}

// getIntervalFactor lengthens the sealing interval on a saturated machine, because each bundle costs every validator a
// verification, a sync and a certificate.
func (sealer *sealer) getIntervalFactor() int {
	if !sealer.view.clock.IsMachineSaturated() {
		return 1
	}
	const validatorsPerStep, maxFactor = 10, 4
	return min(1+len(sealer.Round.Committee.Keys)/validatorsPerStep, maxFactor)
}
