package ledger

import (
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	ticksPerTimeout = 8
	// commitTimeoutFactor is the number of view timeouts in which a leader must commit, and get any payload certified.
	commitTimeoutFactor = 4
	// takeoverTimeoutFactor is that number for the overdue payloads that a new leader inherits, which have spread
	// already.
	takeoverTimeoutFactor = 2
)

// pacemaker watches the leader while there is work. An idle ledger has no timer.
type pacemaker struct {
	isTickScheduled bool
	hasWork         bool
	backoff         backoff
	// The replica's progress when it was last observed.
	terms                  consensus.Terms
	lockView, commitHeight uint64
	hasProposal            bool // since the last quorum certificate
	contestedView          uint64
	termFirstView          uint64
	// The starts of the current waits: for a step of the leader, a commit, and the end of a contested view.
	termSince, stepSince, commitSince, contestedSince time.Time
	retransmittedAt, recoveringAt, votedAt            time.Time
}

func newPacemaker(replica *consensus.Replica, now time.Time) pacemaker {
	return pacemaker{
		terms: replica.GetTerms(), commitHeight: replica.GetCommitHeight(), termFirstView: ^uint64(0),
		termSince: now, stepSince: now, commitSince: now, retransmittedAt: now,
	}
}

// needsProgress reports whether this validator waits for the others.
func (session *session) needsProgress() bool {
	return session.self >= 0 && (!session.replica.IsRecovered() || session.chain.proposed != nil ||
		session.hasUncommittedPayloads() ||
		session.pool.FindOldest(nil) != nil)
}

// updatePacemaker restarts the waits that the last event has ended, and keeps the tick scheduled while it is needed.
func (session *session) updatePacemaker() {
	pacemaker, replica, now := &session.pacemaker, session.replica, session.host.Now()
	if !pacemaker.hasWork {
		pacemaker.stepSince, pacemaker.commitSince = now, now
	}
	pacemaker.hasWork = session.needsProgress()
	session.observeTerms(now)
	if lockView := replica.GetCertificates().Highest.Header.View; lockView > pacemaker.lockView {
		pacemaker.lockView, pacemaker.hasProposal, pacemaker.stepSince = lockView, false, now
	}
	if session.chain.proposed != nil && !pacemaker.hasProposal {
		pacemaker.hasProposal, pacemaker.backoff.hasProposal, pacemaker.stepSince = true, true, now
		pacemaker.termFirstView = min(pacemaker.termFirstView, replica.GetView())
	}
	if height := replica.GetCommitHeight(); height > pacemaker.commitHeight {
		pacemaker.commitHeight, pacemaker.backoff.hasCommit, pacemaker.commitSince = height, true, now
	}
	if replica.IsViewContested() && pacemaker.contestedView != replica.GetView() {
		pacemaker.contestedView, pacemaker.contestedSince = replica.GetView(), now
	}
	if !pacemaker.isTickScheduled && session.needsTick() {
		pacemaker.isTickScheduled = true
		interval := session.ledger.config.Options.ViewTimeout / ticksPerTimeout
		session.host.After(interval, session.wrapEvent(func() { session.handleTick(now.Add(interval)) }))
	}
}

func (session *session) needsTick() bool {
	for range session.pool.IteratePending() {
		return true
	}
	fetcher := &session.fetcher
	return session.pacemaker.hasWork || fetcher.blocks.isWaiting || fetcher.payloads.isWaiting ||
		session.gossip.hasOffers() || session.accuser.hasOpenCase()
}

func (session *session) observeTerms(now time.Time) {
	pacemaker, terms := &session.pacemaker, session.replica.GetTerms()
	if terms == pacemaker.terms {
		return
	}
	session.writer.getBatch().Set(store.NewKey(termsTable, session.committee.Epoch), wire.Encode(terms))
	if terms.Current > pacemaker.terms.Current {
		pacemaker.backoff.endTerm(session.committee.GetThreshold(), now)
		pacemaker.termSince, pacemaker.stepSince, pacemaker.commitSince = now, now, now
		pacemaker.hasProposal, pacemaker.termFirstView = false, ^uint64(0)
		session.logger.Info("leader changed", "leader", session.replica.GetLeader(), "term", terms.Current,
			"view", session.replica.GetView())
	}
	pacemaker.terms = terms
}

func (session *session) handleTick(dueAt time.Time) {
	pacemaker, now := &session.pacemaker, session.host.Now()
	pacemaker.isTickScheduled = false
	session.writer.localDelay.addSample(now.Sub(dueAt), now)
	session.submitAccusations(now)
	session.queueDeferredSignatures(now.Add(-session.getBaseTimeout()))
	if !pacemaker.hasWork {
		return
	}
	session.announceStalePayloads(now)
	// Retransmissions start after half a timeout without a step, and slow down as the wait goes on.
	lastActivity := getLater(pacemaker.retransmittedAt, pacemaker.stepSince)
	if now.Sub(lastActivity) >= min(max(session.getBaseTimeout()/2, lastActivity.Sub(pacemaker.stepSince)/2),
		maxRetryInterval) {
		pacemaker.retransmittedAt = now
		session.replica.Retransmit()
	}
	if session.replica.IsRecovered() {
		session.checkLeader(now)
	} else {
		pacemaker.termSince, pacemaker.commitSince, pacemaker.recoveringAt = now, now, now
	}
}

func (session *session) checkLeader(now time.Time) {
	pacemaker, replica, timeout := &session.pacemaker, session.replica, session.getViewTimeout()
	if replica.IsLeader() && replica.IsViewContested() && now.Sub(pacemaker.contestedSince) >= timeout/4 {
		replica.TimeOutView() // Some validators cannot vote in this view, and the others have not made a quorum.
	}
	switch stepWait := now.Sub(getLater(pacemaker.stepSince, pacemaker.recoveringAt)); {
	case stepWait >= timeout:
		session.suspectLeader("no progress")
	case stepWait >= session.getBaseTimeout()/2 && !session.isCandidate(replica.GetAwaitedLeader()):
		session.suspectLeader("not heard from")
	case now.Sub(pacemaker.commitSince) >= commitTimeoutFactor*timeout:
		session.suspectLeader("no commit")
	case now.Sub(pacemaker.termSince) >= takeoverTimeoutFactor*timeout && !session.isFarBehind():
		if oldest := session.pool.FindOldest(session.collectOrderedDigests()); oldest != nil &&
			now.Sub(oldest.ArrivedAt) >= commitTimeoutFactor*timeout {
			session.suspectLeader("payload left out")
		}
	}
}

// isCandidate reports whether validator seems able to lead: it is heard from, and it took part in the last election.
func (session *session) isCandidate(validator int) bool {
	peer := session.ledger.peers.byKey[session.committee.Keys[validator]]
	return validator == session.self || peer.isAlive(session.host.Now()) && session.replica.HasJoinedTerm(validator)
}

func (session *session) suspectLeader(reason string) {
	if terms := session.replica.GetTerms(); terms.Requested == terms.Current {
		session.logger.Debug("leader suspected", "leader", session.replica.GetLeader(), "reason", reason,
			"timeout", session.getViewTimeout())
		session.replica.SuspectLeader(session.isCandidate)
	}
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
