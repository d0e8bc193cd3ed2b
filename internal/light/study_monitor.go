package light

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// monitoringDuration is for how long after an inspection the monitor reads anything.
	monitoringDuration = 10 * time.Minute
	// recordInterval is the minimum time between two queries for the records.
	recordInterval = time.Second
	// resultTimePerWorkstation paces the queries for results, for each of which a validator reads a whole round.
	resultTimePerWorkstation = 200 * time.Microsecond
	// A result that nobody has supplied within resultTimeout waits for resultRetryInterval, so that it blocks no other.
	resultTimeout       = 10 * time.Second
	resultRetryInterval = 5 * time.Minute
)

// studyMonitor fetches what a validator's dashboard reads from its state and its log: a record of each study, and the
// latest results of those that the hospital has joined.
type studyMonitor struct {
	inspectedAt time.Time
	// records is immutable. It was requested in recordRound, and has arrived at recordedAt.
	records     []protocol.StudyRecord
	recordRound uint64
	recordedAt  time.Time
	// queryRound is the round in which the pending query for the records began, or 0.
	queryRound uint64
	results    roundLog
	// missingRound is the round whose result is due from requestedAt on, or 0.
	missingRound uint64
	requestedAt  time.Time
	// timeoutTimes holds, by round, when the query for a result last timed out.
	timeoutTimes map[uint64]time.Time
}

type monitoredResult struct {
	entry         []byte
	previousRound uint64
	isPublished   bool
}

func newStudyMonitor() studyMonitor {
	return studyMonitor{results: roundLog{}, timeoutTimes: map[uint64]time.Time{}}
}

func (monitor *studyMonitor) addResult(fetched *answer) {
	result := fetched.value.(*auditlog.RoundResult)
	monitor.results[result.Round] = monitoredResult{
		[]byte(fetched.Proof.Entry), statistics.FindPreviousRound(result.RoundStudy, result.Round),
		result.Outcome == auditlog.OutcomePublished,
	}
}

func (monitor *studyMonitor) update(light *Node) {
	now := light.Host.Now()
	if monitor.inspectedAt.IsZero() || now.Sub(monitor.inspectedAt) > monitoringDuration {
		return
	}
	currentRound := light.context.Domain.Round
	if monitor.queryRound == 0 && monitor.recordRound != currentRound && now.Sub(monitor.recordedAt) >= recordInterval {
		monitor.queryRound = currentRound
	}
	if monitor.queryRound != 0 {
		request := protocol.Request{Operation: protocol.ListStudyRecords, Round: monitor.queryRound}
		if fetched := light.reader.readAgreed(request); fetched != nil {
			if fetched.Refusal == nil {
				monitor.records = fetched.StudyRecords
				monitor.recordRound = monitor.queryRound
			}
			monitor.queryRound = 0
			monitor.recordedAt = now
			if monitor.missingRound == 0 {
				monitor.selectMissingRound(light)
			}
		}
	}
	monitor.fetchMissingResult(light)
}

func (monitor *studyMonitor) fetchMissingResult(light *Node) {
	now := light.Host.Now()
	if monitor.missingRound == 0 || now.Before(monitor.requestedAt) {
		return
	}
	if light.isDeliveringCheckIns() {
		monitor.requestedAt = now
		return
	}
	switch fetched := light.reader.readResult(monitor.missingRound); {
	case fetched != nil:
		monitor.addResult(fetched)
	case now.Sub(monitor.requestedAt) > resultTimeout:
		monitor.timeoutTimes[monitor.missingRound] = now
	default:
		return
	}
	monitor.selectMissingRound(light)
}

// selectMissingRound follows each joined study's results backward, and selects the gap that is nearest to a study's
// last round. It also drops the results that no study needs.
func (monitor *studyMonitor) selectMissingRound(light *Node) {
	now := light.Host.Now()
	maps.DeleteFunc(monitor.timeoutTimes, func(_ uint64, at time.Time) bool {
		return now.Sub(at) > resultRetryInterval
	})
	monitor.missingRound = 0
	minDepth := statistics.HistoryRoundCount
	isNeeded := map[uint64]bool{}
	var publishedRounds []uint64
	for _, record := range monitor.records {
		if record.Participation != governance.ParticipationJoined && record.ID != 0 {
			continue
		}
		roundNumber := record.LastRound
		if roundNumber == 0 && len(monitor.records) == 1 {
			roundNumber = monitor.recordRound - 1
		}
		publishedCount := 0
		for depth := 0; roundNumber > 0 && depth < statistics.HistoryRoundCount; depth++ {
			result, isKnown := monitor.results[roundNumber]
			if !isKnown {
				if depth < minDepth && monitor.timeoutTimes[roundNumber].IsZero() {
					monitor.missingRound, minDepth = roundNumber, depth
				}
				break
			}
			if result.isPublished && publishedCount < statistics.StudyRoundCount &&
				record.State != governance.StudyEnded {
				publishedRounds = append(publishedRounds, roundNumber)
				publishedCount++
			}
			isNeeded[roundNumber] = true
			roundNumber = result.previousRound
		}
	}
	light.history.participations.EarlierRounds = publishedRounds
	if monitor.missingRound == 0 {
		monitor.dropResults(monitor.recordRound, isNeeded)
		return
	}
	delay := time.Duration(0)
	for _, hospital := range light.context.Membership.Hospitals {
		delay += time.Duration(hospital.Quota) * resultTimePerWorkstation
	}
	monitor.requestedAt = now.Add(delay)
	light.updates.Request(delay)
}

// dropResults keeps those in isNeeded, and those of the latest rounds before currentRound.
func (monitor *studyMonitor) dropResults(currentRound uint64, isNeeded map[uint64]bool) {
	maps.DeleteFunc(monitor.results, func(held uint64, _ monitoredResult) bool {
		return !isNeeded[held] && held+statistics.HistoryRoundCount < currentRound
	})
}

// beginRound bounds the memory of a process that nobody inspects.
func (monitor *studyMonitor) beginRound(now time.Time, roundNumber uint64) {
	if now.Sub(monitor.inspectedAt) > monitoringDuration {
		monitor.records = nil
		monitor.recordRound = 0
		monitor.missingRound = 0
		monitor.dropResults(roundNumber, nil)
	}
}

func (monitor *studyMonitor) isStudyEnded(id membership.StudyID) bool {
	return monitor.records != nil && !slices.ContainsFunc(monitor.records, func(record protocol.StudyRecord) bool {
		return record.ID == id && record.State != governance.StudyEnded
	})
}
