package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// Each honest validator has a slow path to two others. The faulty ones answer pings at once, withhold their votes and
// proposals, and join every suspicion, so each honest leader has a follower to which its link appears slow.
func TestSlowPathsToEveryLeaderDoNotStallTheLedger(t *testing.T) {
	const validatorCount, honestCount = 7, 5
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			cluster := startCluster(t, validatorCount, Options{})
			order := cluster.listNextLeaders(validatorCount)
			dropMessages(order[honestCount:], func(kind wire.Kind) bool {
				return kind == consensus.KindVote || kind == consensus.KindProposal || kind == consensus.KindTimeout ||
					kind == consensus.KindCertificates
			})
			cluster.requestEachNextTerm(order[honestCount:])
			for index, sender := range order[:honestCount] {
				sender.alterMessage = func(to *node, message *wire.Message) bool {
					if to != order[(index+2)%honestCount] && to != order[(index+3)%honestCount] {
						return !to.isByzantine || message.Kind != consensus.KindVote
					}
					cluster.RunAfter(delay, func() { _ = to.ledger.HandleMessage(sender.key.GetPublicKey(), *message) })
					return false
				}
			}
			for range 5 {
				gap := cluster.requireCommit(order[0], 5*time.Minute)
				t.Logf("gap=%v, term=%d", gap, order[0].getTerm())
			}
		})
	}
}
