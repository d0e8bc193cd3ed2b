package ledger

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// missingBlockTimeout is how long the certified chain must be incomplete, without an executed block, to be reported.
const missingBlockTimeout = 5 * time.Second

// lossDetector times a certified chain that cannot be completed. Each time is zero while its condition does not hold.
type lossDetector struct {
	// The chain has been incomplete since incompleteSince, with the executed block at height.
	height          uint64
	incompleteSince time.Time
	// unavailableSince is since when, besides, every validator that is not confirmed lost states that it is not ahead.
	unavailableSince time.Time
	// isResuming is true once that has lasted long enough to ask each of them.
	isResuming bool
	// votedView and votedAt describe the last vote for a resumption block.
	votedView uint64
	votedAt   time.Time
}

// SetRestored records whether records may lack what the validator has signed, as after the restore of a backup. The
// ledger reads the record at its creation, and clears it when the validator has rejoined.
func SetRestored(records store.Store, isRestored bool) {
	records.WriteSynced(new(store.Batch).Set(store.NewKey(restoredTable), wire.Encode(isRestored)))
}

func readRestored(records store.Store) bool {
	isRestored := readRecord[bool](records, store.NewKey(restoredTable))
	return isRestored != nil && *isRestored
}

// IsRestored reports whether SetRestored is in effect.
func (ledger *Ledger) IsRestored() bool { return ledger.isRestored }

// ListAwaited returns the validators that a restored one must hear from, or catch up with, before it signs.
func (ledger *Ledger) ListAwaited() (keys []identity.PublicKey) {
	for _, validator := range ledger.instance.replica.ListAwaited() {
		keys = append(keys, ledger.instance.committee.Keys[validator])
	}
	return keys
}

// IsBlockMissing reports whether the validator has long lacked a certified block, a payload of one, or the certificate
// of its last executed block.
func (ledger *Ledger) IsBlockMissing() bool {
	since := ledger.instance.loss.incompleteSince
	return !since.IsZero() && ledger.config.Host.Now().Sub(since) >= missingBlockTimeout
}

// ConfirmLoss applies the operator's statement that a quorum has lost its data, and that the validators with lostKeys,
// which are in the committee, will supply none. It holds until a quorum has gone on, or the epoch or the process ends.
func (ledger *Ledger) ConfirmLoss(lostKeys []identity.PublicKey) {
	var validators []int
	for _, key := range lostKeys {
		validators = append(validators, ledger.instance.committee.FindIndex(key))
	}
	ledger.instance.replica.ConfirmLoss(validators)
	ledger.instance.advance()
}

// IsConfirmedLost reports whether the ConfirmLoss in effect has named key.
func (ledger *Ledger) IsConfirmedLost(key identity.PublicKey) bool {
	index := ledger.instance.committee.FindIndex(key)
	return index >= 0 && ledger.instance.replica.IsConfirmedLost(index)
}

// updateDataLoss ends the restored state, or resumes the ledger if the rest of its certified chain is lost.
func (instance *instance) updateDataLoss() {
	if instance.self < 0 {
		return
	}
	loss, chain := &instance.loss, &instance.chain
	highest := instance.replica.GetCertificates().Highest.Header
	if instance.hasCertifiedChain() && highest.Height >= chain.getDecidedHeight() {
		*loss = lossDetector{}
		instance.endDataLoss(highest)
		return
	}
	now := instance.host.Now()
	if loss.incompleteSince.IsZero() || loss.height != chain.executed.Height {
		*loss = lossDetector{height: chain.executed.Height, incompleteSince: now}
	}
	if !instance.isChainUnavailable(now) {
		loss.unavailableSince = time.Time{}
		loss.isResuming = false
		return
	}
	if loss.unavailableSince.IsZero() {
		loss.unavailableSince = now
	}
	// A peer may hold a certified block that nobody has executed, so the fetch must first have asked each of them.
	fetchTime := time.Duration(len(instance.committee.Keys)) * instance.getStallTimeout()
	if !loss.isResuming && now.Sub(loss.unavailableSince) >= missingBlockTimeout+fetchTime {
		loss.isResuming = true
		instance.logger.Warn("no validator holds the certified blocks after the last executed one; resuming from it",
			"height", chain.executed.Height, "certified_height", highest.Height)
	}
	if loss.isResuming {
		instance.voteForResumption(now)
	}
}

// endDataLoss waits until all certified payloads are executed, because they may end the epoch, and the validator may
// have signed in the next one.
func (instance *instance) endDataLoss(highest safety.Header) {
	if !instance.replica.HasDataLoss() || instance.chain.executed.Height < highest.PayloadHeight {
		return
	}
	hasEnded := instance.replica.EndDataLoss()
	if hasEnded {
		instance.ledger.isRestored = false
		// The adopted certificates must be durable no later than the record.
		instance.performOutput(0)
		instance.writer.getBatch().Set(store.NewKey(restoredTable), wire.Encode(false))
		instance.writer.runAfterSync(func() {})
	}
}

// isChainUnavailable reports whether this validator has lost its data, and no other can have executed a later block.
// A silent validator may have, so only the operator can exclude it.
func (instance *instance) isChainUnavailable(now time.Time) bool {
	replica := instance.replica
	if !replica.HasDataLoss() || !replica.IsRecovered() || instance.chain.storedCount > 0 ||
		instance.ledger.config.IsBehind() {
		return false
	}
	for validator, key := range instance.committee.Keys {
		if validator == instance.self || replica.IsConfirmedLost(validator) {
			continue
		}
		peer := instance.ledger.peers.byKey[key]
		if !peer.isAlive(now) || peer.hasExecuted(instance.committee.Epoch, instance.chain.executed.Height+1) {
			return false
		}
	}
	return true
}

// voteForResumption votes in the current view, or leaves a view that is closed or has yielded no certificate in time.
func (instance *instance) voteForResumption(now time.Time) {
	loss, executed := &instance.loss, instance.chain.executed
	block := instance.replica.VoteForResumption(safety.Position{Height: executed.Height, Digest: executed.Digest})
	switch {
	case block != nil:
		loss.votedView = block.Header.View
		loss.votedAt = now
		instance.storeBlock(instance.trackBlock(block))
	case loss.votedView != instance.replica.GetView() || now.Sub(loss.votedAt) >= instance.getViewTimeout():
		instance.replica.TimeOutView()
	}
}

// dropAbandonedBlocks forgets the decided blocks that lack payloads, if header, which is certified, shows that a
// resumption block has replaced them. It reports whether it did.
func (instance *instance) dropAbandonedBlocks(header safety.Header) bool {
	chain := &instance.chain
	if chain.storedCount == len(chain.decided) {
		return false
	}
	last := chain.decided[len(chain.decided)-1]
	isReplacement := header.Height <= last.Header.Height ||
		header.Height == last.Header.Height+1 && header.Parent != last.digest
	if header.View <= last.Header.View || !isReplacement {
		return false
	}
	epoch := instance.committee.Epoch
	for _, block := range chain.decided[chain.storedCount:] {
		instance.writer.getBatch().DeleteRange(store.NewKey(finalizedTable, block.Header.Height, epoch),
			store.NewKey(finalizedTable, block.Header.Height, epoch+1))
	}
	chain.decided = slices.Delete(chain.decided, chain.storedCount, len(chain.decided))
	return true
}

// forgetAbandonedCommits ends the waits for a commit height that a resumption block has made unreachable.
func (instance *instance) forgetAbandonedCommits() {
	if height := instance.replica.GetCommitHeight(); height < instance.pacemaker.commitHeight {
		instance.pacemaker.commitHeight = height
		instance.pacemaker.watermark = watermark{}
		instance.readyHeight = nil
	}
}
