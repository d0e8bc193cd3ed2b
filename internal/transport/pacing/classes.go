package pacing

import (
	"slices"

	"tavora.example/fedledger/internal/wire"
)

// byteCosts holds the inverse of each priority's weight. Strict priorities would let peers that request data without
// end starve the lower ones.
var byteCosts = [wire.PriorityCount]int64{
	wire.PriorityPayload:     1,
	wire.PriorityQuorum:      4,
	wire.PriorityDefault:     64,
	wire.PrioritySurplus:     128,
	wire.PriorityGuest:       512,
	wire.PrioritySpeculative: 1024,
}

// request is one connection's wait for permission to write a chunk.
type request struct {
	priority  wire.Priority
	sizeBytes int
	granted   chan struct{}
}

// classQueue orders requests by start-time fair queueing between priorities, and by arrival within one. A path has
// one request of a priority at a time, so the paths take turns.
type classQueue struct {
	requests [wire.PriorityCount][]*request
	// startTags holds the virtual time at which each priority's next request is due.
	startTags   [wire.PriorityCount]int64
	virtualTime int64
}

func (queue *classQueue) pushRequest(added *request) {
	queue.startTags[added.priority] = max(queue.startTags[added.priority], queue.virtualTime)
	queue.requests[added.priority] = append(queue.requests[added.priority], added)
}

// popRequest returns nil if no request waits.
func (queue *classQueue) popRequest() (next *request) {
	for priority, requests := range queue.requests {
		if len(requests) > 0 && (next == nil || queue.startTags[priority] < queue.startTags[next.priority]) {
			next = requests[0]
		}
	}
	if next != nil {
		queue.requests[next.priority] = slices.Delete(queue.requests[next.priority], 0, 1)
		queue.virtualTime = queue.startTags[next.priority]
		queue.startTags[next.priority] += byteCosts[next.priority] * int64(next.sizeBytes)
	}
	return next
}
