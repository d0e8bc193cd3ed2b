package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// runUntilCheckInDeadline admits all but the workstations of hospital 0, and runs until margin before the deadline.
func runUntilCheckInDeadline(cluster *nodetest.Cluster, margin time.Duration) {
	for _, workstation := range cluster.Workstations {
		workstation.Prepare(workstation.Home)
	}
	var deadline time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 0 && envelope.Message.Kind == wire.KindPeerStatus {
			if remaining := nodetest.Decode[peers.Status](envelope.Message.Header).Remaining; remaining > 0 {
				deadline = cluster.GetTime().Add(remaining)
			}
		}
	}
	hospitalSize := len(cluster.Workstations) / len(cluster.Validators)
	cluster.CheckIn(cluster.Workstations[hospitalSize:]...)
	cluster.WaitUntil("the deadline in a heartbeat", func() bool { return !deadline.IsZero() })
	cluster.Intercept = nil
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - margin)
}

func getGracePeriod(cluster *nodetest.Cluster) time.Duration {
	return time.Duration(cluster.Genesis.Membership.Settings.GracePeriod)
}

func TestPunctualCheckInIsAdmittedHoweverSlowItsVerification(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	runUntilCheckInDeadline(cluster, time.Second)
	for _, validator := range cluster.Validators {
		// Validator 0 is idle, and the others need up to three times the bound.
		duration := time.Duration(validator.Index) * (getGracePeriod(cluster) + 3*membership.MinBatchTime)
		validator.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindCheckInDelivery: duration}
	}
	punctual := cluster.Workstations[0]
	punctual.StartCheckIn(punctual.Home)
	cluster.RequireSuccess(punctual)
}

// Validator 3 announces work forever, and sends its groups so that each honest validator always has one to verify.
func TestFaultyGatewayCannotHoldCheckInOpenWithGroups(t *testing.T) {
	const verificationTime = 3 * time.Second
	cluster := nodetest.NewCluster(t, 4, 1)
	runUntilCheckInDeadline(cluster, peers.IdleInterval)
	deadline := cluster.GetTime().Add(peers.IdleInterval)
	for _, validator := range cluster.Validators {
		validator.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindCheckInDelivery: verificationTime}
	}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 3 && envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			status.IsBusy = true
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	}
	for _, envelope := range cluster.Delivered {
		if envelope.From != 3 || envelope.Message.Kind != wire.KindCheckInDelivery {
			continue
		}
		for step := range gateway.OwnGroupLimit {
			delivery := nodetest.Decode[protocol.CheckInDelivery](envelope.Message.Header)
			delivery.Group.CheckIns[0].Signature[0] ^= byte(1 + step)
			cluster.RunAfter(time.Duration(step)*(verificationTime-time.Second), func() {
				cluster.Inject(3, envelope.To, wire.NewMessage(wire.KindCheckInDelivery, delivery))
			})
		}
	}
	cluster.WaitForAll("the end of check-in", func(validator *nodetest.Validator) bool {
		status := validator.Node.GetStatus()
		return status.Round > 1 || status.Phase != protocol.PhaseCheckIn
	})
	extension := cluster.GetTime().Sub(deadline) - getGracePeriod(cluster) - 3*membership.MinBatchTime
	if extension < 0 || extension > verificationTime+time.Second {
		t.Errorf("check-in ended %v after the bound, expected 0 to about %v", extension, verificationTime)
	}
}

// A busy gateway handles a queue of punctual check-ins one by one, partly after its deadline.
func TestCheckInsAroundTheDeadlineDoNotExhaustTheSlots(t *testing.T) {
	const queueLength = 2 * gateway.OwnGroupLimit
	const handlingTime = 2 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, queueLength+1)
	runUntilCheckInDeadline(cluster, 3*handlingTime)
	queued := cluster.Workstations[:queueLength]
	for _, workstation := range queued {
		workstation.StartCheckIn(workstation.Home)
		cluster.RunFor(handlingTime)
	}
	cluster.RequireSuccess(queued...)
}

func TestPunctualCheckInSurvivesAFailoverAfterTheDeadline(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	runUntilCheckInDeadline(cluster, nodetest.Latency)
	for _, validator := range cluster.Validators {
		validator.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindCheckInDelivery: 2 * time.Second}
	}
	punctual := cluster.Workstations[0]
	session := punctual.Home.Node.OpenSession(punctual.Key.GetPublicKey())
	session.HandleRequest(&punctual.CheckIn, func(*protocol.Response) {})
	session.Close()
	cluster.RunFor(time.Second)
	punctual.StartCheckIn(cluster.Validators[1])
	cluster.RequireSuccess(punctual)
}
