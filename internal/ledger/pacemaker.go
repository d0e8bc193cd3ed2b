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
	// localDelay tracks how late the ticks run.
	localDelay decayingPeak
	slowness   slownessDetector
	// The replica's progress when it was last observed.
	terms                  consensus.Terms
	lockView, commitHeight uint64
	hasProposal            bool // since the last quorum certificate
	contestedView          uint64
	termFirstView          uint64
	// The starts of the current waits: for a step of the leader, a commit, and the end of a contested view.
	termSince, stepSince, commitSince, contestedSince time.Time
	retransmittedAt, recoveringAt, votedAt, workedAt  time.Time
	watermark                                         watermark
	// blockDueAt is the end of this leader's last wait for a quorum of payloads.
	blockDueAt time.Time
}

// watermark tracks the time up to which the pool is current. A validator that lags judges the leader as of that time.
// The leader cannot hold it back with new blocks, because the target stays fixed until it is executed.
type watermark struct {
	// reachedAt is the latest time whose known commits are all executed.
	reachedAt time.Time
	// targetHeight was the commit height at targetAt.
	targetAt     time.Time
	targetHeight uint64
}

func (mark *watermark) recordHeights(executedHeight, commitHeight uint64, now time.Time) {
	if executedHeight < mark.targetHeight {
		return
	}
	*mark = watermark{reachedAt: mark.targetAt, targetAt: now, targetHeight: commitHeight}
	if executedHeight >= commitHeight {
		mark.reachedAt = now
	}
}

func newPacemaker(replica *consensus.Replica, now time.Time) pacemaker {
	return pacemaker{
		terms: replica.GetTerms(), commitHeight: replica.GetCommitHeight(), termFirstView: ^uint64(0),
		termSince: now, stepSince: now, commitSince: now, retransmittedAt: now,
	}
}

// needsProgress reports whether this validator waits for the others.
func (instance *instance) needsProgress() bool {
	return instance.self >= 0 && (!instance.replica.IsRecovered() || instance.chain.proposed != nil ||
		instance.hasUncommittedPayloads() || instance.loss.isResuming ||
		instance.pool.FindOldest(nil) != nil)
}

// updatePacemaker restarts the waits that the last event has ended, and keeps the tick scheduled while it is needed.
func (instance *instance) updatePacemaker() {
	pacemaker, replica, now := &instance.pacemaker, instance.replica, instance.host.Now()
	if !pacemaker.hasWork {
		pacemaker.stepSince, pacemaker.commitSince = now, now
		if now.Sub(pacemaker.workedAt) >= backoffIdleTimeout {
			pacemaker.backoff.failureExponent = 0
		}
	} else {
		pacemaker.workedAt = now
	}
	pacemaker.hasWork = instance.needsProgress()
	instance.observeTerms(now)
	if lockView := replica.GetCertificates().Highest.Header.View; lockView > pacemaker.lockView {
		pacemaker.lockView, pacemaker.hasProposal, pacemaker.stepSince = lockView, false, now
	}
	if replica.HasLeaderProposed() && !pacemaker.hasProposal {
		pacemaker.hasProposal = true
		pacemaker.stepSince = now
		pacemaker.termFirstView = min(pacemaker.termFirstView, replica.GetView())
	}
	if height := replica.GetCommitHeight(); height > pacemaker.commitHeight {
		pacemaker.commitHeight = height
		pacemaker.commitSince = now
		// The timeouts that ended the previous term carry votes, which can complete a commit that came too late.
		// The commit of an empty block takes only one step, so it does not show that the timeout suffices for both.
		proof := replica.GetCertificates().GetCommitProof().Header
		if proof.View >= pacemaker.termFirstView && proof.FinalizesAllPayloads() {
			pacemaker.backoff.recordCommit(instance.ledger.config.Options.ViewTimeout)
		}
	}
	if replica.IsViewContested() && pacemaker.contestedView != replica.GetView() {
		pacemaker.contestedView, pacemaker.contestedSince = replica.GetView(), now
	}
	if !pacemaker.isTickScheduled && instance.needsTick() {
		pacemaker.isTickScheduled = true
		interval := instance.getTickInterval()
		instance.host.After(interval, instance.wrapEvent(func() { instance.handleTick(now.Add(interval)) }))
	}
}

func (instance *instance) getTickInterval() time.Duration {
	return instance.ledger.config.Options.ViewTimeout / ticksPerTimeout
}

func (instance *instance) needsTick() bool {
	for range instance.pool.IteratePending() {
		return true
	}
	fetcher := &instance.fetcher
	return instance.pacemaker.hasWork || !fetcher.blocks.missingSince.IsZero() ||
		!fetcher.payloads.missingSince.IsZero() || instance.gossip.hasOffers() || instance.accuser.hasOpenCase() ||
		instance.replica.HasDataLoss() && !instance.loss.incompleteSince.IsZero()
}

func (instance *instance) observeTerms(now time.Time) {
	pacemaker, terms := &instance.pacemaker, instance.replica.GetTerms()
	if terms == pacemaker.terms {
		return
	}
	instance.writer.getBatch().Set(store.NewKey(termsTable, instance.committee.Epoch), wire.Encode(terms))
	if terms.Current != pacemaker.terms.Current {
		pacemaker.slowness.endTerm(pacemaker.backoff.hasCommit, now)
		pacemaker.backoff.endTerm(instance.committee.GetThreshold())
		pacemaker.termSince, pacemaker.stepSince, pacemaker.commitSince = now, now, now
		pacemaker.hasProposal, pacemaker.termFirstView = false, ^uint64(0)
		instance.logger.Info("leader changed", "leader", instance.replica.GetLeader(), "term", terms.Current,
			"view", instance.replica.GetView())
	}
	pacemaker.terms = terms
}

func (instance *instance) handleTick(dueAt time.Time) {
	pacemaker, now := &instance.pacemaker, instance.host.Now()
	pacemaker.isTickScheduled = false
	pacemaker.localDelay.addSample(now.Sub(dueAt), now)
	instance.roundTrips.updatePeak(instance.committee.GetQuorum(), now, instance.ledger.config.Options.ViewTimeout)
	instance.detectBurst(now)
	instance.submitAccusations(now)
	instance.queueDeferredSignatures(now.Add(-instance.getBaseTimeout()))
	if !pacemaker.hasWork {
		return
	}
	instance.announceStalePayloads(now)
	// Retransmissions start after half a timeout without a step, and slow down as the wait goes on.
	lastActivity := getLater(pacemaker.retransmittedAt, pacemaker.stepSince)
	if !instance.replica.IsRecovered() {
		lastActivity = pacemaker.retransmittedAt // The steps of the others do not answer a lost recovery request.
	}
	if now.Sub(lastActivity) >= min(max(instance.getBaseTimeout()/2, lastActivity.Sub(pacemaker.stepSince)/2),
		maxRetryInterval) {
		pacemaker.retransmittedAt = now
		instance.replica.Retransmit()
		instance.sendPings(now)
	}
	// A censoring or slow leader makes steps, so without these pings it would be judged by an outdated round trip.
	oldest := instance.pool.FindOldest(nil)
	if oldest != nil && now.Sub(oldest.ArrivedAt) >= instance.getBaseTimeout()/2 &&
		now.Sub(instance.roundTrips.pingedAt) >= maxRetryInterval {
		instance.sendPings(now)
	}
	if instance.replica.IsRecovered() {
		instance.checkLeader(now)
	} else {
		pacemaker.termSince, pacemaker.commitSince, pacemaker.recoveringAt = now, now, now
	}
}

func (instance *instance) checkLeader(now time.Time) {
	pacemaker, replica, timeout := &instance.pacemaker, instance.replica, instance.getViewTimeout()
	if replica.IsLeader() && replica.IsViewContested() && now.Sub(pacemaker.contestedSince) >= timeout/4 {
		replica.TimeOutView() // Some validators cannot vote in this view, and the others have not made a quorum.
	}
	pacemaker.watermark.recordHeights(instance.chain.executed.Height, replica.GetCommitHeight(), now)
	reachedAt := pacemaker.watermark.reachedAt
	instance.checkLeaderSpeed(now)
	stepWait := now.Sub(getLater(pacemaker.stepSince, pacemaker.recoveringAt))
	pacemaker.backoff.longestStep = max(pacemaker.backoff.longestStep, stepWait)
	switch {
	case stepWait >= timeout:
		instance.suspectLeader("no progress")
	case stepWait >= instance.getBaseTimeout()/2<<pacemaker.backoff.failureExponent &&
		!instance.isCandidate(replica.GetAwaitedLeader()):
		instance.suspectLeader("not heard from")
	case now.Sub(pacemaker.commitSince) >= commitTimeoutFactor*timeout:
		instance.suspectLeader("no commit")
	case reachedAt.Sub(pacemaker.termSince) >= takeoverTimeoutFactor*timeout:
		if oldest := instance.pool.FindOldest(instance.collectOrderedDigests()); oldest != nil &&
			reachedAt.Sub(oldest.ArrivedAt) >= commitTimeoutFactor*timeout {
			instance.suspectLeader("payload left out")
		}
	}
}

// isCandidate reports whether validator seems able to lead: it is heard from, and it took part in the last election.
func (instance *instance) isCandidate(validator int) bool {
	peer := instance.ledger.peers.byKey[instance.committee.Keys[validator]]
	return validator == instance.self || peer.isAlive(instance.host.Now()) && instance.replica.HasJoinedTerm(validator)
}

func (instance *instance) suspectLeader(reason string) {
	if terms := instance.replica.GetTerms(); terms.Requested == terms.Current {
		instance.logger.Debug("leader suspected", "leader", instance.replica.GetLeader(), "reason", reason,
			"timeout", instance.getViewTimeout())
		instance.replica.SuspectLeader(instance.isCandidate)
	}
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
