package statistics

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// The intervals between two requests, each of which goes to the next validator.
const (
	requestInterval = 200 * time.Millisecond
	// retryInterval applies to rounds that too few validators know, such as those before an upgrade.
	retryInterval       = 10 * time.Second
	standbyPollInterval = time.Second
)

// HistoryFetcher adds the rounds that a process has not executed to its History. No checkpoint covers a participation,
// so it accepts one that f+1 validators report. Its methods run on the event loop.
type HistoryFetcher struct {
	*History
	host    host.Host
	peers   *peers.Table
	sources map[identity.PublicKey]*historySource
	// nextIndex counts the requests, and so selects the next validator.
	nextIndex                         int
	createdAt, updatedAt, requestedAt time.Time
	// attemptCount counts the requests since missingRounds changed.
	missingRounds []uint64
	attemptCount  int
}

// historySource holds what one validator has reported.
type historySource struct {
	// digests holds the hash of its record for each missing round.
	digests     map[uint64]wire.Digest
	isStandbyUp bool
	// roundTrip is the duration of the latest answered poll of the standby, or 0.
	roundTrip time.Duration
}

// NewHistoryFetcher returns the fetcher of the process with key self.
func NewHistoryFetcher(history *History, local host.Host, table *peers.Table, self identity.PublicKey) *HistoryFetcher {
	return &HistoryFetcher{
		History: history, host: local, peers: table, sources: map[identity.PublicKey]*historySource{},
		nextIndex: int(self[0]), createdAt: local.Now(),
	}
}

// Update sends the next request if it is due. With isStandbyPolled it also asks while no round is missing.
func (fetcher *HistoryFetcher) Update(committee *identity.Committee, isStandbyPolled bool) {
	// The process calls this after most events, which is more often than the search for missing rounds is needed.
	if fetcher.host.Now().Sub(fetcher.updatedAt) < requestInterval {
		return
	}
	fetcher.updatedAt = fetcher.host.Now()
	if missingRounds := fetcher.listMissingRounds(); !slices.Equal(missingRounds, fetcher.missingRounds) {
		fetcher.missingRounds = missingRounds
		fetcher.attemptCount = 0
		fetcher.pruneSources(committee)
	}
	interval := retryInterval
	switch isRoundMissing := len(fetcher.missingRounds) > 0; {
	case isRoundMissing && fetcher.attemptCount < 2*len(committee.Keys):
		interval = requestInterval
	case isStandbyPolled:
		interval = standbyPollInterval
	case !isRoundMissing:
		return
	}
	if fetcher.host.Now().Sub(fetcher.requestedAt) >= interval {
		fetcher.sendRequest(committee, isStandbyPolled)
	}
}

func (fetcher *HistoryFetcher) pruneSources(committee *identity.Committee) {
	for key, source := range fetcher.sources {
		maps.DeleteFunc(source.digests, func(roundNumber uint64, _ wire.Digest) bool {
			return !slices.Contains(fetcher.missingRounds, roundNumber)
		})
		if committee.FindIndex(key) < 0 {
			delete(fetcher.sources, key)
		}
	}
}

func (fetcher *HistoryFetcher) sendRequest(committee *identity.Committee, isTimed bool) {
	fetcher.requestedAt = fetcher.host.Now()
	for range committee.Keys {
		fetcher.nextIndex++
		key := committee.Keys[fetcher.nextIndex%len(committee.Keys)]
		if !fetcher.peers.IsConnected(key) {
			continue
		}
		rounds := slices.Clone(fetcher.missingRounds)
		if source := fetcher.sources[key]; source != nil {
			rounds = slices.DeleteFunc(rounds, func(roundNumber uint64) bool {
				return source.digests[roundNumber] != wire.Digest{}
			})
		}
		fetcher.attemptCount++
		request := Request{Rounds: rounds[:min(len(rounds), maxRequestedRoundCount)]}
		if isTimed {
			request.SentAt = fetcher.requestedAt.Sub(fetcher.createdAt)
		}
		fetcher.host.Send(key, wire.NewMessage(wire.KindParticipationRequest, request))
		return
	}
}

// HandleReport returns the participations that report has confirmed.
func (fetcher *HistoryFetcher) HandleReport(
	committee *identity.Committee, from identity.PublicKey, report *Report,
) (confirmed []Participation) {
	if committee.FindIndex(from) < 0 {
		return nil
	}
	if fetcher.sources[from] == nil {
		fetcher.sources[from] = &historySource{digests: map[uint64]wire.Digest{}}
	}
	fetcher.sources[from].isStandbyUp = report.IsStandbyUp
	if report.RequestSentAt > 0 {
		fetcher.sources[from].roundTrip = fetcher.host.Now().Sub(fetcher.createdAt) - report.RequestSentAt
	}
	missingRounds := fetcher.listMissingRounds()
	for _, record := range report.Records[:min(len(report.Records), maxRequestedRoundCount)] {
		roundNumber := record.Participation.Round
		if !slices.Contains(missingRounds, roundNumber) {
			continue
		}
		digest := wire.HashBytes(wire.Encode(record))
		fetcher.sources[from].digests[roundNumber] = digest
		isEqual := func(_ identity.PublicKey, source *historySource) bool {
			return source.digests[roundNumber] == digest
		}
		if fetcher.isConfirmed(committee, isEqual) {
			confirmed = append(confirmed, record.expandStates())
			fetcher.addParticipation(confirmed[len(confirmed)-1])
		}
	}
	return confirmed
}

// GetStandbyState returns what f+1 connected validators last reported about the standby of this hospital.
func (fetcher *HistoryFetcher) GetStandbyState(committee *identity.Committee) (isUp, isKnown bool) {
	for _, isUp := range []bool{true, false} {
		isStated := func(key identity.PublicKey, source *historySource) bool {
			return source.isStandbyUp == isUp && fetcher.peers.IsConnected(key)
		}
		if fetcher.isConfirmed(committee, isStated) {
			return isUp, true
		}
	}
	return false, false
}

// GetQuorumRoundTrip returns the q-th smallest duration of the latest polls of the standby. f validators cannot raise
// it above that of an honest one.
func (fetcher *HistoryFetcher) GetQuorumRoundTrip(committee *identity.Committee) time.Duration {
	roundTrips := make([]time.Duration, len(committee.Keys))
	for index, key := range committee.Keys {
		if source := fetcher.sources[key]; source != nil {
			roundTrips[index] = source.roundTrip
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[committee.GetQuorum()-1]
}

func (fetcher *HistoryFetcher) isConfirmed(
	committee *identity.Committee, isStated func(identity.PublicKey, *historySource) bool,
) bool {
	count := 0
	for _, key := range committee.Keys {
		if source := fetcher.sources[key]; source != nil && isStated(key, source) {
			count++
		}
	}
	return count >= committee.GetThreshold()
}
