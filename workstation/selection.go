package workstation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/wire"
)

const (
	// probeInterval separates waves of probes, each twice as large as the one before. So the usual case costs one
	// probe, and 19 silent validators in a row cost one silence timeout and four intervals.
	probeInterval = 150 * time.Millisecond
	// probeGracePeriod is how long a selection waits for a probe whose answer it can do without.
	probeGracePeriod = 150 * time.Millisecond
	// A strict selection waits for an earlier candidate up to minStrictWait, or strictWaitFactor times as long as the
	// healthy one took, if that is more. Waiting for its silence timeout would double the cost of a failover.
	minStrictWait    = 600 * time.Millisecond
	strictWaitFactor = 3
)

// orderValidators returns the validator of hospital, then the others in a pseudorandom order that all workstations
// of hospital share in the round of domain. The orders of all hospitals form a Latin square: no two have the same
// validator at the same index, which halves the collisions at a gateway (journal/failover-throughput.md).
func orderValidators(validators []validator, domain wire.Domain, hospital string) []validator {
	random, cycle := rand.New(rand.NewChaCha8(domain.Hash("failover-order"))), slices.Clone(validators)
	random.Shuffle(len(cycle), func(left, right int) { cycle[left], cycle[right] = cycle[right], cycle[left] })
	own := slices.IndexFunc(cycle, func(candidate validator) bool { return candidate.Hospital == hospital })
	if own < 0 {
		return cycle
	}
	order := append(make([]validator, 0, len(cycle)), cycle[own])
	for _, offset := range random.Perm(len(cycle) - 1) {
		order = append(order, cycle[(own+1+offset)%len(cycle)])
	}
	return order
}

// selectValidator returns the first healthy one of candidates. If isStrict, it waits longer for the earlier
// candidates that were not silent last time, so that independent workstations select the same one.
func (pool *pool) selectValidator(
	ctx context.Context, candidates []validator, isStrict bool,
) (selected validator, isFound bool) {
	if len(candidates) > 0 && candidates[0].Hospital == pool.ownHospital &&
		pool.getHealth(candidates[0]) == healthGood {
		return candidates[0], true
	}
	var probes []*probe
	var nextWaveAt time.Time
	finished, decided := make(chan struct{}, len(candidates)), make(chan struct{})
	defer close(decided)
	for ctx.Err() == nil {
		state := inspectProbes(probes, isStrict)
		canStartWave := state.firstHealthy < 0 && len(probes) < len(candidates)
		switch {
		case state.firstHealthy >= 0 && !state.isBlocked:
			return candidates[state.firstHealthy], true
		case canStartWave && (!state.isHealthyLikely || !time.Now().Before(nextWaveAt)):
			for _, candidate := range candidates[len(probes):min(2*len(probes)+1, len(candidates))] {
				started := pool.startProbe(candidate)
				probes = append(probes, started)
				go func() {
					<-started.done
					finished <- struct{}{}
					if <-decided; candidate != selected {
						pool.closeUnusedConnection(candidate)
					}
				}()
			}
			nextWaveAt = time.Now().Add(probeInterval)
		case !state.isPending:
			return validator{}, false
		default:
			select {
			case <-finished:
			case <-time.After(probeInterval / 3):
			case <-ctx.Done():
			}
		}
	}
	return validator{}, false
}

// probeState describes the probes up to the first healthy one.
type probeState struct {
	// firstHealthy is an index, or -1.
	firstHealthy int
	// isPending reports a probe without a verdict, and isBlocked one whose verdict must be awaited.
	isPending, isBlocked bool
	// isHealthyLikely reports a pending probe of a validator that was not silent last time.
	isHealthyLikely bool
}

func inspectProbes(probes []*probe, isStrict bool) probeState {
	state := probeState{
		firstHealthy: slices.IndexFunc(probes, func(probe *probe) bool {
			return isClosed(probe.done) && probe.isHealthy
		}),
	}
	strictWait := minStrictWait
	if state.firstHealthy >= 0 {
		strictWait = max(strictWait, strictWaitFactor*probes[state.firstHealthy].duration)
		probes = probes[:state.firstHealthy]
	}
	for _, probe := range probes {
		if isClosed(probe.done) && !probe.isHealthy {
			continue
		}
		wait := probeGracePeriod
		if isStrict && !probe.wasSilent {
			wait = strictWait
		}
		state.isPending, state.isHealthyLikely = true, state.isHealthyLikely || !probe.wasSilent
		state.isBlocked = state.isBlocked || time.Since(probe.startedAt) < wait
	}
	return state
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// sleepWithJitter waits between a half and one and a half times duration, or until ctx ends.
func sleepWithJitter(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration/2 + rand.N(duration)):
	case <-ctx.Done():
	}
}
