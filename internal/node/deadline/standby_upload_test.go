package deadline_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// crashBesideStandby ends the validator of punctual for good at offset after the deadline, while that workstation has
// yet to countersign. All other hospitals have a receipt.
func crashBesideStandby(
	t *testing.T, offset time.Duration,
) (cluster *outageCluster, punctual *nodetest.Workstation, standby *nodetest.Validator) {
	cluster = newOutageCluster(t)
	punctual = cluster.active[2]
	standby = punctual.Home.AddStandby()
	cluster.RunFor(time.Second)
	_, deadline := cluster.startUploads()
	cluster.Upload(slices.Delete(slices.Clone(cluster.active), 2, 3)...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(500*time.Millisecond + offset)
	punctual.Home.Stop()
	return cluster, punctual, standby
}

// A workstation leaves a gateway at once if the connection ends, and after 1 s of silence.
func TestUploadIsRepeatedAtTheStandbyAfterACrashAroundTheDeadline(t *testing.T) {
	t.Parallel()
	for _, offsetMillis := range []int{-400, 100, 900, 1500} {
		offset := time.Duration(offsetMillis) * time.Millisecond
		for _, failoverDelay := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond} {
			cluster, punctual, standby := crashBesideStandby(t, offset)
			cluster.RunFor(failoverDelay)
			punctual.IsRepeated = true
			punctual.StartUpload(standby)
			cluster.WaitForResponses(punctual)
			if punctual.Response.Proof == nil {
				t.Errorf("offset=%v, failoverDelay=%v: the refusal is %v, expected a receipt",
					offset, failoverDelay, punctual.Response.Refusal)
			}
		}
	}
}

func TestEachGatewayTakesOneRepeatedUploadAfterTheDeadline(t *testing.T) {
	t.Parallel()
	cluster, punctual, standby := crashBesideStandby(t, 100*time.Millisecond)
	for _, gateway := range []*nodetest.Validator{standby, cluster.Validators[0]} {
		for index, expected := range []protocol.RefusalCode{protocol.RefusalLate, "", protocol.RefusalUnavailable} {
			response := gateway.Call(punctual.Key, protocol.Request{
				Operation: protocol.BeginUpload, Round: punctual.GetRound(), IsRepeated: index > 0,
			})
			if actual := cmp.Or(response.Refusal, &protocol.Refusal{}).Code; actual != expected {
				t.Errorf("the refusal of request %d is %q, expected %q", index, actual, expected)
			}
		}
	}
	punctual.IsRepeated = true
	punctual.StartUpload(cluster.Validators[1])
	cluster.RequireSuccess(punctual)
}

func TestStalledRepeatedUploadDoesNotHoldTheRoundPastTheGracePeriod(t *testing.T) {
	t.Parallel()
	cluster, punctual, standby := crashBesideStandby(t, 100*time.Millisecond)
	number := punctual.GetRound()
	session := nodetest.OpenSession(standby.Core, punctual.Key.GetPublicKey())
	request := protocol.Request{Operation: protocol.BeginUpload, Round: number, IsRepeated: true}
	session.HandleRequest(&request, func(response *protocol.Response) { punctual.Response = response })
	cluster.RunFor(time.Second)
	if punctual.Response == nil || punctual.Response.Refusal != nil {
		t.Fatalf("the response is %+v, expected the start of the upload", punctual.Response)
	}
	cluster.RunFor(time.Duration(cluster.Genesis.Membership.Settings.GracePeriod) + time.Second)
	if actual := cluster.Validators[0].Node.GetStatus().Round; actual != number+1 {
		t.Errorf("the round is %d after the grace period, expected %d", actual, number+1)
	}
}

// A workstation may learn of its gateway's failure only from an upload that begins just before the deadline.
func TestUploadIsRepeatedAtTheStandbyLongAfterItsGatewayFellSilent(t *testing.T) {
	t.Parallel()
	cluster := newOutageCluster(t)
	punctual := cluster.active[2]
	standby := punctual.Home.AddStandby()
	cluster.RunFor(time.Second)
	deadline := cluster.crashGateway(punctual, -9*time.Second)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + time.Second)
	punctual.IsRepeated = true
	punctual.StartUpload(standby)
	cluster.WaitForResponses(punctual)
	if punctual.Response.Proof == nil {
		t.Errorf("the refusal is %v, expected a receipt", punctual.Response.Refusal)
	}
}

func TestSilentGatewayBesideAStandbyDelaysOnlyOneRound(t *testing.T) {
	t.Parallel()
	cluster := newOutageCluster(t)
	absent := cluster.active[2]
	standby := absent.Home.AddStandby()
	cluster.RunFor(time.Second)
	cluster.crashGateway(absent, -9*time.Second)
	waitForNextRound := func() {
		number := cluster.Validators[0].Node.GetStatus().Round
		cluster.WaitUntil("a new round", func() bool { return cluster.Validators[0].Node.GetStatus().Round > number })
	}
	waitForNextRound()
	cluster.RunFor(time.Second)
	failed := absent.Home
	for _, workstation := range cluster.Workstations {
		if workstation.Home == failed {
			workstation.Home = standby
		}
	}
	_, deadline := cluster.startUploads()
	cluster.Upload(slices.Delete(slices.Clone(cluster.active), 2, 3)...)
	waitForNextRound()
	if delay := cluster.GetTime().Sub(deadline); delay.Abs() > time.Second {
		t.Errorf("the second round ends %v after its deadline, expected at most 1s", delay)
	}
}

func TestStandbyShortensTheWaitForAGatewayThatFailedBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	const expected = 3 * time.Second
	cluster := newOutageCluster(t)
	absent := cluster.active[2]
	absent.Home.AddStandby()
	cluster.RunFor(time.Second)
	deadline := cluster.crashGateway(absent, -9*time.Second)
	observer, number := cluster.Validators[0].Node, absent.GetRound()
	cluster.WaitUntil("the next round", func() bool { return observer.GetStatus().Round > number })
	if actual := cluster.GetTime().Sub(deadline); actual < expected || actual > expected+time.Second {
		t.Errorf("the round ends %v after the deadline, expected %v", actual, expected)
	}
}
