package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// stage is a position in the entries of a round.
type stage string

const (
	stageStart   stage = "at the start of the log"
	stageCheckIn stage = "before the roster"
	stageSubmit  stage = "after the roster"
	stageEnded   stage = "after the result"
)

type enrollment struct {
	auditlog.Workstation
	// ID is the number of workstations that were enrolled before this one.
	ID                uint32
	LastCreditedRound uint64
	// LastBinding is the batch binding of the contribution to LastCreditedRound.
	LastBinding wire.Digest
}

// ledgerState applies the rules of the ledger to a log, one entry after another. It leaves signatures to its caller.
// The cache stores its exported fields.
type ledgerState struct {
	// Domain holds the current round, and the epoch of the latest epoch entry.
	Domain wire.Domain
	Stage  stage
	Time   time.Time
	// Protocol is the version of the rules in force. CanReopen is set by an upgrade entry before the roster.
	Protocol  int
	CanReopen bool
	// RoundEpoch and RoundProtocol are as of the latest round_open entry.
	RoundEpoch    uint64
	RoundProtocol int
	// MaskLayerCount is that of the latest round_open entry, and so 0 in formats 1 and 2.
	MaskLayerCount int
	// Hospitals and Workstations also hold those that were removed. RoundHospitals is as of the round's opening.
	Hospitals, RoundHospitals map[string]auditlog.Hospital
	Workstations              map[string]*enrollment
	// RosterCount, CreditCount and SampleCount describe the current round.
	RosterCount, CreditCount int
	SampleCount              uint64
	Adjustments              adjustments
	Credits                  roundCredits
	// Studies also holds those that have ended, by ID.
	Studies map[membership.StudyID]*studyState
	// RoundStudy is the study of the current round, and PreviousRoundStudy that of the round before.
	RoundStudy, PreviousRoundStudy membership.StudyID
	// Proposals holds the change of each open proposal as JSON, by ID.
	Proposals map[uint64][]byte
	// IsInherited is set if the state continues one that an earlier version has cached. Proposals may then lack those
	// before FirstKnownProposal.
	IsInherited        bool
	FirstKnownProposal uint64
	// RoundChanges holds the guilty verdicts and the applied proposals of this round, in order.
	RoundChanges []recordChange
	// PendingCohorts holds, by study, the decisions of this round at which the ledger has derived a cohort.
	PendingCohorts map[membership.StudyID][]cohortDerivation
	// Replacement is zero unless the latest entry has replaced a model.
	Replacement modelReplacement
	// HospitalSampleCounts splits SampleCount by hospital.
	HospitalSampleCounts map[string]uint64
	// founding gives the default sample quota and each founder's key, until the log states them.
	founding *membership.Membership
	// RosterDigest and Result are the latest. DueTrigger is set from a result until its investigation entry.
	RosterDigest   wire.Digest
	Result         *auditlog.RoundResult
	DueTrigger     string
	IsAfterFailure bool
	// investigations holds the open ones, by round.
	investigations map[uint64]*investigation
	// CachedInvestigations replaces investigations in the cache, and is otherwise nil.
	CachedInvestigations []cachedInvestigation
}

func newLedgerState(genesis *Genesis) *ledgerState {
	state := &ledgerState{
		Domain: genesis.parsed.GetCommittee().GetDomain(0), Stage: stageStart, Protocol: genesis.parsed.Version,
		Hospitals: map[string]auditlog.Hospital{}, Workstations: map[string]*enrollment{},
		founding: &genesis.parsed.Membership, investigations: map[uint64]*investigation{},
	}
	state.Proposals = map[uint64][]byte{}
	state.Studies = map[membership.StudyID]*studyState{
		0: newStudyState(state.founding.Settings, state.founding.Configuration, genesis.parsed.Model),
	}
	state.Studies[0].Approved.Manifest = wire.HashBytes(wire.Encode(&state.founding.Manifest))
	state.PendingCohorts = map[membership.StudyID][]cohortDerivation{}
	for _, hospital := range genesis.parsed.Membership.Hospitals {
		state.Hospitals[hospital.Name] = auditlog.Hospital{
			SampleQuota: hospital.SampleQuota, IsSuspended: hospital.IsSuspended, IsMember: hospital.IsMember,
		}
	}
	for id, founder := range genesis.parsed.Membership.Workstations {
		state.Workstations[founder.Name] = &enrollment{ID: uint32(id), Workstation: auditlog.Workstation{
			Hospital:       founder.Hospital,
			Key:            founder.Key,
			MaxSampleCount: founder.MaxSampleCount,
			IsRevoked:      founder.IsRevoked,
		}}
	}
	return state
}

func (state *ledgerState) applyEntry(entry entry) error {
	state.Replacement = modelReplacement{}
	if entry.body == nil && state.Stage != stageStart {
		return nil
	}
	// The first two may lie anywhere in a round, also within an investigation.
	switch body := entry.body.(type) {
	case *auditlog.Proposal:
		return state.openProposal(body)
	case *auditlog.Consent:
		return state.recordConsent(body)
	case *auditlog.Verdict:
		state.recordGuiltyVerdict(body)
	}
	if auditlog.IsOfEarlierRound(entry.Type) {
		return state.applyFinding(entry)
	}
	if err := state.checkPosition(entry.Header); err != nil {
		return err
	}
	state.CanReopen = false
	switch body := entry.body.(type) {
	case *auditlog.Genesis:
		state.Stage = stageEnded
		if body.Ledger != state.Domain.Ledger || body.Version != auditlog.EntryVersion {
			return fmt.Errorf("the log is of ledger %s, version %d; expected %s, version %d",
				body.Ledger, body.Version, state.Domain.Ledger, auditlog.EntryVersion)
		}
	case *auditlog.RoundOpen:
		return state.openRound(body)
	case *auditlog.Roster:
		state.Stage, state.RosterCount = stageSubmit, body.WorkstationCount
		state.RosterDigest = body.RosterDigest
		state.Adjustments = adjustments{WeightCap: body.WeightCap}
		state.Credits.NoiseCoverage = body.NoiseCoverage
	case *auditlog.Contribution:
		return state.creditContribution(body)
	case *auditlog.RoundResult:
		return state.endRound(body)
	case *auditlog.Investigation:
		return state.openInvestigation(body)
	case *auditlog.HospitalSketch:
		return state.recordSketch(body)
	case *auditlog.Decision:
		return state.closeProposal(body)
	case *auditlog.LeadChange:
		return state.applyLeadChange(body)
	case *auditlog.Study:
		return state.recordTerms(body)
	case *auditlog.Task:
		return state.recordTask(body)
	case *auditlog.Acceptance:
		return state.recordAcceptance(body)
	case *auditlog.Hospital:
		state.Hospitals[body.Hospital] = *body
	case *auditlog.Workstation:
		return state.enrollWorkstation(body)
	case *auditlog.Upgrade:
		return state.upgradeProtocol(body)
	case *auditlog.Epoch:
		state.Domain.Epoch++
		if body.Epoch != state.Domain.Epoch {
			return fmt.Errorf("epoch is %d, expected %d", body.Epoch, state.Domain.Epoch)
		}
	}
	return nil
}

func (state *ledgerState) openRound(opening *auditlog.RoundOpen) error {
	if opening.Epoch != state.Domain.Epoch {
		return fmt.Errorf("round %d opens in epoch %d, expected %d", opening.Round, opening.Epoch, state.Domain.Epoch)
	}
	// The norm proof of two mask layers cannot bound a packed update.
	if opening.UpdateBits != 0 && (opening.UpdateBits != membership.PackedUpdateBits || opening.MaskLayerCount != 1) {
		return fmt.Errorf("round %d has update_bits=%d with %d mask layers, expected none, or %d with one",
			opening.Round, opening.UpdateBits, opening.MaskLayerCount, membership.PackedUpdateBits)
	}
	if err := state.checkInvestigations(); err != nil {
		return err
	}
	state.resolveUnchangedCohorts()
	state.RoundChanges = nil
	state.Domain.Round = opening.Round
	state.Stage = stageCheckIn
	state.RoundHospitals = maps.Clone(state.Hospitals)
	state.RosterCount, state.CreditCount, state.SampleCount = 0, 0, 0
	state.Adjustments = adjustments{}
	state.HospitalSampleCounts = map[string]uint64{}
	state.RoundEpoch = opening.Epoch
	state.RoundProtocol = state.Protocol
	state.MaskLayerCount = opening.MaskLayerCount
	return state.openStudyRound(opening)
}

// checkPosition enforces the order of a round. Members change only between rounds, so a key is fixed within one.
func (state *ledgerState) checkPosition(header auditlog.Header) error {
	expectedRound, isAllowed := state.Domain.Round, state.Stage == stageEnded
	switch header.Type {
	case auditlog.TypeGenesis:
		isAllowed = state.Stage == stageStart
	case auditlog.TypeRoundOpen:
		if state.CanReopen {
			isAllowed = true
		} else {
			expectedRound++
		}
	case auditlog.TypeRoster:
		isAllowed = state.Stage == stageCheckIn
	case auditlog.TypeContribution:
		isAllowed = state.Stage == stageSubmit
	case auditlog.TypeRoundResult, auditlog.TypeUpgrade:
		isAllowed = state.Stage == stageCheckIn || state.Stage == stageSubmit
	}
	if opened := state.investigations[state.Domain.Round-1]; opened != nil && opened.Layer != nil {
		return fmt.Errorf("unexpected %q entry during the investigation of round %d", header.Type, opened.Round)
	}
	if !isAllowed || header.Round != expectedRound {
		return fmt.Errorf("unexpected %q entry of round %d in round %d, %s",
			header.Type, header.Round, state.Domain.Round, state.Stage)
	}
	return nil
}

func (state *ledgerState) enrollWorkstation(record *auditlog.Workstation) error {
	previous := state.Workstations[record.Workstation]
	switch {
	case previous == nil:
		state.Workstations[record.Workstation] = &enrollment{ID: uint32(len(state.Workstations)), Workstation: *record}
	case previous.Hospital != record.Hospital:
		return fmt.Errorf("workstation %q moves from hospital %q to %q",
			record.Workstation, previous.Hospital, record.Hospital)
	default:
		// The last credit stays, because a verdict on it may follow in the next round.
		previous.Workstation = *record
	}
	return nil
}

func (state *ledgerState) upgradeProtocol(upgrade *auditlog.Upgrade) error {
	if upgrade.Protocol <= state.Protocol {
		return fmt.Errorf("the ledger upgrades from protocol %d to %d, expected a later one",
			state.Protocol, upgrade.Protocol)
	}
	// The upgrade from protocols 1 and 2 cancels a due investigation.
	state.IsAfterFailure = state.IsAfterFailure && state.Protocol > 2
	if state.Protocol < firstPolicyProtocol && upgrade.Protocol >= firstPolicyProtocol {
		state.Studies[0].startPolicies()
	}
	state.Protocol = upgrade.Protocol
	state.CanReopen = state.Stage == stageCheckIn
	return nil
}

func (state *ledgerState) creditContribution(contribution *auditlog.Contribution) error {
	name, workstation := contribution.Workstation, state.Workstations[contribution.Workstation]
	hospital, isMember := state.RoundHospitals[contribution.Hospital]
	switch {
	case workstation == nil || workstation.IsRevoked:
		return fmt.Errorf("workstation %q is not enrolled in round %d", name, contribution.Round)
	case workstation.Hospital != contribution.Hospital:
		return fmt.Errorf("workstation %q is credited to hospital %q, but belongs to %q",
			name, contribution.Hospital, workstation.Hospital)
	case !isMember || hospital.IsRemoved || hospital.IsSuspended:
		return fmt.Errorf("hospital %q is suspended or not a member in round %d",
			contribution.Hospital, contribution.Round)
	case contribution.SampleCount < 1 || contribution.SampleCount > workstation.MaxSampleCount:
		return fmt.Errorf("workstation %q has sample_count %d, expected 1 to %d",
			name, contribution.SampleCount, workstation.MaxSampleCount)
	case workstation.LastCreditedRound == contribution.Round:
		return fmt.Errorf("workstation %q is credited twice in round %d", name, contribution.Round)
	}
	workstation.LastCreditedRound = contribution.Round
	workstation.LastBinding = contribution.BatchBinding
	state.CreditCount++
	if err := cmp.Or(state.countAdjustments(contribution), state.checkConsent(contribution)); err != nil {
		return err
	}
	state.SampleCount += uint64(contribution.SampleCount)
	return state.chargeSampleQuota(contribution)
}

func (state *ledgerState) endRound(result *auditlog.RoundResult) error {
	outcomes := []string{auditlog.OutcomePublished, auditlog.OutcomeAborted, auditlog.OutcomeFailed}
	dropoutCount := state.RosterCount - state.CreditCount
	switch {
	case result.ContributionCount != state.CreditCount || result.SampleCount != state.SampleCount ||
		result.DropoutCount != dropoutCount || dropoutCount < 0:
		return fmt.Errorf("round %d states %d contributions, %d samples and %d dropouts, but has %d contributions, "+
			"%d samples and a roster of %d",
			result.Round, result.ContributionCount, result.SampleCount, result.DropoutCount, state.CreditCount,
			state.SampleCount, state.RosterCount)
	case !slices.Contains(outcomes, result.Outcome):
		return fmt.Errorf("outcome is %q, expected one of %q", result.Outcome, outcomes)
	case result.Time.Before(state.Time) && state.RoundProtocol < firstCorrectingProtocol:
		return fmt.Errorf("round %d ends at %v, before the previous round at %v", result.Round, result.Time, state.Time)
	}
	if err := cmp.Or(state.checkAdjustments(result), state.endStudyRound(result)); err != nil {
		return err
	}
	state.Stage, state.Time = stageEnded, result.Time
	return state.recordTrigger(result)
}
