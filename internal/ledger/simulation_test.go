package ledger

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
)

var (
	seedCount = flag.Uint64("seed-count", 8,
		"schedules for each small committee; 60 validators get a twentieth of them")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first schedule")
)

// faultSchedule draws faults. At most f keys are Twins or lose their disks; any number of nodes crash.
type faultSchedule struct {
	*cluster
	oldDisks []*memorystore.Store // by node; nil for a node whose disk is reliable
}

func newFaultSchedule(test testing.TB, validatorCount int, seed uint64) *faultSchedule {
	cluster := newCluster(test, validatorCount, seed)
	if seed%4 == 3 {
		cluster.options.LeaderPolicy = consensus.RotatingLeader
	}
	cluster.addNode(cluster.keys[validatorCount])
	schedule := &faultSchedule{cluster, make([]*memorystore.Store, 2*validatorCount)}
	// The faulty keys are the first leaders in half of the schedules.
	faulty := cluster.random.Perm(validatorCount)
	if seed%2 == 0 {
		slices.Sort(faulty)
	}
	for _, index := range faulty[:identity.GetFaultLimit(validatorCount)] {
		if cluster.random.IntN(3) == 0 {
			schedule.oldDisks[index] = memorystore.New()
		} else {
			cluster.nodes[index].isByzantine, cluster.addNode(cluster.keys[index]).isByzantine = true, true
		}
	}
	startNodes(cluster.nodes)
	return schedule
}

func (schedule *faultSchedule) injectFault() {
	random := schedule.random
	target := schedule.nodes[random.IntN(len(schedule.nodes))]
	switch random.IntN(12) {
	case 0, 1:
		minorityRate := random.Float64() / 2
		for _, node := range schedule.nodes {
			if node.side = 0; random.Float64() < minorityRate {
				node.side = 1
			}
			if twins := schedule.nodesByKey[node.key.GetPublicKey()]; twins[0] != node {
				node.side = 1 - twins[0].side
			}
		}
	case 2, 3:
		schedule.healPartition()
	case 4:
		schedule.lossRate, schedule.duplicateRate = random.Float64()*random.Float64()/2, random.Float64()/4
		schedule.maxJitter, schedule.maxWorkDelay = schedule.drawDuration(200*time.Millisecond),
			schedule.drawDuration(60*time.Millisecond)
	case 5:
		schedule.restartLater(target)
	case 6:
		if target.process != nil {
			schedule.restartLater(schedule.getLeader(target))
		}
	case 7:
		if random.IntN(3) == 0 {
			for _, node := range schedule.nodes {
				schedule.restartLater(node)
			}
		}
	case 8:
		schedule.replaceDisks()
	case 9:
		if target.process != nil && target.state.height < schedule.getHeight() {
			target.installSnapshot(target.state.height + 1 + random.Uint64N(schedule.getHeight()-target.state.height))
			target.snapshotHeight = target.state.height
		}
	case 10:
		if target.process != nil {
			target.submitBody([]string{bodyEndRound, bodyEndEpoch, bodyInvalid}[random.IntN(3)])
		}
	}
}

// restartLater crashes node. It restarts with an application state that may be older than its blocks.
func (schedule *faultSchedule) restartLater(target *node) {
	if target.process == nil {
		return
	}
	crashNodes([]*node{target})
	schedule.RunAfter(schedule.drawDuration(time.Second), func() {
		target.startAt(target.snapshotHeight + schedule.random.Uint64N(target.state.height-target.snapshotHeight+1))
	})
}

// replaceDisks rolls back or wipes each unreliable disk, or saves it for a later rollback.
func (schedule *faultSchedule) replaceDisks() {
	for index, node := range schedule.nodes {
		if schedule.oldDisks[index] == nil {
			continue
		}
		if schedule.random.IntN(2) == 0 {
			schedule.oldDisks[index] = node.disk.Clone()
			continue
		}
		schedule.restartLater(node)
		node.disk, node.state, node.snapshotHeight = schedule.oldDisks[index], schedule.history[0], 0
		schedule.oldDisks[index] = memorystore.New()
	}
}

func (cluster *cluster) healPartition() {
	for _, node := range cluster.nodes {
		node.side = 0
	}
}

// run injects faults under load, heals them, and requires that each honest member's next payload is finalized.
func (schedule *faultSchedule) run(stepCount int) {
	for range stepCount {
		for range schedule.random.IntN(4) {
			if author := schedule.nodes[schedule.random.IntN(len(schedule.nodes))]; author.process != nil {
				author.submitBody("data")
			}
		}
		schedule.RunFor(schedule.drawDuration(500 * time.Millisecond))
		schedule.injectFault()
	}
	schedule.healPartition()
	schedule.lossRate, schedule.maxJitter, schedule.maxWorkDelay = 0, 10*time.Millisecond, 5*time.Millisecond
	schedule.RunFor(time.Second)
	for attempt := 0; ; attempt++ {
		isComplete := true
		committee := schedule.history[schedule.getHeight()].committee
		for _, node := range schedule.nodes {
			body := fmt.Sprintf("final-%d", node.index)
			if !node.isByzantine && committee.FindIndex(node.key.GetPublicKey()) >= 0 &&
				(!schedule.isExecuted(body, node) || !node.ledger.IsReady()) {
				// Repeated, because a pending payload may end the round.
				node.ledger.Submit(protocol.PayloadBatch, []byte(body))
				isComplete = false
			}
		}
		if isComplete {
			return
		}
		if attempt == 20 {
			schedule.test.Fatalf("no progress for %d s after healing\n%s", attempt, schedule.describeNodes())
		}
		schedule.RunFor(time.Second)
	}
}

func TestSimulation(t *testing.T) {
	for _, validatorCount := range []int{60, 4, 5, 7, 10} {
		count, stepCount := *seedCount, 40
		if validatorCount == 60 {
			count, stepCount = max(count/20, 1), 10
		}
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprintf("n=%d/seed=%d", validatorCount, seed), func(t *testing.T) {
				t.Parallel()
				schedule := newFaultSchedule(t, validatorCount, seed)
				schedule.run(stepCount)
				last := schedule.history[schedule.getHeight()]
				t.Logf("height=%d epoch=%d accusations=%d time=%v",
					last.height, last.committee.Epoch, len(schedule.accusations), schedule.Elapsed)
			})
		}
	}
}

func TestSimulationReplaysFromSeed(t *testing.T) {
	var traces [2]string
	for index := range traces {
		schedule := newFaultSchedule(t, 7, 2)
		schedule.run(40)
		traces[index] = fmt.Sprint(schedule.EventCount, schedule.messageCount,
			schedule.history[schedule.getHeight()].blockDigest)
	}
	if traces[0] != traces[1] {
		t.Fatalf("two runs of one seed differ: %q and %q", traces[0], traces[1])
	}
}
