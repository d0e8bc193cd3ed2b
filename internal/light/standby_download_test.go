package light_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/wire"
)

// standbyTest has a member and an idle standby behind one link of 1 Mbit/s.
type standbyTest struct {
	*fixture
	standby  *nodetest.Validator
	downlink *ratednet.Queue
}

func newStandbyTest(t *testing.T, hasStandby bool) *standbyTest {
	// The aggregate needs more pieces than one gateway requests at a time, or the two downloads would not interleave.
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, 1, 5*downloadParameterCount)
	test := &standbyTest{fixture: &fixture{
		Cluster: cluster, member: cluster.Validators[memberIndex],
		own: cluster.Workstations[memberIndex:], others: cluster.Workstations[:memberIndex],
	}}
	test.startMember().requireModel(t, cluster.Genesis.Model)
	gateways := []*nodetest.Validator{test.member}
	if hasStandby {
		test.standby = test.member.AddMemberStandby()
		gateways = append(gateways, test.standby)
		test.RunFor(time.Second)
	}
	test.downlink = test.LimitDownlink(wire.KindArtifact, 125_000, gateways...)
	return test
}

// waitForStoredModel returns the time until gateway has stored the model with digest, for which no client asks.
func waitForStoredModel(cluster *nodetest.Cluster, gateway *nodetest.Validator, digest wire.Digest) time.Duration {
	start := cluster.Elapsed
	for gateway.Disk.ReadBlobRange(artifact.GetBlobName(digest), make([]byte, 1), 0) == 0 {
		if cluster.Elapsed-start >= 3*time.Minute {
			cluster.RequireNoError(fmt.Errorf("gateway %d lacks model %v after 3m", gateway.Index, digest))
		}
		cluster.RunFor(100 * time.Millisecond)
	}
	return cluster.Elapsed - start
}

// addFault applies falsify to each message from one gateway to the other.
func addFault(cluster *nodetest.Cluster, from, to *nodetest.Validator, falsify func(*nodetest.Envelope)) {
	intercept := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if intercept != nil {
			intercept(envelope)
		}
		if envelope.From == from.Index && envelope.To == to.Index {
			falsify(envelope)
		}
	}
}

func falsifyAnswers(falsify func(*nodetest.Envelope, *artifact.Answer)) func(*nodetest.Envelope) {
	return func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact {
			falsify(envelope, nodetest.Decode[artifact.Answer](envelope.Message.Header))
		}
	}
}

var (
	withholdAnswers = falsifyAnswers(func(envelope *nodetest.Envelope, _ *artifact.Answer) {
		envelope.IsDropped = true
	})
	corruptAnswers = falsifyAnswers(func(envelope *nodetest.Envelope, answer *artifact.Answer) {
		if body := slices.Clone(envelope.Message.Body); len(body) > 0 && answer.Request.Number >= 0 {
			body[len(body)/2] ^= 1
			envelope.Message.Body = body
		}
	})
	denyAnswers = falsifyAnswers(func(envelope *nodetest.Envelope, answer *artifact.Answer) {
		envelope.Message = wire.NewMessage(wire.KindArtifact, artifact.Answer{Request: answer.Request})
	})
	postponeAnswers = falsifyAnswers(func(envelope *nodetest.Envelope, answer *artifact.Answer) {
		denial := artifact.Answer{Request: answer.Request, IsArriving: true}
		envelope.Message = wire.NewMessage(wire.KindArtifact, denial)
	})
)

func TestHospitalDownloadsEachModelOnce(t *testing.T) {
	t.Parallel()
	alone := newStandbyTest(t, false)
	aloneTime := waitForStoredModel(alone.Cluster, alone.member, alone.RunRound(alone.others...).ModelDigest)
	aloneBytes := alone.downlink.TotalBytes
	// A failed gateway loses the pieces that are in transit or not passed on.
	for name, expected := range map[string]struct {
		// run returns the gateway that must get the model.
		run            func(test *standbyTest) (*nodetest.Validator, wire.Digest)
		delay          time.Duration
		maxBytePercent int
	}{
		"member": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			return test.member, test.RunRound(test.others...).ModelDigest
		}, time.Second / 2, 101},
		"standby": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			return test.standby, test.RunRound(test.others...).ModelDigest
		}, 2 * time.Second, 101},
		"dead standby": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			test.standby.Stop()
			return test.member, test.RunRound(test.others...).ModelDigest
		}, time.Second / 2, 101},
		"dead member": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			test.member.Stop()
			return test.standby, test.RunRound(test.others...).ModelDigest
		}, 4 * time.Second, 101},
		"member dies in the download": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			digest := test.RunRound(test.others...).ModelDigest
			test.RunFor(aloneTime * 3 / 4)
			test.member.Stop()
			return test.standby, digest
		}, -aloneTime / 3, 135},
		"member returns": {func(test *standbyTest) (*nodetest.Validator, wire.Digest) {
			test.member.Stop()
			digest := test.RunRound(test.others...).ModelDigest
			test.RunFor(aloneTime + 15*time.Second)
			test.member.Start()
			return test.member, digest
		}, 4*time.Second - aloneTime, 105},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := newStandbyTest(t, true)
			gateway, digest := expected.run(test)
			if actual := waitForStoredModel(test.Cluster, gateway, digest); actual > aloneTime+expected.delay {
				t.Errorf("the model takes %v, expected at most %v", actual, aloneTime+expected.delay)
			}
			start := test.Elapsed
			request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}
			actual := wire.HashBytes(gateway.Call(test.own[0].Key, request).Body)
			if delay := test.Elapsed - start; actual != digest || delay > time.Second {
				t.Errorf("a client gets model %v after %v, expected %v within 1s", actual, delay, digest)
			}
			test.RunFor(aloneTime)
			if percent := 100 * test.downlink.TotalBytes / aloneBytes; percent > expected.maxBytePercent {
				t.Errorf("the link carries %d%% of one download, expected at most %d%%",
					percent, expected.maxBytePercent)
			}
		})
	}
}

// Without a limited link, the time until the model is the cost of the fault.
func TestFaultyLocalSourceCostsAStandbyOneTimeout(t *testing.T) {
	for name, fault := range map[string]struct {
		falsify func(*nodetest.Envelope)
		// idleDelay applies while no client waits.
		idleDelay time.Duration
	}{
		"withheld": {withholdAnswers, 4 * time.Second}, "corrupt": {corruptAnswers, 2 * time.Second},
		"denied": {denyAnswers, 4 * time.Second}, "postponed": {postponeAnswers, 62 * time.Second},
	} {
		for role, index := range map[string]int{"validator": 1, "member": memberIndex} {
			t.Run(name+" by a "+role, func(t *testing.T) {
				t.Parallel()
				fixture := newDownloadFixture(t)
				source := fixture.Validators[index]
				standby := source.AddMemberStandby()
				addFault(fixture.Cluster, source, standby, fault.falsify)
				digest := fixture.RunRound(fixture.others...).ModelDigest
				if delay := waitForStoredModel(fixture.Cluster, standby, digest); delay > fault.idleDelay {
					t.Errorf("the idle standby gets the model after %v, expected at most %v", delay, fault.idleDelay)
				}
				digest = fixture.RunRound(fixture.others...).ModelDigest
				start := fixture.Elapsed
				request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}
				actual := wire.HashBytes(standby.Call(fixture.Workstations[index].Key, request).Body)
				if delay := fixture.Elapsed - start; actual != digest || delay > 4*time.Second {
					t.Errorf("a client gets model %v after %v, expected %v within 4s", actual, delay, digest)
				}
			})
		}
	}
}

func TestLyingStandbyCostsItsMemberOneTimeoutOnce(t *testing.T) {
	for name, falsify := range map[string]func(*nodetest.Envelope){
		"withheld": withholdAnswers, "denied": denyAnswers, "postponed": postponeAnswers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := newDownloadFixture(t)
			standby := fixture.member.AddMemberStandby()
			addFault(fixture.Cluster, standby, fixture.member, func(envelope *nodetest.Envelope) {
				if falsify(envelope); envelope.Message.Kind == wire.KindPeerStatus {
					envelope.Message = wire.NewMessage(wire.KindPeerStatus, peers.Status{Round: 99, Height: 99})
				}
			})
			fixture.RunFor(peers.IdleInterval)
			for _, limit := range []time.Duration{4 * time.Second, time.Second / 2} {
				digest := fixture.RunRound(fixture.others...).ModelDigest
				if delay := waitForStoredModel(fixture.Cluster, fixture.member, digest); delay > limit {
					t.Errorf("the member gets the model after %v, expected at most %v", delay, limit)
				}
			}
		})
	}
}

// The validator's next answer arrives before the standby has verified the last one.
func TestBusyStandbyGetsEachPieceOnce(t *testing.T) {
	t.Parallel()
	const pieceCount = 16
	cluster := nodetest.NewClusterOfSize(t, validatorCount, 1, 5*downloadParameterCount)
	standby := cluster.Validators[1].AddStandby()
	cluster.RunFor(time.Second)
	standby.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindArtifact: 100 * time.Millisecond}
	answerCount := 0
	addFault(cluster, cluster.Validators[1], standby, func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact && len(envelope.Message.Body) > 0 {
			answerCount++
		}
	})
	delay := waitForStoredModel(cluster, standby, cluster.RunRound(cluster.Workstations...).ModelDigest)
	if answerCount != 1+pieceCount || delay > 1500*time.Millisecond {
		t.Errorf("the model takes %v and %d answers, expected at most 1.5s, the index and %d pieces",
			delay, answerCount, pieceCount)
	}
}

func TestStandbyFollowsTheAggregateThatValidatorsAreStillStoring(t *testing.T) {
	t.Parallel()
	test := newStandbyTest(t, true)
	var storedAt time.Duration
	for _, validator := range test.Validators[:validatorCount] {
		addFault(test.Cluster, validator, test.member, func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindArtifact {
				if storedAt = cmp.Or(storedAt, test.Elapsed+2*time.Second); test.Elapsed < storedAt {
					postponeAnswers(envelope)
				}
			}
		})
	}
	addFault(test.Cluster, test.member, test.standby, falsifyAnswers(
		func(_ *nodetest.Envelope, answer *artifact.Answer) {
			if !answer.Request.IsPacked {
				t.Fatalf("the standby has sent %+v, expected requests for the aggregate only", answer.Request)
			}
		}))
	waitForStoredModel(test.Cluster, test.standby, test.RunRound(test.others...).ModelDigest)
}
