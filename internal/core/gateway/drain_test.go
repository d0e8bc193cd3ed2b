package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// crashGatewayAtOffset stops validator 0 at offset after the upload deadline, while it holds an update. It returns
// the workstations of that hospital, whose Home is then its standby and whose uploads have IsRepeated.
func crashGatewayAtOffset(
	t *testing.T, workstationCount int, offset time.Duration,
) (*nodetest.Cluster, []*nodetest.Workstation) {
	const uploadLead = 500 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, workstationCount, usePhaseLength(45*time.Second),
		func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	standby := cluster.Validators[0].AddStandby()
	cluster.CheckIn(cluster.Workstations...)
	own := slices.Clone(cluster.Workstations[:workstationCount])
	cluster.Mask(own...)
	runUntilBeforeDeadline(cluster, uploadLead)
	own[0].SendUpdate(own[0].Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(uploadLead + offset)
	cluster.Validators[0].Stop()
	for _, member := range own {
		member.Home, member.IsRepeated = standby, true
	}
	return cluster, own
}

// startStalledUpload begins a repeated upload of member, and sends no byte of it.
func startStalledUpload(member *nodetest.Workstation) {
	request := protocol.Request{Operation: protocol.BeginUpload, Round: member.GetRound(), IsRepeated: true}
	session := nodetest.OpenSession(member.Home.Core, member.Key.GetPublicKey())
	session.HandleRequest(&request, func(*protocol.Response) {})
}

// The grace period has time for only one batch.
func TestRepeatedUploadsShareOneBatchAfterTheDeadline(t *testing.T) {
	const batchTime, uploadCount = 8 * time.Second, 4
	for _, interval := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		for _, dropoutCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("interval=%v,dropoutCount=%d", interval, dropoutCount), func(t *testing.T) {
				cluster, own := crashGatewayAtOffset(t, uploadCount+dropoutCount, 300*time.Millisecond)
				limitUplink(cluster, own[0].Home.Index, batchTime)
				for _, member := range own[:uploadCount] {
					member.StartUpload(member.Home)
					cluster.RunFor(interval)
				}
				cluster.RequireSuccess(own[:uploadCount]...)
			})
		}
	}
}

// repeatTwoUploads returns two workstations that have repeated their uploads at offset after the deadline and interval
// later. The rest of the grace period has time for only one batch.
func repeatTwoUploads(t *testing.T, offset, interval time.Duration) (*nodetest.Cluster, []*nodetest.Workstation) {
	cluster, own := crashGatewayAtOffset(t, 2, -400*time.Millisecond)
	limitUplink(cluster, own[0].Home.Index, 6*time.Second)
	cluster.RunFor(400*time.Millisecond + offset)
	own[0].StartUpload(own[0].Home)
	cluster.RunFor(interval)
	own[1].StartUpload(own[1].Home)
	return cluster, own
}

// Each silence timeout starts at the last byte of its connection, which is a heartbeat or a later response.
func TestRepeatedUploadsShareOneBatchAfterASilentFailure(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, transport.DefaultSilenceTimeout} {
		t.Run(offset.String(), func(t *testing.T) {
			cluster, own := repeatTwoUploads(t, offset, protocol.HeartbeatInterval)
			cluster.RequireSuccess(own...)
		})
	}
}

func TestWaitForADropoutAfterASilentFailureIsBounded(t *testing.T) {
	const expectedDelay, tolerance = 250 * time.Millisecond, 50 * time.Millisecond
	cluster, own := crashGatewayAtOffset(t, 2, 300*time.Millisecond)
	cluster.RunFor(transport.DefaultSilenceTimeout)
	if delay := measureSealDelay(cluster, own[0]); (delay - expectedDelay).Abs() > tolerance {
		t.Errorf("the batch is sealed after %v, expected %v", delay, expectedDelay)
	}
}

// One workstation misses a heartbeat before the deadline and repeats at once. The other misses it after the deadline,
// and waits for the silence timeout.
func TestUploadsRepeatedBeforeAndAfterTheDeadlineAreCredited(t *testing.T) {
	cluster, own := repeatTwoUploads(t, -100*time.Millisecond, 2300*time.Millisecond)
	cluster.WaitForResponses(own...)
	for index, member := range own {
		if refusal := member.Response.Refusal; refusal != nil {
			t.Errorf("the refusal of workstation %d is %s, expected a receipt", index, refusal.Code)
		}
	}
}

// The standby cannot tell this dropout from the second workstation of the previous test.
func TestUploadRepeatedBeforeTheDeadlineIsCreditedBesideADropout(t *testing.T) {
	cluster, own := crashGatewayAtOffset(t, 2, -400*time.Millisecond)
	limitUplink(cluster, own[0].Home.Index, 8*time.Second)
	cluster.RunFor(300 * time.Millisecond)
	own[0].StartUpload(own[0].Home)
	cluster.RequireSuccess(own[0])
}

func TestWaitForRepeatedUploadsIsBounded(t *testing.T) {
	const tolerance = 50 * time.Millisecond
	for name, test := range map[string]struct {
		workstationCount         int
		isColleagueStalled       bool
		batchTime, expectedDelay time.Duration
	}{
		"nobody is missing": {1, false, time.Second, 0},
		"dropout":           {2, false, time.Second, 250 * time.Millisecond},
		"stalled uploads":   {2, true, time.Second, time.Second},
		// The bound may have no time for a further batch, so the upload gets the grace period to continue.
		"stalled uploads on a slow link": {2, true, 9 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, own := crashGatewayAtOffset(t, test.workstationCount, 300*time.Millisecond)
			own[0].Home.LinkRates.Send = computeRate(test.batchTime)
			if test.isColleagueStalled {
				for index := range 20 {
					cluster.RunAfter(time.Duration(index)*200*time.Millisecond, func() { startStalledUpload(own[1]) })
				}
			}
			if delay := measureSealDelay(cluster, own[0]); (delay - test.expectedDelay).Abs() > tolerance {
				t.Errorf("the batch is sealed after %v, expected %v", delay, test.expectedDelay)
			}
		})
	}
}

func TestRepeatedUploadDelaysNoOrdinaryUpdate(t *testing.T) {
	const lead = 100 * time.Millisecond
	cluster, own := crashGatewayAtOffset(t, 3, -lead)
	own[0].IsRepeated = false
	own[1].StartUpload(own[1].Home)
	startStalledUpload(own[2])
	if delay := measureSealDelay(cluster, own[0]); delay > 2*lead {
		t.Errorf("the batch is sealed after %v, expected the deadline after %v", delay, lead)
	}
}

// A stalled upload causes the longest wait. Faulty member i is then silent in draft i, and signs earlier drafts one
// interval after faulty member i−1.
func TestSixteenFaultyColleaguesCostNoRepeatedUpload(t *testing.T) {
	const faultyCount = 16
	for _, test := range []struct{ interval, honestDelay time.Duration }{
		{0, 240 * time.Millisecond}, {200 * time.Millisecond, 0}, {240 * time.Millisecond, 0},
	} {
		t.Run(fmt.Sprint(test.interval, " ", test.honestDelay), func(t *testing.T) {
			cluster, own := crashGatewayAtOffset(t, faultyCount+2, 300*time.Millisecond)
			startStalledUpload(own[faultyCount+1])
			for index, member := range own[:faultyCount] {
				startDelayedUpload(cluster, member, func(draftIndex int) time.Duration {
					if draftIndex >= index {
						return -1
					}
					return time.Duration(index-draftIndex) * test.interval
				})
			}
			startDelayedUpload(cluster, own[faultyCount], func(int) time.Duration { return test.honestDelay })
			cluster.RequireSuccess(own[faultyCount])
		})
	}
}

// After the deadline, a workstation leaves a silent gateway only at the silence timeout
// (failover.TestLateHeartbeatAfterThePhaseRepeatsNoUpload).
func TestRepeatedUploadIsCreditedAfterASilentFailureOnASlowLink(t *testing.T) {
	cluster, own := crashGatewayAtOffset(t, 1, 300*time.Millisecond)
	limitUplink(cluster, own[0].Home.Index, 8*time.Second)
	cluster.RunFor(transport.DefaultSilenceTimeout)
	own[0].StartUpload(own[0].Home)
	cluster.WaitForResponses(own[0])
	if refusal := own[0].Response.Refusal; refusal != nil {
		t.Errorf("the refusal is %s, expected a receipt", refusal.Code)
	}
}

// repeatUploadsOnASlowLink returns three workstations that have repeated their uploads when only one batch fits the
// grace period. The last countersigns after lastDelay, or never if that is negative.
func repeatUploadsOnASlowLink(t *testing.T, lastDelay time.Duration) (*nodetest.Cluster, []*nodetest.Workstation) {
	const batchTime = 8 * time.Second
	cluster, own := crashGatewayAtOffset(t, 3, 300*time.Millisecond)
	standby := own[0].Home
	standby.LinkRates.Send = computeRate(batchTime)
	// The shards of a rebuilt batch replace those of the canceled draft on the link.
	var arrivalTime time.Duration
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		if envelope.From != standby.Index || kind != wire.KindShardDelivery && kind != wire.KindShardProbe {
			return
		}
		if len(envelope.Message.Body) > 0 {
			arrivalTime = cluster.Elapsed + batchTime
		}
		envelope.Delay = max(0, arrivalTime-cluster.Elapsed) + nodetest.Latency
	}
	own[0].StartUpload(standby)
	own[1].StartUpload(standby)
	startDelayedUpload(cluster, own[2], func(int) time.Duration { return lastDelay })
	return cluster, own
}

func TestSlowColleagueIsCreditedInAFailoverOnASlowLink(t *testing.T) {
	cluster, own := repeatUploadsOnASlowLink(t, 2*time.Second)
	cluster.RequireSuccess(own...)
}

// When the last rebuilt batch that fits must start, the standby cannot tell this case from the previous test's.
func TestSilentColleagueCostsNoCreditInAFailoverOnASlowLink(t *testing.T) {
	cluster, own := repeatUploadsOnASlowLink(t, -1)
	cluster.WaitForResponses(own[0])
	if refusal := own[0].Response.Refusal; refusal != nil {
		t.Errorf("the refusal is %s, expected a receipt", refusal.Code)
	}
}

// measureSealDelay uploads the update of member, and returns the time until its first commitment.
func measureSealDelay(cluster *nodetest.Cluster, member *nodetest.Workstation) time.Duration {
	startedAt, sealedAt := cluster.Elapsed, time.Duration(0)
	member.SendUpdate(member.Home, func(_ nodetest.Session, response *protocol.Response) {
		if response.Commitment != nil {
			sealedAt = cluster.Elapsed
		}
	})
	cluster.WaitUntil("a commitment", func() bool { return sealedAt != 0 })
	return sealedAt - startedAt
}
