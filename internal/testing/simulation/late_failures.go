package simulation

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/wire"
)

// lateFailures finds, in the heartbeats that honest validators receive, the last failure of a busy validator or of its
// standby. Real and feigned ones restart the term G of docs/guarantees.md.
type lateFailures struct {
	// busyTimes has, by sender and receiver, the time of the last heartbeat in service if that was busy.
	busyTimes     map[[2]*validator]time.Duration
	lastFailureAt time.Duration
}

func (world *world) recordHeartbeat(from, to *validator, header []byte) {
	status, err := wire.Decode[peers.Status](header)
	hasValidator := func(machine *validator) bool {
		return world.history.getCurrentCommittee().FindIndex(machine.getSite().key.GetPublicKey()) >= 0
	}
	// A member that misses heartbeats restarts nothing.
	if err != nil || !to.hospital.isHonest() || !hasValidator(from) || !hasValidator(to) {
		return
	}
	// The receiver sees one key, so a busy twin followed by one that is out of service feigns a failure.
	failures, pair := &world.lateFailures, [2]*validator{world.validatorsByKey[from.key.GetPublicKey()][0], to}
	if failures.busyTimes == nil {
		failures.busyTimes = map[[2]*validator]time.Duration{}
	}
	busyAt, wasBusy := failures.busyTimes[pair]
	if wasBusy && (status.IsOutOfService || world.Elapsed-busyAt >= peers.OverdueTimeout) {
		failures.lastFailureAt = max(failures.lastFailureAt, busyAt)
	}
	delete(failures.busyTimes, pair)
	if status.IsBusy && !status.IsOutOfService {
		failures.busyTimes[pair] = world.Elapsed
	}
}

// measureLastFailure returns the time from deadline to the last failure since, or 0.
func (world *world) measureLastFailure(deadline time.Duration) time.Duration {
	failedAt := world.lateFailures.lastFailureAt
	for _, busyAt := range world.lateFailures.busyTimes {
		if world.Elapsed-busyAt >= peers.OverdueTimeout {
			failedAt = max(failedAt, busyAt)
		}
	}
	return max(0, failedAt-deadline)
}
