package ledger

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// The leader delays each proposal and certificate by less than the view timeout.
func TestLeaderThatDelaysEachStepIsReplaced(t *testing.T) {
	const delay, commitCount, maxSlowdown = 330 * time.Millisecond, 100, 4
	cluster := startCluster(t, 7, Options{})
	author, leader := cluster.getLastLeader(), cluster.listNextLeaders(1)[0]
	healthyGap := cluster.requireCommit(author, time.Second)
	leader.isByzantine = true
	leader.alterMessage = func(to *node, message *wire.Message) bool {
		if message.Kind != consensus.KindProposal && message.Kind != consensus.KindCertificates {
			return true
		}
		cluster.RunAfter(delay, func() {
			cluster.transmit(leader, to, func() { _ = to.ledger.HandleMessage(leader.key.GetPublicKey(), *message) })
		})
		return false
	}
	var gap time.Duration
	for range commitCount {
		gap = cluster.requireCommit(author, time.Minute)
	}
	if gap > maxSlowdown*healthyGap {
		t.Errorf("commit %d took %v under leader %d, expected at most %d times %v", commitCount, gap,
			cluster.getLeader(author).index, maxSlowdown, healthyGap)
	}
}

func TestLeaderOnASlowLinkIsReplacedWithinOneClose(t *testing.T) {
	const closeCommitCount = 4
	cluster := startCluster(t, 7, Options{})
	author := cluster.getLastLeader()
	cluster.getLeader(author).extraLatency = 150 * time.Millisecond
	for range closeCommitCount {
		t.Logf("commit gap: %v", cluster.requireCommit(author, time.Minute))
	}
	if author.getTerm() != 1 {
		t.Errorf("the term is %d after %d commits, expected 1", author.getTerm(), closeCommitCount)
	}
}

// requestEachNextTerm makes faultyNodes suspect every leader, so one honest suspicion ends a term.
func (cluster *cluster) requestEachNextTerm(faultyNodes []*node) {
	for _, faulty := range faultyNodes {
		faulty.isByzantine = true
		faulty.ledger.instance.suspectLeader("faulty")
		faulty.ledger.instance.advance()
	}
	cluster.RunAfter(100*time.Millisecond, func() { cluster.requestEachNextTerm(faultyNodes) })
}

// countTerms submits a payload on author in each interval, and returns the number of terms that end within duration.
func (cluster *cluster) countTerms(author *node, interval, duration time.Duration) uint64 {
	firstTerm := author.getTerm()
	for step := range duration / interval {
		if step%50 == 0 {
			author.submitBody(bodyEndRound) // This renews the author's quota.
		} else {
			author.submitBody("data")
		}
		cluster.RunFor(interval)
	}
	cluster.requireCommit(author, time.Minute)
	return author.getTerm() - firstTerm
}

// The faulty validators answer pings at once and withhold their votes. Each leader therefore needs two distant
// validators, and appears slow beside the quorum's round trip.
func TestFaultyVotersCannotDeposeHonestLeadersWithoutEnd(t *testing.T) {
	const validatorCount, faultyCount, duration = 7, 2, 3 * time.Minute
	// With the second latency, each step also exceeds the view timeout.
	for _, latency := range []time.Duration{120 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			order := cluster.listNextLeaders(validatorCount)
			dropMessages(order[5:], func(kind wire.Kind) bool { return kind == consensus.KindVote })
			cluster.requestEachNextTerm(order[5:])
			for _, distant := range order[3:5] {
				distant.extraLatency = latency
			}
			firstCount := cluster.countTerms(order[0], time.Second, duration)
			// Once a slow term is forgotten, one more leader is replaced, and the faulty ones may follow it.
			laterCount := cluster.countTerms(order[0], time.Second, duration)
			t.Logf("firstCount=%d, laterCount=%d", firstCount, laterCount)
			if firstCount == 0 || firstCount > 2*validatorCount || laterCount > faultyCount+1 {
				t.Errorf("%d terms end in the first %v and %d in the next, expected 1 to %d and at most %d",
					firstCount, duration, laterCount, 2*validatorCount, faultyCount+1)
			}
		})
	}
}

// The queues of f weak hospitals fill up to 1 s and drain again. They include the first leaders.
func TestUnevenLinksCauseNoStormOfTerms(t *testing.T) {
	const validatorCount, stepInterval = 12, 50 * time.Millisecond
	for _, testCase := range []struct{ weakCount, faultyCount, maxTermCount int }{{3, 0, 3}, {1, 3, 1}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			order := cluster.listNextLeaders(validatorCount)
			cluster.requestEachNextTerm(order[validatorCount-testCase.faultyCount:])
			var fillQueues func()
			fillQueues = func() {
				for _, weak := range order[:testCase.weakCount] {
					weak.extraLatency = (weak.extraLatency + cluster.drawDuration(stepInterval)) % time.Second
				}
				cluster.RunAfter(stepInterval, fillQueues)
			}
			fillQueues()
			termCount := cluster.countTerms(order[5], 500*time.Millisecond, time.Minute)
			if int(termCount) > testCase.maxTermCount {
				t.Errorf("%d terms have ended, expected at most %d", termCount, testCase.maxTermCount)
			}
		})
	}
}
