package gateway_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const hospitalSize = 40

func limitBatchSize(size int) func(*membership.Settings) {
	return func(settings *membership.Settings) { settings.MaxBatchSize = size }
}

func usePhaseLength(length time.Duration) func(*membership.Settings) {
	return func(settings *membership.Settings) { settings.SubmitTimeout = membership.Duration(length) }
}

// startHospital starts an upload phase of 45 s, in which the workstations of hospital 0 have masked their updates.
func startHospital(t *testing.T, adjustments ...func(*membership.Settings)) *nodetest.Cluster {
	adjustments = slices.Insert(adjustments, 0, usePhaseLength(45*time.Second),
		func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	cluster := nodetest.NewCluster(t, 4, hospitalSize, adjustments...)
	all := cluster.Workstations
	cluster.CheckIn(append(slices.Clone(all[:hospitalSize+1]), all[2*hospitalSize], all[3*hospitalSize])...)
	cluster.Mask(all[:hospitalSize]...)
	return cluster
}

// runArrivals uploads one update at each of the sorted times, and returns the longest wait for a receipt.
func runArrivals(cluster *nodetest.Cluster, times []time.Duration) (maxWait time.Duration) {
	start := cluster.GetTime()
	for index, delay := range times {
		cluster.Workstations[index].Response = nil
		cluster.RunAfter(delay, func() { cluster.Workstations[index].StartUpload(cluster.Validators[0]) })
	}
	for index, delay := range times {
		cluster.RequireSuccess(cluster.Workstations[index])
		maxWait = max(maxWait, cluster.GetTime().Sub(start)-delay)
	}
	return maxWait
}

func listTimes(count int, first, gap time.Duration) (times []time.Duration) {
	for index := range count {
		times = append(times, first+time.Duration(index)*gap)
	}
	return times
}

// emulateSlowLink gives the batches of gateway 0 the times of 40 MB to a quorum and 59 MB to all, at 90 Mbit/s.
func emulateSlowLink(cluster *nodetest.Cluster) {
	const quorumTime, totalTime = 3556 * time.Millisecond, 5244 * time.Millisecond
	cluster.Validators[0].LinkRates.Send = computeRate(totalTime)
	var idleAt time.Time
	quorumTimes := map[wire.Digest]time.Time{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardProbe {
			envelope.Delay += max(0, idleAt.Sub(cluster.GetTime())) // A probe does not overtake a shard.
		}
		if envelope.Message.Kind != wire.KindShardDelivery {
			return
		}
		root := nodetest.Decode[protocol.ShardDelivery](envelope.Message.Header).Manifest.Commitment.Root
		if quorumTimes[root].IsZero() {
			start := cluster.GetTime().Add(max(0, idleAt.Sub(cluster.GetTime())))
			quorumTimes[root] = start.Add(quorumTime)
			idleAt = start.Add(totalTime)
		}
		envelope.Delay += max(0, quorumTimes[root].Sub(cluster.GetTime()))
	}
}

func TestStragglersOnASlowLinkTakeFourBatches(t *testing.T) {
	const spread = 20 * time.Second
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			times := make([]time.Duration, hospitalSize-int(seed))
			for index := range times {
				times[index] = min(spread, time.Duration(float64(spread/4)*math.Exp(random.NormFloat64())))
			}
			slices.Sort(times)
			cluster := startHospital(t)
			emulateSlowLink(cluster)
			maxWait := runArrivals(cluster, times)
			if sizes := listBatchSizes(cluster); len(sizes) > 4 || maxWait > 9*time.Second {
				t.Errorf("batches have %v members and a receipt took %v, expected at most 4 and 9s", sizes, maxWait)
			}
		})
	}
}

func TestSealingRule(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	for name, test := range map[string]struct {
		adjust        func(*membership.Settings)
		isLinkSlow    bool
		times         []time.Duration
		expectedSizes []int
		maxWait       time.Duration
	}{
		"nobody missing": {times: listTimes(40, 0, 0), expectedSizes: []int{40}, maxWait: 100 * millisecond},
		"burst with dropouts": {
			times: listTimes(38, 0, 10*millisecond), expectedSizes: []int{38}, maxWait: 800 * millisecond,
		},
		"burst with a short pause": {
			times: append(listTimes(38, 0, 0), 200*millisecond), expectedSizes: []int{39}, maxWait: 600 * millisecond,
		},
		"long pause while most are missing": {
			times:         append(listTimes(4, 0, 0), listTimes(34, 2*second, 0)...),
			expectedSizes: []int{38}, maxWait: 2500 * millisecond,
		},
		"straggler on a fast link": {
			times: append(listTimes(38, 0, 0), second), expectedSizes: []int{38, 1}, maxWait: 400 * millisecond,
		},
		"stragglers on a slow link": {
			isLinkSlow: true, times: append(listTimes(36, 0, 0), 6*second, 9*second, 10*second),
			expectedSizes: []int{36, 3}, maxWait: 9 * second,
		},
		"stragglers during the first batch on a slow link": {
			isLinkSlow: true, times: append(listTimes(37, 0, 0), second, 2*second),
			expectedSizes: []int{37, 2}, maxWait: 9 * second,
		},
		"steady arrivals": {
			times: listTimes(14, second/2, second), expectedSizes: []int{5, 5, 4}, maxWait: 5400 * millisecond,
		},
		"steady arrivals in a long phase": {
			adjust: usePhaseLength(2 * time.Minute),
			times:  listTimes(14, second/2, second), expectedSizes: []int{10, 4}, maxWait: 10 * second,
		},
		"full batch": {
			adjust:        limitBatchSize(3),
			times:         listTimes(6, 0, 0),
			expectedSizes: []int{3, 3},
			maxWait:       150 * millisecond,
		},
		"slots accrue once half are spent": {
			adjust:        func(settings *membership.Settings) { settings.OwnBatchLimit = 4 },
			times:         append(listTimes(36, 0, 0), second, 3*second, 20*second),
			expectedSizes: []int{36, 1, 2}, maxWait: 25 * second,
		},
		"pause of a hospital with many dropouts": {
			adjust: func(settings *membership.Settings) { settings.OwnBatchLimit = 55 },
			times:  listTimes(2, 0, 0), expectedSizes: []int{2}, maxWait: 1400 * millisecond,
		},
		"last slot": {
			adjust:        func(settings *membership.Settings) { settings.OwnBatchLimit = 2 },
			times:         append(listTimes(37, 0, 0), second, 44*second),
			expectedSizes: []int{37, 2},
			maxWait:       44100 * millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.adjust == nil {
				test.adjust = func(*membership.Settings) {}
			}
			cluster := startHospital(t, test.adjust)
			if test.isLinkSlow {
				emulateSlowLink(cluster)
			}
			if actual := runArrivals(cluster, test.times); actual > test.maxWait {
				t.Errorf("a receipt took %v, expected at most %v", actual, test.maxWait)
			}
			requireBatchSizes(t, cluster, test.expectedSizes...)
		})
	}
}

func TestGatewayAmongManyHospitals(t *testing.T) {
	const memberCount, workstationCount, maxCommitTime = 236, 16, 100 * time.Millisecond
	for name, test := range map[string]struct {
		times         []time.Duration
		expectedSizes []int
		// pause is the sealing rule's wait for the last workstation.
		pause time.Duration
	}{
		"burst": {listTimes(15, 0, 0), []int{15}, 250 * time.Millisecond},
		"two pauses": {
			append(listTimes(13, 0, 0), 2*time.Second, 4*time.Second), []int{13, 1, 1}, 1250 * time.Millisecond,
		},
		"slow burst": {listTimes(15, 0, time.Second), []int{15}, 1250 * time.Millisecond},
		"late burst with a pause": {
			append(listTimes(14, 8*time.Second, 0), 11*time.Second), []int{15}, 1250 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := nodetest.NewClusterWithMembers(t, 4, memberCount, workstationCount, nodetest.ParameterCount,
				usePhaseLength(35*time.Second),
				func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
			cluster.CheckIn(cluster.Workstations[:4*workstationCount]...)
			cluster.Mask(cluster.Workstations[:workstationCount]...)
			lastArrival := cluster.GetTime().Add(slices.Max(test.times))
			runArrivals(cluster, test.times)
			if delay := cluster.GetTime().Sub(lastArrival); delay > test.pause+maxCommitTime {
				t.Errorf("the last receipt came %v after the last update, expected a pause of %v", delay, test.pause)
			}
			requireBatchSizes(t, cluster, test.expectedSizes...)
		})
	}
}

func beginUpload(workstation *nodetest.Workstation, gateway *nodetest.Validator) {
	request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
	gateway.Node.OpenSession(workstation.Key.GetPublicKey()).HandleRequest(&request, func(*protocol.Response) {})
}

func TestPauseWaitsForAnUploadUntilItStalls(t *testing.T) {
	cluster := startHospital(t)
	beginUpload(cluster.Workstations[38], cluster.Validators[0])
	if actual := runArrivals(cluster, listTimes(38, 0, 0)); actual < time.Second || actual > 2*time.Second {
		t.Errorf("the receipts took %v, expected 1s to 2s", actual)
	}
}

func TestRebuiltBatchDoesNotWaitForTheMemberThatFailed(t *testing.T) {
	cluster := startSubmitPhase(t, 2, useLongPhase)
	silent := cluster.Workstations[1]
	var session nodetest.Session
	silent.SendUpdate(silent.Home, func(opened nodetest.Session, _ *protocol.Response) { session = opened })
	// The workstation reconnects, so the batch is rebuilt.
	cluster.RunAfter(time.Second, func() {
		session.Close()
		beginUpload(silent, silent.Home)
	})
	if actual := runArrivals(cluster, listTimes(1, 0, 0)); actual > 1200*time.Millisecond {
		t.Errorf("the receipt took %v, expected at most 1.2s", actual)
	}
}

func TestStatedReceiptTimeCoversTheWaitForTheLastSlot(t *testing.T) {
	cluster := startHospital(t, limitBatchSize(1))
	request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
	getStatedTime := func() time.Duration {
		return cluster.Validators[0].Call(cluster.Workstations[hospitalSize-1].Key, request).ReceiptWithin
	}
	if actual := getStatedTime(); actual < 30*time.Second || actual > 45*time.Second {
		t.Errorf("with all slots free the stated time is %v, expected 30s to 45s", actual)
	}
	runArrivals(cluster, listTimes(cluster.Genesis.Membership.Settings.OwnBatchLimit-2, 0, 0))
	remaining := cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining
	if actual := getStatedTime(); actual+time.Second < remaining+30*time.Second {
		t.Errorf("with 2 slots free the stated time is %v, expected the remaining %v and 30s", actual, remaining)
	}
}

// computeRate returns the rate at which the three shards of a batch take batchTime.
func computeRate(batchTime time.Duration) host.Rate {
	const shardBytes = field.ElementSize * (nodetest.ParameterCount + 1) / 2
	return host.Rate(3 * shardBytes / batchTime.Seconds())
}

func TestSealingFollowsTheCertificatesAndNotTheEstimatedRate(t *testing.T) {
	for name, test := range map[string]struct {
		estimatedTime, actualTime time.Duration
		expectedSizes             []int
		maxWait                   time.Duration
	}{
		"low estimate":  {9 * time.Second, nodetest.Latency, []int{5, 5, 4}, 5400 * time.Millisecond},
		"high estimate": {time.Second, 12 * time.Second, []int{5, 9}, 24 * time.Second},
		// The rule for long batches then applies, which delays the receipts, but not beyond the deadline.
		"estimate beyond the grace period": {30 * time.Second, nodetest.Latency, []int{14}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startHospital(t)
			cluster.Validators[0].LinkRates.Send = computeRate(test.estimatedTime)
			delayAcknowledgements(cluster, test.actualTime)
			if actual := runArrivals(cluster, listTimes(14, time.Second/2, time.Second)); actual > test.maxWait {
				t.Errorf("a receipt took %v, expected at most %v", actual, test.maxWait)
			}
			requireBatchSizes(t, cluster, test.expectedSizes...)
		})
	}
}

func TestWrongEstimateBeyondTheGracePeriodDelaysNoReceipt(t *testing.T) {
	const maxWait = 5400 * time.Millisecond
	cluster := startHospital(t)
	cluster.Validators[0].LinkRates.Send = computeRate(30 * time.Second)
	actual := runArrivals(cluster, listTimes(14, time.Second/2, time.Second))
	knownissue.ExpectFailure(t, "before its first batch, a gateway cannot tell that from a slow link", func() error {
		if actual > maxWait {
			return fmt.Errorf("a receipt took %v, expected at most %v", actual, maxWait)
		}
		return nil
	})
}

func TestLastSlotIsUsedInTimeForASlowLink(t *testing.T) {
	const batchTime, gracePeriod = 20 * time.Second, 10 * time.Second
	cluster := startHospital(t, func(settings *membership.Settings) { settings.OwnBatchLimit = 2 })
	cluster.Upload(cluster.Workstations[3:hospitalSize]...)
	gateway, punctual, late := cluster.Validators[0], cluster.Workstations[0], cluster.Workstations[1]
	gateway.LinkRates.Send = computeRate(batchTime)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if kind := envelope.Message.Kind; kind == wire.KindShardDelivery || kind == wire.KindShardProbe {
			envelope.Delay = batchTime * 2 / 3
		}
	}
	lead := gateway.Call(punctual.Key, protocol.Request{Operation: protocol.GetOpening}).CutoffLead
	if expected := 2*batchTime - gracePeriod; lead.Round(time.Second) != expected {
		t.Errorf("CutoffLead is %v, expected %v", lead, expected)
	}
	punctual.StartUpload(gateway)
	cluster.RunFor(40 * time.Second)
	late.StartUpload(gateway)
	cluster.RunFor(4 * time.Second)
	if late.Response != nil {
		t.Errorf("an upload after the cutoff gets %v before the deadline", late.Response.Refusal)
	}
	cluster.RequireSuccess(punctual)
}

func TestGatewayThatLosesItsDiskInMidChainKeepsItsLastSlot(t *testing.T) {
	cluster := startHospital(t, func(settings *membership.Settings) { settings.OwnBatchLimit = 2 })
	gateway := cluster.Validators[0]
	cluster.Upload(cluster.Workstations[:hospitalSize-2]...)
	gateway.Stop()
	gateway.Disk = memorystore.New()
	gateway.Start()
	cluster.WaitUntil("readiness", func() bool {
		return gateway.Node.GetStatus().IsReady && gateway.Node.GetStatus().Phase == protocol.PhaseSubmit
	})
	stragglers := cluster.Workstations[hospitalSize-2 : hospitalSize]
	for _, straggler := range stragglers {
		straggler.StartUpload(gateway)
		cluster.RunFor(5 * time.Second)
	}
	cluster.RequireSuccess(stragglers...)
}

func TestValidatorWithASlowDownlinkGetsNoHints(t *testing.T) {
	const slow = 2
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Validators[slow].LinkRates.Receive = 3e6
	cluster.RunFor(2 * peers.IdleInterval)
	hintCounts := make([]int, 4)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindCheckInDelivery {
			hintCounts[envelope.To] += len(nodetest.Decode[protocol.CheckInDelivery](envelope.Message.Header).Hints)
		}
	}
	cluster.CheckIn(cluster.Workstations...)
	if expected := []int{3, 3, 0, 3}; !slices.Equal(hintCounts, expected) {
		t.Errorf("the validators got %v hints, expected %v", hintCounts, expected)
	}
}
