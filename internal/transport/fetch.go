package transport

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

const (
	// maxWaitingFetchCount bounds a peer's requests that wait for one lane. The peer repeats those that are dropped.
	maxWaitingFetchCount = 16
	// maxUnreadBytes is the size of a lane's outgoing queue from which no further answer is built for it.
	maxUnreadBytes = 4 << 20
	// maxExpectedAnswerCount admits the answers to a request and to its repetition.
	maxExpectedAnswerCount = 2
	// minLargeAnswerBytes is the size from which answers count toward a limit for all peers together.
	minLargeAnswerBytes = 4 << 20
	// answerMarginBytes is how far a body may exceed the size that its request expects, which can be an estimate.
	answerMarginBytes = 16 << 20
)

var errUnexpectedLargeAnswer = errors.New("a large answer matches no outstanding request")

// fetchRequest is a peer's request, with the value of link.requestCounts that it has set, or its decline of shards.
type fetchRequest struct {
	wire.Message
	number uint32
}

// addFetchRequest drops request if maxWaitingFetchCount others wait.
func (link *link) addFetchRequest(request fetchRequest) {
	select {
	case link.fetchRequests <- request:
	default:
	}
}

// serveFetchRequests hands on the peer's requests whose answers link carries. Each waits until the earlier answers are
// paid for and read, so a peer can neither take more than its share of work nor pile up answers by not reading them.
func (link *link) serveFetchRequests(ctx context.Context) {
	types := link.mesh.config.MessageTypes
	for {
		var request fetchRequest
		select {
		case request = <-link.fetchRequests:
		case <-ctx.Done():
			return
		}
		answerKind := types[request.Kind].AnswerKind
		// Shards are in memory anyway, and their repair must not wait for an acknowledgement.
		isShard := types[answerKind].Body == wire.BodyShard || request.Kind == wire.KindDecline
		for !isShard && link.queue.getSizeBytes() >= maxUnreadBytes {
			if link.queue.shrunk.wait(ctx) != nil {
				return
			}
		}
		cost := ratelimit.FetchCost
		// A piece of an artifact needs no lookup in the store, and Mesh.Send charges its bytes.
		if isShard || answerKind == wire.KindArtifact {
			cost = ratelimit.RequestCost
		}
		if link.sendingWork.WaitAndCharge(ctx, cost) != nil {
			return
		}
		// A peer awaits one piece at a time. Answers to the requests that it has repeated or withdrawn during the wait
		// would renew the debt, and delay the one that it needs.
		if answerKind == wire.KindArtifact && request.number != link.requestCounts[answerKind].Load() {
			continue
		}
		link.builds.recordRequest(answerKind)
		if link.mesh.deliverAndWait(link.peer, request.Message, link.sendingWork) != nil {
			return
		}
	}
}

// declinedBuilds drops the snapshot or page of the log that a worker completes after the peer has declined it.
type declinedBuilds struct {
	mutex sync.Mutex
	// isDeclined holds from a decline to the next request. wasDropped is set if the last answer was dropped.
	isDeclined, wasDropped [256]bool
}

func (builds *declinedBuilds) recordRequest(answerKind wire.Kind) {
	builds.mutex.Lock()
	defer builds.mutex.Unlock()
	builds.isDeclined[answerKind] = false
}

func (builds *declinedBuilds) recordDecline(answerKind wire.Kind) {
	builds.mutex.Lock()
	defer builds.mutex.Unlock()
	builds.isDeclined[answerKind] = answerKind == wire.KindSnapshot || answerKind == wire.KindEntries
}

// dropAnswer never drops two in a row, or a peer would get none while all its sources are slower than its timeout.
func (builds *declinedBuilds) dropAnswer(kind wire.Kind) (isDropped bool) {
	builds.mutex.Lock()
	defer builds.mutex.Unlock()
	builds.wasDropped[kind] = builds.isDeclined[kind] && !builds.wasDropped[kind]
	return builds.wasDropped[kind]
}

// expectedAnswers counts, by the kind of their answer, the requests that one peer has not answered.
type expectedAnswers struct {
	mutex  sync.Mutex
	counts [256]uint8
	// maxBodyBytes holds the largest limit among those requests.
	maxBodyBytes map[wire.Kind]int
}

// addAnswer expects a body of about sizeBytes, or with 0 of any size that its type allows.
func (expected *expectedAnswers) addAnswer(kind wire.Kind, sizeBytes int) {
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	maxBytes := math.MaxInt
	if sizeBytes > 0 {
		maxBytes = sizeBytes + answerMarginBytes
	}
	if expected.maxBodyBytes == nil {
		expected.maxBodyBytes = map[wire.Kind]int{}
	} else if expected.counts[kind] > 0 {
		maxBytes = max(maxBytes, expected.maxBodyBytes[kind])
	}
	expected.maxBodyBytes[kind] = maxBytes
	expected.counts[kind] = min(expected.counts[kind]+1, maxExpectedAnswerCount)
}

func (expected *expectedAnswers) getMaxBodyBytes(kind wire.Kind) int {
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	return expected.maxBodyBytes[kind]
}

func (expected *expectedAnswers) hasAnswer(kind wire.Kind) bool {
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	return expected.counts[kind] > 0
}

func (expected *expectedAnswers) takeAnswer(kind wire.Kind, bodyBytes int) (isExpected bool) {
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	if expected.counts[kind] == 0 || bodyBytes > expected.maxBodyBytes[kind] {
		return false
	}
	expected.counts[kind]--
	return true
}

// largeAnswers lists the large answers that are being read from all peers, oldest first.
type largeAnswers struct {
	mutex sync.Mutex
	reads []largeAnswer
}

type largeAnswer struct {
	connection *Connection
	kind       wire.Kind
	sizeBytes  int
}

func isLargeAnswer(messageType wire.MessageType, sizeBytes int) bool {
	return messageType.IsSolicited && messageType.Body != wire.BodyShard && sizeBytes >= minLargeAnswerBytes
}

// addRead closes the earlier reads of the same kind that no longer fit into maxBytes, which holds two of the largest.
// A validator asks the next peer only after a timeout, so those are overdue, and f peers that each stall in an answer
// cannot hold f buffers. The oldest read stays open, because on a slow downlink no other would ever complete.
func (answers *largeAnswers) addRead(added largeAnswer, maxBytes int) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	answers.reads = append(answers.reads, added)
	oldestIndex := slices.IndexFunc(answers.reads, func(read largeAnswer) bool { return read.kind == added.kind })
	// The oldest read may be from a round with a larger limit.
	maxBytes -= min(answers.reads[oldestIndex].sizeBytes, maxBytes/2)
	for _, read := range slices.Backward(answers.reads[oldestIndex+1:]) {
		if read.kind != added.kind {
			continue
		}
		maxBytes -= read.sizeBytes
		if maxBytes < 0 {
			read.connection.Close()
		}
	}
}

func (answers *largeAnswers) removeRead(connection *Connection) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	answers.reads = slices.DeleteFunc(answers.reads, func(read largeAnswer) bool {
		return read.connection == connection
	})
}
