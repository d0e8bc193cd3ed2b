package deadline_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// loseUpload crashes the first two validators and the gateway of punctual just after the deadline, while that
// workstation has yet to countersign.
func (cluster *outageCluster) loseUpload(punctual *nodetest.Workstation) {
	_, deadline := cluster.startUploads()
	cluster.Upload(slices.DeleteFunc(slices.Clone(cluster.active), func(other *nodetest.Workstation) bool {
		return other == punctual
	})...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(600 * time.Millisecond)
	for _, gateway := range []*nodetest.Validator{cluster.Validators[0], cluster.Validators[1], punctual.Home} {
		gateway.Stop()
	}
}

// Here the quorum needs one of the two validators, and the other one may return long before it can reach any peer.
func TestUploadIsRepeatedAtAGatewayThatRestartsLongBeforeTheQuorum(t *testing.T) {
	for name, index := range map[string]int{"validator": 2, "member": outageValidatorCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newOutageCluster(t)
			punctual := cluster.active[index]
			cluster.loseUpload(punctual)
			cluster.RunFor(20 * time.Second)
			punctual.Home.Start()
			cluster.RunFor(40 * time.Second)
			cluster.Validators[0].Start()
			cluster.WaitUntil("the gateway's readiness", punctual.Home.Core.IsReady)
			cluster.RunFor(2 * time.Second)
			cluster.Upload(punctual)
		})
	}
}

// The gateway's first heartbeats state no round, because it has yet to verify the opening.
func TestUploadIsRepeatedAtAMemberThatRestartsWithTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := newOutageCluster(t)
	punctual := cluster.active[outageValidatorCount]
	cluster.loseUpload(punctual)
	cluster.RunFor(20 * time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindQueryAnswer {
			envelope.Delay = 500 * time.Millisecond
		}
	}
	for _, gateway := range []*nodetest.Validator{cluster.Validators[0], cluster.Validators[1], punctual.Home} {
		gateway.Start()
	}
	cluster.RunFor(3 * time.Second)
	cluster.Upload(punctual)
}

// The other validators cannot distinguish this gateway from one that never restarts, so the round ends without it.
func TestUploadAtAGatewayThatMissesTheGracePeriodIsLate(t *testing.T) {
	t.Parallel()
	cluster := newOutageCluster(t)
	punctual := cluster.active[0]
	cluster.loseUpload(punctual)
	cluster.Validators[1].Start()
	cluster.RunFor(2 * time.Duration(cluster.Genesis.Membership.Settings.GracePeriod))
	if round := cluster.Validators[1].Node.GetStatus().Round; round != 2 {
		t.Fatalf("the round is %d after two grace periods, expected 2", round)
	}
	punctual.Home.Start()
	cluster.WaitUntil("the gateway's readiness", punctual.Home.Core.IsReady)
	punctual.StartUpload(punctual.Home)
	cluster.WaitForResponses(punctual)
	if refusal := punctual.Response.Refusal; refusal == nil || refusal.Code != protocol.RefusalLate {
		t.Errorf("the refusal of the repeated upload is %v, expected %s", refusal, protocol.RefusalLate)
	}
}

// slowReader runs cluster for interval before each read of at most chunkBytes.
type slowReader struct {
	io.Reader
	cluster    *outageCluster
	interval   time.Duration
	chunkBytes int
}

func (reader slowReader) Read(buffer []byte) (int, error) {
	reader.cluster.RunFor(reader.interval)
	return reader.Reader.Read(buffer[:min(len(buffer), reader.chunkBytes)])
}

// repeatUploadSlowly returns the answer to an upload of chunkCount chunks that starts 2 s after the restart.
func repeatUploadSlowly(t *testing.T, chunkCount int, interval time.Duration) *protocol.Response {
	cluster := newOutageCluster(t)
	punctual := cluster.active[0]
	cluster.loseUpload(punctual)
	cluster.RunFor(6 * time.Second)
	cluster.Validators[0].Start()
	cluster.Validators[1].Start()
	cluster.RunFor(2 * time.Second)
	session := nodetest.OpenSession(punctual.Home.Core, punctual.Key.GetPublicKey())
	call := func(request protocol.Request) (response *protocol.Response) {
		request.Round = punctual.GetRound()
		session.HandleRequest(&request, func(received *protocol.Response) { response = received })
		cluster.WaitUntil("the response", func() bool { return response != nil })
		return response
	}
	if response := call(protocol.Request{Operation: protocol.BeginUpload}); response.Refusal != nil {
		t.Fatalf("the start of the upload is refused: %v", response.Refusal)
	}
	body := field.AsBytes(punctual.Update.GetVector())
	reader := slowReader{bytes.NewReader(body), cluster, interval, 1 + len(body)/chunkCount}
	_, err := session.GetUpload().ReadFrom(reader)
	cluster.RequireNoError(err)
	response := call(protocol.Request{Operation: protocol.FinishUpload})
	if response.Commitment == nil {
		return response
	}
	request, err := punctual.Update.Countersign(response.Commitment)
	cluster.RequireNoError(err)
	return call(request)
}

func TestRepeatedUploadMayTakeTheRestOfTheBound(t *testing.T) {
	t.Parallel()
	if response := repeatUploadSlowly(t, 12, time.Second); response.Proof == nil {
		t.Errorf("the refusal of an upload of 12 s is %v, expected a receipt", response.Refusal)
	}
	refusal := repeatUploadSlowly(t, 12, 2*time.Second).Refusal
	if refusal == nil || refusal.Code != protocol.RefusalLate {
		t.Errorf("the refusal of an upload of 24 s is %v, expected %s", refusal, protocol.RefusalLate)
	}
}

// startLongOutage crashes two validators for a minute, just after the deadline, and returns after their restart. The
// workstations of the first hospital have no receipt yet.
func startLongOutage(t *testing.T, hospitalSize, batchLimit int) (*nodetest.Cluster, []*nodetest.Workstation) {
	cluster := nodetest.NewCluster(t, outageValidatorCount, hospitalSize, func(settings *membership.Settings) {
		settings.OwnBatchLimit = batchLimit
	})
	own := cluster.Workstations[:hospitalSize]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	deadline := cluster.Validators[0].Node.Inspect().Deadline
	cluster.Upload(cluster.Workstations[hospitalSize:]...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	for _, punctual := range own {
		punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	}
	cluster.RunFor(600 * time.Millisecond)
	for _, validator := range cluster.Validators[:outageTargetCount] {
		validator.Stop()
		cluster.RunAfter(time.Minute, validator.Start)
	}
	cluster.RunFor(time.Minute)
	cluster.WaitUntil("readiness", cluster.Validators[0].Core.IsReady)
	return cluster, own
}

func TestRepeatedUploadsOfALargeHospitalFitItsBatchLimit(t *testing.T) {
	t.Parallel()
	cluster, own := startLongOutage(t, 20, membership.GetDefaultSettings(membership.PrivacyExact).OwnBatchLimit)
	returning := own[1:]
	for _, workstation := range returning {
		workstation.StartUpload(workstation.Home)
		cluster.RunFor(100 * time.Millisecond)
	}
	cluster.RequireSuccess(returning...)
}

func TestPauseOfTheGracePeriodDoesNotShortenTheCountersignatureTimeout(t *testing.T) {
	t.Parallel()
	cluster, fast, slow := suspendGatewayAfterDeadline(t)
	fast.StartUpload(fast.Home)
	cluster.startSlowUpload(slow, time.Second)
	cluster.RequireSuccess(fast, slow)
}

func TestPauseOfTheGracePeriodDoesNotShortenTheTimeoutOfSlowWorkstations(t *testing.T) {
	t.Parallel()
	cluster, fast, slow := suspendGatewayAfterDeadline(t)
	cluster.startSlowUpload(fast, 2500*time.Millisecond)
	cluster.startSlowUpload(slow, 3500*time.Millisecond)
	cluster.RequireSuccess(fast, slow)
}

// suspendGatewayAfterDeadline returns two workstations whose uploads a suspension has interrupted. The time since the
// deadline exceeds the grace period, which has not run. The gateway's next batch is its last.
func suspendGatewayAfterDeadline(t *testing.T) (cluster *outageCluster, fast, slow *nodetest.Workstation) {
	cluster = &outageCluster{}
	cluster.Cluster = nodetest.NewCluster(t, outageValidatorCount, 3, func(settings *membership.Settings) {
		settings.OwnBatchLimit = 2
	})
	cluster.makeTargetsSuspendable()
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	deadline := cluster.Validators[0].Node.Inspect().Deadline
	fast, slow = cluster.Workstations[0], cluster.Workstations[1]
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	for _, punctual := range []*nodetest.Workstation{fast, slow} {
		punctual.SendUpdate(punctual.Home, func(session nodetest.Session, _ *protocol.Response) {
			cluster.RunAfter(3*time.Second, session.Close)
		})
	}
	cluster.RunFor(600 * time.Millisecond)
	cluster.runOutage(outageSuspension, 30*time.Second)
	cluster.RunFor(2 * time.Second)
	return cluster, fast, slow
}

func (cluster *outageCluster) startSlowUpload(slow *nodetest.Workstation, responseTime time.Duration) {
	var countersignSlowly func(nodetest.Session, *protocol.Response)
	countersignSlowly = func(session nodetest.Session, response *protocol.Response) {
		if response.Commitment == nil {
			slow.Response = response
			return
		}
		request, err := slow.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		cluster.RunAfter(responseTime, func() {
			session.HandleRequest(&request, func(next *protocol.Response) { countersignSlowly(session, next) })
		})
	}
	slow.Response = nil
	slow.SendUpdate(slow.Home, countersignSlowly)
}
