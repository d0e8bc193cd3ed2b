package validator

import "time"

// fairQueue orders events by start-time fair queueing on the time that each source's events have taken. A source that
// keeps the loop busy then delays only itself. Without such a source, events run in about their order of arrival.
type fairQueue struct {
	// sources holds those that have posted since the queue was last empty.
	sources      []*eventSource
	sourcesByKey map[any]*eventSource
	// virtualTime is the start tag of the latest event that has run.
	virtualTime time.Duration
	eventCount  int
	sequence    uint64
}

// eventSource is a peer, the clients of one hospital or, with the key nil, the validator's timers and workers.
type eventSource struct {
	key    any
	events []queuedEvent
	// finishTag is the earliest start tag of the next event.
	finishTag time.Duration
}

type queuedEvent struct {
	run      func()
	startTag time.Duration
	sequence uint64
}

func (source *eventSource) getStartTag() time.Duration {
	return max(source.events[0].startTag, source.finishTag)
}

func (source *eventSource) isBefore(other *eventSource) bool {
	if tag, otherTag := source.getStartTag(), other.getStartTag(); tag != otherTag {
		return tag < otherTag
	}
	return source.events[0].sequence < other.events[0].sequence
}

func (queue *fairQueue) pushEvent(key any, run func()) {
	source := queue.sourcesByKey[key]
	if source == nil {
		if queue.sourcesByKey == nil {
			queue.sourcesByKey = map[any]*eventSource{}
		}
		source = &eventSource{key: key}
		queue.sourcesByKey[key] = source
		queue.sources = append(queue.sources, source)
	}
	queue.eventCount++
	queue.sequence++
	source.events = append(source.events, queuedEvent{run, queue.virtualTime, queue.sequence})
}

// popEvent removes the next event, of which there must be one. The caller runs it and then calls chargeSource.
func (queue *fairQueue) popEvent() (run func(), next *eventSource) {
	for _, source := range queue.sources {
		if len(source.events) > 0 && (next == nil || source.isBefore(next)) {
			next = source
		}
	}
	queue.virtualTime = max(queue.virtualTime, next.getStartTag())
	queue.eventCount--
	run = next.events[0].run
	next.events[0].run = nil
	next.events = next.events[1:]
	return run, next
}

// chargeSource records that the latest event, which was of source, took duration.
func (queue *fairQueue) chargeSource(source *eventSource, duration time.Duration) {
	switch {
	case queue.eventCount == 0:
		clear(queue.sourcesByKey)
		queue.sources = queue.sources[:0]
	case source.key == nil:
		// The validator's own work is for all sources, so it is never postponed. It advances the virtual time, or a
		// chain of such events would starve each peer that has been charged.
		queue.virtualTime += duration
	default:
		source.finishTag = queue.virtualTime + duration
	}
}
