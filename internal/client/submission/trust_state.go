package submission

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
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
	// Receipt is the oldest pin, and the only one in a state of an earlier release.
	Receipt       pin            `json:"receipt,omitzero"`
	LaterPins     []pin          `json:"later_receipts,omitempty"`
	CertifiedName CertifiedName  `json:"certified_name,omitzero"`
	Opening       auditlog.Proof `json:"opening,omitzero"`

	FormerAddresses []auditlog.EpochValidator `json:"former_addresses,omitempty"`
	Acceptance      membership.Acceptance     `json:"acceptance,omitzero"`
	HospitalKey     identity.PublicKey        `json:"hospital_key,omitzero"`
	JoinedTerms     wire.Digest               `json:"joined_terms,omitzero"`
	WideningCount   uint64                    `json:"widening_count,omitzero"`

	IsAcceptanceConfirmed bool `json:"acceptance_confirmed,omitzero"`
}

// MarshalState returns the argument of RestoreState and its revision, or nil if that is still knownRevision.
func (trust *Trust) MarshalState(knownRevision uint64) (state []byte, revision uint64) {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	if trust.revision == knownRevision {
		return nil, knownRevision
	}
	current := trustState{
		Version: trustStateVersion, Ledger: trust.verifier.GetCommittee().Ledger,
		Epochs:     trust.verifier.ListEpochProofs(0),
		Validators: trust.validators, ValidatorEpoch: trust.verifier.GetEpoch(), CertifiedName: trust.certifiedName,
		Standbys: trust.standbys, Opening: trust.opening.proof, FormerAddresses: trust.formerAddresses,
		Acceptance: trust.acceptance, HospitalKey: trust.hospitalKey, JoinedTerms: trust.joined.terms,
		WideningCount: trust.joined.wideningCount, IsAcceptanceConfirmed: trust.isAcceptanceConfirmed,
	}
	if len(trust.pins) > 0 {
		current.Receipt, current.LaterPins = trust.pins[0], trust.pins[1:]
	}
	return wire.AddChecksum(auditlog.FormatEntry(current)), trust.revision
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

// AdoptValidators is RestoreState for the state of another study's client, whose receipts and name it leaves out.
func (trust *Trust) AdoptValidators(data []byte) error {
	err := trust.RestoreState(data)
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	trust.pins = nil
	trust.certifiedName = CertifiedName{}
	return err
}

// applyState verifies all that state has signatures for, because the file of an earlier release has no checksum.
func (trust *Trust) applyState(state trustState, firstEpoch uint64) error {
	provenEpoch := firstEpoch + uint64(len(state.Epochs))
	if state.ValidatorEpoch != provenEpoch || len(state.Validators) == 0 {
		return fmt.Errorf("it has %d validators of epoch %d, expected those of epoch %d",
			len(state.Validators), state.ValidatorEpoch, provenEpoch)
	}
	err := trust.FollowEpochs(state.Epochs)
	var pins []pin
	if state.Receipt != (pin{}) {
		pins = append([]pin{state.Receipt}, state.LaterPins...)
	}
	for _, pinned := range pins {
		if isSigned := !strings.HasSuffix(pinned.Checkpoint, "\n\n"); err == nil && isSigned {
			err = trust.verifyPin(pinned)
		}
	}
	var opening provenOpening
	if err == nil {
		opening, err = trust.verifyStoredOpening(state.Opening)
	}
	if err != nil {
		return err
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	trust.pins = pins
	trust.certifiedName = state.CertifiedName
	// The state of another study, which AdoptValidators has restored before, may have later gateways.
	isLatest := opening.round >= trust.opening.round
	if isLatest {
		trust.opening = opening
		trust.standbys = state.Standbys
	}
	trust.acceptance = state.Acceptance
	trust.isAcceptanceConfirmed = state.IsAcceptanceConfirmed
	trust.hospitalKey = cmp.Or(state.HospitalKey, state.Acceptance.Key, trust.hospitalKey)
	trust.joined = joinedConsent{state.JoinedTerms, state.WideningCount}
	history := slices.Concat(trust.formerAddresses, trust.validators, state.FormerAddresses, state.Validators)
	if isLatest && state.ValidatorEpoch == trust.verifier.GetEpoch() {
		trust.validators = state.Validators
	}
	trust.formerAddresses = ListFormerAddresses(history, trust.validators)
	return nil
}
