package submission

// A client notices a rewritten log by comparing each opening with the checkpoints of its receipts. A gateway can
// withhold the proof for that, so a checkpoint stays pinned until a later pinned one is proven to extend it.

import (
	"fmt"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// maxSignedPinCount bounds the pins that keep their signatures, 6 KB with 60 validators. A further one takes 250 bytes,
// and its receipt has the signatures.
const maxSignedPinCount = 16

// pin is a checkpoint that covers receipts, and which every later checkpoint must extend.
type pin struct {
	// Round and Index are those of the latest receipt under Checkpoint.
	Round      uint64 `json:"round"`
	Index      int64  `json:"index"`
	Checkpoint string `json:"checkpoint"`
	// OpeningRound is set if Checkpoint is that of a later opening, which extends those of the receipts.
	OpeningRound uint64 `json:"opening_round,omitempty"`
	// IsUnverified is set once a later opening has come without the proof that it extends Checkpoint.
	IsUnverified bool `json:"unverified,omitempty"`
}

// getHead returns the empty head for the zero pin.
func (pinned pin) getHead() auditlog.Head {
	head, _ := auditlog.ParseHead(pinned.Checkpoint)
	return head
}

// getVerifiedRound returns the latest round whose log is known to hold the receipts.
func (pinned pin) getVerifiedRound() uint64 { return max(pinned.Round, pinned.OpeningRound) }

// verifyPin requires that a quorum of its own epoch has signed the checkpoint of pinned.
func (trust *Trust) verifyPin(pinned pin) error {
	head, err := trust.GetVerifier().Rewind(pinned.getHead().Epoch).VerifyCheckpoint(pinned.Checkpoint)
	if err == nil && pinned.Index >= head.Size {
		return fmt.Errorf("the receipt's index is %d, expected below %d", pinned.Index, head.Size)
	}
	return err
}

// PinStoredReceipt is PinReceipt for a proof that an earlier process has verified.
func (trust *Trust) PinStoredReceipt(round uint64, proof auditlog.Proof) error {
	if err := trust.verifyPin(pin{Checkpoint: proof.GetCheckpoint()}); err != nil {
		return err
	}
	return trust.PinReceipt(round, proof)
}

// PinReceipt notes the canonical proof of a verified receipt of round, for FindConflict.
func (trust *Trust) PinReceipt(round uint64, proof auditlog.Proof) error {
	index, checkpoint, err := proof.VerifyInclusion()
	if err != nil {
		return err
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	trust.setPins(addPin(slices.Clone(trust.pins), pin{Round: round, Index: index, Checkpoint: checkpoint}))
	return nil
}

// addPin merges added into the pin of the same log, or else appends it.
func addPin(pins []pin, added pin) []pin {
	head := added.getHead()
	position := slices.IndexFunc(pins, func(other pin) bool { return other.getHead() == head })
	if position >= 0 {
		merged := &pins[position]
		merged.Round = max(merged.Round, added.Round)
		merged.Index = max(merged.Index, added.Index)
		merged.OpeningRound = max(merged.OpeningRound, added.OpeningRound)
		return pins
	}
	if len(pins) >= maxSignedPinCount {
		added.Checkpoint = added.Checkpoint[:strings.Index(added.Checkpoint, "\n\n")+2]
	}
	return append(pins, added)
}

// setPins needs the mutex.
func (trust *Trust) setPins(pins []pin) {
	if !slices.Equal(pins, trust.pins) {
		trust.pins = pins
		trust.revision++
	}
}

// GetPinnedRound returns the round of the latest pinned receipt, or 0.
func (trust *Trust) GetPinnedRound() (round uint64) {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	for _, pinned := range trust.pins {
		round = max(round, pinned.Round)
	}
	return round
}

// GetUnverifiedRound returns the earliest round whose log a later opening has not been proven to extend, or 0.
func (trust *Trust) GetUnverifiedRound() (round uint64) {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	for _, pinned := range trust.pins {
		if pinned.IsUnverified && (round == 0 || pinned.getVerifiedRound() < round) {
			round = pinned.getVerifiedRound()
		}
	}
	return round
}

// ListPinnedSizes returns the value of protocol.Request.KnownSizes, oldest first.
func (trust *Trust) ListPinnedSizes() (sizes []int64) {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	for _, pinned := range trust.pins[:min(len(trust.pins), protocol.MaxKnownSizeCount)] {
		sizes = append(sizes, pinned.getHead().Size)
	}
	return sizes
}

// FindConflict returns the evidence if response, the verified opening of round, is of a log that has lost a pinned
// receipt. Otherwise the opening's checkpoint replaces the pins that it is proven to extend.
func (trust *Trust) FindConflict(response *protocol.Response, round uint64) *auditlog.Conflict {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	checkpoint := response.Proof.GetCheckpoint()
	head, _ := auditlog.ParseHead(checkpoint) // VerifyOpening has parsed it.
	var remaining []pin
	successor := pin{OpeningRound: round}
	for _, pinned := range trust.pins {
		pinnedHead := pinned.getHead()
		prefix := response.FindPrefix(pinnedHead.Size)
		isExtension, err := auditlog.IsExtension(head, pinnedHead, prefix)
		switch {
		case isExtension:
			successor.Round = max(successor.Round, pinned.Round)
			successor.Index = max(successor.Index, pinned.Index)
			continue
		// A later round in a log that ends with the receipt's index or earlier is a contradiction by itself.
		case err == nil, round > pinned.Round && head.Size <= pinned.Index+1:
			return trust.describeConflict(pinned, round, checkpoint, prefix)
		// An honest validator may be some blocks behind the one that supplied the pin.
		case round > pinned.getVerifiedRound() && head.Size > pinnedHead.Size:
			pinned.IsUnverified = true
		}
		remaining = append(remaining, pinned)
	}
	if successor.Round != 0 {
		var err error
		successor.Checkpoint, err = trust.verifier.CanonicalizeCheckpoint(checkpoint)
		if err != nil {
			return nil // VerifyOpening has parsed it.
		}
		remaining = addPin(remaining, successor)
	}
	trust.setPins(remaining)
	return nil
}

// describeConflict needs the mutex.
func (trust *Trust) describeConflict(
	pinned pin, round uint64, checkpoint string, prefix *auditlog.Prefix,
) *auditlog.Conflict {
	epochs := trust.verifier.ListEpochProofs(0)
	return &auditlog.Conflict{
		Reason: fmt.Sprintf("the certified log of round %d contradicts the receipt of round %d or what followed it",
			round, pinned.Round),
		OwnCheckpoint: pinned.Checkpoint, OtherCheckpoint: checkpoint, Prefix: prefix,
		OwnEpochs: epochs, OtherEpochs: epochs,
	}
}
