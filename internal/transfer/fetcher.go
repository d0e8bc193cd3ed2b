package transfer

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	// redundantCountPerFailure lets 19 faulty sources cause two timeouts in a row at most.
	redundantCountPerFailure = 3
	// maxDoublingCount bounds how often the interval between the repetitions of a request doubles.
	maxDoublingCount = 3
	// maxUndoubledCount repetitions at the first interval outlast a partition that is too short for IsReachable.
	maxUndoubledCount = 2
)

// Item is something of which the owner of a Fetcher needs answers from different sources.
type Item struct {
	// ID is a comparable value that stays the same from one update to the next.
	ID      any
	Request wire.Message
	// SizeBytes bounds one answer.
	SizeBytes int
	// Of NeededCount answers, ReceivedCount are verified or being verified.
	NeededCount, ReceivedCount int
	// RedundantCount, at most NeededCount, is how many idle sources are asked in addition even before any has failed.
	RedundantCount int
	// Sources lists those that may still answer, in order of preference. The first PushedCount answer unasked.
	Sources     []identity.PublicKey
	PushedCount int
}

// Fetcher asks as many sources as answers are missing, and further ones only in place of those that fail. Each source
// has one request outstanding and gets the next when it answers, so fast sources serve most items.
type Fetcher struct {
	inbox   Inbox
	fetches []*fetch
	// sources is forgotten whenever no item is left.
	sources   map[identity.PublicKey]*source
	hasAnswer bool
	// receivedAt is when the ReceivedCount of an item last grew.
	receivedAt time.Time
}

type fetch struct {
	Item
	requests []*request
	askedAt  map[identity.PublicKey]time.Time
	// askedCount counts the requests so far without their repetitions, and the answers that came with no request.
	askedCount int
}

type request struct {
	*Watch
	fetch *fetch
}

type source struct {
	outstanding *request
	// hasFailed puts the source behind the others.
	hasFailed bool
	// hasWithheld is set from the end of a request that it left overdue without a byte, or that a redundant source
	// answered first, until its next answer.
	hasWithheld bool
	// doublingCount outlives a request, or the copies of answers that are merely late could fill the link.
	doublingCount int
	// undoubledCount counts the repetitions since its last awaited answer that have not raised doublingCount.
	undoubledCount int
	// owedCount counts its requests, with their repetitions, that have no answer. answeredAt is the time of its last
	// answer to one.
	owedCount  int
	answeredAt time.Time
}

// NewFetcher returns a fetcher of the answers that arrive in inbox.
func NewFetcher(inbox Inbox) *Fetcher {
	return &Fetcher{inbox: inbox, sources: map[identity.PublicKey]*source{}}
}

// Update fetches items, earlier ones first, and declines the answers of all others. It returns the number of requests
// that it has sent.
func (fetcher *Fetcher) Update(items ...Item) (sentCount int) {
	fetcher.setItems(items)
	requestedCount := 0
	for _, work := range fetcher.fetches {
		requestedCount += min(len(work.requests), 1)
	}
	for _, work := range fetcher.fetches {
		work.askedCount = max(work.askedCount, work.ReceivedCount+len(work.requests))
		fetcher.expectPushes(work)
		for _, outstanding := range work.requests {
			// Each answer frees a share of the link. Each failure lowers the expected rate, since all sources may be
			// slower than the own link.
			outstanding.Update(max(max(work.NeededCount, work.askedCount)-work.ReceivedCount, requestedCount))
		}
		sentCount += fetcher.askSources(work, 0) + fetcher.repeatRequests(work)
	}
	// Redundant requests go to the sources that no item needs, or failures could double the bytes of every item.
	for _, work := range fetcher.fetches {
		failureCount := max(work.askedCount-fetcher.countExpected(work), 0)
		redundantCount := min(redundantCountPerFailure*failureCount, work.NeededCount-1)
		sentCount += fetcher.askSources(work, max(redundantCount, work.RedundantCount))
	}
	return sentCount
}

func (fetcher *Fetcher) setItems(items []Item) {
	var fetches []*fetch
	for _, item := range items {
		work := fetcher.findFetch(item.ID)
		if work == nil {
			work = &fetch{askedAt: map[identity.PublicKey]time.Time{}}
		}
		if item.ReceivedCount > work.ReceivedCount {
			fetcher.receivedAt = fetcher.inbox.Host.Now()
		}
		work.Item = item
		fetches = append(fetches, work)
	}
	for _, work := range fetcher.fetches {
		for len(work.requests) > 0 && !slices.Contains(fetches, work) {
			fetcher.declineRequest(work.requests[0])
		}
	}
	if len(fetches) == 0 && len(fetcher.fetches) > 0 {
		clear(fetcher.sources)
		fetcher.hasAnswer = false
	}
	fetcher.fetches = fetches
}

func (fetcher *Fetcher) findFetch(id any) *fetch {
	for _, work := range fetcher.fetches {
		if work.ID == id {
			return work
		}
	}
	return nil
}

func (fetcher *Fetcher) getSource(key identity.PublicKey) *source {
	if fetcher.sources[key] == nil {
		fetcher.sources[key] = &source{}
	}
	return fetcher.sources[key]
}

// isOverdue is stricter than the Watch for one of several sources that has not begun although another has finished.
func (fetcher *Fetcher) isOverdue(outstanding *request) bool {
	isBehind := outstanding.fetch.NeededCount > 1 && fetcher.hasAnswer && outstanding.receivedBytes == 0
	return outstanding.IsOverdue() || isBehind && outstanding.lag >= fetcher.inbox.getStallTimeout()/4
}

func (fetcher *Fetcher) listOverdue(work *fetch) (overdue []*request) {
	for _, outstanding := range work.requests {
		if fetcher.isOverdue(outstanding) {
			overdue = append(overdue, outstanding)
		}
	}
	return overdue
}

// expectPushes declines an answer that starts after enough others, if it would take their share of a full downlink.
func (fetcher *Fetcher) expectPushes(work *fetch) {
	inbox := fetcher.inbox
	for _, key := range work.Sources[:work.PushedCount] {
		switch {
		case !work.askedAt[key].IsZero() || fetcher.getSource(key).outstanding != nil:
		case fetcher.countExpected(work) >= work.NeededCount && inbox.Host.GetProgress(key, inbox.Kind).IsDownlinkFull:
			work.askedAt[key] = inbox.Host.Now()
			inbox.Decline(key)
		default:
			fetcher.addRequest(work, key)
		}
	}
}

// countExpected returns how many answers have arrived or are on their way.
func (fetcher *Fetcher) countExpected(work *fetch) int {
	return work.ReceivedCount + len(work.requests) - len(fetcher.listOverdue(work))
}

func (fetcher *Fetcher) askSources(work *fetch, redundantCount int) (sentCount int) {
	for _, outstanding := range fetcher.listOverdue(work) {
		fetcher.getSource(outstanding.from).hasFailed = true
	}
	if work.ReceivedCount >= work.NeededCount {
		return 0
	}
	expectedCount := fetcher.countExpected(work)
	for ; expectedCount+sentCount < work.NeededCount+redundantCount; sentCount++ {
		key, isFound := fetcher.selectSource(work)
		if !isFound {
			break
		}
		// An overdue answer may still come first, but f stalled ones must not hold f buffers of an artifact's size.
		if len(work.requests) >= 3*work.NeededCount-1 {
			fetcher.declineRequest(slices.MinFunc(fetcher.listOverdue(work), func(left, right *request) int {
				return cmp.Compare(left.countLiveBytes(), right.countLiveBytes())
			}))
		}
		fetcher.addRequest(work, key)
		fetcher.inbox.Host.Send(key, work.Request)
	}
	return sentCount
}

// selectSource prefers the idle source that was asked for work the longest ago, or never.
func (fetcher *Fetcher) selectSource(work *fetch) (selected identity.PublicKey, isFound bool) {
	latest := fetcher.inbox.Host.Now().Add(-fetcher.inbox.getStallTimeout())
	// A source that withholds is always the first to be idle, so each further item would cost another timeout.
	hasBetterSource := work.NeededCount == 1 && slices.ContainsFunc(work.Sources, func(key identity.PublicKey) bool {
		other := fetcher.getSource(key)
		isResponsive := !other.hasWithheld && (other.outstanding == nil || !fetcher.isOverdue(other.outstanding))
		return isResponsive && work.askedAt[key].IsZero()
	})
	for _, key := range work.Sources {
		candidate := fetcher.getSource(key)
		if candidate.outstanding != nil || candidate.hasWithheld && hasBetterSource {
			continue
		}
		order := work.askedAt[key].Compare(latest)
		if order < 0 || order == 0 && isFound && fetcher.getSource(selected).hasFailed && !candidate.hasFailed {
			selected = key
			latest = work.askedAt[key]
			isFound = true
		}
	}
	return selected, isFound
}

// repeatRequests covers lost messages, once no answers arrive behind which they could be waiting. A source drops the
// repetition of an answer that it has still queued.
func (fetcher *Fetcher) repeatRequests(work *fetch) (sentCount int) {
	now := fetcher.inbox.Host.Now()
	for _, outstanding := range work.requests {
		asked := fetcher.getSource(outstanding.from)
		// The answer of an unreachable source is lost, not late. A backoff would outlast the partition.
		if isReachable := fetcher.inbox.IsReachable; isReachable != nil && !isReachable(outstanding.from) {
			asked.doublingCount = 0
		}
		interval := 2 * fetcher.inbox.getStallTimeout() << asked.doublingCount
		isSilent := outstanding.IsOverdue() && outstanding.countLiveBytes() == 0
		if !isSilent || now.Sub(work.askedAt[outstanding.from]) < interval {
			continue
		}
		// Unless an honest source has answered in the interval, the requests may be lost and no copies fill the link.
		mayBePartitioned := fetcher.inbox.IsReachable != nil &&
			fetcher.countAnswerers(now.Add(-interval)) <= fetcher.inbox.FaultLimit
		if mayBePartitioned || now.Sub(fetcher.receivedAt) >= interval {
			if mayBePartitioned && asked.undoubledCount < maxUndoubledCount {
				asked.undoubledCount++
			} else {
				asked.doublingCount = min(asked.doublingCount+1, maxDoublingCount)
			}
			asked.owedCount++
			work.askedAt[outstanding.from] = now
			fetcher.inbox.Host.Send(outstanding.from, work.Request)
			sentCount++
		}
	}
	return sentCount
}

// countAnswerers returns how many sources have answered a request after since.
func (fetcher *Fetcher) countAnswerers(since time.Time) (count int) {
	for _, other := range fetcher.sources {
		if other.answeredAt.After(since) {
			count++
		}
	}
	return count
}

func (fetcher *Fetcher) addRequest(work *fetch, key identity.PublicKey) {
	added := &request{Watch: fetcher.inbox.NewWatch(key, work.SizeBytes), fetch: work}
	fetcher.getSource(key).outstanding = added
	fetcher.getSource(key).owedCount++
	work.requests = append(work.requests, added)
	work.askedAt[key] = fetcher.inbox.Host.Now()
	work.askedCount++
}

func (fetcher *Fetcher) removeRequest(removed *request) {
	fetcher.getSource(removed.from).outstanding = nil
	work := removed.fetch
	work.requests = slices.DeleteFunc(work.requests, func(other *request) bool { return other == removed })
}

func (fetcher *Fetcher) declineRequest(declined *request) {
	isOvertaken := declined.fetch.NeededCount == 1 && declined.fetch.RedundantCount > 0
	fetcher.getSource(declined.from).hasWithheld = isOvertaken || declined.IsOverdue() && declined.receivedBytes == 0
	fetcher.removeRequest(declined)
	fetcher.inbox.Decline(declined.from)
}

// HandleAnswer records that from has answered for the item with id, and reports whether that answer was awaited. It
// counts as a failure unless the owner adds it to ReceivedCount.
func (fetcher *Fetcher) HandleAnswer(from identity.PublicKey, id any) (wasAwaited bool) {
	fetcher.hasAnswer = true
	if answering := fetcher.getSource(from); answering.owedCount > 0 {
		answering.owedCount--
		answering.answeredAt = fetcher.inbox.Host.Now()
	}
	outstanding := fetcher.getSource(from).outstanding
	wasAwaited = outstanding != nil && outstanding.fetch.ID == id
	if wasAwaited {
		fetcher.getSource(from).hasWithheld = false
		fetcher.getSource(from).undoubledCount = 0
		fetcher.removeRequest(outstanding)
	}
	return wasAwaited
}

// IsAwaiting reports whether an answer for the item with id is outstanding and not overdue.
func (fetcher *Fetcher) IsAwaiting(id any) bool {
	work := fetcher.findFetch(id)
	return work != nil && len(fetcher.listOverdue(work)) < len(work.requests)
}

// HasAskedAll reports whether each source of the item with id has had a request for it.
func (fetcher *Fetcher) HasAskedAll(id any) bool {
	work := fetcher.findFetch(id)
	return work != nil && !slices.ContainsFunc(work.Sources, func(key identity.PublicKey) bool {
		return work.askedAt[key].IsZero()
	})
}

// IsReceiving reports whether an answer for the item with id is arriving, however slowly.
func (fetcher *Fetcher) IsReceiving(id any) bool {
	work := fetcher.findFetch(id)
	return work != nil && slices.ContainsFunc(work.requests, func(outstanding *request) bool {
		return outstanding.countLiveBytes() > 0
	})
}

// HasReceivedSince reports whether bytes of an outstanding answer have arrived after since.
func (fetcher *Fetcher) HasReceivedSince(since time.Time) bool {
	return slices.ContainsFunc(fetcher.fetches, func(work *fetch) bool {
		return slices.ContainsFunc(work.requests, func(other *request) bool { return other.receivedAt.After(since) })
	})
}
