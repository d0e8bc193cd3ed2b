package submission

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const trustStateVersion = 1

// ErrDamagedTrust reports stored evidence that does not verify.
var ErrDamagedTrust = errors.New("the stored evidence is damaged")

// DescribeDamage wraps err, from the verification of stored evidence, in ErrDamagedTrust. It leaves nil, and the error
// of a validly signed other history, as they are.
func DescribeDamage(err error) error {
	if _, isBranch := errors.AsType[*auditlog.BranchError](err); err == nil || isBranch {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamagedTrust, err)
}

// trustState is the part of a Trust that outlives the process.
type trustState struct {
	Version        int                       `json:"version"`
	Ledger         wire.Digest               `json:"ledger_id"`
	Epochs         []auditlog.Proof          `json:"epochs"`
	Validators     []auditlog.EpochValidator `json:"validators"`
	Standbys       []auditlog.EpochValidator `json:"standbys,omitempty"`
	ValidatorEpoch uint64                    `json:"validator_epoch"`
	Receipt        pinnedReceipt             `json:"receipt,omitzero"`
	Opening        auditlog.Proof            `json:"opening,omitzero"`

	FormerAddresses []auditlog.EpochValidator `json:"former_addresses,omitempty"`
	Acceptance      membership.Acceptance     `json:"acceptance,omitzero"`
}

// pinnedReceipt is a checkpoint that covers a receipt, and which every later checkpoint must extend.
type pinnedReceipt struct {
	Round      uint64 `json:"round"`
	Index      int64  `json:"index"`
	Checkpoint string `json:"checkpoint"`
	// IsExtended is set once the log of a later round is known to extend Checkpoint. Only then does a later receipt
	// replace this one, so the latest pinned receipt covers the earlier ones.
	IsExtended bool `json:"-"`
}

// getHead returns the empty head if no receipt is pinned.
func (receipt pinnedReceipt) getHead() auditlog.Head {
	head, _ := auditlog.ParseHead(receipt.Checkpoint)
	return head
}

// MarshalState returns the argument of RestoreState and its revision, or nil if that is still knownRevision.
func (trust *Trust) MarshalState(knownRevision uint64) (state []byte, revision uint64) {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	if trust.revision == knownRevision {
		return nil, knownRevision
	}
	return wire.AddChecksum(auditlog.FormatEntry(trustState{
		Version: trustStateVersion, Ledger: trust.verifier.GetCommittee().Ledger,
		Epochs:     trust.verifier.ListEpochProofs(0),
		Validators: trust.validators, ValidatorEpoch: trust.verifier.GetEpoch(), Receipt: trust.receipt,
		Standbys: trust.standbys, Opening: trust.opening.proof, FormerAddresses: trust.formerAddresses,
		Acceptance: trust.acceptance,
	})), trust.revision
}

// RestoreState continues from a result of MarshalState. It keeps the later epochs that trust already has.
func (trust *Trust) RestoreState(data []byte) error {
	var state trustState
	_, checksumErr := wire.VerifyChecksum(data)
	err := errors.Join(checksumErr, json.Unmarshal(data, &state))
	if err != nil {
		return DescribeDamage(err)
	}
	founders := trust.GetVerifier().Rewind(0).GetCommittee()
	if state.Version != trustStateVersion || state.Ledger != founders.Ledger {
		return fmt.Errorf("it has version %d and ledger %s, expected %d and %s",
			state.Version, state.Ledger, trustStateVersion, founders.Ledger)
	}
	return DescribeDamage(trust.applyState(state, founders.Epoch))
}

// applyState verifies all that state has signatures for, because the file of an earlier release has no checksum.
func (trust *Trust) applyState(state trustState, firstEpoch uint64) error {
	provenEpoch := firstEpoch + uint64(len(state.Epochs))
	if state.ValidatorEpoch != provenEpoch || len(state.Validators) == 0 {
		return fmt.Errorf("it has %d validators of epoch %d, expected those of epoch %d",
			len(state.Validators), state.ValidatorEpoch, provenEpoch)
	}
	err := trust.FollowEpochs(state.Epochs)
	if err == nil && state.Receipt != (pinnedReceipt{}) {
		err = trust.verifyPin(state.Receipt)
	}
	if err == nil {
		err = trust.restoreOpening(state.Opening)
	}
	if err != nil {
		return err
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	trust.receipt = state.Receipt
	trust.standbys = state.Standbys
	trust.acceptance = state.Acceptance
	history := slices.Concat(trust.formerAddresses, trust.validators, state.FormerAddresses, state.Validators)
	if state.ValidatorEpoch == trust.verifier.GetEpoch() {
		trust.validators = state.Validators
	}
	trust.formerAddresses = ListFormerAddresses(history, trust.validators)
	return nil
}

// verifyPin requires that a quorum of its own epoch has signed the checkpoint of receipt.
func (trust *Trust) verifyPin(receipt pinnedReceipt) error {
	head, err := trust.GetVerifier().Rewind(receipt.getHead().Epoch).VerifyCheckpoint(receipt.Checkpoint)
	if err == nil && receipt.Index >= head.Size {
		return fmt.Errorf("the receipt's index is %d, expected below %d", receipt.Index, head.Size)
	}
	return err
}

// PinStoredReceipt is PinReceipt for a proof that an earlier process has verified.
func (trust *Trust) PinStoredReceipt(round uint64, proof auditlog.Proof) error {
	if err := trust.verifyPin(pinnedReceipt{Checkpoint: proof.GetCheckpoint()}); err != nil {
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
	if trust.receipt.Round == 0 || trust.receipt.IsExtended && round > trust.receipt.Round {
		trust.receipt = pinnedReceipt{Round: round, Index: index, Checkpoint: checkpoint}
		trust.revision++
	}
	return nil
}

// extendPin needs the mutex. checkpoint extends the pinned one, and also covers the result of the receipt's round.
func (trust *Trust) extendPin(checkpoint string) {
	trust.receipt.IsExtended = true
	canonical, err := trust.verifier.CanonicalizeCheckpoint(checkpoint)
	if err == nil && canonical != trust.receipt.Checkpoint {
		trust.receipt.Checkpoint = canonical
		trust.revision++
	}
}

// GetPinnedSize returns the value of protocol.Request.KnownSize.
func (trust *Trust) GetPinnedSize() int64 {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.receipt.getHead().Size
}

// FindConflict returns the evidence if response, the verified opening of round, is of a log that has lost the pinned
// receipt. A response that proves nothing leaves the question to the next one, since its validator may still be
// fetching the log.
func (trust *Trust) FindConflict(response *protocol.Response, round uint64) *auditlog.Conflict {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if trust.receipt.Round == 0 || round <= trust.receipt.Round {
		return nil
	}
	pinned := trust.receipt.getHead()
	head, _ := auditlog.ParseHead(response.Proof.GetCheckpoint()) // VerifyOpening has parsed it.
	// A later round in a log that ends with the receipt's index or earlier is a contradiction by itself.
	var prefix *auditlog.Prefix
	if head.Size > trust.receipt.Index+1 {
		prefix = response.Prefix
		isExtension, err := auditlog.IsExtension(head, pinned, prefix)
		if isExtension && !trust.receipt.IsExtended {
			trust.extendPin(response.Proof.GetCheckpoint())
		}
		if isExtension || err != nil {
			return nil
		}
	}
	epochs := trust.verifier.ListEpochProofs(0)
	return &auditlog.Conflict{
		Reason: fmt.Sprintf("the certified log of round %d contradicts the receipt of round %d or what followed it",
			round, trust.receipt.Round),
		OwnCheckpoint: trust.receipt.Checkpoint, OtherCheckpoint: response.Proof.GetCheckpoint(), Prefix: prefix,
		OwnEpochs: epochs, OtherEpochs: epochs,
	}
}
