package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// The first three validators fail one after the other while each holds the update, the last one long after the first
// bound of 19 s.
func TestUploadIsCreditedAfterFailuresOfFGatewaysInARow(t *testing.T) {
	t.Parallel()
	const faultLimit = 3
	cluster := nodetest.NewCluster(t, 3*faultLimit+1, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	punctual := cluster.Workstations[0]
	cluster.RunFor(punctual.FetchRoster(punctual.Home).Remaining - 100*time.Millisecond)
	for _, gateway := range cluster.Validators[:faultLimit] {
		punctual.SendUpdate(gateway, func(nodetest.Session, *protocol.Response) {})
		cluster.RunFor(8 * time.Second)
		gateway.Stop()
		cluster.RunFor(3 * time.Second)
		punctual.IsRepeated = true
	}
	punctual.StartUpload(cluster.Validators[faultLimit])
	cluster.RequireSuccess(punctual)
}

// Three liars never drain. Each interruption stops the messages of one liar for 4 s.
func TestLiarsThatFeignFailuresAddAtMostOneBound(t *testing.T) {
	const validatorCount, firstLiar, second, bound = 10, 7, time.Second, 19 * time.Second
	type interruption struct {
		liar  int
		delay time.Duration
	}
	for name, test := range map[string]struct {
		interruptions []interruption
		lastRestart   time.Duration
	}{
		"each in turn":   {[]interruption{{7, 15 * second}, {8, 30 * second}, {9, 45 * second}}, bound},
		"one repeatedly": {[]interruption{{7, 10 * second}, {7, 25 * second}}, bound},
		"all at once":    {[]interruption{{7, 10 * second}, {8, 10 * second}, {9, 10 * second}}, 10 * second},
	} {
		for _, phase := range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseSubmit} {
			t.Run(name+"/"+phase.String(), func(t *testing.T) {
				t.Parallel()
				cluster := nodetest.NewCluster(t, validatorCount, 1, func(settings *membership.Settings) {
					settings.CheckInTimeout = membership.Duration(2 * time.Second)
					settings.SubmitTimeout = membership.Duration(2 * time.Second)
				})
				if phase == protocol.PhaseSubmit {
					cluster.CheckIn(cluster.Workstations...)
					cluster.Mask(cluster.Workstations...)
					cluster.Upload(cluster.Workstations[1:]...)
				} else {
					cluster.CheckIn(cluster.Workstations[1:]...)
				}
				announceWork(cluster, firstLiar)
				announce, observer := cluster.Intercept, cluster.Validators[0].Node
				deadline := observer.Inspect().Deadline
				cluster.Intercept = func(envelope *nodetest.Envelope) {
					announce(envelope)
					for _, interrupted := range test.interruptions {
						elapsed := cluster.GetTime().Sub(deadline) - interrupted.delay
						if envelope.From == interrupted.liar && elapsed >= 0 && elapsed < 4*time.Second {
							envelope.IsDropped = true
						}
					}
				}
				cluster.RunFor(test.lastRestart)
				cluster.WaitUntil("the end of the phase", func() bool { return observer.GetStatus().Phase != phase })
				expected := test.lastRestart + bound
				if actual := cluster.GetTime().Sub(deadline); (actual - expected).Abs() > 1500*time.Millisecond {
					t.Errorf("the phase ends %v after its deadline, expected %v", actual, expected)
				}
			})
		}
	}
}
