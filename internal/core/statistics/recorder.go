// Package statistics records how the latest rounds went at one validator, for operators and benchmarks. No decision of
// the protocol depends on it.
package statistics

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// retainedRecordCount is the number of rounds in a status.
const retainedRecordCount = 32

// Config holds the dependencies of a Recorder.
type Config struct {
	Host            host.Host
	Peers           *peers.Table
	History         *History
	GetLedgerStatus func() ledger.Status
	// GetOwnDelays returns IsDiskStalled and ServedHospitalNumber of this validator. It and ReadCPUTimes may be nil.
	GetOwnDelays func() peers.Status
	ReadCPUTimes func() CPUTimes
}

// CPUTimes holds sums over all cores of the machine, since its boot.
type CPUTimes struct {
	// StealSeconds is the time in which cores with work waited for the hypervisor.
	BusySeconds, StealSeconds float64
}

// Recorder holds the records of the latest rounds. All its methods run on the event loop, after OpenRound.
type Recorder struct {
	config Config
	// state is the round in progress, whose record is the last.
	state     *round.State
	records   []*record
	phase     *phaseProgress
	blockWait blockWait
	outages   outageTracker
	// watchedAt is the time of the last update of outages.
	watchedAt time.Time
	// stallTimes holds since when each validator that reports a stalled disk has had it.
	stallTimes map[identity.PublicKey]time.Time
	// idsByHospital caches listWorkstationIDs for the round in progress.
	idsByHospital map[string][]uint32
}

type record struct {
	protocol.RoundStatistics
	// firstLedgerStatus and firstCPUTimes hold the counters at the opening.
	firstLedgerStatus ledger.Status
	firstCPUTimes     CPUTimes
	// result is nil until the round ends. resultIndex is its index in the log.
	result      *auditlog.RoundResult
	resultIndex int64
}

// NewRecorder returns a recorder without a round.
func NewRecorder(config Config) *Recorder {
	if config.ReadCPUTimes == nil {
		config.ReadCPUTimes = func() CPUTimes { return CPUTimes{} }
	}
	return &Recorder{config: config, stallTimes: map[identity.PublicKey]time.Time{}}
}

func (recorder *Recorder) getCurrentRecord() *record {
	return recorder.records[len(recorder.records)-1]
}

// GetCurrentRound returns the statistics of the round in progress, to which its aggregator adds its times.
func (recorder *Recorder) GetCurrentRound() *protocol.RoundStatistics {
	return &recorder.getCurrentRecord().RoundStatistics
}

// ListRounds returns the value of protocol.Status.Rounds. The caller owns it.
func (recorder *Recorder) ListRounds() []protocol.RoundStatistics {
	rounds := make([]protocol.RoundStatistics, len(recorder.records))
	for index, record := range recorder.records {
		rounds[index] = record.RoundStatistics
		rounds[index].Waits = slices.Clone(record.Waits)
	}
	return rounds
}

// FindResultIndex returns the log index of the result of a recorded round.
func (recorder *Recorder) FindResultIndex(roundNumber uint64) (index int64, isFound bool) {
	for _, record := range recorder.records {
		if record.Round == roundNumber && record.result != nil {
			return record.resultIndex, true
		}
	}
	return 0, false
}

// OpenRound starts the record of state. It drops that of a round that a snapshot or an upgrade has ended.
func (recorder *Recorder) OpenRound(state *round.State) {
	opened := &record{firstCPUTimes: recorder.config.ReadCPUTimes()}
	opened.Round = state.Domain.Round
	opened.Study = state.Study.GetID()
	opened.OpenedAt = recorder.config.Host.Now()
	for _, count := range state.Directory.GetEligibleCounts() {
		opened.EligibleCount += count
	}
	previousRound := uint64(0)
	// The first round opens before the ledger starts, when all its counters are 0.
	if recorder.state != nil {
		opened.firstLedgerStatus = recorder.config.GetLedgerStatus()
		previousRound = recorder.state.Domain.Round
	}
	recorder.outages.openRound(opened.OpenedAt, opened.Round == previousRound+1)
	records := slices.DeleteFunc(recorder.records, func(earlier *record) bool { return earlier.result == nil })
	recorder.records = appendBounded(records, opened, retainedRecordCount)
	recorder.state = state
	recorder.idsByHospital = nil
	recorder.config.History.SetCurrentRound(state.Domain.Round, func(id membership.StudyID) bool {
		study := state.Membership.GetStudy(id)
		return study == nil || study.IsEnded
	})
	recorder.phase = newPhaseProgress(state)
	// A snapshot opens a round without a block, and the index of the awaited leader may be from another committee.
	recorder.blockWait = blockWait{}
	recorder.watchedAt = opened.OpenedAt
}

// RecordBlock notes what the last executed block has changed.
func (recorder *Recorder) RecordBlock() {
	record := recorder.getCurrentRecord()
	state := recorder.state
	now := recorder.config.Host.Now()
	record.updateCounts(state, now)
	ledgerStatus := recorder.config.GetLedgerStatus()
	record.updateLedgerCounters(ledgerStatus)
	recorder.recordWaits(ledgerStatus, now)
	if state.Result != nil && !state.IsMigrating() {
		record.setResult(state, recorder.config.ReadCPUTimes(), now)
		recorder.config.History.addParticipation(NewParticipation(state))
	}
	if count := len(recorder.records); state.Investigation != nil && !state.Investigation.IsOpen() && count > 1 {
		previous := recorder.records[count-2]
		if previous.Round+1 == record.Round && previous.InvestigatedAt.IsZero() {
			previous.InvestigatedAt = now
			previous.RecoveryMessageCount += state.Investigation.CountReleases()
		}
	}
}

// RecordTimer notes the events of phase that are not on the ledger. dueAt is when its deadline passed, or zero.
// holds lists the hospitals whose gateways the notice waits for.
func (recorder *Recorder) RecordTimer(phase protocol.Phase, dueAt time.Time, holds []identity.HospitalIndex) {
	record := recorder.getCurrentRecord()
	setOnce(&record.CheckInDueAt, dueAt, phase == protocol.PhaseCheckIn)
	setOnce(&record.SubmitDueAt, dueAt, phase == protocol.PhaseSubmit)
	recorder.watchPendingPayloads()
	for _, hospital := range holds {
		recorder.phase.heldAt[hospital] = recorder.config.Host.Now()
		hospitals := recorder.state.Membership.Hospitals
		number := recorder.getPeerStatus(hospitals[hospital].Key).ServedHospitalNumber
		if number > 0 && uint64(number) <= uint64(len(hospitals)) {
			recorder.phase.served[int(hospital)] = servedHospital{hospitals[number-1].Name, recorder.config.Host.Now()}
		}
	}
}

func (recorder *Recorder) getPeerStatus(key identity.PublicKey) peers.Status {
	if key == recorder.config.Peers.GetSelf() && recorder.config.GetOwnDelays != nil {
		return recorder.config.GetOwnDelays()
	}
	return recorder.config.Peers.GetStatus(key)
}

// RecordServedResults notes the ended rounds for which isServed has become true.
func (recorder *Recorder) RecordServedResults(isServed func(result *auditlog.RoundResult, logIndex int64) bool) {
	for _, record := range recorder.records {
		if record.result != nil && record.ServedAt.IsZero() && isServed(record.result, record.resultIndex) {
			record.ServedAt = recorder.config.Host.Now()
		}
	}
}

func (record *record) updateCounts(state *round.State, now time.Time) {
	if len(state.CheckIns) > record.RosterCount {
		record.RosterCount = len(state.CheckIns)
		record.LastCheckInAt = now
	}
	if state.Roster != nil {
		record.RosterCount = len(state.Roster.Members) // A verdict may have removed check-ins.
	}
	if state.CountCredits() > record.CreditedCount {
		record.CreditedCount = state.CountCredits()
		record.LastCreditAt = now
	}
	setOnce(&record.RosterAt, now, state.Roster != nil)
	setOnce(&record.ClosedAt, now, state.Phase == protocol.PhaseRecovery || state.Result != nil)
	record.BatchCount = len(state.Batches)
	record.OrderedBytes = state.OrderedBytes
	record.RecoveryMessageCount = state.CountRecoveryMessages()
}

func (record *record) updateLedgerCounters(status ledger.Status) {
	first := record.firstLedgerStatus
	record.ViewChangeCount = status.ViewChangeCount - first.ViewChangeCount
	syncCount := max(1, status.SyncCount-first.SyncCount)
	record.SyncTime = (status.TotalSyncTime - first.TotalSyncTime) / time.Duration(syncCount)
}

func (record *record) setResult(state *round.State, cpuTimes CPUTimes, now time.Time) {
	record.result = state.Result
	record.resultIndex = state.ResultIndex
	record.Outcome = state.Result.Outcome
	record.EndedAt = now
	record.IsInvestigated = state.Result.IsInvestigated
	if stealSeconds := cpuTimes.StealSeconds - record.firstCPUTimes.StealSeconds; stealSeconds > 0 {
		busySeconds := max(0, cpuTimes.BusySeconds-record.firstCPUTimes.BusySeconds)
		record.StealRatio = stealSeconds / (stealSeconds + busySeconds)
	}
}

func setOnce(target *time.Time, value time.Time, isReached bool) {
	if isReached && target.IsZero() {
		*target = value
	}
}

// appendBounded returns the last maxCount of items and added.
func appendBounded[T any](items []T, added T, maxCount int) []T {
	return append(items[max(0, len(items)+1-maxCount):], added)
}
