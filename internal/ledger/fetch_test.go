package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// sharedDownlink carries the payloads for one receiver. Its senders get equal shares of the rate, as TCP flows do.
type sharedDownlink struct {
	receiver       *node
	bytesPerSecond int
	// queues and receivedBytes, which counts toward the first message of a queue, are indexed by sender.
	queues        [][]wire.Message
	receivedBytes []int
	offeredBytes  int
	// totalBytes counts all that has arrived from each sender.
	totalBytes []int
}

func limitDownlink(receiver *node, bytesPerSecond int) *sharedDownlink {
	nodes := receiver.cluster.nodes
	link := &sharedDownlink{
		receiver: receiver, bytesPerSecond: bytesPerSecond,
		queues: make([][]wire.Message, len(nodes)), receivedBytes: make([]int, len(nodes)),
		totalBytes: make([]int, len(nodes)),
	}
	receiver.downlink = link
	for index, sender := range nodes {
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			if to != receiver || message.Kind != KindPayloads {
				return true
			}
			if !sender.isByzantine {
				link.queues[index] = append(link.queues[index], *message)
				link.offeredBytes += len(message.Header)
			}
			return false
		}
	}
	link.transferBytes()
	return link
}

func (link *sharedDownlink) transferBytes() {
	const stepsPerSecond = 200
	cluster := link.receiver.cluster
	var senders []int
	for index, queue := range link.queues {
		if len(queue) > 0 {
			senders = append(senders, index)
		}
	}
	for _, index := range senders {
		shareBytes := link.bytesPerSecond / stepsPerSecond / len(senders)
		link.receivedBytes[index] += shareBytes
		link.totalBytes[index] += shareBytes
		message := link.queues[index][0]
		if link.receivedBytes[index] < len(message.Header) {
			continue
		}
		link.receivedBytes[index] = 0
		link.queues[index] = link.queues[index][1:]
		sender := cluster.nodes[index]
		cluster.transmit(sender, link.receiver, func() {
			err := link.receiver.ledger.HandleMessage(sender.key.GetPublicKey(), message)
			if err != nil {
				cluster.test.Fatal(err)
			}
		})
	}
	cluster.RunAfter(time.Second/stepsPerSecond, link.transferBytes)
}

func TestCatchingUpDoesNotOverloadTheDownlink(t *testing.T) {
	const (
		validatorCount = 10
		backlogBytes   = 16 << 20
		maxCopyCount   = 4
	)
	for _, testCase := range []struct{ megabitsPerSecond, payloadBytes, withholderCount int }{
		{40, 200 << 10, 0}, {5, 200 << 10, 0}, {20, 2 << 20, 0}, {100, 200 << 10, 3},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			cluster := startCluster(t, validatorCount, Options{})
			lagging := cluster.getLastLeader()
			others := cluster.listNextLeaders(validatorCount - 1)
			crashNodes([]*node{lagging})
			for index := range backlogBytes / testCase.payloadBytes {
				body := make([]byte, testCase.payloadBytes)
				body[0] = byte(index)
				others[index%len(others)].ledger.Submit(protocol.PayloadRecovery, body)
				cluster.RunFor(20 * time.Millisecond)
			}
			cluster.requireCommit(others[0], 5*time.Second)
			for _, withholder := range others[:testCase.withholderCount] {
				withholder.isByzantine = true
			}
			link := limitDownlink(lagging, testCase.megabitsPerSecond*1e6/8)
			linkTime := backlogBytes * time.Second / time.Duration(link.bytesPerSecond)
			startedAt := cluster.Elapsed
			startNodes([]*node{lagging})
			hasCaughtUp := cluster.RunUntil(maxCopyCount*linkTime, func() bool {
				return lagging.state.height == cluster.getHeight()
			})
			copyCount := float64(link.offeredBytes) / backlogBytes
			t.Logf("%.1f copies in %v; one takes %v", copyCount, cluster.Elapsed-startedAt, linkTime)
			if !hasCaughtUp || copyCount > maxCopyCount {
				t.Errorf("the height is %d after %.1f copies, expected %d after at most %d",
					lagging.state.height, copyCount, cluster.getHeight(), maxCopyCount)
			}
		})
	}
}

func TestFaultyClaimantsCannotLengthenTheFetchTimeout(t *testing.T) {
	const threshold = 3
	window := fetchWindow{requestedBytes: 1 << 20}
	expected := window.getTimeout(time.Second)
	for _, claimant := range slices.Repeat([]*peer{{}, {}, nil}, 10) {
		window.recordTimeout(claimant, threshold)
	}
	if timeout := window.getTimeout(time.Second); timeout != expected {
		t.Errorf("the timeout is %v after timeouts of two claimants, expected %v", timeout, expected)
	}
	window.recordTimeout(&peer{}, threshold)
	if timeout := window.getTimeout(time.Second); timeout <= expected {
		t.Errorf("the timeout is %v after timeouts of three sources, expected more than %v", timeout, expected)
	}
}
