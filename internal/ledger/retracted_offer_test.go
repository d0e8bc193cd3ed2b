package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// The faulty validators precede the holder in each list of sources. After three requests most retract their
// announcements, so that the requests outnumber the sources before the holder's turn. Then all announce again.
func TestRetractedAnnouncementsDoNotRestartAFetchBeforeTheHoldersTurn(t *testing.T) {
	const validatorCount, faultyCount = 16, 5
	cluster := startCluster(t, validatorCount, Options{})
	cluster.maxJitter = 0
	order := cluster.listNextLeaders(validatorCount)
	honestNodes := order[:validatorCount-1-faultyCount]
	holder, faultyNodes := order[validatorCount-1], order[len(honestNodes):validatorCount-1]
	payload := faultyNodes[0].signPayload(1, "offered")
	inventory := Inventory{Digests: []wire.Digest{payload.ComputeDigest(holder.state.committee.Ledger)}}
	faultyNodes[0].sendValue(holder, KindPayloads, []protocol.Payload{payload})
	dropMessages(faultyNodes, func(kind wire.Kind) bool {
		return kind == KindPayloads || kind == KindPayloadRequest || kind == consensus.KindStatus
	})
	for _, honest := range honestNodes {
		var retractedUntil time.Duration
		var sendInventories func()
		sendInventories = func() {
			for index, faulty := range faultyNodes {
				if index > 0 && cluster.Elapsed < retractedUntil {
					faulty.sendValue(honest, KindInventory, Inventory{})
				} else {
					faulty.sendValue(honest, KindInventory, inventory)
				}
			}
			cluster.RunAfter(10*time.Millisecond, sendInventories)
		}
		sendInventories()
		honest.alterMessage = func(to *node, message *wire.Message) bool {
			if message.Kind == KindPayloadRequest && to == faultyNodes[2] {
				retractedUntil = cluster.Elapsed + 100*time.Millisecond
			}
			return true
		}
	}
	cluster.requireExecuted("offered", holder, 2*time.Second)
}
