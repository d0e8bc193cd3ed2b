package ledger

import (
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

func TestLostRequestsDoNotLengthenTheFetchTimeout(t *testing.T) {
	for bodyBytes, timeout := range map[int]time.Duration{4: time.Second, 2 << 20: 2 * time.Second} {
		cluster := startCluster(t, 7, Options{})
		order := cluster.listNextLeaders(7)
		lagging := order[6]
		cluster.withholdPayloads(lagging)
		order[1].submitBody(strings.Repeat("x", bodyBytes))
		cluster.RunFor(30 * time.Second)
		dropMessages(order[:4], func(wire.Kind) bool { return false })
		cluster.requireCaughtUp(lagging, timeout)
	}
}

func TestViewTimeoutReturnsToItsMinimumWithTheFirstFastCommit(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	observer := cluster.getLastLeader()
	dropMessages(cluster.nodes, func(kind wire.Kind) bool { return kind == consensus.KindProposal })
	body := observer.submitBody("data")
	cluster.RunFor(30 * time.Second)
	if timeout := observer.ledger.instance.getViewTimeout(); timeout < 4*DefaultViewTimeout {
		t.Fatalf("the view timeout is %v in the outage, expected at least %v", timeout, 4*DefaultViewTimeout)
	}
	dropMessages(cluster.nodes, func(wire.Kind) bool { return false })
	cluster.requireExecuted(body, observer, 5*time.Second)
	cluster.requireCommit(observer, time.Second)
	cluster.RunFor(DefaultViewTimeout)
	if timeout := observer.ledger.instance.getViewTimeout(); timeout != DefaultViewTimeout {
		t.Errorf("the view timeout is %v after a fast commit, expected %v", timeout, DefaultViewTimeout)
	}
}
