package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestCatchingUpDoesNotOverloadTheDownlink(t *testing.T) {
	const validatorCount, backlogBytes = 10, 16 << 20
	const maxCopyCount = 1.2
	for _, testCase := range []struct{ mbitPerSecond, payloadBytes, withholderCount int }{
		{100, 1 << 20, 0}, {40, 200 << 10, 0}, {5, 200 << 10, 0}, {20, 2 << 20, 0}, {100, 200 << 10, 3},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			lagging := cluster.getLastLeader()
			others := cluster.listNextLeaders(validatorCount - 1)
			crashNodes([]*node{lagging})
			for index := range backlogBytes / testCase.payloadBytes {
				body := make([]byte, testCase.payloadBytes)
				body[0] = byte(index)
				others[index%len(others)].ledger.Submit(protocol.PayloadRecovery, body)
				cluster.RunFor(20 * time.Millisecond)
			}
			cluster.requireCommit(others[0], 5*time.Second)
			dropMessages(others[:testCase.withholderCount], func(kind wire.Kind) bool { return kind == KindPayloads })
			cluster.limitLinks(1000, lagging, testCase.mbitPerSecond, false)
			link := &lagging.endpoint.Site.Downlink
			linkTime := backlogBytes * time.Second / time.Duration(link.BytesPerSecond)
			startedAt := cluster.Elapsed
			startNodes([]*node{lagging})
			hasCaughtUp := cluster.RunUntil(4*linkTime, func() bool {
				return lagging.state.height == cluster.getHeight()
			})
			copyCount := float64(link.TotalBytes) / backlogBytes
			t.Logf("%.1f copies in %v; one takes %v", copyCount, cluster.Elapsed-startedAt, linkTime)
			if !hasCaughtUp || copyCount > maxCopyCount {
				t.Errorf("the height is %d after %.1f copies, expected %d after at most %v",
					lagging.state.height, copyCount, cluster.getHeight(), maxCopyCount)
			}
		})
	}
}

// All validators broadcast as many bytes as the recovery messages of 2,400 workstations have, three times.
func TestWeakValidatorGetsABurstOnceAndDelaysNobody(t *testing.T) {
	const validatorCount, burstBytes, burstCount = 31, 4_600_000, 3
	for _, testCase := range []struct{ mbitPerSecond, weakMbitPerSecond, weakPosition int }{
		{100, 100, 5}, {300, 25, 5}, {300, 25, 0}, {1000, 50, 0},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			order := cluster.listNextLeaders(validatorCount)
			weak, observer := order[testCase.weakPosition], order[validatorCount-1]
			cluster.limitLinks(testCase.mbitPerSecond, weak, testCase.weakMbitPerSecond, true)
			var burstTimes []time.Duration
			for range burstCount {
				cluster.RunFor(5 * time.Second)
				startedAt, expectedCount := cluster.Elapsed, len(cluster.orderedCounts)+validatorCount
				for _, author := range order {
					if author == weak {
						expectedCount--
						continue
					}
					author.submitBody(strings.Repeat("x", burstBytes/(validatorCount-1)))
				}
				cluster.RunUntil(time.Minute, func() bool {
					return len(cluster.orderedCounts) == expectedCount && observer.state.height == cluster.getHeight()
				})
				burstTimes = append(burstTimes, cluster.Elapsed-startedAt)
				cluster.requireCaughtUp(weak, time.Minute)
			}
			cluster.RunFor(5 * time.Second)
			copyCount := float64(weak.endpoint.Site.Downlink.TotalBytes) / (burstCount * burstBytes)
			t.Logf("%.2f copies, burstTimes=%v, term %d", copyCount, burstTimes, observer.getTerm())
			const maxCopyCount = 1.4
			linkTime := burstBytes * time.Second / time.Duration(testCase.mbitPerSecond*125_000)
			maxTime := linkTime*5/4 + 7*cluster.latency
			if copyCount > maxCopyCount || slices.Max(burstTimes[1:]) > maxTime {
				t.Errorf("expected at most %v copies, and %v for each burst after the first", maxCopyCount, maxTime)
			}
		})
	}
}

func TestLargePayloadIsFetchedOverALongRoundTrip(t *testing.T) {
	cluster := startCluster(t, 10, Options{})
	lagging := cluster.getLastLeader()
	crashNodes([]*node{lagging})
	cluster.requireExecuted(cluster.nodes[1].submitBody(strings.Repeat("x", 2<<20)), cluster.nodes[1], time.Second)
	cluster.latency = 300 * time.Millisecond
	cluster.limitLinks(20, nil, 0, true)
	startNodes([]*node{lagging})
	cluster.requireCaughtUp(lagging, 20*time.Second)
	if actual := lagging.endpoint.Site.Downlink.TotalBytes; actual > 3<<20 {
		t.Errorf("%d bytes have arrived, expected one copy of 2 MiB", actual)
	}
}

// The ledger has no quorum. Five validators announce a payload that takes the receiver's link 3.4 s.
func TestAnnouncedPayloadDoesNotOverloadTheDownlink(t *testing.T) {
	const bodyBytes, maxCopyCount = 2 << 20, 1.5
	cluster := startCluster(t, 10, Options{})
	order := cluster.listNextLeaders(10)
	author, receiver := order[0], order[9]
	cluster.limitLinks(1000, receiver, 5, true)
	payload := author.signPayload(1, strings.Repeat("x", bodyBytes))
	for _, holder := range order[4:9] {
		author.sendValue(holder, KindPayloads, []protocol.Payload{payload})
	}
	crashNodes(order[:4])
	cluster.RunFor(20 * time.Second)
	isPending := receiver.ledger.IsPending(payload.ComputeDigest(author.state.committee.Ledger))
	if copyCount := float64(receiver.endpoint.Site.Downlink.TotalBytes) / bodyBytes; !isPending ||
		copyCount > maxCopyCount {
		t.Errorf("isPending=%t after %.1f copies, expected true after at most %v", isPending, copyCount, maxCopyCount)
	}
}

func TestLargeProposalCrossesASlowLinkOnce(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	order := cluster.listNextLeaders(7)
	cluster.limitLinks(100, nil, 0, false)
	order[0].endpoint.Site.Uplink.BytesPerSecond = 125_000
	proposalCount := 0
	order[0].alterMessage = func(_ *node, message *wire.Message) bool {
		if message.Kind == consensus.KindProposal && message.GetSize() > 16<<10 {
			proposalCount++
		}
		return true
	}
	for index := range 1200 {
		order[1+index%6].submitBody("data")
	}
	cluster.RunFor(10 * time.Second)
	if proposalCount != 6 {
		t.Errorf("the leader has sent %d large proposals, expected one to each of its 6 peers", proposalCount)
	}
}
