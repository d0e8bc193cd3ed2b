// Package submission is the workstation's side of a round, without I/O or a clock.
//
// A Trust verifies what validators answer. A Session holds the secrets of one workstation in one round: it makes the
// check-in, verifies the roster and masks one Update, which streams itself and countersigns batches.
// All types are safe for concurrent use.
package submission

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Trust is what a client has verified about a ledger. It only moves forward.
type Trust struct {
	mutex       sync.RWMutex
	verifier    *auditlog.Verifier
	epochProofs []auditlog.Proof
	latestRound uint64
	// validators belong to validatorEpoch, which an opening can raise before the epoch's proof arrives.
	validators     []auditlog.EpochValidator
	validatorEpoch uint64
}

// NewTrust starts from the committee and the hospitals of a genesis file.
func NewTrust(committee *identity.Committee, hospitals []membership.Hospital) *Trust {
	return &Trust{verifier: auditlog.NewVerifier(committee), validators: listValidators(hospitals), validatorEpoch: committee.Epoch}
}

func listValidators(hospitals []membership.Hospital) []auditlog.EpochValidator {
	validators := make([]auditlog.EpochValidator, len(hospitals))
	for index, hospital := range hospitals {
		validators[index] = auditlog.EpochValidator{Hospital: hospital.Name, Address: hospital.Address, Key: hospital.Key}
	}
	return validators
}

// GetEpoch returns the value of protocol.Request.KnownEpoch.
func (trust *Trust) GetEpoch() uint64 { return trust.GetVerifier().GetEpoch() }

// GetVerifier returns the verifier of all epochs followed so far. The caller must not advance it.
func (trust *Trust) GetVerifier() *auditlog.Verifier {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.verifier
}

// GetValidators returns the latest known validators in index order. The caller must not modify them.
func (trust *Trust) GetValidators() []auditlog.EpochValidator {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.validators
}

// GetLatestRound returns the round of the latest verified opening, or 0.
func (trust *Trust) GetLatestRound() uint64 {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.latestRound
}

// ListEpochProofs returns the proofs that lead from the genesis to the latest epoch.
func (trust *Trust) ListEpochProofs() []auditlog.Proof {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return slices.Clone(trust.epochProofs)
}

// FollowEpochs advances through the epoch entries of proofs, and skips those of known epochs.
func (trust *Trust) FollowEpochs(proofs []auditlog.Proof) error {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	for _, proof := range proofs {
		stated, err := auditlog.ParseEntry[auditlog.Epoch]([]byte(proof.Entry), auditlog.TypeEpoch)
		if err != nil {
			return err
		}
		if stated.Epoch <= trust.verifier.GetEpoch() {
			continue
		}
		verifier := trust.verifier.Clone()
		entry, err := verifier.AdvanceEpoch(proof)
		if err != nil {
			return fmt.Errorf("follow epoch %d: %w", stated.Epoch, err)
		}
		trust.verifier, trust.epochProofs = verifier, append(trust.epochProofs, proof)
		if entry.Epoch > trust.validatorEpoch {
			trust.validators, trust.validatorEpoch = entry.Validators, entry.Epoch
		}
	}
	return nil
}

// verifyEntry follows the epochs of response and returns its proven entry.
func verifyEntry[T any](trust *Trust, response *protocol.Response, entryType string) (*T, error) {
	if err := trust.FollowEpochs(response.Epochs); err != nil {
		return nil, err
	}
	if response.Proof == nil {
		return nil, fmt.Errorf("the response has no proof, expected that of a %s entry", entryType)
	}
	return auditlog.VerifyEntry[T](trust.GetVerifier(), *response.Proof, entryType)
}

// decodeCertified decodes data, whose digest an entry states.
func decodeCertified[T any](name string, data []byte, expected wire.Digest) (*T, error) {
	if err := VerifyContent(name, data, expected); err != nil {
		return nil, err
	}
	return wire.Decode[T](data)
}

// VerifyContent requires that data, which errors call name, has the expected digest.
func VerifyContent(name string, data []byte, expected wire.Digest) error {
	if actual := wire.HashBytes(data); actual != expected {
		return fmt.Errorf("the %s of %d bytes has digest %s, expected %s", name, len(data), actual, expected)
	}
	return nil
}

// Opening is a verified protocol.Opening.
type Opening struct {
	protocol.Opening
	Digest wire.Digest
}

// VerifyOpening verifies the answer to protocol.GetOpening. Its round must be at least minRound, and at least that
// of every opening verified before.
func (trust *Trust) VerifyOpening(response *protocol.Response, minRound uint64) (*Opening, error) {
	entry, err := verifyEntry[auditlog.RoundOpen](trust, response, auditlog.TypeRoundOpen)
	if err != nil {
		return nil, err
	}
	opening, err := decodeCertified[protocol.Opening]("opening", response.Opening, entry.OpeningDigest)
	if err != nil {
		return nil, err
	}
	expected := wire.Domain{Ledger: trust.GetVerifier().GetCommittee().Ledger, Epoch: entry.Epoch, Round: entry.Round}
	if opening.Domain != expected || opening.Model != entry.ModelDigest {
		return nil, fmt.Errorf("the opening has domain %v and model %s, but its entry has %v and %s", opening.Domain, opening.Model, expected, entry.ModelDigest)
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if minRound = max(minRound, trust.latestRound); entry.Round < minRound {
		return nil, fmt.Errorf("the opening is of round %d, expected at least %d", entry.Round, minRound)
	}
	trust.latestRound = entry.Round
	if entry.Epoch >= trust.validatorEpoch {
		trust.validators, trust.validatorEpoch = listValidators(opening.Hospitals), entry.Epoch
	}
	return &Opening{Opening: *opening, Digest: entry.OpeningDigest}, nil
}

// VerifyResult verifies the answer to protocol.GetResult for round.
func (trust *Trust) VerifyResult(response *protocol.Response, round uint64) (*auditlog.RoundResult, error) {
	entry, err := verifyEntry[auditlog.RoundResult](trust, response, auditlog.TypeRoundResult)
	if err != nil {
		return nil, err
	}
	if entry.Round != round {
		return nil, fmt.Errorf("the result is of round %d, expected %d", entry.Round, round)
	}
	return entry, nil
}

// ErrForeignReceipt reports a contribution that another workstation signed.
var ErrForeignReceipt = errors.New("the receipt lacks this workstation's signature")

// VerifyReceipt verifies that response proves a contribution to round that is signed by key.
func (trust *Trust) VerifyReceipt(response *protocol.Response, round uint64, key identity.PublicKey) (*auditlog.Contribution, error) {
	entry, err := verifyEntry[auditlog.Contribution](trust, response, auditlog.TypeContribution)
	if err != nil {
		return nil, err
	}
	if entry.Round != round {
		return nil, fmt.Errorf("the receipt is of round %d, expected %d", entry.Round, round)
	}
	// The entry omits the round's epoch, which a restarted workstation does not know. It is nearly always the latest.
	domain := trust.GetVerifier().GetCommittee().GetDomain(round)
	for ; domain.Epoch >= membership.FirstEpoch; domain.Epoch-- {
		if isSignedBy(entry, domain, key) {
			return entry, nil
		}
	}
	return nil, fmt.Errorf("%w: it credits %q", ErrForeignReceipt, entry.Workstation)
}

func isSignedBy(entry *auditlog.Contribution, domain wire.Domain, key identity.PublicKey) bool {
	digest := protocol.ComputeContributionDigest(domain, entry.SampleCount, entry.UpdateDigest, entry.BatchBinding)
	return key.Verify(digest, entry.Signature)
}
