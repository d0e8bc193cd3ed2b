package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const faultyIndex = 3

// falsifyHeartbeats passes the heartbeats of the faulty validator through alter, and drops its dropout notice.
func falsifyHeartbeats(cluster *nodetest.Cluster, alter func(*peers.Status)) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From != faultyIndex {
			return
		}
		envelope.IsDropped = len(envelope.ListPayloads(protocol.PayloadDropoutNotice)) > 0
		if envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			alter(status)
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	}
}

func TestRestartsMoveNeitherTheDeadlineNorTheGracePeriod(t *testing.T) {
	const submitTimeout, gracePeriod, restartInterval = 30 * time.Second, 20 * time.Second, 5 * time.Second
	const bound = gracePeriod + 3*membership.MinBatchTime
	for isBusy, expected := range map[bool]time.Duration{false: submitTimeout, true: submitTimeout + bound} {
		t.Run(fmt.Sprint("isBusy=", isBusy), func(t *testing.T) {
			cluster := startSubmitPhase(t, func(settings *membership.Settings) {
				settings.SubmitTimeout = membership.Duration(submitTimeout)
				settings.GracePeriod = membership.Duration(gracePeriod)
			})
			start := cluster.GetTime()
			cluster.Upload(cluster.Workstations[1:]...)
			falsifyHeartbeats(cluster, func(status *peers.Status) {
				*status = peers.Status{Epoch: 1, Round: 1, Phase: protocol.PhaseSubmit, IsDue: !isBusy, IsBusy: isBusy}
			})
			for step := 0; cluster.GetTime().Sub(start) < 2*expected; step++ {
				restartValidator(cluster, step%faultyIndex)
				cluster.RunFor(restartInterval)
			}
			// A restarted validator needs one heartbeat of its peers.
			actual := cluster.RequirePublished(cluster.Workstations[1:]...).Time.Sub(start)
			if actual < expected-time.Second || actual > expected+peers.IdleInterval {
				t.Fatalf("the uploads ended after %v, expected %v", actual, expected)
			}
		})
	}
}

// The faulty hospital changes its enrollment, so that the idle timeout applies, and claims that its deadline has
// passed. Its own check-in is finalized after that timeout, but before the notices.
func TestIdleTimeoutDoesNotShortenARoundWithACheckIn(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	own := cluster.Workstations[faultyIndex]
	for _, workstation := range cluster.Workstations {
		workstation.Prepare(workstation.Home)
	}
	enrollAtFaultyHospital(cluster)
	cluster.RunFor(800 * time.Millisecond)
	falsifyHeartbeats(cluster, func(status *peers.Status) {
		*status = peers.Status{Epoch: 1, Round: 1, Phase: protocol.PhaseCheckIn, IsDue: true}
	})
	interceptHeartbeat := cluster.Intercept
	noticeCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		interceptHeartbeat(envelope)
		if len(envelope.ListPayloads(protocol.PayloadCheckIns)) > 0 {
			envelope.Delay = 400 * time.Millisecond
		}
		if len(envelope.ListPayloads(protocol.PayloadIdleNotice)) > 0 {
			envelope.Delay = 400 * time.Millisecond
			noticeCount++
		}
	}
	own.StartCheckIn(own.Home)
	cluster.RunFor(nodetest.PhaseTimeout / 2)
	if noticeCount == 0 {
		t.Fatal("no validator reached the idle timeout")
	}
	for _, workstation := range cluster.Workstations[:faultyIndex] {
		workstation.StartCheckIn(workstation.Home)
	}
	cluster.RequireSuccess(cluster.Workstations...)
}

func TestRestartsOfAllValidatorsExtendAPhaseOnce(t *testing.T) {
	restartAll := func(cluster *nodetest.Cluster) {
		for _, validator := range cluster.Validators {
			validator.Stop()
		}
		cluster.RunFor(time.Hour)
		for _, validator := range cluster.Validators {
			validator.Start()
		}
		cluster.RunFor(nodetest.PhaseTimeout * 3 / 4)
	}
	cluster := startSubmitPhase(t)
	cluster.RunFor(nodetest.PhaseTimeout * 3 / 4)
	restartAll(cluster)
	cluster.Upload(cluster.Workstations[1:]...)
	restartAll(cluster)
	restartAll(cluster)
	if status := cluster.Validators[0].Node.GetStatus(); status.Round == 1 {
		t.Fatalf("round 1 is in phase %v after 3 times submit_timeout of running time, expected its end", status.Phase)
	}
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

func enrollAtFaultyHospital(cluster *nodetest.Cluster) {
	own := cluster.Workstations[faultyIndex]
	enrollment := governance.Enrollment{Name: "workstation-3", Key: own.Key.GetPublicKey(), MaxSampleCount: 1}
	action := governance.Action{Enroll: []governance.Enrollment{enrollment}}
	own.Home.BroadcastPayload(1, protocol.PayloadGovernance, governance.Submission{Action: action})
}

func TestWaitingChangeDoesNotShortenTheCheckIn(t *testing.T) {
	const changeLead = 800 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, 1)
	last := cluster.Workstations[0]
	last.Prepare(last.Home)
	enrollAtFaultyHospital(cluster)
	cluster.RunFor(changeLead)
	cluster.CheckIn(cluster.Workstations[1:]...)
	cluster.RunFor(nodetest.PhaseTimeout - changeLead/2)
	last.StartCheckIn(last.Home)
	cluster.RequireSuccess(last)
}

func TestFalseAnnouncementDelaysAWaitingChangeByOnePhaseAtMost(t *testing.T) {
	const gracePeriod = 2 * time.Second
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
		settings.GracePeriod = membership.Duration(gracePeriod)
	})
	falsifyHeartbeats(cluster, func(status *peers.Status) {
		*status = peers.Status{Epoch: 1, Round: 1, Phase: protocol.PhaseCheckIn, IsBusy: true}
	})
	cluster.RunFor(time.Minute)
	enrollAtFaultyHospital(cluster)
	for _, expectedRound := range []uint64{1, 2} {
		cluster.RunFor((nodetest.PhaseTimeout+gracePeriod)/2 + time.Second)
		if actual := cluster.Validators[0].Node.GetStatus().Round; actual != expectedRound {
			t.Fatalf("the round is %d, expected %d", actual, expectedRound)
		}
	}
}

func TestForgedCheckInsDoNotBlockAWaitingChange(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	faulty := cluster.Validators[faultyIndex]
	payload := faulty.SignPayload(1, protocol.PayloadCheckIns, []byte{1})
	payload.Author = 0
	enrollAtFaultyHospital(cluster)
	cluster.RunFor(100 * time.Millisecond)
	faulty.Stop()
	const sendInterval = 334 * time.Microsecond
	for step := 0; cluster.Validators[0].Node.GetStatus().Round == 1; step++ {
		if elapsed := time.Duration(step) * sendInterval; elapsed > 3*nodetest.PhaseTimeout {
			t.Fatalf("round 1 is open after %v of forged payloads", elapsed)
		}
		payload.Body = []byte{byte(step), byte(step >> 8), byte(step >> 16)}
		faulty.InjectPayloads(cluster.Validators[1:2], payload)
		cluster.RunFor(sendInterval)
	}
}
