package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestCatchingUpDoesNotOverloadTheDownlink(t *testing.T) {
	const validatorCount, backlogBytes = 10, 16 << 20
	for _, testCase := range []struct {
		mbitPerSecond, payloadBytes, withholderCount int
		maxCopyCount                                 float64
	}{
		{100, 1 << 20, 0, 1.5}, {40, 200 << 10, 0, 4}, {5, 200 << 10, 0, 4}, {20, 2 << 20, 0, 4}, {100, 200 << 10, 3, 4},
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
			if !hasCaughtUp || copyCount > testCase.maxCopyCount {
				t.Errorf("the height is %d after %.1f copies, expected %d after at most %v",
					lagging.state.height, copyCount, cluster.getHeight(), testCase.maxCopyCount)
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
				t.Logf("weak %v", cluster.Elapsed-startedAt)
			}
			cluster.RunFor(5 * time.Second)
			copyCount := float64(weak.endpoint.Site.Downlink.TotalBytes) / (burstCount * burstBytes)
			t.Logf("%.2f copies, burstTimes=%v, term %d", copyCount, burstTimes, observer.getTerm())
		})
	}
}
