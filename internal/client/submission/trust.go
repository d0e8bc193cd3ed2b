// Package submission is the workstation's side of a round, without I/O or a clock.
//
// A Trust verifies what validators answer. A Participation holds the secrets of one workstation in one round: it makes
// the check-in, verifies the roster and masks one Update, which streams itself and countersigns batches.
// All types are safe for concurrent use.
package submission

import (
	"errors"
	"fmt"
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
	latestRound uint64
	// validators are those of the verifier's epoch, with the addresses of the latest opening.
	validators []auditlog.EpochValidator
	standbys   []auditlog.EpochValidator
	// adoptedRound is the round whose gateways AdoptGateways has last taken. No earlier opening replaces those.
	adoptedRound uint64
	// pins is oldest first.
	pins          []pin
	certifiedName CertifiedName
	opening       provenOpening
	// formerAddresses is a result of ListFormerAddresses for validators.
	formerAddresses []auditlog.EpochValidator
	// longestCheckpoint is the longest among those of the entries that this process has verified.
	longestCheckpoint string
	// acceptance is what CheckAcceptance has pinned. Its Key is zero before the first call.
	acceptance membership.Acceptance
	// isAcceptanceConfirmed reports that AcceptanceSource.ConfirmedKey was once the key of acceptance.
	isAcceptanceConfirmed bool
	// hospitalKey is the key that may join a study: the first that this workstation has known, or that of acceptance.
	hospitalKey identity.PublicKey
	// joined is the latest consent that a trusted key has given with this workstation.
	joined joinedConsent
	// revision counts the changes of what MarshalState returns.
	revision uint64
}

// NewTrust starts from the committee and the hospitals of a genesis file.
func NewTrust(committee *identity.Committee, hospitals []membership.Hospital) *Trust {
	return NewTrustFromVerifier(auditlog.NewVerifier(committee), hospitals)
}

// NewTrustFromVerifier starts from the latest epoch of verifier. founders are the hospitals of the genesis file.
func NewTrustFromVerifier(verifier *auditlog.Verifier, founders []membership.Hospital) *Trust {
	_, validators := verifier.GetEpochStart()
	if validators == nil {
		validators = auditlog.ListEpochValidators(founders)
	}
	return &Trust{verifier: verifier, validators: validators, standbys: protocol.ListStandbys(founders), revision: 1}
}

// GetEpoch returns the value of protocol.Request.KnownEpoch.
func (trust *Trust) GetEpoch() uint64 { return trust.GetVerifier().GetEpoch() }

// GetVerifier returns the verifier of all epochs followed so far.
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
func (trust *Trust) ListEpochProofs() []auditlog.Proof { return trust.GetVerifier().ListEpochProofs(0) }

// FollowEpochs advances through the epoch entries of proofs, as auditlog.Verifier.Extend does.
func (trust *Trust) FollowEpochs(proofs []auditlog.Proof) error {
	return trust.extendVerifier((*auditlog.Verifier).Extend, proofs)
}

// FollowEpochsStrict is FollowEpochs for proofs from the network, with auditlog.Verifier.ExtendStrict.
func (trust *Trust) FollowEpochsStrict(proofs []auditlog.Proof) error {
	return trust.extendVerifier((*auditlog.Verifier).ExtendStrict, proofs)
}

func (trust *Trust) extendVerifier(
	extend func(*auditlog.Verifier, []auditlog.Proof) (*auditlog.Verifier, error), proofs []auditlog.Proof,
) error {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	verifier, err := extend(trust.verifier, proofs)
	if err != nil || verifier == trust.verifier {
		return err
	}
	trust.verifier = verifier
	_, validators := verifier.GetEpochStart()
	trust.standbys = removeDepartedStandbys(trust.standbys, trust.validators, validators)
	trust.setValidators(validators)
	trust.revision++
	return nil
}

// verifyEntry follows the epochs of response and returns its proven entry.
func verifyEntry[T any](trust *Trust, response *protocol.Response, entryType string) (*T, error) {
	if err := trust.FollowEpochsStrict(response.Epochs); err != nil {
		return nil, err
	}
	if response.Proof == nil {
		return nil, fmt.Errorf("the response has no proof, expected that of a %s entry", entryType)
	}
	entry, err := auditlog.VerifyEntry[T](trust.GetVerifier(), *response.Proof, entryType)
	if err == nil {
		trust.recordCheckpoint(response.Proof.GetCheckpoint())
	}
	return entry, err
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
	// PreviousRound is the result of GetPreviousRound. VerifyTask leaves it 0.
	PreviousRound uint64
	// OpenStudy is the study of the round, also in a public opening. VerifyTask leaves it 0.
	OpenStudy membership.StudyID
}

// GetPreviousRound returns the previous round of the study of an entry of round, or 0.
func GetPreviousRound(entry auditlog.RoundStudy, round uint64) uint64 {
	if entry == (auditlog.RoundStudy{}) {
		return round - 1
	}
	return entry.PreviousRound
}

// VerifyOpening verifies the answer to protocol.GetOpening. Its round must be at least minRound, and at least that
// of every opening verified before.
func (trust *Trust) VerifyOpening(response *protocol.Response, minRound uint64) (*Opening, error) {
	entry, err := verifyEntry[auditlog.RoundOpen](trust, response, auditlog.TypeRoundOpen)
	if err != nil {
		return nil, err
	}
	digest := entry.OpeningDigest
	if entry.Study != 0 && wire.HashBytes(response.Opening) == entry.PublicDigest {
		digest = entry.PublicDigest
	}
	opening, err := decodeCertified[protocol.Opening]("opening", response.Opening, digest)
	if err != nil {
		return nil, err
	}
	expected := wire.Domain{Ledger: trust.GetVerifier().GetCommittee().Ledger, Epoch: entry.Epoch, Round: entry.Round}
	if opening.Domain != expected || opening.Model != entry.ModelDigest && !opening.IsPublic {
		return nil, fmt.Errorf("the opening has domain %v and model %s, but its entry has %v and %s",
			opening.Domain, opening.Model, expected, entry.ModelDigest)
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if minRound = max(minRound, trust.latestRound); entry.Round < minRound {
		return nil, fmt.Errorf("the opening is of round %d, expected at least %d", entry.Round, minRound)
	}
	// The last checkpoint of an epoch covers the first opening of the next. If that came without the epoch's proof,
	// the ended epoch's keys could still sign the roster.
	if entry.Epoch != trust.verifier.GetEpoch() {
		return nil, fmt.Errorf("the opening is of epoch %d, expected %d", entry.Epoch, trust.verifier.GetEpoch())
	}
	trust.latestRound = entry.Round
	trust.recordOpening(entry.Round, *response.Proof)
	if entry.Round >= trust.adoptedRound {
		trust.setGateways(auditlog.ListEpochValidators(opening.Hospitals), protocol.ListStandbys(opening.Hospitals))
	}
	previousRound := GetPreviousRound(entry.RoundStudy, entry.Round)
	return &Opening{Opening: *opening, Digest: digest, PreviousRound: previousRound, OpenStudy: entry.Study}, nil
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
func (trust *Trust) VerifyReceipt(
	response *protocol.Response, round uint64, key identity.PublicKey,
) (*auditlog.Contribution, error) {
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
	digest := protocol.ComputeEntryDigest(domain, entry)
	return key.Verify(digest, entry.Signature)
}
