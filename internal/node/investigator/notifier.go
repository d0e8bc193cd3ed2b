package investigator

import (
	"maps"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// saveInterval is the most waiting time that a restart loses.
const saveInterval = time.Second

var timersKey = store.NewKey("investigator/timers")

// Ledger is the part of the ledger that a Notifier uses.
type Ledger interface {
	deadline.Ledger
	ListPending(kind protocol.PayloadKind) []wire.Digest
}

// Notifier submits this validator's notice for each investigation whose deadline has passed.
type Notifier struct {
	Host   host.Host
	Store  store.Store
	Ledger Ledger
	Peers  *peers.Table

	// timers is by investigated round. It is stored, because validators that keep restarting would otherwise block
	// rosters for ever. Its loss only costs time.
	timers             map[uint64]answerTimer
	updatedAt, savedAt time.Time
	// notices is by investigated round, and belongs to state, because payloads are void once their round has ended.
	state   *round.State
	notices map[uint64]*notice
	// hasPendingAnswers reports that a certificate of answers was pending at the last update.
	hasPendingAnswers bool
	// resumeTimes holds, by investigated round, the end of its one wait for certificates that a round's end voided.
	resumeTimes map[uint64]time.Time
}

// answerTimer measures how long the workstations of one investigation have been able to answer.
type answerTimer struct {
	Elapsed     time.Duration
	Progress    investigation.Progress
	AnswerCount int
}

type notice struct {
	// isAnswerPending covers a fixed set of certificates, so that no later one can renew the wait.
	isAnswerPending func() bool
	isSubmitted     bool
}

// Update advances the timers of the pending investigations of state, and submits the notices that are due.
func (notifier *Notifier) Update(state *round.State) {
	hasVoidedAnswers := notifier.state != state && notifier.hasPendingAnswers
	if notifier.state != state {
		notifier.enterRound(state)
	}
	now := notifier.Host.Now()
	// A longer gap between updates is a pause of this process, in which it cannot have seen a quorum.
	step := min(max(0, now.Sub(notifier.updatedAt)), notifier.Peers.GetContactTimeout())
	notifier.updatedAt = now
	isAnyRunning := false
	isAnyPending := false
	hasNewAnswer := false
	for _, open := range state.Investigations.ListOpen() {
		if !open.IsPending() {
			continue
		}
		// Answers queue behind those for earlier rounds, so the progress of those counts too.
		hasNewAnswer = hasNewAnswer || open.AnswerCount > notifier.timers[open.Round].AnswerCount
		isRunning := notifier.advanceTimer(open, step, hasNewAnswer)
		isAnyRunning = isAnyRunning || isRunning
		isAnyPending = true
		notifier.updateNotice(open, hasVoidedAnswers)
	}
	notifier.hasPendingAnswers = isAnyPending && len(notifier.Ledger.ListPending(protocol.PayloadAnswers)) > 0
	if isAnyRunning && now.Sub(notifier.savedAt) >= saveInterval {
		notifier.savedAt = now
		batch := new(store.Batch).Set(timersKey, wire.Encode(notifier.timers))
		notifier.Host.Go(func() func() {
			notifier.Store.WriteSynced(batch)
			return nil
		})
	}
}

func (notifier *Notifier) enterRound(state *round.State) {
	if notifier.state == nil {
		notifier.updatedAt = notifier.Host.Now()
		notifier.timers = map[uint64]answerTimer{}
		notifier.resumeTimes = map[uint64]time.Time{}
		data, _ := notifier.Store.Get(timersKey)
		if saved, err := wire.Decode[map[uint64]answerTimer](data); err == nil {
			maps.Copy(notifier.timers, *saved)
		}
	}
	notifier.state = state
	notifier.notices = map[uint64]*notice{}
	maps.DeleteFunc(notifier.timers, func(investigated uint64, _ answerTimer) bool {
		return state.Investigations.FindAnswerable(investigated) == nil
	})
	maps.DeleteFunc(notifier.resumeTimes, func(investigated uint64, _ time.Time) bool {
		return state.Investigations.FindAnswerable(investigated) == nil
	})
}

// advanceTimer adds step to the timer of pending, while a quorum is connected.
func (notifier *Notifier) advanceTimer(
	pending *investigation.Investigation, step time.Duration, hasNewAnswer bool,
) (isRunning bool) {
	timer := notifier.timers[pending.Round]
	// An expired timer runs on for as long as an answer could extend it, so that its bound includes this time.
	extended := timer.Progress
	extended.LastAnswerTime = timer.Elapsed
	// A peer that is still catching up sends heartbeats, but cannot help to order an answer.
	isRunning = notifier.Peers.HasQuorumFromRound(notifier.state.Committee, pending.Round) &&
		timer.Elapsed < notifier.computeTimeout(pending, extended)
	if isRunning {
		timer.Elapsed += step
	}
	if hasNewAnswer {
		timer.AnswerCount = max(timer.AnswerCount, pending.AnswerCount)
		timer.Progress.LastAnswerTime = timer.Elapsed
	}
	if pending.CountPendingHospitals() >= identity.GetThreshold(len(pending.Cases)) {
		timer.Progress.HonestPendingTime = timer.Elapsed
	}
	notifier.timers[pending.Round] = timer
	return isRunning
}

func (notifier *Notifier) computeTimeout(
	pending *investigation.Investigation, progress investigation.Progress,
) time.Duration {
	submitTimeout := time.Duration(notifier.state.Membership.Settings.SubmitTimeout)
	return pending.ComputeTimeout(notifier.state.Domain.Round, submitTimeout, progress)
}

func (notifier *Notifier) updateNotice(pending *investigation.Investigation, hasVoidedAnswers bool) {
	state := notifier.state
	investigated := pending.Round
	timer := notifier.timers[investigated]
	// A workstation may answer only when it next takes part, so the round after the investigated one must end too.
	isDue := state.Domain.Round >= investigated+2 &&
		timer.Elapsed >= notifier.computeTimeout(pending, timer.Progress)
	// One of f+1 notices is honest, which a validator that was away for a while relies on.
	if !isDue && state.Investigations.GetNoticeCount(investigated) < state.Committee.GetThreshold() {
		return
	}
	// Relays order voided certificates again. They get one grace period for that, so a faulty one cannot renew it.
	now := notifier.Host.Now()
	if hasVoidedAnswers && notifier.resumeTimes[investigated].IsZero() {
		notifier.resumeTimes[investigated] = now.Add(time.Duration(state.Membership.Settings.GracePeriod))
	}
	if now.Before(notifier.resumeTimes[investigated]) {
		return
	}
	if notifier.notices[investigated] == nil {
		notifier.notices[investigated] = &notice{isAnswerPending: notifier.Ledger.WatchPending(protocol.PayloadAnswers)}
	}
	if due := notifier.notices[investigated]; !due.isSubmitted && !due.isAnswerPending() {
		due.isSubmitted = true
		notifier.Ledger.Submit(protocol.PayloadAnswerNotice, wire.Encode(protocol.AnswerNotice{Round: investigated}))
	}
}
