package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// Prefixes of the payload bodies that the test application interprets.
const (
	bodyEndRound = "end-round"
	bodyEndEpoch = "end-epoch"
	bodyInvalid  = "invalid"
)

// cluster is a seeded simulation of validators. It checks safety at each message and each executed block.
type cluster struct {
	virtualtime.Clock
	test    testing.TB
	random  *rand.Rand
	options Options

	keys           []*identity.PrivateKey // one more than the committee, for epoch changes
	validatorCount int
	nodes          []*node
	nodesByKey     map[identity.PublicKey][]*node

	latency, maxJitter, maxWorkDelay, maxStall time.Duration
	lossRate, duplicateRate, stallRate         float64

	// history holds the agreed state after each height.
	history          []applicationState
	finalizedHeights map[string]uint64 // by body: the first height at which it had an effect
	orderedCounts    map[wire.Digest]int
	accusations      []protocol.Equivocation
	signedHeaders    map[signerView]wire.Digest
	messageCount     int
	bodyCount        int
}

type applicationState struct {
	committee     *identity.Committee
	height, round uint64
	anchor        []byte
	blockDigest   wire.Digest
}

// node is one machine and its application. Twins are two nodes with one key.
type node struct {
	cluster     *cluster
	index       int
	key         *identity.PrivateKey
	disk        *memorystore.Store
	process     *process // nil while the node is down
	ledger      *Ledger
	state       applicationState
	side        int
	clockOffset time.Duration
	isByzantine bool
	// alterMessage may change an outgoing message, and returns false to drop it.
	alterMessage func(to *node, message *wire.Message) bool
	// endpoint is nil before limitLinks.
	endpoint *ratednet.Endpoint
	// extraLatency is added to each message to or from the node.
	extraLatency time.Duration
	// heightOffset falsifies the height in heartbeats.
	heightOffset uint64
	// snapshotHeight is the lowest height from which the application can restart.
	snapshotHeight uint64
	// checkedHeader is that of the last message that checkMessage saw, so a broadcast is checked once.
	checkedHeader []byte
}

// newCluster returns validatorCount nodes, all down, with a round trip of 40 ms and syncs of up to 2 ms.
func newCluster(test testing.TB, validatorCount int, seed uint64) *cluster {
	cluster := &cluster{
		test: test, random: rand.New(rand.NewPCG(seed, uint64(validatorCount))), validatorCount: validatorCount,
		latency: 19 * time.Millisecond, maxJitter: 2 * time.Millisecond, maxWorkDelay: 2 * time.Millisecond,
		nodesByKey: make(map[identity.PublicKey][]*node), finalizedHeights: make(map[string]uint64),
		orderedCounts: make(map[wire.Digest]int), signedHeaders: make(map[signerView]wire.Digest),
	}
	for index := range validatorCount + 1 {
		cluster.keys = append(cluster.keys, identity.NewKeyFromSeed([32]byte{byte(index), 1}))
	}
	cluster.history = []applicationState{{committee: cluster.newCommittee(0), round: 1}}
	for _, key := range cluster.keys[:validatorCount] {
		cluster.addNode(key)
	}
	return cluster
}

// startCluster returns a cluster that has finalized one payload.
func startCluster(test testing.TB, validatorCount int, options Options) *cluster {
	cluster := newCluster(test, validatorCount, 1)
	cluster.options = options
	startNodes(cluster.nodes)
	cluster.requireCommit(cluster.nodes[0], 5*time.Second)
	return cluster
}

// newCommittee replaces one member and shifts all indexes in each epoch.
func (cluster *cluster) newCommittee(epoch uint64) *identity.Committee {
	committee := &identity.Committee{Ledger: wire.Digest{7}, Epoch: epoch}
	for index := range cluster.validatorCount {
		committee.Keys = append(committee.Keys, cluster.keys[(index+int(epoch))%len(cluster.keys)].GetPublicKey())
	}
	return committee
}

func (cluster *cluster) addNode(key *identity.PrivateKey) *node {
	node := &node{
		cluster: cluster, index: len(cluster.nodes), key: key, disk: memorystore.New(), state: cluster.history[0],
		clockOffset: cluster.drawDuration(time.Hour),
	}
	cluster.nodes = append(cluster.nodes, node)
	cluster.nodesByKey[key.GetPublicKey()] = append(cluster.nodesByKey[key.GetPublicKey()], node)
	return node
}

func (cluster *cluster) getHeight() uint64 { return uint64(len(cluster.history) - 1) }

// getLeader returns the node that observer takes for the leader.
func (cluster *cluster) getLeader(observer *node) *node {
	return cluster.nodesByKey[observer.state.committee.Keys[observer.ledger.GetStatus().Leader]][0]
}

func (node *node) getTerm() uint64 { return node.ledger.instance.replica.GetTerms().Current }

// submitBody submits a new body with prefix and returns it.
func (node *node) submitBody(prefix string) string {
	node.cluster.bodyCount++
	body := fmt.Sprintf("%s-%d", prefix, node.cluster.bodyCount)
	node.ledger.Submit(protocol.PayloadBatch, []byte(body))
	return body
}

// isExecuted reports whether all honest nodes that observer can reach have executed body.
func (cluster *cluster) isExecuted(body string, observer *node) bool {
	height, isFinalized := cluster.finalizedHeights[body]
	return isFinalized && !slices.ContainsFunc(cluster.nodes, func(node *node) bool {
		return node.process != nil && !node.isByzantine && node.side == observer.side && node.state.height < height
	})
}

func (cluster *cluster) requireExecuted(body string, observer *node, timeout time.Duration) time.Duration {
	cluster.test.Helper()
	startedAt := cluster.Elapsed
	if !cluster.RunUntil(timeout, func() bool { return cluster.isExecuted(body, observer) }) {
		cluster.test.Fatalf("%q is not executed everywhere after %v\n%s", body, timeout, cluster.describeNodes())
	}
	return cluster.Elapsed - startedAt
}

// requireCommit submits a payload on author and returns the time until isExecuted holds.
func (cluster *cluster) requireCommit(author *node, timeout time.Duration) time.Duration {
	cluster.test.Helper()
	return cluster.requireExecuted(author.submitBody("data"), author, timeout)
}

func (cluster *cluster) describeNodes() string {
	var text strings.Builder
	for _, node := range cluster.nodes {
		if node.process != nil {
			instance := node.ledger.instance
			fmt.Fprintf(&text, "node %d: %+v, terms %v, commit %d, decided %d, recovered %t, byzantine %t, "+
				"timeout %v\n", node.index, node.ledger.GetStatus(),
				instance.replica.GetTerms(), instance.replica.GetCommitHeight(), instance.chain.getDecidedHeight(),
				instance.replica.IsRecovered(), node.isByzantine, instance.getViewTimeout())
		}
	}
	return text.String()
}

func startNodes(nodes []*node) {
	for _, node := range nodes {
		node.startAt(node.state.height)
	}
}

func crashNodes(nodes []*node) {
	for _, node := range nodes {
		node.process = nil
		node.disk.Crash()
	}
}

// startAt starts a process whose application has the state after height.
func (node *node) startAt(height uint64) {
	node.process = newProcess(node)
	node.state = node.cluster.history[height]
	node.ledger = New(Config{
		Host:        node.process,
		Store:       node.disk,
		Key:         node.key,
		Application: node,
		Logger:      slog.New(slog.DiscardHandler),
		Options:     node.cluster.options,
	})
	node.installSnapshot(height)
	node.sendHeartbeats()
}

func (node *node) installSnapshot(height uint64) {
	node.state = node.cluster.history[height]
	node.ledger.Start(node.state.committee, height, node.state.anchor)
}

func (node *node) sendHeartbeats() {
	epoch, height := node.state.committee.Epoch, node.state.height+node.heightOffset
	for _, peer := range node.cluster.nodes {
		if peer.key != node.key {
			node.cluster.transmit(node, peer, func() { peer.ledger.NotePeer(node.key.GetPublicKey(), epoch, height) })
		}
	}
	node.process.After(time.Second+node.cluster.drawDuration(time.Second), node.sendHeartbeats)
}

func (node *node) ValidatePayload(_ *identity.Committee, payload *protocol.Payload) error {
	if payload.Kind.IsLegacy() {
		return fmt.Errorf("kind %d is of an earlier protocol", payload.Kind)
	}
	if strings.HasPrefix(string(payload.Body), bodyInvalid) && !node.isByzantine {
		return errors.New("the body is marked invalid")
	}
	return nil
}

func (node *node) GetRound() uint64 { return node.state.round }

func (node *node) ExecuteBlock(block *protocol.FinalizedBlock) (next *identity.Committee) {
	node.cluster.checkExecution(node, block)
	state := &node.state
	state.height, state.anchor, state.blockDigest = block.Height, block.Anchor, wire.HashBytes(wire.Encode(block))
	for _, payload := range block.Payloads {
		body := string(payload.Body)
		if payload.Round != state.round {
			continue
		}
		if _, isFinalized := node.cluster.finalizedHeights[body]; !isFinalized {
			node.cluster.finalizedHeights[body] = block.Height
		}
		if strings.HasPrefix(body, bodyEndEpoch) {
			next = node.cluster.newCommittee(state.committee.Epoch + 1)
			state.committee = next
		}
		if strings.HasPrefix(body, bodyEndEpoch) || strings.HasPrefix(body, bodyEndRound) {
			state.round++
		}
	}
	node.cluster.checkAgreement(node)
	return next
}
