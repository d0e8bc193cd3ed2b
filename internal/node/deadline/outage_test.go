package deadline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// outageKind says how the first f+1 validators leave the quorum.
type outageKind string

const (
	outagePartition outageKind = "partition"
	// outageBuffered is a partition after which the buffered messages arrive, as with TCP.
	outageBuffered outageKind = "buffered"
	// outageReceiveOnly drops only the messages that the validators send.
	outageReceiveOnly outageKind = "receive-only"
	// outageSuspension is SIGSTOP.
	outageSuspension outageKind = "suspension"
	outageCrash      outageKind = "crash"

	outageValidatorCount, outageTargetCount = 4, 2
	outagePhaseTimeout                      = 12 * time.Second
)

// suspendableHost defers timers and completions until *resumeAt.
type suspendableHost struct {
	host.Host
	resumeAt *time.Time
}

func (suspendable suspendableHost) runWhenResumed(callback func()) {
	if remaining := suspendable.resumeAt.Sub(suspendable.Now()); remaining > 0 {
		suspendable.Host.After(remaining, callback)
		return
	}
	callback()
}

func (suspendable suspendableHost) After(delay time.Duration, callback func()) (cancel func()) {
	suspendable.Host.After(delay, func() { suspendable.runWhenResumed(func() { callback() }) })
	return func() { callback = func() {} }
}

func (suspendable suspendableHost) Go(work func() func()) {
	suspendable.Host.Go(func() func() {
		completion := work()
		if completion == nil {
			return nil
		}
		return func() { suspendable.runWhenResumed(completion) }
	})
}

// outageCluster has four validators and one member, each with two workstations.
type outageCluster struct {
	*nodetest.Cluster
	resumeAt time.Time
	// active holds one workstation of each hospital. The others stay missing, so that only the deadline ends a phase.
	active []*nodetest.Workstation
}

func newOutageCluster(t *testing.T) *outageCluster {
	cluster := &outageCluster{}
	cluster.Cluster = nodetest.NewClusterWithMembers(t, outageValidatorCount, 1, 2, nodetest.ParameterCount,
		func(settings *membership.Settings) {
			settings.CheckInTimeout = membership.Duration(outagePhaseTimeout)
			settings.SubmitTimeout = membership.Duration(outagePhaseTimeout)
		})
	cluster.makeTargetsSuspendable()
	cluster.Validators[outageValidatorCount].Start()
	for index, validator := range cluster.Validators {
		cluster.WaitUntil("readiness", validator.Core.IsReady)
		cluster.active = append(cluster.active, cluster.Workstations[2*index])
	}
	return cluster
}

func (cluster *outageCluster) makeTargetsSuspendable() {
	for _, validator := range cluster.Validators[:outageTargetCount] {
		validator.AdjustConfig = func(config *core.Config) {
			config.Host = suspendableHost{config.Host, &cluster.resumeAt}
		}
		restartValidator(cluster.Cluster, validator.Index)
	}
}

func (cluster *outageCluster) runOutage(kind outageKind, duration time.Duration) {
	end := cluster.GetTime().Add(duration)
	targets := cluster.Validators[:outageTargetCount]
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		isFromTarget := envelope.From < outageTargetCount
		isToTarget := envelope.To < outageTargetCount
		switch {
		case kind == outageReceiveOnly:
			envelope.IsDropped = isFromTarget
		case kind == outagePartition:
			envelope.IsDropped = isFromTarget || isToTarget
		case kind != outageCrash && (isFromTarget || isToTarget):
			envelope.Delay = end.Sub(cluster.GetTime())
		}
	}
	if kind == outageSuspension {
		// The validators read the buffered heartbeats before their first timer runs.
		cluster.resumeAt = end.Add(time.Microsecond)
	}
	if kind == outageCrash {
		for _, validator := range targets {
			validator.Stop()
			cluster.RunAfter(duration, validator.Start)
		}
	}
	cluster.RunFor(duration)
	cluster.Intercept = nil
}

// sweepOutages calls run for each kind and duration of an outage, and for starts from minLead to 6 s before the
// deadline. The step is no divisor of the heartbeat interval.
func sweepOutages(
	t *testing.T, kinds []outageKind, minLead time.Duration,
	run func(cluster *outageCluster, kind outageKind, lead, duration time.Duration),
) {
	for _, kind := range kinds {
		for _, duration := range []time.Duration{2 * time.Second, 9 * time.Second, 25 * time.Second} {
			for lead := minLead; lead < 6*time.Second; lead += 700 * time.Millisecond {
				t.Run(fmt.Sprintf("%s/duration=%v/lead=%v", kind, duration, lead), func(t *testing.T) {
					t.Parallel()
					run(newOutageCluster(t), kind, lead, duration)
				})
			}
		}
	}
}

// startUploads gets all workstations but the active ones and the last one a receipt. It returns those that the round
// must credit, and the deadline.
func (cluster *outageCluster) startUploads() (expected []*nodetest.Workstation, deadline time.Time) {
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	deadline = cluster.Validators[0].Node.Inspect().Deadline
	expected = cluster.Workstations[:len(cluster.Workstations)-1]
	cluster.Upload(slices.DeleteFunc(slices.Clone(expected), func(workstation *nodetest.Workstation) bool {
		return slices.Contains(cluster.active, workstation)
	})...)
	return expected, deadline
}

func (cluster *outageCluster) startActiveUploads() {
	for _, workstation := range cluster.active {
		workstation.StartUpload(workstation.Home)
	}
}

// requestLead is how long before the deadline the active workstations send their requests.
const requestLead = 50 * time.Millisecond

// sweepNetworkOutages has one active workstation, so that the other gateways have no own work to wait for.
func sweepNetworkOutages(
	t *testing.T, minLead time.Duration,
	run func(cluster *outageCluster, kind outageKind, lead, duration time.Duration),
) {
	for name, hospital := range map[string]int{"validator": 0, "member": outageValidatorCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweepOutages(t, []outageKind{outagePartition, outageBuffered, outageReceiveOnly}, minLead,
				func(cluster *outageCluster, kind outageKind, lead, duration time.Duration) {
					cluster.active = cluster.active[hospital : hospital+1]
					run(cluster, kind, lead, duration)
				})
		})
	}
}

// The shards take 2 s, so an outage that begins after the deadline still interrupts the batch.
func TestOutageCostsNoPunctualUpdateItsCredit(t *testing.T) {
	t.Parallel()
	const minLead = -1300 * time.Millisecond
	sweepNetworkOutages(t, minLead, func(cluster *outageCluster, kind outageKind, lead, duration time.Duration) {
		expected, deadline := cluster.startUploads()
		cluster.Intercept = delayShards
		cluster.RunAfter(deadline.Sub(cluster.GetTime())-requestLead, cluster.startActiveUploads)
		cluster.RunFor(deadline.Sub(cluster.GetTime()) - lead)
		cluster.runOutage(kind, duration)
		cluster.RequirePublished(expected...)
	})
}

func TestOutageCostsNoPunctualCheckInItsAdmission(t *testing.T) {
	t.Parallel()
	const minLead = 100 * time.Millisecond
	sweepNetworkOutages(t, minLead, func(cluster *outageCluster, kind outageKind, lead, duration time.Duration) {
		cluster.CheckIn(cluster.Workstations[1])
		cluster.RunFor(100 * time.Millisecond)
		deadline := cluster.Validators[0].Node.Inspect().Deadline
		punctual := cluster.active[0]
		punctual.Prepare(punctual.Home)
		cluster.RunAfter(deadline.Sub(cluster.GetTime())-requestLead, func() { punctual.StartCheckIn(punctual.Home) })
		cluster.RunFor(deadline.Sub(cluster.GetTime()) - lead)
		cluster.runOutage(kind, duration)
		cluster.RequireSuccess(punctual)
	})
}

// A workstation cannot upload while its validator does not run, so it needs the rest of the phase afterwards.
func TestRestOfThePhaseRemainsAfterAnOutage(t *testing.T) {
	t.Parallel()
	sweepOutages(t, []outageKind{outageSuspension, outageCrash}, 300*time.Millisecond,
		func(cluster *outageCluster, kind outageKind, lead, duration time.Duration) {
			expected, deadline := cluster.startUploads()
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - lead)
			cluster.runOutage(kind, duration)
			remaining := lead
			if kind == outageCrash && duration < peers.ContactTimeout {
				// Nobody detects this outage, so the deadline moves only to let the workstations reconnect.
				remaining = max(lead-duration, 1500*time.Millisecond)
			}
			cluster.RunFor(remaining - requestLead)
			cluster.startActiveUploads()
			cluster.RequirePublished(expected...)
		})
}

// A deadline that passes during an outage moves, so a light gateway must not end its phase by its own clock.
func TestLightGatewayIsDueOnlyAfterTheValidators(t *testing.T) {
	t.Parallel()
	const member = outageValidatorCount
	sweepOutages(t, []outageKind{outageCrash}, 2400*time.Millisecond,
		func(cluster *outageCluster, kind outageKind, lead, duration time.Duration) {
			_, deadline := cluster.startUploads()
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - lead)
			cluster.runOutage(kind, duration)
			isDue := map[int]bool{}
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				if envelope.Message.Kind == wire.KindPeerStatus &&
					nodetest.Decode[peers.Status](envelope.Message.Header).IsDue {
					isDue[envelope.From] = true
				}
			}
			cluster.WaitUntil("a due phase at the member", func() bool { return isDue[member] })
			if dueCount := len(isDue) - 1; dueCount < outageTargetCount {
				cluster.RequireNoError(fmt.Errorf("the member is due after %d validators, expected f+1", dueCount))
			}
		})
}

// The end of the period, from which the first processes took their deadline, has passed during the outage.
func TestRestartAfterAPauseKeepsTheDeadline(t *testing.T) {
	t.Parallel()
	const period = time.Minute
	cluster := startSubmitPhase(t, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(period)
	})
	cluster.RunFor(period / 4)
	remaining := cluster.Validators[0].Node.Inspect().Deadline.Sub(cluster.GetTime())
	cluster.Intercept = splitInHalves
	cluster.RunFor(period)
	cluster.Intercept = nil
	for _, validator := range cluster.Validators {
		validator.Stop()
		validator.Start()
	}
	cluster.RunFor(remaining - requestLead)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

// The validators that cannot send still hear a quorum. If their timers ran on, the others would adopt their deadline.
func TestTimerPausesWhileNoQuorumHearsIt(t *testing.T) {
	t.Parallel()
	const lead = 8 * time.Second
	cluster := newOutageCluster(t)
	expected, deadline := cluster.startUploads()
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - lead)
	cluster.runOutage(outageReceiveOnly, time.Minute)
	cluster.RunFor(lead - requestLead)
	cluster.startActiveUploads()
	cluster.RequirePublished(expected...)
}
