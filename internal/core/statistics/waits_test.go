package statistics_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const (
	// slowHospital has the last two workstations.
	slowHospital  = 6
	deliveryDelay = 3 * time.Second
)

func newCluster(t *testing.T, adjustments ...func(*membership.Settings)) *nodetest.Cluster {
	t.Parallel()
	return nodetest.NewCluster(t, slowHospital+1, 2, adjustments...)
}

func delayDeliveries(cluster *nodetest.Cluster, kind wire.Kind, delay time.Duration) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == slowHospital && (envelope.Message.Kind == kind ||
			envelope.Message.Kind == wire.KindShardProbe) {
			envelope.Delay = delay
		}
	}
}

// requireWaits compares validator 1's record of round 1 with expected, allowing a second for heartbeats and commits.
// A fault may also cause further waits below a second, as when a gateway pauses for a missing workstation.
func requireWaits(t *testing.T, cluster *nodetest.Cluster, expected ...protocol.Wait) {
	t.Helper()
	node := cluster.Validators[1].Node
	cluster.WaitUntil("round 2", func() bool { return node.GetStatus().Round == 2 })
	actual := node.GetStatus().Rounds[0].Waits
	if len(expected) > 0 && len(actual) > len(expected) && actual[len(expected)].Duration < time.Second {
		actual = actual[:len(expected)]
	}
	if !slices.EqualFunc(actual, expected, func(left, right protocol.Wait) bool {
		difference := (left.Duration - right.Duration).Abs()
		return left.Step == right.Step && left.Hospital == right.Hospital && difference < time.Second
	}) {
		t.Errorf("the waits are %v, expected %v", actual, expected)
	}
}

func newWait(step protocol.Step, duration time.Duration) protocol.Wait {
	return protocol.Wait{Step: step, Hospital: "hospital-6", Duration: duration}
}

func TestHealthyRoundHasSyncTimeAndNoWait(t *testing.T) {
	cluster := newCluster(t)
	cluster.RunRound(cluster.Workstations...)
	requireWaits(t, cluster)
	if actual := cluster.Validators[1].Node.GetStatus().Rounds[0].SyncTime; actual != time.Millisecond {
		t.Errorf("SyncTime is %v, expected 1ms, the duration of a worker's job", actual)
	}
}

func TestRecordNamesHospitalWithSlowDeliveries(t *testing.T) {
	for step, kind := range map[protocol.Step]wire.Kind{
		protocol.StepCheckIn: wire.KindCheckInDelivery, protocol.StepUpload: wire.KindShardDelivery,
	} {
		t.Run(string(step), func(t *testing.T) {
			cluster := newCluster(t)
			delayDeliveries(cluster, kind, deliveryDelay)
			cluster.RunRound(cluster.Workstations...)
			requireWaits(t, cluster, newWait(step, deliveryDelay))
		})
	}
}

func TestRecordNamesHospitalWithMissingWorkstations(t *testing.T) {
	const submitTimeout = 20 * time.Second
	cluster := newCluster(t, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(submitTimeout)
	})
	cluster.CheckIn(cluster.Workstations[:13]...)
	cluster.Mask(cluster.Workstations[:12]...)
	cluster.Upload(cluster.Workstations[:12]...)
	requireWaits(t, cluster,
		newWait(protocol.StepDropout, submitTimeout), newWait(protocol.StepAbsence, nodetest.PhaseTimeout))
}

func TestOnlyTimeAfterTheDeadlineIsAWaitWithinARoundPeriod(t *testing.T) {
	const gracePeriod = 2 * time.Second
	for name, expected := range map[string][]protocol.Wait{
		"credited before the deadline": nil,
		"never credited":               {newWait(protocol.StepUploadHold, gracePeriod+3*membership.MinBatchTime)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, func(settings *membership.Settings) {
				settings.RoundPeriod = membership.Duration(30 * time.Second)
				settings.GracePeriod = membership.Duration(gracePeriod)
			})
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations...)
			cluster.Upload(cluster.Workstations[:12]...)
			delayDeliveries(cluster, wire.KindShardDelivery, 20*time.Second)
			if expected != nil {
				cluster.RunFor(29*time.Second - cluster.Elapsed)
			}
			for _, workstation := range cluster.Workstations[12:] {
				workstation.StartUpload(cluster.Validators[slowHospital])
			}
			requireWaits(t, cluster, expected...)
		})
	}
}

func TestRecordNamesValidatorWhoseVoteTheQuorumNeeds(t *testing.T) {
	cluster := newCluster(t)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, vote := range envelope.ListPayloads(protocol.PayloadResult) {
			envelope.IsDropped = envelope.IsDropped || vote.Author == 4 || vote.Author == 5
			if vote.Author == slowHospital {
				envelope.Delay = deliveryDelay
			}
		}
	}
	cluster.Upload(cluster.Workstations...)
	requireWaits(t, cluster, newWait(protocol.StepResultVote, deliveryDelay))
}

func TestRecordNamesReplacedLeader(t *testing.T) {
	cluster := newCluster(t)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[:2]...)
	cluster.Validators[0].Stop()
	stoppedAt := cluster.GetTime()
	cluster.Upload(cluster.Workstations[2:]...)
	requireWaits(t, cluster,
		protocol.Wait{Step: protocol.StepLeader, Hospital: "hospital-0", Duration: cluster.GetTime().Sub(stoppedAt)})
}

// requireOutage requires that validator attributes about duration of round 1 to an outage of silentHospitals, and at
// most maxOtherWait to any other step.
func requireOutage(
	t *testing.T, validator *nodetest.Validator, duration, maxOtherWait time.Duration, silentHospitals ...string,
) {
	t.Helper()
	waits := validator.Node.GetStatus().Rounds[0].Waits
	if len(waits) == 0 || waits[0].Step != protocol.StepQuorum || (waits[0].Duration-duration).Abs() > 6*time.Second ||
		!slices.Equal(waits[0].SilentHospitals, silentHospitals) || len(waits) > 1 && waits[1].Duration > maxOtherWait {
		t.Errorf("validator %d has the waits %v, expected %v without a quorum for %q, and no other above %v",
			validator.Index, waits, duration, silentHospitals, maxOtherWait)
	}
}

func waitForRound2(cluster *nodetest.Cluster) {
	cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round == 2
	})
}

func TestStallWithoutAQuorumNamesTheSilentValidators(t *testing.T) {
	const outageDuration, submitTimeout = 35 * time.Second, 10 * time.Second
	isSilent := func(index int) bool { return index >= 4 }
	for name, interrupt := range map[string]func(*nodetest.Envelope){
		"partition": func(envelope *nodetest.Envelope) {
			envelope.IsDropped = isSilent(envelope.From) != isSilent(envelope.To)
		},
		"only receiving": func(envelope *nodetest.Envelope) { envelope.IsDropped = isSilent(envelope.From) },
		"only sending":   func(envelope *nodetest.Envelope) { envelope.IsDropped = isSilent(envelope.To) },
	} {
		for _, dropoutCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s/dropoutCount=%d", name, dropoutCount), func(t *testing.T) {
				cluster := newCluster(t, func(settings *membership.Settings) {
					settings.SubmitTimeout = membership.Duration(submitTimeout)
				})
				cluster.CheckIn(cluster.Workstations...)
				cluster.Mask(cluster.Workstations...)
				cluster.Upload(cluster.Workstations[4:]...)
				cluster.Intercept = interrupt
				for _, workstation := range cluster.Workstations[dropoutCount:4] {
					workstation.StartUpload(workstation.Home)
				}
				cluster.RunFor(outageDuration)
				cluster.Intercept = nil
				waitForRound2(cluster)
				maxOtherWait := time.Duration(dropoutCount) * submitTimeout
				requireOutage(t, cluster.Validators[1], outageDuration, maxOtherWait,
					"hospital-4", "hospital-5", "hospital-6")
			})
		}
	}
}

func TestValidatorThatIsCutOffNamesOnlyItself(t *testing.T) {
	const outageDuration = 20 * time.Second
	cluster := newCluster(t, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(time.Minute)
	})
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == slowHospital || envelope.To == slowHospital
	}
	cluster.RunFor(outageDuration)
	cluster.Intercept = nil
	cluster.RunFor(5 * time.Second)
	cluster.Upload(cluster.Workstations...)
	waitForRound2(cluster)
	requireOutage(t, cluster.Validators[slowHospital], outageDuration, 0, "hospital-6")
	requireWaits(t, cluster)
}

// Validators whose disks hang send heartbeats, but no votes.
func TestStallWithHeartbeatsBlamesNoHospital(t *testing.T) {
	const outageDuration = 35 * time.Second
	cluster := newCluster(t)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From >= 4 && envelope.Message.Kind != wire.KindPeerStatus &&
			envelope.Message.Kind != wire.KindAcknowledgement
	}
	for _, workstation := range cluster.Workstations[:2] {
		workstation.StartUpload(cluster.Validators[0])
	}
	cluster.RunFor(outageDuration)
	cluster.Intercept = nil
	waitForRound2(cluster)
	requireOutage(t, cluster.Validators[1], outageDuration, 0)
}

func TestRestartedValidatorBlamesNobodyForTheRetriesAfterItsOutage(t *testing.T) {
	cluster := newCluster(t)
	cluster.RunRound(cluster.Workstations...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[:12]...)
	restarted := cluster.Validators[1]
	restarted.Stop()
	restarted.Start()
	cluster.RunFor(2 * time.Second)
	cluster.Upload(cluster.Workstations[12:]...)
	cluster.WaitUntil("round 3", func() bool { return restarted.Node.GetStatus().Round == 3 })
	for _, record := range restarted.Node.GetStatus().Rounds {
		if len(record.Waits) > 0 {
			t.Errorf("round %d has the waits %v, expected none", record.Round, record.Waits)
		}
	}
}
