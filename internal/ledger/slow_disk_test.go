package ledger

import (
	"fmt"
	"testing"
	"time"
)

// setSyncTime makes every sync of each node's ledger take syncTime.
func setSyncTime(nodes []*node, syncTime time.Duration) {
	for _, node := range nodes {
		slowHost := *node.process
		slowHost.DrawWorkDelay = func() time.Duration { return syncTime }
		node.ledger.writer.host = &slowHost
	}
}

// No validator is faulty. If each leader were replaced during the sync of its proposal, no follower would vote, and
// none would measure a sync that extends its timeout.
func TestUniformlySlowDisksCommitAfterAnIdleTime(t *testing.T) {
	// A commit is five sequential syncs.
	const maxSyncCount = 15
	for validatorCount, syncTime := range map[int]time.Duration{60: 500 * time.Millisecond, 16: 8 * time.Second} {
		t.Run(fmt.Sprintf("n=%d/syncTime=%v", validatorCount, syncTime), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, validatorCount, Options{})
			setSyncTime(cluster.nodes, syncTime)
			author := cluster.listNextLeaders(2)[1]
			cluster.requireCommit(author, 15*time.Minute)
			cluster.RunFor(time.Minute)
			firstTerm := author.getTerm()
			gap := cluster.requireCommit(author, 15*time.Minute)
			t.Logf("commit gap: %v", gap)
			if gap > maxSyncCount*syncTime {
				t.Errorf("the commit took %v and %d terms, expected at most %v", gap,
					author.getTerm()-firstTerm, maxSyncCount*syncTime)
			}
		})
	}
}

func TestSuddenlySlowDisksReplaceFewLeaders(t *testing.T) {
	const validatorCount, maxTermCount, maxSyncCount = 16, 2, 15
	// With 10 slow disks, f+1 validators with fast ones could depose each leader.
	for slowCount, syncTime := range map[int]time.Duration{validatorCount: 30 * time.Second, 10: 3 * time.Second} {
		cluster := startCluster(t, validatorCount, Options{})
		author := cluster.getLastLeader()
		setSyncTime(cluster.nodes[:slowCount], syncTime)
		gap := cluster.requireCommit(author, maxSyncCount*syncTime)
		t.Logf("commit gap with %d syncs of %v: %v and %d terms", slowCount, syncTime, gap, author.getTerm())
		if author.getTerm() > maxTermCount {
			t.Errorf("slowCount=%d: term is %d, expected at most %d", slowCount, author.getTerm(), maxTermCount)
		}
	}
}

func TestDeadLeaderIsReplacedPromptlyAfterTheDisksRecover(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	author := cluster.getLastLeader()
	setSyncTime(cluster.nodes, 8*time.Second)
	cluster.requireCommit(author, 15*time.Minute)
	cluster.RunFor(time.Minute)
	setSyncTime(cluster.nodes, time.Millisecond)
	crashNodes([]*node{cluster.getLeader(author)})
	t.Logf("commit gap: %v", cluster.requireCommit(author, commitTimeoutFactor*DefaultViewTimeout))
}
