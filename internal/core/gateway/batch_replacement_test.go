package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// In this file a shard takes 10 s at the approved rate. A batch takes 20 s to a quorum and 30 s to all, and B is 40 s.
const (
	uplinkBytesPerSecond = 112_500
	uplinkParameterCount = 2 * 10 * uplinkBytesPerSecond / field.ElementSize
	uplinkStepsPerSecond = 20
)

// uplink carries the shards of gateway 0 one at a time, by priority, and follows their wire.Transfer.
type uplink struct {
	cluster *nodetest.Cluster
	queue   []*queuedShard
	// roots lists the batches that have entered the link.
	roots     []wire.Digest
	isStalled bool
}

type queuedShard struct {
	nodetest.Envelope
	sentBytes int
}

func startUplink(cluster *nodetest.Cluster) *uplink {
	link := &uplink{cluster: cluster}
	cluster.Validators[0].LinkRates.Send = uplinkBytesPerSecond
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From != 0 || envelope.To == 0 || envelope.Message.Kind != wire.KindShardDelivery {
			return
		}
		root := nodetest.Decode[protocol.ShardDelivery](envelope.Message.Header).Manifest.Commitment.Root
		if !slices.Contains(link.roots, root) {
			link.roots = append(link.roots, root)
		}
		envelope.Message.RecordQueued()
		index := len(link.queue)
		if len(envelope.Message.Body) == 0 {
			// The manifest of a draft follows the shard on its own connection, and waits for no other recipient's.
			for index > 0 && link.queue[index-1].To != envelope.To {
				index--
			}
		}
		link.queue = slices.Insert(link.queue, index, &queuedShard{Envelope: *envelope})
		envelope.IsDropped = true
	}
	var repeat func()
	repeat = func() {
		link.sendBytes(uplinkBytesPerSecond / uplinkStepsPerSecond)
		cluster.RunAfter(time.Second/uplinkStepsPerSecond, repeat)
	}
	repeat()
	return link
}

func (link *uplink) sendBytes(sizeBytes int) {
	link.queue = slices.DeleteFunc(link.queue, func(shard *queuedShard) bool {
		isEnded := shard.Message.IsCanceled() || shard.sentBytes > 0 && shard.sentBytes >= len(shard.Message.Body)
		if isEnded {
			shard.Message.RecordEnded()
		}
		return isEnded
	})
	if len(link.queue) == 0 || link.isStalled {
		return
	}
	next := slices.MaxFunc(link.queue, func(left, right *queuedShard) int {
		return int(left.Message.GetPriority()) - int(right.Message.GetPriority())
	})
	next.Message.RecordSent(sizeBytes)
	next.sentBytes += sizeBytes
	if next.sentBytes >= len(next.Message.Body) {
		link.cluster.Inject(0, next.To, next.Message)
	}
}

// startSlowHospital starts the upload phase, in which only hospital 0 has workstations left.
func startSlowHospital(
	t *testing.T, workstationCount int, phaseLength time.Duration, adjustments ...func(*membership.Settings),
) (*nodetest.Cluster, *uplink) {
	t.Parallel()
	// With equal rates, no gateway uses relays.
	cluster := startWithSlowLinks(t, workstationCount, []int{0, 1, 2, 3},
		append(adjustments, usePhaseLength(phaseLength))...)
	return cluster, startUplink(cluster)
}

// startWithSlowLinks is startSlowHospital without the uplink. It approves 1 Mbit/s for slowHospitals.
func startWithSlowLinks(
	t *testing.T, workstationCount int, slowHospitals []int, adjustments ...func(*membership.Settings),
) *nodetest.Cluster {
	cluster := newClusterWithSlowLinks(t, workstationCount, slowHospitals, adjustments...)
	uploadOtherHospitals(cluster, workstationCount)
	return cluster
}

// startSlowHospitalWithStandby makes the standby of hospital 0 the last of cluster.Validators. Its link is fast.
func startSlowHospitalWithStandby(
	t *testing.T, workstationCount int, phaseLength time.Duration,
) (*nodetest.Cluster, *uplink) {
	t.Parallel()
	cluster := newClusterWithSlowLinks(t, workstationCount, []int{0, 1, 2, 3}, usePhaseLength(phaseLength))
	cluster.Validators[0].AddStandby()
	uploadOtherHospitals(cluster, workstationCount)
	return cluster, startUplink(cluster)
}

func newClusterWithSlowLinks(
	t *testing.T, workstationCount int, slowHospitals []int, adjustments ...func(*membership.Settings),
) *nodetest.Cluster {
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, uplinkParameterCount,
		append(adjustments, func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })...)
	for _, index := range slowHospitals {
		name := cluster.Genesis.Membership.Hospitals[index].Name
		change := governance.Change{Kind: governance.SetLinkRate, Name: name, LinkMbitPerSecond: 1}
		cluster.ApproveChange(change)
		cluster.RunFor(2 * nodetest.PhaseTimeout)
	}
	return cluster
}

func uploadOtherHospitals(cluster *nodetest.Cluster, workstationCount int) {
	all := cluster.Workstations
	cluster.Workstations = append(slices.Clone(all[:workstationCount+1]),
		all[2*workstationCount], all[3*workstationCount])
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[workstationCount:]...)
}

// uploadAndWait is runArrivals for receipts that take minutes.
func uploadAndWait(cluster *nodetest.Cluster, times []time.Duration) {
	uploaders := cluster.Workstations[:len(times)]
	for index, workstation := range uploaders {
		workstation.Response = nil
		cluster.RunAfter(times[index], func() { workstation.StartUpload(workstation.Home) })
	}
	cluster.RunFor(slices.Max(times) + 15*time.Second)
	cluster.RequireSuccess(uploaders...)
}

func listSeconds(counts ...float64) (times []time.Duration) {
	for _, count := range counts {
		times = append(times, time.Duration(count*float64(time.Second)))
	}
	return times
}

func TestReplacementRule(t *testing.T) {
	const second, long = time.Second, 5 * time.Minute
	for name, test := range map[string]struct {
		workstationCount int
		phaseLength      time.Duration
		adjustments      []func(*membership.Settings)
		times            []time.Duration
		expectedSizes    []int
		// maxTail is the time from the last update to the last receipt.
		maxTail time.Duration
	}{
		"last update":       {2, long, nil, listSeconds(0, 12), []int{2}, 21 * second},
		"almost delivered":  {2, long, nil, listSeconds(0, 25), []int{1, 1}, 22 * second},
		"finalized parent":  {3, long, nil, listSeconds(0, 40, 55), []int{1, 2}, 21 * second},
		"dropout":           {3, long, nil, listSeconds(0, 10), []int{2}, 27 * second},
		"near the deadline": {4, 45 * second, nil, listSeconds(20, 30, 40), []int{3}, 21 * second},
		"at the deadline":   {3, 45 * second, nil, listSeconds(35, 44.9), []int{2}, 21 * second},
		// The replacement could not be replaced in turn, so the last update waits for the batch in transit.
		"dropout and an old update": {
			13, long, nil, append(listTimes(8, 0, 0), listSeconds(10, 22, 34, 46)...), []int{11, 1}, 37 * second,
		},
		"steady arrivals until the deadline": {
			9, 100 * second, nil, listSeconds(0, 10, 22, 34, 46, 58, 70, 82), []int{5, 3}, 21 * second,
		},
		"returned slot": {
			4, long, []func(*membership.Settings){limitOwnBatches(3)}, listSeconds(80, 90, 130),
			[]int{2, 1}, 27 * second,
		},
		"full batch": {
			3, long, []func(*membership.Settings){limitBatchSize(2)}, listSeconds(0, 12, 12), []int{1, 2}, 35 * second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startSlowHospital(t, test.workstationCount, test.phaseLength, test.adjustments...)
			lastArrival := cluster.Elapsed + slices.Max(test.times)
			uploadAndWait(cluster, test.times)
			if tail := cluster.Elapsed - lastArrival; tail > test.maxTail {
				t.Errorf("the last receipt came %v after the last update, expected at most %v", tail, test.maxTail)
			}
			requireBatchSizes(t, cluster, test.expectedSizes...)
			cluster.RunFor(test.phaseLength)
			cluster.RequirePublished(slices.Delete(cluster.Workstations, len(test.times), test.workstationCount)...)
		})
	}
}

// After 3 B without a receipt, a workstation asks its standby.
func TestBatchIsNotReplacedOnceAnUpdateHasWaitedForTwoBatches(t *testing.T) {
	for delay, expectedSizes := range map[time.Duration][]int{75 * time.Second: {2}, 85 * time.Second: {1, 1}} {
		t.Run(delay.String(), func(t *testing.T) {
			cluster, link := startSlowHospital(t, 2, 5*time.Minute)
			link.isStalled = true
			cluster.RunAfter(delay, func() { link.isStalled = false })
			uploadAndWait(cluster, []time.Duration{0, delay})
			requireBatchSizes(t, cluster, expectedSizes...)
		})
	}
}

// The bytes for a quorum have left after 25 s, but the certificate also needs the spare shard.
func TestBatchWithOverdueAcknowledgementsIsReplaced(t *testing.T) {
	cluster, _ := startSlowHospital(t, 2, 5*time.Minute)
	queueShard := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == 1 && envelope.Message.Kind == wire.KindAcknowledgement
		queueShard(envelope)
	}
	uploadAndWait(cluster, listSeconds(0, 30))
	requireBatchSizes(t, cluster, 2)
}

// The own batch takes 12 s, and one update 20 s on the link of hospital 3.
func TestIncompleteBatchWaitsWhileTheSlowestHospitalSends(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		slowHospitals []int
		phaseLength   time.Duration
		times         []time.Duration
		expectedWait  time.Duration
	}{
		"no slower hospital": {nil, time.Minute, listSeconds(0, 0), 3 * second},
		"slower hospital":    {[]int{3}, time.Minute, listSeconds(0, 0), 8 * second},
		"nobody missing":     {[]int{3}, time.Minute, listSeconds(0, 0, 0), 0},
		"near the deadline":  {[]int{3}, 27500 * time.Millisecond, listSeconds(0, 0), 5 * second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startWithSlowLinks(t, 3, test.slowHospitals, usePhaseLength(test.phaseLength))
			cluster.Validators[0].LinkRates.Send = uplinkBytesPerSecond * 30 / 12
			if actual := runArrivals(cluster, test.times); actual.Truncate(second) != test.expectedWait {
				t.Errorf("the receipts took %v, expected %v", actual, test.expectedWait)
			}
		})
	}
}

// One update takes 20 s on the slowest member's link, but validators receive all shards within a second.
func TestIncompleteBatchDoesNotWaitForASlowMemberIfTheDownlinksAreIdle(t *testing.T) {
	t.Parallel()
	const validatorCount, workstationCount = 4, 2
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 2, workstationCount, uplinkParameterCount,
		usePhaseLength(time.Minute))
	for index, mbitPerSecond := range []uint32{2, 1} {
		cluster.Validators[validatorCount+index].Start()
		name := cluster.Genesis.Membership.Hospitals[validatorCount+index].Name
		change := governance.Change{Kind: governance.SetLinkRate, Name: name, LinkMbitPerSecond: mbitPerSecond}
		cluster.ApproveChange(change)
		cluster.RunFor(2 * nodetest.PhaseTimeout)
	}
	cluster.CheckIn(cluster.Workstations...)
	workstation := cluster.Workstations[validatorCount*workstationCount]
	workstation.Home.LinkRates.Send = 2 * uplinkBytesPerSecond
	cluster.Mask(workstation)
	start := cluster.Elapsed
	cluster.Upload(workstation)
	if actual := cluster.Elapsed - start; actual > 4*time.Second {
		t.Errorf("the receipt took %v, expected a pause of 3.75s", actual)
	}
}

// answerOnce countersigns the first commitment, and passes later responses to reply.
func answerOnce(
	cluster *nodetest.Cluster, workstation *nodetest.Workstation, reply func(nodetest.Session, *protocol.Response),
) {
	workstation.SendUpdate(workstation.Home, func(session nodetest.Session, response *protocol.Response) {
		request, err := workstation.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		session.HandleRequest(&request, func(next *protocol.Response) {
			cluster.RunAfter(0, func() { reply(session, next) })
		})
	})
}

func TestWorkstationThatFailsAfterItsCountersignatureKeepsItsCredit(t *testing.T) {
	for name, reply := range map[string]func(nodetest.Session, *protocol.Response){
		"hang":          func(nodetest.Session, *protocol.Response) {},
		"disconnection": func(session nodetest.Session, _ *protocol.Response) { session.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, link := startSlowHospital(t, 2, time.Minute)
			answerOnce(cluster, cluster.Workstations[0], reply)
			cluster.RunFor(8 * time.Second)
			cluster.Workstations[1].StartUpload(cluster.Validators[0])
			cluster.RunFor(30 * time.Second)
			cluster.RequirePublished(cluster.Workstations...)
			if len(link.roots) != 2 {
				t.Errorf("%d batches entered the link, expected 2", len(link.roots))
			}
		})
	}
}

func TestWorkstationThatDoesNotCountersignCancelsNoBatch(t *testing.T) {
	cluster, link := startSlowHospital(t, 2, time.Minute)
	faulty := cluster.Workstations[1]
	for _, delay := range listTimes(3, 7*time.Second, 5*time.Second) {
		cluster.RunAfter(delay, func() {
			faulty.SendUpdate(faulty.Home, func(session nodetest.Session, _ *protocol.Response) {
				cluster.RunAfter(time.Second, session.Close)
			})
		})
	}
	if wait := runArrivals(cluster, listSeconds(0)); wait > 26*time.Second || len(link.roots) != 1 {
		t.Errorf("the receipt took %v and %d batches, expected a pause and one batch", wait, len(link.roots))
	}
}

func TestReplacementIsDiscardedOnceAQuorumHasTheReplacedBatch(t *testing.T) {
	cluster, link := startSlowHospital(t, 2, time.Minute)
	slow := cluster.Workstations[1]
	var memberCounts []int
	var answerSlowly func(nodetest.Session, *protocol.Response)
	answerSlowly = func(session nodetest.Session, response *protocol.Response) {
		if response.Commitment == nil {
			return
		}
		memberCounts = append(memberCounts, len(response.Commitment.Members))
		request, err := slow.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		cluster.RunAfter(2500*time.Millisecond, func() {
			session.HandleRequest(&request, func(next *protocol.Response) { answerSlowly(session, next) })
		})
	}
	// The first batch has 2 s left.
	cluster.RunAfter(23250*time.Millisecond, func() { slow.SendUpdate(slow.Home, answerSlowly) })
	runArrivals(cluster, listSeconds(0))
	cluster.RequirePublished(cluster.Workstations...)
	if !slices.Equal(memberCounts, []int{2, 1}) || len(link.roots) != 2 {
		t.Errorf("drafts had %v members and %d batches entered the link, expected [2 1] and 2",
			memberCounts, len(link.roots))
	}
}

// The updates arrive just after each seal, until the deadline. Validator 0 charges a slot for each replaced batch.
func TestReplacementsLeaveASlotForEachPunctualUpdate(t *testing.T) {
	for _, limit := range []int{2, 3, 6, 12} {
		t.Run(fmt.Sprint("ownBatchLimit=", limit), func(t *testing.T) {
			const workstationCount = 21
			cluster, _ := startSlowHospital(t, workstationCount, 160*time.Second, limitOwnBatches(limit))
			uploadAndWait(cluster, listTimes(workstationCount-1, 7*time.Second, 8*time.Second))
		})
	}
}

// measureTimeUntilRefusal returns how long the first update waits at a gateway whose shards are all invalid.
func measureTimeUntilRefusal(t *testing.T, times []time.Duration) time.Duration {
	cluster := startWithSlowLinks(t, 2, []int{0, 1, 2, 3}, usePhaseLength(5*time.Minute))
	startUplink(cluster)
	queueShard := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 0 && envelope.Message.Kind == wire.KindShardDelivery {
			envelope.Message = envelope.Message.WithBody(make([]byte, len(envelope.Message.Body)))
		}
		queueShard(envelope)
	}
	start := cluster.Elapsed
	for index, delay := range times {
		workstation := cluster.Workstations[index]
		workstation.Response = nil
		cluster.RunAfter(delay, func() { workstation.StartUpload(workstation.Home) })
	}
	for cluster.Workstations[0].Response == nil && cluster.Elapsed-start < 4*time.Minute {
		cluster.RunFor(time.Second)
	}
	if response := cluster.Workstations[0].Response; response == nil || response.Refusal == nil {
		t.Fatalf("the response is %v, expected a refusal", response)
	}
	return cluster.Elapsed - start
}

func TestReplacementDoesNotDelayTheFailoverFromInvalidShards(t *testing.T) {
	t.Parallel()
	alone := measureTimeUntilRefusal(t, listSeconds(0))
	replaced := measureTimeUntilRefusal(t, listSeconds(0, 18))
	if replaced > alone+5*time.Second {
		t.Errorf("the refusal took %v with a further update, expected %v as without", replaced, alone)
	}
}

// The further update comes 1 s before the first shard has arrived.
func TestEarlyReplacementDoesNotDelayTheFailoverFromInvalidShards(t *testing.T) {
	t.Parallel()
	alone := measureTimeUntilRefusal(t, listSeconds(0))
	replaced := measureTimeUntilRefusal(t, listSeconds(0, 14))
	knownissue.ExpectFailure(t, "only a whole shard shows a gateway's fault", func() error {
		if replaced > alone+5*time.Second {
			return fmt.Errorf("the refusal took %v with a further update, expected %v as without", replaced, alone)
		}
		return nil
	})
}

// The slowest hospital has no credit yet, so only its heartbeats show that it sends.
func TestIncompleteBatchWaitsForASlowHospitalWithAnUploadInProgress(t *testing.T) {
	t.Parallel()
	const workstationCount = 3
	cluster := newClusterWithSlowLinks(t, workstationCount, []int{3}, usePhaseLength(time.Minute))
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:2]...)
	slow := cluster.Workstations[3*workstationCount]
	request := protocol.Request{Operation: protocol.BeginUpload, Round: slow.GetRound()}
	slow.Home.Node.OpenSession(slow.Key.GetPublicKey()).HandleRequest(&request, func(*protocol.Response) {})
	cluster.RunFor(2 * time.Second)
	cluster.Validators[0].LinkRates.Send = uplinkBytesPerSecond * 30 / 12
	if actual := runArrivals(cluster, listSeconds(0, 0)); actual.Truncate(time.Second) != 8*time.Second {
		t.Errorf("the receipts took %v, expected 8s", actual)
	}
}

// Hospital 3 checks in and sends nothing. Its batch would take 8 s longer than that of hospital 0.
func TestIncompleteBatchDoesNotWaitForASlowHospitalThatSendsNothing(t *testing.T) {
	t.Parallel()
	const workstationCount = 3
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, uplinkParameterCount, usePhaseLength(time.Minute))
	name := cluster.Genesis.Membership.Hospitals[3].Name
	cluster.ApproveChange(governance.Change{Kind: governance.SetLinkRate, Name: name, LinkMbitPerSecond: 1})
	cluster.RunFor(2 * nodetest.PhaseTimeout)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:2]...)
	cluster.Validators[0].LinkRates.Send = uplinkBytesPerSecond * 30 / 12
	actual := runArrivals(cluster, listSeconds(0, 0))
	if actual > 4*time.Second {
		t.Errorf("the receipts took %v, expected a pause of 3s", actual)
	}
}
