// Package transfer holds the two loops that repeat bulk transfers between validators: a Disperser sends each validator
// its part until it acknowledges, and a Fetcher collects k answers from n sources.
//
// Neither guesses from a clock how long a transfer should take. They act only on missing progress, so a slow link is
// never sent the same bytes twice.
package transfer

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	// StallTimeout is how long a transfer may make no progress.
	StallTimeout = time.Second
	// maxResendCount is how often a validator may report its part missing before its acknowledgement is not expected.
	maxResendCount = 2
)

// Dispersal describes what a Disperser sends.
type Dispersal struct {
	Host          host.Host
	TimeoutFactor host.TimeoutFactor
	Committee     *identity.Committee
	IsConnected   func(validator identity.PublicKey) bool
	// GetReceiveRate returns the rate that a validator states for its downlink.
	GetReceiveRate func(validator identity.PublicKey) host.Rate
	// FirstIndex is the first validator of the quorum that has priority. It should differ between senders, so that
	// each validator is in equally many quorums.
	FirstIndex int
	// HoldsSpareParts makes the parts without priority wait for ReleaseSpareParts.
	HoldsSpareParts bool
	// Parts is by validator index.
	Parts []wire.Message
	// Probe asks a validator to acknowledge its part again, or to report it missing.
	Probe wire.Message
}

// Disperser delivers one Dispersal. Its owner verifies and counts the acknowledgements.
type Disperser struct {
	dispersal  Dispersal
	recipients []recipient
	probedAt   time.Time
	// busyAt is when more parts were last in transit than faulty or slow validators explain.
	busyAt time.Time
	// recoveredCount validators have acknowledged after maxResendCount copies.
	recoveredCount int
	isCanceled     bool
	// isAwaitingStart is set from PostponeProbes until the start.
	isAwaitingStart bool
	// bodyBytes is the size of the largest part's body.
	bodyBytes int
}

type recipient struct {
	// part is dropped once the validator has acknowledged.
	part                   wire.Message
	transfer               *wire.Transfer
	isAcknowledged, isHeld bool
	// priority is that of the first copy of part.
	priority wire.Priority
	// isProbed permits one more copy of part.
	isProbed bool
	probedAt time.Time
	// backoff restarts with each answer.
	backoff Backoff
	// resendCount counts the copies of part after the first.
	resendCount int
}

// NewDisperser returns a disperser that has sent nothing. Without Start, it sends only the parts that validators
// report missing.
func NewDisperser(dispersal Dispersal) *Disperser {
	disperser := &Disperser{dispersal: dispersal}
	disperser.dispersal.Parts = nil
	for _, part := range dispersal.Parts {
		disperser.bodyBytes = max(disperser.bodyBytes, len(part.Body))
		transfer := &wire.Transfer{}
		part = part.WithTransfer(transfer).WithPriority(wire.PrioritySpare)
		disperser.recipients = append(disperser.recipients, recipient{part: part, transfer: transfer})
	}
	return disperser
}

// Start sends each validator its part. A quorum and a few more have priority, since a certificate needs no more.
// Whatever rate one of those leaves unused goes to the others.
func (disperser *Disperser) Start() {
	for _, index := range disperser.assignPriorities() {
		target := &disperser.recipients[index]
		target.isHeld = disperser.dispersal.HoldsSpareParts && !disperser.IsPreferred(index)
		disperser.sendFirstCopy(index, target.part)
	}
}

// StartWithAnnouncements replaces Start if relays carry the bodies. announcements is by validator index.
func (disperser *Disperser) StartWithAnnouncements(announcements []wire.Message) {
	for _, index := range disperser.assignPriorities() {
		// A validator drops the fragments that precede their announcement.
		message := announcements[index].WithTransfer(disperser.recipients[index].transfer)
		message = message.WithPriority(wire.PriorityQuorum)
		disperser.dispersal.Host.Send(disperser.dispersal.Committee.Keys[index], message)
	}
}

// assignPriorities returns the result of rankRecipients.
func (disperser *Disperser) assignPriorities() []int {
	dispersal := &disperser.dispersal
	disperser.probedAt = dispersal.Host.Now()
	disperser.busyAt = disperser.probedAt
	disperser.isAwaitingStart = false
	neededCount := dispersal.Committee.GetQuorum() + countRedundantTransfers(dispersal.Committee.GetThreshold())
	indexes := disperser.rankRecipients()
	for rank, index := range indexes {
		target := &disperser.recipients[index]
		target.priority = target.part.GetPriority()
		if rank < neededCount && disperser.isConnected(index) {
			target.priority = wire.PriorityQuorum
		}
	}
	return indexes
}

// GetProgress returns how much has been sent of the bodies for the quorum that is furthest ahead.
func (disperser *Disperser) GetProgress() (sentBytes, totalBytes int) {
	unsentSizes := make([]int, len(disperser.recipients))
	for index, target := range disperser.recipients {
		if !target.isAcknowledged {
			unsentSizes[index] = max(disperser.bodyBytes-target.transfer.CountSentBytes(), 0)
		}
	}
	slices.Sort(unsentSizes)
	for _, unsentBytes := range unsentSizes[:disperser.dispersal.Committee.GetQuorum()] {
		sentBytes += disperser.bodyBytes - unsentBytes
		totalBytes += disperser.bodyBytes
	}
	return sentBytes, totalBytes
}

// IsPreferred reports whether the part of the validator with index has priority.
func (disperser *Disperser) IsPreferred(index int) bool {
	return disperser.recipients[index].priority == wire.PriorityQuorum
}

// GetPart returns the part of the validator with index, until it has acknowledged.
func (disperser *Disperser) GetPart(index int) wire.Message { return disperser.recipients[index].part }

// IsProbed reports whether the validator with index has been probed since the last copy of its part.
func (disperser *Disperser) IsProbed(index int) bool { return disperser.recipients[index].isProbed }

// SendFragment sends the validator with index some of its part, with that part's priority.
func (disperser *Disperser) SendFragment(index int, fragment wire.Message) {
	disperser.recipients[index].backoff = Backoff{}
	disperser.sendFirstCopy(index, fragment)
}

// PostponeProbes delays the probes until the start.
func (disperser *Disperser) PostponeProbes() { disperser.isAwaitingStart = true }

func (disperser *Disperser) sendFirstCopy(index int, message wire.Message) {
	if target := &disperser.recipients[index]; !target.isHeld && !target.isAcknowledged {
		disperser.dispersal.Host.Send(disperser.dispersal.Committee.Keys[index], message.WithPriority(target.priority))
	}
}

// ReleaseSpareParts sends the parts that Start has held back. Further calls do nothing.
func (disperser *Disperser) ReleaseSpareParts() {
	for index := range disperser.recipients {
		if target := &disperser.recipients[index]; target.isHeld {
			target.isHeld = false
			disperser.sendFirstCopy(index, target.part)
		}
	}
}

// IsIdle reports whether at most n−q parts have been in transit for StallTimeout, as of the last Update.
func (disperser *Disperser) IsIdle() bool {
	return disperser.dispersal.Host.Now().Sub(disperser.busyAt) >= disperser.dispersal.TimeoutFactor.Scale(StallTimeout)
}

// rankRecipients starts at FirstIndex, but puts disconnected validators last, and before them those whose downlink is
// much slower than that of a quorum.
func (disperser *Disperser) rankRecipients() []int {
	dispersal := &disperser.dispersal
	keys := dispersal.Committee.Keys
	indexes := make([]int, len(keys))
	rates := make([]host.Rate, len(keys))
	for index, key := range keys {
		indexes[index] = (dispersal.FirstIndex + index) % len(keys)
		if disperser.isConnected(index) {
			rates[index] = dispersal.GetReceiveRate(key)
		}
	}
	// Smaller differences are errors of measurement, and must not concentrate all quorums on the same validators.
	sufficientRate := max(slices.Sorted(slices.Values(rates))[len(keys)-dispersal.Committee.GetQuorum()]*2/3, 1)
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(min(rates[right], sufficientRate), min(rates[left], sufficientRate))
	})
	return indexes
}

// Complete follows a Start with drafts, which have the bodies of parts and provisional headers. It sends the headers
// alone. Any further copy is a whole part.
func (disperser *Disperser) Complete(parts []wire.Message, probe wire.Message) {
	dispersal := &disperser.dispersal
	dispersal.Probe = probe
	disperser.probedAt = dispersal.Host.Now()
	for index, part := range parts {
		target := &disperser.recipients[index]
		target.part.Header = part.Header
		disperser.sendFirstCopy(index, target.part.WithBody(nil))
	}
}

// countRedundantTransfers returns how many transfers beyond the needed ones keep a lossy connection from causing a
// wait.
func countRedundantTransfers(threshold int) int { return threshold / 8 }

// Update probes the connected validators whose part is no longer in transit, and that have not acknowledged it.
func (disperser *Disperser) Update() {
	dispersal := &disperser.dispersal
	now := dispersal.Host.Now()
	pendingCount := 0
	for _, target := range disperser.recipients {
		if target.transfer.IsPending() {
			pendingCount++
		}
	}
	if pendingCount > len(disperser.recipients)-dispersal.Committee.GetQuorum() {
		disperser.busyAt = now
	}
	if disperser.isAwaitingStart || now.Sub(disperser.probedAt) < dispersal.TimeoutFactor.Scale(StallTimeout) {
		return
	}
	disperser.probedAt = now
	for _, index := range disperser.selectProbeTargets() {
		disperser.recipients[index].isProbed = true
		disperser.recipients[index].probedAt = now
		dispersal.Host.Send(dispersal.Committee.Keys[index], dispersal.Probe)
	}
}

func (disperser *Disperser) selectProbeTargets() []int {
	var indexes, repeatIndexes []int
	interval := disperser.dispersal.TimeoutFactor.Scale(StallTimeout)
	for index := range disperser.recipients {
		target := &disperser.recipients[index]
		isDue := !target.isAcknowledged && target.backoff.Advance(disperser.probedAt, interval,
			!target.isHeld && !target.transfer.IsPending() && disperser.isConnected(index))
		switch {
		case !isDue:
		case target.resendCount < maxResendCount:
			indexes = append(indexes, index)
		default:
			repeatIndexes = append(repeatIndexes, index)
		}
	}
	slices.SortStableFunc(repeatIndexes, func(left, right int) int {
		return disperser.recipients[left].probedAt.Compare(disperser.recipients[right].probedAt)
	})
	// Validators that keep reporting their parts missing share maxResendCount copies for each probe, or f of them would
	// fill the link. Each one that then acknowledges shows that the losses were real, and adds as many.
	repeatCount := min(len(repeatIndexes), maxResendCount*(1+disperser.recoveredCount))
	return append(indexes, repeatIndexes[:repeatCount]...)
}

func (disperser *Disperser) isConnected(index int) bool {
	return disperser.dispersal.IsConnected(disperser.dispersal.Committee.Keys[index])
}

// HandleAcknowledgement ends the delivery to the validator with index. Further calls do nothing.
func (disperser *Disperser) HandleAcknowledgement(index int) {
	target := &disperser.recipients[index]
	if target.resendCount >= maxResendCount {
		disperser.recoveredCount++
	}
	*target = recipient{transfer: target.transfer, isAcknowledged: true}
}

// HandleMissing sends the validator with index its part again, at most once for each probe.
func (disperser *Disperser) HandleMissing(index int) {
	target := &disperser.recipients[index]
	if target.isProbed {
		target.isProbed = false
		target.resendCount++
		target.backoff = Backoff{}
		disperser.dispersal.Host.Send(disperser.dispersal.Committee.Keys[index], target.part)
	}
}

// MayAcknowledge reports whether the validator with index is connected, and has not lost its part too often.
func (disperser *Disperser) MayAcknowledge(index int) bool {
	return disperser.isConnected(index) && disperser.recipients[index].resendCount < maxResendCount
}

// IsEnded reports whether the dispersal is canceled, or each validator has acknowledged or lost its part too often.
func (disperser *Disperser) IsEnded() bool {
	return disperser.isCanceled || !slices.ContainsFunc(disperser.recipients, func(target recipient) bool {
		return !target.isAcknowledged && target.resendCount < maxResendCount
	})
}

// Cancel withdraws all that has not been sent, for good.
func (disperser *Disperser) Cancel() {
	disperser.isCanceled = true
	for _, target := range disperser.recipients {
		target.transfer.Cancel()
	}
}
