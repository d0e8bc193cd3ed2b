package ledger

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// listNextLeaders returns the current leader and its count-1 successors.
func (cluster *cluster) listNextLeaders(count int) []*node {
	first := cluster.getLeader(cluster.nodes[0]).index
	var leaders []*node
	for offset := range count {
		leaders = append(leaders, cluster.nodes[(first+offset)%cluster.validatorCount])
	}
	return leaders
}

// getLastLeader returns the node that leads after all others.
func (cluster *cluster) getLastLeader() *node {
	return cluster.listNextLeaders(cluster.validatorCount)[cluster.validatorCount-1]
}

func dropMessages(nodes []*node, shouldDrop func(kind wire.Kind) bool) {
	for _, faulty := range nodes {
		faulty.alterMessage = func(_ *node, message *wire.Message) bool { return !shouldDrop(message.Kind) }
	}
}

// leaderFaults are the ways in which the next f leaders fail, with the longest permitted commit gap.
var leaderFaults = []struct {
	name   string
	maxGap time.Duration
	inject func(cluster *cluster, leaders []*node)
}{
	{"known-dead", 2 * DefaultViewTimeout, func(cluster *cluster, leaders []*node) {
		crashNodes(leaders)
		cluster.RunFor(livenessTimeout)
	}},
	{"just-killed", 2 * time.Second, func(_ *cluster, leaders []*node) { crashNodes(leaders) }},
	{"heartbeats-only", 2 * time.Second, func(_ *cluster, leaders []*node) {
		dropMessages(leaders, func(wire.Kind) bool { return true })
	}},
	{"elected-but-silent", 10 * time.Second, func(_ *cluster, leaders []*node) {
		dropMessages(leaders, func(kind wire.Kind) bool { return kind != consensus.KindStatus })
	}},
}

func TestCommitGapWith19FaultyLeaders(t *testing.T) {
	for _, fault := range leaderFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 60, Options{})
			author, leaders := cluster.getLastLeader(), cluster.listNextLeaders(19)
			for _, leader := range leaders {
				leader.isByzantine = true
			}
			fault.inject(cluster, leaders)
			t.Logf("commit gap: %v", cluster.requireCommit(author, fault.maxGap))
		})
	}
}

// deadPlacements give the position, after the leader, of the dead validator with index deadIndex of 20.
var deadPlacements = []struct {
	name        string
	getPosition func(deadIndex int) int
}{
	{"consecutive", func(deadIndex int) int { return deadIndex }},
	{"every-second", func(deadIndex int) int { return 2 * deadIndex }},
	{"every-third", func(deadIndex int) int { return 3 * deadIndex }},
}

func TestProgressWithExactlyAQuorum(t *testing.T) {
	for _, policy := range []consensus.LeaderPolicy{consensus.StableLeader, consensus.RotatingLeader} {
		for _, placement := range deadPlacements {
			t.Run(fmt.Sprintf("policy=%d/%s", policy, placement.name), func(t *testing.T) {
				t.Parallel()
				cluster := startCluster(t, 60, Options{LeaderPolicy: policy})
				order := cluster.listNextLeaders(60)
				for deadIndex := range 20 {
					crashNodes([]*node{order[placement.getPosition(deadIndex)]})
				}
				cluster.requireCommit(order[59], 10*time.Second)
				// The restarted validator is needed for the quorum, and may not vote up to its floor.
				crashNodes(order[59:])
				startNodes(order[59:])
				cluster.requireCommit(order[59], 10*time.Second)
			})
		}
	}
}

func TestSplitStallsAndResumes(t *testing.T) {
	for _, split := range []struct {
		validatorCount, minorityCount int
		duration                      time.Duration
	}{{60, 21, 8 * time.Second}, {6, 3, time.Second}, {6, 3, time.Hour}} {
		t.Run(fmt.Sprint(split), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, split.validatorCount, Options{})
			order, height := cluster.listNextLeaders(split.validatorCount), cluster.getHeight()
			for _, node := range order[split.validatorCount-split.minorityCount:] {
				node.side = 1
			}
			bodies := []string{order[0].submitBody("data"), order[split.validatorCount-1].submitBody("data")}
			cluster.RunFor(split.duration)
			if cluster.getHeight() != height {
				t.Fatalf("height rose from %d to %d without a quorum", height, cluster.getHeight())
			}
			cluster.healPartition()
			gap := cluster.requireExecuted(bodies[0], order[0], 5*time.Second)
			t.Logf("commit gap: %v", gap+cluster.requireExecuted(bodies[1], order[0], 5*time.Second-gap))
		})
	}
}

func TestIdleLedgerSendsNothing(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	crashNodes(cluster.nodes[3:4])
	startNodes(cluster.nodes[3:4])
	cluster.RunFor(time.Second)
	messageCount, height := cluster.messageCount, cluster.getHeight()
	cluster.RunFor(time.Minute)
	if cluster.messageCount != messageCount || cluster.getHeight() != height {
		t.Fatalf("an idle ledger sent %d messages and made %d blocks",
			cluster.messageCount-messageCount, cluster.getHeight()-height)
	}
	for _, node := range cluster.nodes {
		if !node.ledger.IsReady() || node.ledger.instance.pacemaker.isTickScheduled {
			t.Fatalf("node %d is not ready or has a timer", node.index)
		}
	}
}

func TestTimeoutsAdapt(t *testing.T) {
	for name, slowDown := range map[string]func(*cluster){
		"syncs of up to 2 s": func(cluster *cluster) { cluster.stallRate, cluster.maxStall = 0.7, 2*time.Second },
		"round trip of 2 s":  func(cluster *cluster) { cluster.latency = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 7, Options{})
			slowDown(cluster)
			for index := range 7 {
				cluster.requireCommit(cluster.nodes[index], time.Minute)
			}
		})
	}
}

func TestBurstIsOrderedOnce(t *testing.T) {
	cluster := startCluster(t, 10, Options{})
	viewChangeCount := cluster.nodes[0].ledger.GetStatus().ViewChangeCount
	var bodies []string
	for range 60 {
		for _, node := range cluster.nodes {
			bodies = append(bodies, node.submitBody("data"))
		}
		cluster.RunFor(5 * time.Millisecond)
	}
	for _, node := range cluster.nodes[:3] { // More than one block holds.
		body := make([]byte, protocol.MaxPayloadBodyBytes)
		body[0] = byte(node.index)
		node.ledger.Submit(protocol.PayloadRecovery, body)
		bodies = append(bodies, string(body))
	}
	cluster.RunFor(time.Second)
	for index, body := range bodies {
		if !cluster.isExecuted(body, cluster.nodes[0]) {
			t.Fatalf("payload %d is not executed", index)
		}
	}
	cluster.requireNoRepeats()
	if actual := cluster.nodes[0].ledger.GetStatus().ViewChangeCount; actual != viewChangeCount {
		t.Fatalf("ViewChangeCount rose from %d to %d without a fault", viewChangeCount, actual)
	}
}

func (cluster *cluster) requireNoRepeats() {
	cluster.test.Helper()
	for digest, count := range cluster.orderedCounts {
		if count != 1 {
			cluster.test.Fatalf("payload %v was ordered %d times", digest, count)
		}
	}
}

// BenchmarkCommitGap reports simulated time, at 60 validators and a round trip of 40 ms: the first commit after a
// fault, and then a round of 6 sequential commits.
func BenchmarkCommitGap(b *testing.B) {
	measure := func(name string, inject func(cluster *cluster)) {
		for policy, policyName := range []string{"stable", "rotating"} {
			b.Run(name+"/"+policyName, func(b *testing.B) {
				cluster := startCluster(b, 60, Options{LeaderPolicy: consensus.LeaderPolicy(policy)})
				author := cluster.getLastLeader()
				inject(cluster)
				b.ReportMetric(cluster.requireCommit(author, 5*time.Minute).Seconds(), "first-commit-s")
				var roundTime time.Duration
				for range 6 {
					roundTime += cluster.requireCommit(author, 5*time.Minute)
				}
				b.ReportMetric(roundTime.Seconds(), "six-commits-s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
	measure("healthy", func(*cluster) {})
	measure("one-in-fifty-syncs-stalls-up-to-1s", func(cluster *cluster) {
		cluster.stallRate, cluster.maxStall = 0.02, time.Second
	})
	measure("19-censors", func(cluster *cluster) { cluster.censorPayloads(cluster.listNextLeaders(19)) })
	for _, fault := range leaderFaults {
		measure("19-"+fault.name, func(cluster *cluster) {
			leaders := cluster.listNextLeaders(19)
			for _, leader := range leaders {
				leader.isByzantine = true
			}
			fault.inject(cluster, leaders)
		})
	}
	for _, placement := range deadPlacements {
		measure("20-dead-"+placement.name, func(cluster *cluster) {
			order := cluster.listNextLeaders(60)
			for deadIndex := range 20 {
				crashNodes([]*node{order[placement.getPosition(deadIndex)]})
			}
		})
	}
}
