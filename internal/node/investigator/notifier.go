package investigator

import (
	"maps"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// saveInterval is the most waiting time that a restart loses.
const saveInterval = time.Second

var elapsedKey = store.NewKey("investigator/elapsed")

// Notifier submits this validator's notice for each investigation whose deadline has passed.
type Notifier struct {
	Host   host.Host
	Store  store.Store
	Ledger deadline.Ledger
	Peers  *peers.Table

	// elapsed holds, by investigated round, how long workstations have been able to answer. It is stored, because
	// validators that keep restarting would otherwise block rosters for ever. Its loss only costs time.
	elapsed            map[uint64]time.Duration
	updatedAt, savedAt time.Time
	// notices is by investigated round, and belongs to state, because payloads are void once their round has ended.
	state   *round.State
	notices map[uint64]*notice
}

type notice struct {
	// isAnswerPending covers a fixed set of certificates, so that no later one can renew the wait.
	isAnswerPending func() bool
	isSubmitted     bool
}

// Update advances the timers of the pending investigations of state, and submits the notices that are due.
func (notifier *Notifier) Update(state *round.State) {
	if notifier.state != state {
		notifier.enterRound(state)
	}
	now := notifier.Host.Now()
	// A longer gap between updates is a pause of this process, in which it cannot have seen a quorum.
	step := min(max(0, now.Sub(notifier.updatedAt)), notifier.Peers.GetContactTimeout())
	notifier.updatedAt = now
	isAnyRunning := false
	for _, investigation := range state.Investigations.ListOpen() {
		if !investigation.IsPending() {
			continue
		}
		if notifier.Peers.HasQuorum(state.Committee) && !notifier.hasTimedOut(investigation.Round) {
			notifier.elapsed[investigation.Round] += step
			isAnyRunning = true
		}
		notifier.updateNotice(investigation.Round)
	}
	if isAnyRunning && now.Sub(notifier.savedAt) >= saveInterval {
		notifier.savedAt = now
		batch := new(store.Batch).Set(elapsedKey, wire.Encode(notifier.elapsed))
		notifier.Host.Go(func() func() {
			notifier.Store.WriteSynced(batch)
			return nil
		})
	}
}

func (notifier *Notifier) enterRound(state *round.State) {
	if notifier.state == nil {
		notifier.updatedAt = notifier.Host.Now()
		notifier.elapsed = map[uint64]time.Duration{}
		data, _ := notifier.Store.Get(elapsedKey)
		if saved, err := wire.Decode[map[uint64]time.Duration](data); err == nil {
			maps.Copy(notifier.elapsed, *saved)
		}
	}
	notifier.state = state
	notifier.notices = map[uint64]*notice{}
	maps.DeleteFunc(notifier.elapsed, func(investigated uint64, _ time.Duration) bool {
		return state.Investigations.FindAnswerable(investigated) == nil
	})
}

func (notifier *Notifier) hasTimedOut(investigated uint64) bool {
	return notifier.elapsed[investigated] >= time.Duration(notifier.state.Membership.Settings.SubmitTimeout)
}

func (notifier *Notifier) updateNotice(investigated uint64) {
	state := notifier.state
	// A workstation may answer only when it next takes part, so the round after the investigated one must end too.
	isDue := state.Domain.Round >= investigated+2 && notifier.hasTimedOut(investigated)
	// One of f+1 notices is honest, which a validator that was away for a while relies on.
	if !isDue && state.Investigations.GetNoticeCount(investigated) < state.Committee.GetThreshold() {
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
