package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
)

// computeOrderingBound returns the term L of docs/guarantees.md.
func computeOrderingBound(faultLimit int) time.Duration {
	return 4*DefaultViewTimeout + time.Duration(faultLimit+1)*(2*DefaultViewTimeout+100*time.Millisecond)
}

// The faulty validators announce a payload that they do not serve, and the first answers of its holder are lost.
func TestFaultyAnnouncersAndALostAnswerStayInsideTheOrderingBound(t *testing.T) {
	t.Parallel()
	const validatorCount, faultyCount = 16, 5
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	holder := order[validatorCount-1]
	faultyNodes := order[validatorCount-1-faultyCount : validatorCount-1]
	hasLostAnswer := map[*node]bool{}
	holder.alterMessage = func(to *node, message *wire.Message) bool {
		isLost := message.Kind == KindPayloads && !hasLostAnswer[to]
		hasLostAnswer[to] = hasLostAnswer[to] || isLost
		return !isLost
	}
	payload := faultyNodes[0].signPayload(1, "offered")
	inventory := Inventory{Digests: []wire.Digest{payload.ComputeDigest(holder.state.committee.Ledger)}}
	faultyNodes[0].sendValue(holder, KindPayloads, []protocol.Payload{payload})
	for _, faulty := range faultyNodes {
		faulty.isByzantine = true
		faulty.alterMessage = func(_ *node, message *wire.Message) bool {
			return message.Kind != KindPayloads && message.Kind != consensus.KindStatus
		}
		for _, honest := range order[:validatorCount-1-faultyCount] {
			faulty.sendValue(honest, KindInventory, inventory)
		}
	}
	t.Logf("the commit took %v", cluster.requireExecuted("offered", holder, computeOrderingBound(faultyCount)))
}

// Each faulty validator gives each honest one another quota, which that one alone must upload to all others.
func TestQuotasForSingleValidatorsStayInsideTheBoundOfAStep(t *testing.T) {
	t.Parallel()
	const validatorCount, faultyCount, mbitPerSecond, bodyBytes = 7, 2, 100, 1 << 20
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	honestNodes := order[:validatorCount-faultyCount]
	cluster.limitLinks(mbitPerSecond, nil, 0, true)
	for _, faulty := range order[len(honestNodes):] {
		for receiverIndex, receiver := range honestNodes {
			for index := range mempool.QuotaBodyBytes / bodyBytes {
				prefix := fmt.Sprint(receiverIndex, "-", index)
				payload := faulty.signPayload(1, prefix+strings.Repeat("x", bodyBytes-len(prefix)))
				if err := receiver.receiveValue(faulty, KindPayloads, []protocol.Payload{payload}); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	cluster.RunFor(100 * time.Millisecond)
	rate := host.Rate(host.UsableShare * mbitPerSecond * 125_000)
	limit := computeOrderingBound(faultyCount) +
		rate.ComputeTime(faultyCount*(mempool.QuotaBodyBytes+mempool.StandbyQuotaBodyBytes))
	knownissue.ExpectFailure(t, "quotas given to single validators exceed the term Q", func() error {
		actual := cluster.requireCommit(honestNodes[1], time.Minute)
		if actual > limit {
			return fmt.Errorf("the commit took %v, expected at most %v", actual, limit)
		}
		// A notice waits for the pending certificates of faulty authors too, so a commit that passes them is no gain.
		cluster.RunFor(limit - actual)
		for _, honest := range honestNodes {
			if honest.ledger.instance.pool.FindOldest(nil) != nil {
				return fmt.Errorf("node %d has pending payloads after %v, expected none", honest.index, limit)
			}
		}
		return nil
	})
}

// The faulty author's own copy and the fetched one share the downlink. The other validators form a quorum meanwhile.
func TestQuotaOfAFlooderStaysInsideTheBoundOfAStepOnASlowLink(t *testing.T) {
	t.Parallel()
	const validatorCount, slowMbitPerSecond = 4, 2
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	faulty, slow := order[2], order[3]
	cluster.limitLinks(30, slow, slowMbitPerSecond, true)
	for index := range mempool.QuotaBodyBytes / protocol.MaxPayloadBodyBytes {
		body := fmt.Sprint(index) + strings.Repeat("x", protocol.MaxPayloadBodyBytes-1)
		payloads := []protocol.Payload{faulty.signPayload(1, body)}
		for _, receiver := range order[:3] {
			if err := receiver.receiveValue(faulty, KindPayloads, payloads); err != nil {
				t.Fatal(err)
			}
		}
		faulty.sendValue(slow, KindPayloads, payloads)
	}
	cluster.RunFor(100 * time.Millisecond)
	rate := host.Rate(host.UsableShare * slowMbitPerSecond * 125_000)
	limit := computeOrderingBound(1) + rate.ComputeTime(mempool.QuotaBodyBytes+mempool.StandbyQuotaBodyBytes)
	// Each payload arrives at most twice.
	actual := cluster.requireCommit(order[0], 2*limit)
	knownissue.ExpectFailure(t, "a flooder's ledger quota leaves a slow validator behind", func() error {
		if actual > limit {
			return fmt.Errorf("the slow validator executes a payload after %v, expected at most %v", actual, limit)
		}
		return nil
	})
}
