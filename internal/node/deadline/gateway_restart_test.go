package deadline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// crashGateway stops only the gateway of punctual, at offset after the deadline, while that workstation has yet to
// countersign. It returns the deadline.
func (cluster *outageCluster) crashGateway(punctual *nodetest.Workstation, offset time.Duration) time.Time {
	_, deadline := cluster.startUploads()
	cluster.Upload(slices.DeleteFunc(slices.Clone(cluster.active), func(other *nodetest.Workstation) bool {
		return other == punctual
	})...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + min(offset, 0) - 100*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + offset)
	punctual.Home.Stop()
	return deadline
}

func TestUploadIsRepeatedAtAGatewayThatRestartsWithinTheGracePeriod(t *testing.T) {
	const second = time.Second
	for name, index := range map[string]int{"validator": 2, "member": outageValidatorCount} {
		for _, times := range []struct{ crashOffset, downtime time.Duration }{
			{-2 * second, 19 * second / 10}, {-3 * second / 2, 2 * second}, {-3 * second / 2, 7 * second},
			{second / 4, second / 4}, {second / 4, 2 * second}, {second / 4, 7 * second},
			{-6 * second, 7 * second}, {-11 * second, 16 * second},
		} {
			t.Run(fmt.Sprint(name, times), func(t *testing.T) {
				t.Parallel()
				cluster := newOutageCluster(t)
				punctual := cluster.active[index]
				cluster.crashGateway(punctual, times.crashOffset)
				cluster.RunFor(times.downtime)
				// A light gateway needs several answers to learn the round, and then its phase.
				cluster.Intercept = func(envelope *nodetest.Envelope) {
					if envelope.Message.Kind == wire.KindQueryAnswer {
						envelope.Delay = 200 * time.Millisecond
					}
				}
				punctual.Home.Start()
				cluster.RunFor(2 * time.Second)
				cluster.Upload(punctual)
			})
		}
	}
}

// A workstation behind a firewall needs its gateway's restart, which takes longer than a failover.
func TestCheckInIsRepeatedAtAGatewayThatRestartsWithinTheGracePeriod(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	punctual := cluster.Workstations[3]
	cluster.CheckIn(cluster.Workstations[:3]...)
	cluster.RunFor(cluster.Validators[0].Node.Inspect().Deadline.Sub(cluster.GetTime()) - 5*time.Second)
	punctual.Home.Stop()
	cluster.RunFor(12 * time.Second)
	punctual.Home.Start()
	cluster.RunFor(time.Second)
	cluster.CheckIn(punctual)
	if round := punctual.GetRound(); round != 1 {
		t.Errorf("the check-in is admitted in round %d, expected 1", round)
	}
}

func TestGatewayThatCrashesDuringTheUploadsIsAwaitedForTheGracePeriod(t *testing.T) {
	t.Parallel()
	for crashOffset, expected := range map[time.Duration]time.Duration{
		-6 * time.Second: 10 * time.Second, 250 * time.Millisecond: 10 * time.Second,
	} {
		cluster := newOutageCluster(t)
		deadline := cluster.crashGateway(cluster.active[outageValidatorCount], crashOffset)
		cluster.WaitUntil("round 2", func() bool { return cluster.Validators[0].Node.GetStatus().Round == 2 })
		if actual := cluster.GetTime().Sub(deadline); actual < expected || actual > expected+time.Second {
			t.Errorf("crashOffset=%v: the round ends %v after the deadline, expected %v", crashOffset, actual, expected)
		}
	}
}

func TestGatewayThatCrashesBeforeTheUploadsIsNotAwaited(t *testing.T) {
	t.Parallel()
	cluster := newOutageCluster(t)
	others := cluster.Workstations[:2*outageValidatorCount]
	cluster.CheckIn(cluster.Workstations[len(others):]...)
	cluster.RunFor(3 * time.Second) // A heartbeat of the member states the round.
	cluster.Validators[outageValidatorCount].Stop()
	cluster.RunFor(6 * time.Second) // It exceeds peers.ContactTimeout.
	cluster.CheckIn(others...)
	cluster.Mask(others...)
	deadline := cluster.Validators[0].Node.Inspect().Deadline
	cluster.Upload(others...)
	cluster.WaitUntil("round 2", func() bool { return cluster.Validators[0].Node.GetStatus().Round == 2 })
	if actual := cluster.GetTime().Sub(deadline); actual < 0 || actual > time.Second {
		t.Errorf("the round ends %v after the deadline, expected 0 to 1s", actual)
	}
}

func TestUploadIsRepeatedAtAGatewayThatRestartsLate(t *testing.T) {
	for name, index := range map[string]int{"validator": 2, "member": outageValidatorCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newOutageCluster(t)
			punctual := cluster.active[index]
			cluster.crashGateway(punctual, 250*time.Millisecond)
			cluster.RunFor(9 * time.Second)
			punctual.Home.Start()
			cluster.RunFor(2 * time.Second)
			punctual.StartUpload(punctual.Home)
			cluster.WaitForResponses(punctual)
			if refusal := punctual.Response.Refusal; refusal != nil {
				t.Errorf("the refusal is %s, expected a receipt", refusal.Code)
			}
		})
	}
}
