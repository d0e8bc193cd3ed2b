package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// measureOfferedCommit returns the time to finalize a payload that one honest validator holds. The faulty validators
// precede it in each list of sources. If isTrickling, they answer each request with copies of a finalized payload.
func measureOfferedCommit(t *testing.T, isTrickling bool) time.Duration {
	const validatorCount, faultyCount, mbitPerSecond = 16, 5, 100
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	holder, faultyNodes := order[validatorCount-1], order[validatorCount-1-faultyCount:validatorCount-1]
	filler := faultyNodes[0].signPayload(1, strings.Repeat("x", 60<<10))
	for _, faulty := range faultyNodes {
		faulty.isByzantine = true
		cluster.limitLinks(mbitPerSecond, faulty, 100*mbitPerSecond, true)
		endpoint := faulty.endpoint
		cluster.RunAfter(0, func() { faulty.endpoint = endpoint })
	}
	cluster.RunFor(time.Millisecond)
	faultyNodes[0].sendValue(order[0], KindPayloads, []protocol.Payload{filler})
	cluster.RunFor(5 * time.Second)
	fillerMessage := consensus.NewMessage(KindPayloads, 0, []protocol.Payload{filler})
	for _, honest := range order[:validatorCount-1-faultyCount] {
		var askedNodes []*node
		honest.alterMessage = func(to *node, message *wire.Message) bool {
			if isTrickling && message.Kind == KindPayloadRequest && to.isByzantine && !slices.Contains(askedNodes, to) {
				askedNodes = append(askedNodes, to)
				// The fetcher expects 1/(2i) of the link's rate from its i-th source.
				sizeBytes := fillerMessage.GetSize()
				interval := time.Duration(2*len(askedNodes)*sizeBytes) * time.Second / (mbitPerSecond * 125_000)
				for index := range maxResponseBodyBytes / sizeBytes {
					cluster.RunAfter(time.Duration(index)*interval,
						func() { to.process.Send(honest.key.GetPublicKey(), fillerMessage) })
				}
			}
			return true
		}
	}
	payload := faultyNodes[0].signPayload(1, "offered")
	inventory := Inventory{Digests: []wire.Digest{payload.ComputeDigest(holder.state.committee.Ledger)}}
	faultyNodes[0].sendValue(holder, KindPayloads, []protocol.Payload{payload})
	for _, faulty := range faultyNodes {
		faulty.alterMessage = func(_ *node, message *wire.Message) bool {
			isPayload := message.Kind == KindPayloads && message.GetSize() != fillerMessage.GetSize()
			return !isPayload && message.Kind != consensus.KindStatus // They request no other leader.
		}
		for _, honest := range order[:validatorCount-1-faultyCount] {
			faulty.sendValue(honest, KindInventory, inventory)
		}
	}
	return cluster.requireExecuted("offered", holder, 5*time.Minute)
}

func TestFaultyAnnouncersGainLittleByTrickling(t *testing.T) {
	silentTime, trickledTime := measureOfferedCommit(t, false), measureOfferedCommit(t, true)
	if trickledTime > 3*silentTime {
		t.Errorf("the commit took %v, expected at most 3 times the %v with silent announcers", trickledTime, silentTime)
	}
	t.Logf("silentTime=%v, trickledTime=%v", silentTime, trickledTime)
}
