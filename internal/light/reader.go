package light

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// retention is how long the reader keeps an answer that nobody reads, so that a hospital's workstations share it.
const retention = time.Minute

// rosterBytesPerWorkstation holds a member of a roster with two mask layers.
const rosterBytesPerWorkstation = 128

// errUnproven is the verdict on an answer that has no proof. The reader accepts it once f+1 validators have sent it.
var errUnproven = errors.New("the answer has no proof")

// errOtherSigner is the verdict on a receipt that has the client's name and another key's signature. It needs f+1
// validators, because an honest one sends it only if the client's key has no receipt under a former name.
var errOtherSigner = errors.New("another key has signed the receipt")

// errMissingPrefix is the verdict on an opening without the requested prefix. It needs f+1 validators, because an
// honest one omits only a prefix that lies in a gap of its log.
var errMissingPrefix = errors.New("the opening has no prefix")

// errBehind is the verdict on a valid answer that is older than the client expects. Its value is the size of its log.
var errBehind = errors.New("the answer is older than the client expects")

// verifyFunc runs outside the event loop, and returns answer.value.
type verifyFunc func(*submission.Trust, *protocol.Response) (any, error)

// query describes one read.
type query struct {
	protocol.Query
	verify verifyFunc
	// isSingleUse is for an answer that is large, changes or is verified only by the client. The same query then goes
	// to another validator the next time.
	isSingleUse bool
}

// answer is a response that has passed query.verify. It is immutable.
type answer struct {
	protocol.Response
	value any
	// epoch is the known one of the query.
	epoch uint64
}

// reader fetches the answers to queries. Its callers repeat a read at each update for as long as they
// need it, and a fetch that nobody repeats is canceled.
type reader struct {
	light   *Node
	fetcher *transfer.Fetcher
	// lookups is by protocol.QueryAnswer.Query. needed lists those that were read in this update.
	lookups map[wire.Digest]*lookup
	needed  []*lookup
	sources sourceOrder
	pages   pageCache
}

type lookup struct {
	query
	id      wire.Digest
	message wire.Message
	answer  *answer
	// startedAt is when the fetch began, and readAt is the time of the last read.
	startedAt, readAt time.Time
	// queuedAt is when the fetch began or the lookup of a page last had its turn.
	queuedAt time.Time
	// awaitedAt is the last update after which this fetch awaited an answer, or zero.
	awaitedAt time.Time
	// firstSource is the validator with which the fetch began, or zero.
	firstSource identity.PublicKey
	// isChecking marks the validators whose answer a worker has.
	isChecking map[identity.PublicKey]bool
	// votes holds the hash of each validator's unproven answer.
	votes map[identity.PublicKey]wire.Digest
	// latestBehind is the latest answer with errBehind in this fetch, or nil.
	latestBehind *answer
	// useCount counts the single-use answers so far.
	useCount int
}

func newReader(light *Node) *reader {
	inbox := transfer.Inbox{Host: light.Host, TimeoutFactor: light.TimeoutFactor, Kind: wire.KindQueryAnswer}
	return &reader{
		light: light, fetcher: transfer.NewFetcher(inbox), lookups: map[wire.Digest]*lookup{},
		sources: sourceOrder{light: light},
	}
}

// read returns the answer to asked, or nil while it is fetched. The known epoch is part of a query, so no answer
// outlives the epoch of its signers.
func (reader *reader) read(asked query) *answer {
	now := reader.light.Host.Now()
	asked.Client = cmp.Or(asked.Client, reader.light.self)
	asked.Request.KnownEpoch = reader.light.trust.verifier.GetEpoch()
	message := wire.NewMessage(wire.KindQuery, asked.Query)
	id := wire.HashBytes(message.Header)
	found := reader.lookups[id]
	if found == nil {
		found = &lookup{
			query: asked, id: id, message: message,
			isChecking: map[identity.PublicKey]bool{}, votes: map[identity.PublicKey]wire.Digest{},
		}
		reader.lookups[id] = found
	}
	found.readAt = now
	found.verify = asked.verify // It holds the client's name, which can change while the lookup is retained.
	if found.answer == nil && found.startedAt.IsZero() {
		found.startedAt, found.queuedAt, found.awaitedAt = now, now, time.Time{}
		found.firstSource = identity.PublicKey{}
		reader.light.updates.Request(0)
	}
	if !slices.Contains(reader.needed, found) {
		reader.needed = append(reader.needed, found)
	}
	return found.answer
}

// update follows the reads of one update of the process.
func (reader *reader) update() {
	var items []transfer.Item
	for _, needed := range reader.needed {
		if needed.answer == nil && !needed.isBackground() {
			items = append(items, reader.newItem(needed))
		}
	}
	reader.fetcher.Update(append(items, reader.listBackgroundItems()...)...)
	now := reader.light.Host.Now()
	for id, held := range reader.lookups {
		if held.isSingleUse && held.answer != nil {
			held.answer = nil
			held.useCount++
		}
		if !slices.Contains(reader.needed, held) {
			held.startedAt = time.Time{}
		} else if reader.fetcher.IsAwaiting(id) {
			held.awaitedAt = now
		}
		if now.Sub(held.readAt) > retention {
			delete(reader.lookups, id)
		}
	}
	reader.needed = nil
}

func (reader *reader) newItem(needed *lookup) transfer.Item {
	sources := reader.sources.listSources()
	if len(sources) > 0 {
		offset := needed.useCount % len(sources)
		sources = slices.Concat(sources[offset:], sources[:offset])
		needed.firstSource = cmp.Or(needed.firstSource, sources[0])
	}
	sources = slices.DeleteFunc(sources, func(key identity.PublicKey) bool {
		return needed.votes[key] != wire.Digest{}
	})
	if len(sources) == 0 {
		clear(needed.votes) // The true answer has changed during the vote.
	}
	sizeBytes := reader.computeMaxAnswerBytes()
	return transfer.Item{
		ID: needed.id, Request: needed.message.WithMaxAnswerBytes(sizeBytes), SizeBytes: sizeBytes,
		NeededCount: 1, ReceivedCount: min(1, len(needed.isChecking)), Sources: sources,
	}
}

// computeMaxAnswerBytes is tight, because a faulty source can fill the downlink with that much.
func (reader *reader) computeMaxAnswerBytes() int {
	context := reader.light.context
	rosterBytes := 0
	for index := range context.Membership.Hospitals {
		rosterBytes += rosterBytesPerWorkstation * context.Membership.Hospitals[index].Quota
	}
	return max(protocol.MaxEntriesBytes, rosterBytes)
}

// handleAnswer also verifies an answer that the fetcher has given up. Otherwise no read would ever end while all
// validators take longer than its timeouts. The transport admits only answers to requests.
func (reader *reader) handleAnswer(from identity.PublicKey, received *protocol.QueryAnswer, body []byte) {
	light := reader.light
	reader.fetcher.HandleAnswer(from, received.Query)
	asked := reader.lookups[received.Query]
	if asked == nil || asked.startedAt.IsZero() || asked.isChecking[from] {
		return
	}
	asked.isChecking[from] = true
	verifier, verify := light.trust.verifier, asked.verify
	checked := &answer{Response: received.Response, epoch: asked.Request.KnownEpoch}
	*checked.SelectBody(asked.Request.Operation) = body
	light.Host.Go(func() func() {
		verified := submission.NewTrustFromVerifier(verifier, nil)
		err := verified.FollowEpochsStrict(checked.Epochs)
		checked.Epochs = nil
		if err == nil {
			checked.value, err = verify(verified, &checked.Response)
		}
		if (err == nil || needsVoteOnEntry(err)) && checked.Proof != nil {
			// Padding passes verification, and could make each response to a workstation exceed its size limit.
			canonical, proofErr := verified.GetVerifier().CanonicalizeProofStrict(*checked.Proof)
			*checked.Proof, err = canonical, cmp.Or(proofErr, err)
		}
		return func() {
			delete(asked.isChecking, from)
			light.trust.followEpochs(verified.GetVerifier().ListEpochProofs(verifier.GetEpoch()))
			reader.applyVerdict(asked, from, checked, err)
			light.updates.Request(0)
		}
	})
}

func (reader *reader) applyVerdict(asked *lookup, from identity.PublicKey, checked *answer, verdict error) {
	light := reader.light
	switch {
	case asked.startedAt.IsZero():
		return // Another answer was verified first.
	case errors.Is(verdict, errUnproven):
		matchCount := asked.addVote(from, wire.HashBytes(wire.Encode(checked.Response)))
		if matchCount < light.context.Committee.GetThreshold() {
			return
		}
	// One validator's refusal must not end a vote on a receipt.
	case needsVoteOnEntry(verdict), verdict == nil && checked.Refusal != nil && asked.hasReceiptVotes():
		// The checkpoints of honest validators can differ, so the vote is on the entry alone.
		if asked.addVote(from, wire.HashBytes([]byte(checked.Proof.Entry))) < light.context.Committee.GetThreshold() {
			return
		}
	case errors.Is(verdict, errBehind):
		if asked.latestBehind == nil || checked.value.(int64) > asked.latestBehind.value.(int64) {
			asked.latestBehind = checked
		}
		committee := light.context.Committee
		behindCount := asked.addVote(from, wire.HashBytes(nil))
		if behindCount < len(committee.Keys)-committee.GetQuorum()+committee.GetThreshold() {
			return
		}
		checked = asked.latestBehind
	case verdict != nil:
		light.Logger.Debug("rejected an answer", "from", from, "refusal", checked.Refusal, "cause", verdict)
		if checked.Refusal == nil {
			reader.sources.demoteSource(from)
		}
		return
	}
	// A valid answer can be padded or trickled, and while it fills the downlink no other source overtakes it.
	bodyTime := transfer.ComputeLinkTime(light.Host, 2*len(*checked.SelectBody(asked.Request.Operation)))
	if light.Host.Now().Sub(asked.startedAt) >= light.TimeoutFactor.Scale(transfer.StallTimeout+bodyTime) {
		reader.sources.demoteSource(asked.firstSource)
	}
	asked.answer = checked
	asked.startedAt = time.Time{}
	asked.latestBehind = nil
	clear(asked.votes)
}

// needsVoteOnEntry reports whether verdict is on an answer with a verified Proof that f+1 validators must send.
func needsVoteOnEntry(verdict error) bool {
	return errors.Is(verdict, errOtherSigner) || errors.Is(verdict, errMissingPrefix)
}

func (lookup *lookup) hasReceiptVotes() bool {
	return lookup.Request.Operation == protocol.GetReceipt && len(lookup.votes) > 0
}

func (lookup *lookup) addVote(from identity.PublicKey, vote wire.Digest) (matchCount int) {
	lookup.votes[from] = vote
	for _, other := range lookup.votes {
		if other == vote {
			matchCount++
		}
	}
	return matchCount
}
