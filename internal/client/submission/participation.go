package submission

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

var (
	// ErrNotOnRoster reports a certified roster that lacks the participation's check-in.
	ErrNotOnRoster = errors.New("the roster was sealed without this check-in")
	// ErrHospitalGuilty is the ErrNotOnRoster of a workstation whose hospital was convicted after the opening.
	ErrHospitalGuilty = fmt.Errorf("%w, because an investigation has found the hospital guilty", ErrNotOnRoster)
	// ErrHospitalLeft is that of a workstation whose hospital has left the study after the opening.
	ErrHospitalLeft = fmt.Errorf("%w, because the hospital has left the study", ErrNotOnRoster)
	// ErrAlreadyMasked reports a second update in one participation. Two updates under one mask reveal their
	// difference.
	ErrAlreadyMasked = errors.New("the secrets of this round have already masked an update")
	// ErrNoCheckIn reports a call that must follow MakeCheckIn.
	ErrNoCheckIn = errors.New("the workstation has not checked in for this round")
	// ErrNoRoster reports a call that must follow VerifyRoster.
	ErrNoRoster = errors.New("the workstation has not received the roster of this round")
)

// Participation is one workstation's participation in one round.
type Participation struct {
	trust      *Trust
	key        *identity.PrivateKey
	opening    *Opening
	enrollment protocol.Enrollment
	hospital   identity.HospitalIndex
	// budgetReport may be nil. It is set before any concurrent use.
	budgetReport *protocol.BudgetReport

	mutex   sync.Mutex
	checkIn *protocol.Request
	// secrets is nil before the check-in and after masking.
	secrets *escrow.Secrets
	roster  *verifiedRoster
	// rank and colleagueCount are the result of GetHospitalRank, which is needed after the roster has been released.
	rank, colleagueCount int
}

type verifiedRoster struct {
	digest wire.Digest
	// content is nil after masking.
	content          *protocol.Roster
	position         int
	weight           model.Weight
	encoding         model.Encoding
	budgets          model.Budgets
	charges          differential.Charges
	hasFrozenWeights bool
}

func (roster *verifiedRoster) getBudget() uint64 { return roster.budgets.ComputeBudget(roster.weight) }

// NewParticipation returns the participation of the workstation with key in the round of opening. enrollment is a
// validator's unverified statement; a false one keeps the workstation off the roster and exposes nothing.
func NewParticipation(
	trust *Trust, key *identity.PrivateKey, opening *Opening, enrollment protocol.Enrollment,
) (*Participation, error) {
	hospital := membership.FindHospital(opening.Hospitals, enrollment.Hospital)
	if hospital < 0 {
		return nil, fmt.Errorf("the enrollment names hospital %q, which is not a member in round %d",
			enrollment.Hospital, opening.Domain.Round)
	}
	return &Participation{
		trust: trust, key: key, opening: opening, enrollment: enrollment, hospital: identity.HospitalIndex(hospital),
	}, nil
}

// MakeCheckIn returns the protocol.SubmitCheckIn request. The first call draws the round's secrets from random;
// later calls return the same check-in, so that a retry is never a conflict.
func (participation *Participation) MakeCheckIn(random io.Reader, sampleCount uint32) (protocol.Request, error) {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	domain := participation.opening.Domain
	if participation.checkIn != nil {
		if previous := participation.checkIn.CheckIn.SampleCount; previous != sampleCount {
			return protocol.Request{}, fmt.Errorf("sample count is %d, but the check-in for round %d was made with %d",
				sampleCount, domain.Round, previous)
		}
		return *participation.checkIn, nil
	}
	if sampleCount < 1 || sampleCount > participation.enrollment.MaxSampleCount {
		return protocol.Request{}, fmt.Errorf("sample count is %d, expected 1 to the enrolled max_sample_count of %d",
			sampleCount, participation.enrollment.MaxSampleCount)
	}
	validators := membership.ListValidators(participation.opening.Hospitals)
	recipients := make([]escrow.PublicShareKey, len(validators))
	for index, hospital := range validators {
		recipients[index] = hospital.ShareKey
	}
	deal, err := escrow.NewDeal(random, domain, participation.enrollment.ID,
		participation.opening.GetScheme(), recipients)
	if err != nil {
		return protocol.Request{}, fmt.Errorf("share the secrets of round %d: %w", domain.Round, err)
	}
	checkIn := &protocol.CheckIn{
		Workstation:    participation.enrollment.ID,
		SampleCount:    sampleCount,
		Commitments:    deal.Commitments,
		CiphertextRoot: protocol.BuildCiphertextTree(deal.Ciphertexts).GetRoot(),
	}
	checkIn.Signature = participation.key.Sign(checkIn.ComputeDigest(domain))
	participation.secrets = &deal.Secrets
	participation.checkIn = &protocol.Request{
		Operation: protocol.SubmitCheckIn, Round: domain.Round, CheckIn: checkIn, Ciphertexts: deal.Ciphertexts,
		BudgetReport: participation.signBudgetReport(),
	}
	return *participation.checkIn, nil
}

// VerifyRoster verifies the answer to protocol.GetRoster and keeps the roster for Mask. It returns the entry and
// the workstation's weight. ErrNotOnRoster is certified by a quorum; any other error but ErrNoCheckIn is the
// fault of the validator that answered.
func (participation *Participation) VerifyRoster(response *protocol.Response) (*auditlog.Roster, model.Weight, error) {
	entry, err := verifyEntry[auditlog.Roster](participation.trust, response, auditlog.TypeRoster)
	if err != nil {
		return nil, model.Weight{}, err
	}
	domain := participation.opening.Domain
	if entry.Round != domain.Round || entry.OpeningDigest != participation.opening.Digest {
		return nil, model.Weight{}, fmt.Errorf("the roster is of round %d with opening %s, expected round %d with "+
			"opening %s",
			entry.Round, entry.OpeningDigest, domain.Round, participation.opening.Digest)
	}
	roster, err := decodeCertified[protocol.Roster]("roster", response.Roster, entry.RosterDigest)
	if err != nil {
		return nil, model.Weight{}, err
	}
	if err := validateRoster(roster, participation.opening); err != nil {
		return nil, model.Weight{}, err
	}
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	if participation.checkIn == nil {
		return nil, model.Weight{}, ErrNoCheckIn
	}
	position := slices.Index(roster.Members, mask.Member{
		Workstation:   participation.enrollment.ID,
		Hospital:      participation.hospital,
		MaskPublicKey: participation.checkIn.CheckIn.Commitments.GetMaskPublicKey(),
	})
	if slices.Contains(roster.GuiltyHospitals, participation.enrollment.Hospital) {
		return nil, model.Weight{}, ErrHospitalGuilty
	}
	if slices.Contains(roster.LeftHospitals, participation.enrollment.Hospital) {
		return nil, model.Weight{}, ErrHospitalLeft
	}
	layerKeys := participation.checkIn.CheckIn.GetLayerKeys(participation.opening.GetScheme())
	if position < 0 || !bytes.Equal(roster.GetLayerKeys(position), layerKeys) {
		return nil, model.Weight{}, ErrNotOnRoster
	}
	participation.rank = participation.countColleagues(roster.Members[:position])
	participation.colleagueCount = participation.countColleagues(roster.Members)
	weight := roster.GetWeight(position, participation.checkIn.CheckIn.SampleCount)
	encoding := participation.opening.GetEncoding(roster)
	encoding.MetricSecret = DeriveMetricSecret(participation.key)
	participation.roster = &verifiedRoster{
		digest: entry.RosterDigest, content: roster, position: position, weight: weight,
		encoding: encoding, charges: roster.GetCharges(position), hasFrozenWeights: len(roster.FrozenWeights) > 0,
		budgets: participation.opening.Manifest.NewBudgets(encoding),
	}
	return entry, weight, nil
}

func (participation *Participation) countColleagues(members []mask.Member) (count int) {
	for _, member := range members {
		if member.Hospital == participation.hospital {
			count++
		}
	}
	return count
}

func validateRoster(roster *protocol.Roster, opening *Opening) error {
	if roster.Domain != opening.Domain {
		return fmt.Errorf("the roster has domain %v, expected %v", roster.Domain, opening.Domain)
	}
	for position, member := range roster.Members {
		if position > 0 && member.Workstation <= roster.Members[position-1].Workstation {
			return fmt.Errorf("roster position %d: workstation %d is repeated or out of order",
				position, member.Workstation)
		}
		if int(member.Hospital) >= len(opening.Hospitals) {
			return fmt.Errorf("roster position %d: hospital index is %d, expected below %d",
				position, member.Hospital, len(opening.Hospitals))
		}
	}
	if count := len(roster.NoiseVariances); count != len(opening.Hospitals) && (count > 0 || roster.ClipScale != 0) {
		return fmt.Errorf("the roster has %d noise variances, expected %d", count, len(opening.Hospitals))
	}
	return cmp.Or(validateRosterTerms(roster, opening), roster.CheckLayers(opening.Settings.GetMaskLayerCount()))
}

// HasCheckIn reports whether MakeCheckIn has succeeded.
func (participation *Participation) HasCheckIn() bool {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.checkIn != nil
}

// GetCheckIn returns the result of MakeCheckIn, which must have succeeded.
func (participation *Participation) GetCheckIn() protocol.Request {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return *participation.checkIn
}

// GetWeight returns the workstation's share of the roster's samples, which scales the update that Mask expects.
// It fails when Mask would, whatever the update.
func (participation *Participation) GetWeight() (model.Weight, error) {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.getWeightLocked()
}

// DeriveMetricSecret returns model.Encoding.MetricSecret of the workstation with key.
func DeriveMetricSecret(key *identity.PrivateKey) wire.Digest {
	return wire.Domain{}.Hash("metric-secret", key.GetEd25519().Seed())
}

// GetEncoding returns the encoding of the round's updates. VerifyRoster must have succeeded.
func (participation *Participation) GetEncoding() model.Encoding {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.roster.encoding
}

// GetCharges returns the argument of Accountant.AdoptTotal. VerifyRoster must have succeeded.
func (participation *Participation) GetCharges() differential.Charges {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.roster.charges
}

// HasFrozenWeights reports that an earlier release of the cohort has fixed the weights. VerifyRoster must have
// succeeded.
func (participation *Participation) HasFrozenWeights() bool {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.roster.hasFrozenWeights
}

// GetBudget returns the largest L2 norm that Mask accepts. VerifyRoster must have succeeded.
func (participation *Participation) GetBudget() uint64 {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.roster.getBudget()
}

// GetHospitalRank returns the index of the workstation among the colleagueCount that its hospital has on the roster.
func (participation *Participation) GetHospitalRank() (rank, colleagueCount int) {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.rank, participation.colleagueCount
}

// GetCoordinateLimit returns an absolute value that all coordinates may have within GetBudget.
func (participation *Participation) GetCoordinateLimit() int32 {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	roster := participation.roster
	return min(model.ComputeCoordinateLimit(roster.getBudget(), participation.opening.GetUpdateLength()),
		roster.budgets.ComputePackedLimit(roster.weight))
}

func (participation *Participation) getWeightLocked() (model.Weight, error) {
	if participation.roster == nil {
		return model.Weight{}, ErrNoRoster
	}
	if participation.secrets == nil {
		return model.Weight{}, ErrAlreadyMasked
	}
	return participation.roster.weight, nil
}

// Mask takes ownership of encoded, which becomes the masked update in place, and erases the participation's secrets.
// Two mask layers are kept in the unused capacity of encoded, if it has GetBufferLength elements.
// After an error encoded is unchanged and the secrets are unused.
func (participation *Participation) Mask(encoded []int32) (*Update, error) {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	if _, err := participation.getWeightLocked(); err != nil {
		return nil, err
	}
	if expected := participation.opening.GetUpdateLength(); len(encoded) != expected {
		return nil, fmt.Errorf("the update has %d parameters, expected %d", len(encoded), expected)
	}
	if err := participation.roster.budgets.CheckEncoded(encoded, participation.roster.weight); err != nil {
		return nil, err
	}
	update, err := newUpdate(participation, encoded)
	if err != nil {
		return nil, err
	}
	*participation.secrets = escrow.Secrets{}
	participation.secrets = nil
	participation.roster.content = nil
	return update, nil
}

// GetBufferLength returns the number of integers of an encoded update and of the mask layers that it keeps.
func (participation *Participation) GetBufferLength() int {
	length := participation.opening.GetUpdateLength()
	if layerCount := participation.opening.Settings.GetMaskLayerCount(); layerCount > 1 {
		return (1 + layerCount) * length
	}
	return length
}
