package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Payloads that arrive while all jobs are busy share the next job, and with it one batch of signatures.
const (
	maxValidationJobCount     = 4
	maxValidationPayloadCount = 64
)

var errInvalidSignature = errors.New("the author's signature does not verify")

type validationQueue struct {
	entries  []*mempool.Entry
	jobCount int
	// earlyEntries holds those for which isAuthorKeyUnknown.
	earlyEntries []*mempool.Entry
	// isLeaderCurrent is true while this validator leads and has queued all deferred signatures.
	isLeaderCurrent bool
	// warnedAt is the time of the last warning of an invalid payload.
	warnedAt time.Time
}

// validationTask is the work on one payload. Outside the event loop, only the digest of entry may be read.
type validationTask struct {
	entry                       *mempool.Entry
	payload                     *protocol.Payload
	authorKey                   identity.PublicKey
	checksSignature, checksBody bool
	// isSigned tells whether a nil verdict implies a valid signature.
	isSigned bool
	verdict  error
}

// handlePayloads admits payloads from sender, a result of findAuthor.
func (instance *instance) handlePayloads(sender int, payloads *[]protocol.Payload) error {
	if err := checkListLength(len(*payloads)); err != nil {
		return err
	}
	for _, payload := range *payloads { // Each entry has its own copy, so it does not keep the whole list alive.
		if expand := instance.ledger.config.Expand; expand != nil && sender == int(payload.Author) {
			isExpanded := expand(&payload)
			if !isExpanded {
				continue
			}
		}
		if err := instance.checkPayload(&payload); err != nil {
			return err
		}
		if !instance.isLightGateway(sender) || sender == int(payload.Author) {
			instance.addPayload(&payload, sender)
		}
	}
	return nil
}

func (instance *instance) checkPayload(payload *protocol.Payload) error {
	committee := instance.committee
	if payload.Epoch != committee.Epoch || payload.Author.GetGateway() >= identity.GatewayIndexLimit ||
		len(payload.Body) > protocol.MaxPayloadBodyBytes {
		return fmt.Errorf("%w: payload of epoch %d, author %d and %d bytes, expected epoch %d, an author below %d "+
			"and at most %d bytes", ErrInvalidMessage,
			payload.Epoch, payload.Author, len(payload.Body), committee.Epoch, identity.GatewayIndexLimit,
			protocol.MaxPayloadBodyBytes)
	}
	return nil
}

func (instance *instance) addPayload(payload *protocol.Payload, sender int) {
	if entry := instance.getPool().AddPayload(payload, payload.ComputeDigest(instance.committee.Ledger), sender,
		instance.host.Now()); entry != nil {
		instance.validation.addEntry(entry)
	}
}

func (queue *validationQueue) addEntry(entry *mempool.Entry) {
	entry.IsQueued, queue.entries = true, append(queue.entries, entry)
}

// isHeld reports whether the pool still holds entry.
func (instance *instance) isHeld(entry *mempool.Entry) bool {
	return instance.pool.GetEntry(entry.Digest) == entry
}

// queueDeferredSignatures verifies the signatures of the payloads that arrived by arrivalLimit and are in no certified
// block. This validator is about to propose them, pass them on or blame the leader for them.
func (instance *instance) queueDeferredSignatures(arrivalLimit time.Time) {
	var ordered map[wire.Digest]bool
	for entry := range instance.pool.IteratePending() {
		if entry.IsSigned || entry.IsQueued || entry.ArrivedAt.After(arrivalLimit) {
			continue
		}
		if ordered == nil {
			ordered = instance.collectOrderedDigests()
		}
		if !ordered[entry.Digest] {
			instance.validation.addEntry(entry)
		}
	}
}

// planValidation defers a signature if something else authenticates the payload: a certified block, or the author's own
// connection. The latter applies only on a follower that is watching the leader for a signed payload already.
func (instance *instance) planValidation(entry *mempool.Entry, isWatching bool) validationTask {
	task := validationTask{entry: entry, payload: entry.Payload, checksBody: !entry.IsValid}
	sender := entry.GetSender()
	task.authorKey = instance.getAuthorKey(int(entry.Payload.Author))
	// A standby's connection proves nothing, because its key may have been replaced since the payload arrived.
	isDirect := sender == int(entry.Payload.Author) && !instance.isLightGateway(int(entry.Payload.Author))
	if isDirect && sender == instance.self {
		task.isSigned = true
		return task
	}
	// A standby's key of an ended round is no longer known. A block may still hold its payload, which has no effect.
	isVoid := instance.isLightGateway(int(entry.Payload.Author)) && entry.Payload.Round < instance.round
	canDefer := isVoid || instance.chain.certifiedDigests[entry.Digest] || task.checksBody && isDirect && isWatching
	task.checksSignature, task.isSigned = !canDefer, !canDefer
	if instance.chain.certifiedDigests[entry.Digest] && entry.Payload.Kind.IsLegacy() {
		// The quorum that certified the block has validated the body under rules that this version lacks.
		task.checksBody = false
	}
	return task
}

func (instance *instance) startValidation() {
	queue, isLeader := &instance.validation, instance.replica.IsLeader()
	if isLeader && !queue.isLeaderCurrent {
		instance.queueDeferredSignatures(instance.host.Now())
	}
	queue.isLeaderCurrent = isLeader
	instance.resumeEarlyEntries()
	for queue.jobCount < maxValidationJobCount && len(queue.entries) > 0 {
		count := min(len(queue.entries), maxValidationPayloadCount)
		isWatching := !isLeader && instance.pool.FindOldest(nil) != nil
		var tasks []validationTask
		for _, entry := range queue.entries[:count] {
			if instance.isAuthorKeyUnknown(entry) {
				queue.earlyEntries = append(queue.earlyEntries, entry)
			} else if instance.isHeld(entry) {
				tasks = append(tasks, instance.planValidation(entry, isWatching))
			}
		}
		queue.entries = slices.Delete(queue.entries, 0, count)
		queue.jobCount++
		instance.host.Go(func() func() {
			instance.runValidation(tasks)
			return instance.wrapEvent(func() { instance.finishValidation(tasks) })
		})
	}
}

// runValidation sets the verdicts of tasks. It runs outside the event loop.
func (instance *instance) runValidation(tasks []validationTask) {
	var claims []identity.Claim
	var claimants []*validationTask
	for index := range tasks {
		if task := &tasks[index]; task.checksSignature && task.authorKey == (identity.PublicKey{}) {
			task.verdict = errInvalidSignature // Anyone can sign for the zero key.
		} else if task.checksSignature {
			claims = append(claims, identity.Claim{
				Key:       task.authorKey,
				Digest:    task.entry.Digest,
				Signature: task.payload.Signature,
			})
			claimants = append(claimants, task)
		}
	}
	for _, index := range identity.FindInvalidClaims(claims) {
		claimants[index].verdict = errInvalidSignature
	}
	for index := range tasks {
		if task := &tasks[index]; task.verdict == nil && task.checksBody {
			task.verdict = instance.validateBody(task.payload)
		}
	}
}

func (instance *instance) validateBody(payload *protocol.Payload) error {
	if payload.Kind == protocol.PayloadEquivocation {
		if err := verifyAccusation(instance.committee, payload); err != nil {
			return err
		}
	}
	return instance.application.ValidatePayload(instance.committee, payload)
}

func (instance *instance) finishValidation(tasks []validationTask) {
	queue := &instance.validation
	queue.jobCount--
	for _, task := range tasks {
		entry := task.entry
		switch entry.IsQueued = false; {
		case !instance.isHeld(entry):
		case task.verdict == nil:
			instance.pool.AcceptEntry(entry, task.isSigned)
			queue.isLeaderCurrent = queue.isLeaderCurrent && task.isSigned
			if onValidated := instance.ledger.config.OnValidated; onValidated != nil {
				onValidated(entry.Payload)
			}
		default:
			instance.rejectPayload(entry, task.verdict)
		}
	}
}

// rejectPayload drops an invalid copy of entry, and bans its sender if that proves it faulty. An honest validator
// relays only valid bodies, but may relay a signature whose verification it has deferred.
func (instance *instance) rejectPayload(entry *mempool.Entry, verdict error) {
	sender := entry.GetSender()
	payload := entry.Payload
	isSignatureInvalid := errors.Is(verdict, errInvalidSignature)
	if sender != mempool.NoSender && sender != instance.self && (!isSignatureInvalid || sender == int(payload.Author)) {
		// The sender is unknown if it is a standby that has been revoked since.
		if offender := instance.ledger.peers.byKey[instance.getAuthorKey(sender)]; offender != nil {
			offender.bannedUntil = instance.host.Now().Add(banDuration)
		}
	}
	if instance.pool.RejectEntry(entry, isSignatureInvalid) {
		instance.validation.addEntry(entry)
		return
	}
	// One warning a minute keeps a flood of forged payloads from filling the disk with log lines.
	writeLog := instance.logger.Debug
	if now := instance.host.Now(); now.Sub(instance.validation.warnedAt) >= time.Minute {
		instance.validation.warnedAt = now
		writeLog = instance.logger.Warn
	}
	writeLog("invalid payload",
		"sender", sender, "author", payload.Author, "kind", payload.Kind, "error", verdict)
}
