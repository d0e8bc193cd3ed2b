package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// entry is a parsed line of the log. body points to the auditlog type that Type names, and is nil for a type without
// a rule, which only the Merkle root covers.
type entry struct {
	auditlog.Header
	body any
}

func parseEntry(line []byte) (parsed entry, err error) {
	// Nearly every entry is a contribution, which this decodes in one pass instead of two.
	if contribution := new(auditlog.Contribution); json.Unmarshal(line, contribution) == nil &&
		contribution.Type == auditlog.TypeContribution {
		return entry{contribution.Header, contribution}, nil
	}
	if err := json.Unmarshal(line, &parsed.Header); err != nil {
		return entry{}, err
	}
	switch parsed.Type {
	case auditlog.TypeGenesis:
		parsed.body = new(auditlog.Genesis)
	case auditlog.TypeRoundOpen:
		parsed.body = new(auditlog.RoundOpen)
	case auditlog.TypeRoster:
		parsed.body = new(auditlog.Roster)
	case auditlog.TypeContribution:
		parsed.body = new(auditlog.Contribution)
	case auditlog.TypeRoundResult:
		parsed.body = new(auditlog.RoundResult)
	case auditlog.TypeDecision:
		parsed.body = new(auditlog.Decision)
	case auditlog.TypeHospital:
		parsed.body = new(auditlog.Hospital)
	case auditlog.TypeWorkstation:
		parsed.body = new(auditlog.Workstation)
	case auditlog.TypeUpgrade:
		parsed.body = new(auditlog.Upgrade)
	case auditlog.TypeEpoch:
		parsed.body = new(auditlog.Epoch)
	default:
		parsed.body = newInvestigationBody(parsed.Type)
	}
	if parsed.body == nil {
		return parsed, nil
	}
	return parsed, json.Unmarshal(line, parsed.body)
}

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
	// id is the number of workstations that were enrolled before this one.
	id                uint32
	lastCreditedRound uint64
	// lastBinding is the batch binding of the contribution to lastCreditedRound.
	lastBinding wire.Digest
}

// ledgerState applies the rules of the ledger to a log, one entry after another. It leaves signatures to its caller.
type ledgerState struct {
	// domain holds the current round, and the epoch of the latest epoch entry.
	domain wire.Domain
	stage  stage
	time   time.Time
	// protocol is the version of the rules in force. canReopen is set by an upgrade entry before the roster.
	protocol  int
	canReopen bool
	// roundProtocol is protocol as of the latest round_open entry.
	roundProtocol int
	// maskLayerCount is that of the latest round_open entry, and so 0 in formats 1 and 2.
	maskLayerCount int
	// hospitals and workstations also hold those that were removed. roundHospitals is as of the round's opening.
	hospitals, roundHospitals map[string]auditlog.Hospital
	workstations              map[string]*enrollment
	// rosterCount, creditCount and sampleCount describe the current round.
	rosterCount, creditCount int
	sampleCount              uint64
	// hospitalSampleCounts splits sampleCount by hospital.
	hospitalSampleCounts map[string]uint64
	// genesisSettings give the default sample quota until the log states each quota.
	genesisSettings membership.Settings
	// rosterDigest and result are the latest. dueTrigger is set from a result until its investigation entry.
	rosterDigest   wire.Digest
	result         *auditlog.RoundResult
	dueTrigger     string
	isAfterFailure bool
	// investigations holds the open ones, by round.
	investigations map[uint64]*investigation
}

func newLedgerState(genesis *Genesis) *ledgerState {
	state := &ledgerState{
		domain: genesis.parsed.GetCommittee().GetDomain(0), stage: stageStart, protocol: genesis.parsed.Version,
		hospitals: map[string]auditlog.Hospital{}, workstations: map[string]*enrollment{},
		genesisSettings: genesis.parsed.Membership.Settings, investigations: map[uint64]*investigation{},
	}
	for _, hospital := range genesis.parsed.Membership.Hospitals {
		state.hospitals[hospital.Name] = auditlog.Hospital{
			SampleQuota: hospital.SampleQuota, IsSuspended: hospital.IsSuspended, IsMember: hospital.IsMember,
		}
	}
	for id, founder := range genesis.parsed.Membership.Workstations {
		state.workstations[founder.Name] = &enrollment{id: uint32(id), Workstation: auditlog.Workstation{
			Hospital:       founder.Hospital,
			Key:            founder.Key,
			MaxSampleCount: founder.MaxSampleCount,
			IsRevoked:      founder.IsRevoked,
		}}
	}
	return state
}

func (state *ledgerState) applyEntry(entry entry) error {
	if entry.body == nil && state.stage != stageStart {
		return nil
	}
	if auditlog.IsOfEarlierRound(entry.Type) {
		return state.applyFinding(entry)
	}
	if err := state.checkPosition(entry.Header); err != nil {
		return err
	}
	state.canReopen = false
	switch body := entry.body.(type) {
	case *auditlog.Genesis:
		if state.stage = stageEnded; body.Ledger != state.domain.Ledger || body.Version != auditlog.EntryVersion {
			return fmt.Errorf("the log is of ledger %s, version %d; expected %s, version %d",
				body.Ledger, body.Version, state.domain.Ledger, auditlog.EntryVersion)
		}
	case *auditlog.RoundOpen:
		if body.Epoch != state.domain.Epoch {
			return fmt.Errorf("round %d opens in epoch %d, expected %d", body.Round, body.Epoch, state.domain.Epoch)
		}
		if err := state.checkInvestigations(); err != nil {
			return err
		}
		state.domain.Round, state.stage, state.roundHospitals = body.Round, stageCheckIn, maps.Clone(state.hospitals)
		state.rosterCount, state.creditCount, state.sampleCount = 0, 0, 0
		state.hospitalSampleCounts = map[string]uint64{}
		state.roundProtocol = state.protocol
		state.maskLayerCount = body.MaskLayerCount
	case *auditlog.Roster:
		state.stage, state.rosterCount = stageSubmit, body.WorkstationCount
		state.rosterDigest = body.RosterDigest
	case *auditlog.Contribution:
		return state.creditContribution(body)
	case *auditlog.RoundResult:
		return state.endRound(body)
	case *auditlog.Investigation:
		return state.openInvestigation(body)
	case *auditlog.HospitalSketch:
		return state.recordSketch(body)
	case *auditlog.Decision:
		return state.checkDecision(body)
	case *auditlog.Hospital:
		state.hospitals[body.Hospital] = *body
	case *auditlog.Workstation:
		return state.enrollWorkstation(body)
	case *auditlog.Upgrade:
		return state.upgradeProtocol(body)
	case *auditlog.Epoch:
		if state.domain.Epoch++; body.Epoch != state.domain.Epoch {
			return fmt.Errorf("epoch is %d, expected %d", body.Epoch, state.domain.Epoch)
		}
	}
	return nil
}

// checkPosition enforces the order of a round. Members change only between rounds, so a key is fixed within one.
func (state *ledgerState) checkPosition(header auditlog.Header) error {
	expectedRound, isAllowed := state.domain.Round, state.stage == stageEnded
	switch header.Type {
	case auditlog.TypeGenesis:
		isAllowed = state.stage == stageStart
	case auditlog.TypeRoundOpen:
		if state.canReopen {
			isAllowed = true
		} else {
			expectedRound++
		}
	case auditlog.TypeRoster:
		isAllowed = state.stage == stageCheckIn
	case auditlog.TypeContribution:
		isAllowed = state.stage == stageSubmit
	case auditlog.TypeRoundResult, auditlog.TypeUpgrade:
		isAllowed = state.stage == stageCheckIn || state.stage == stageSubmit
	}
	if opened := state.investigations[state.domain.Round-1]; opened != nil && opened.Layer != nil {
		return fmt.Errorf("unexpected %q entry during the investigation of round %d", header.Type, opened.Round)
	}
	if !isAllowed || header.Round != expectedRound {
		return fmt.Errorf("unexpected %q entry of round %d in round %d, %s",
			header.Type, header.Round, state.domain.Round, state.stage)
	}
	return nil
}

func (state *ledgerState) enrollWorkstation(record *auditlog.Workstation) error {
	previous := state.workstations[record.Workstation]
	switch {
	case previous == nil:
		state.workstations[record.Workstation] = &enrollment{id: uint32(len(state.workstations)), Workstation: *record}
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
	if upgrade.Protocol <= state.protocol {
		return fmt.Errorf("the ledger upgrades from protocol %d to %d, expected a later one",
			state.protocol, upgrade.Protocol)
	}
	state.protocol = upgrade.Protocol
	state.isAfterFailure = false
	state.canReopen = state.stage == stageCheckIn
	return nil
}

func (state *ledgerState) creditContribution(contribution *auditlog.Contribution) error {
	name, workstation := contribution.Workstation, state.workstations[contribution.Workstation]
	hospital, isMember := state.roundHospitals[contribution.Hospital]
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
	case workstation.lastCreditedRound == contribution.Round:
		return fmt.Errorf("workstation %q is credited twice in round %d", name, contribution.Round)
	}
	workstation.lastCreditedRound = contribution.Round
	workstation.lastBinding = contribution.BatchBinding
	state.creditCount++
	state.sampleCount += uint64(contribution.SampleCount)
	return state.chargeSampleQuota(contribution)
}

func (state *ledgerState) endRound(result *auditlog.RoundResult) error {
	outcomes := []string{auditlog.OutcomePublished, auditlog.OutcomeAborted, auditlog.OutcomeFailed}
	dropoutCount := state.rosterCount - state.creditCount
	switch {
	case result.ContributionCount != state.creditCount || result.SampleCount != state.sampleCount ||
		result.DropoutCount != dropoutCount || dropoutCount < 0:
		return fmt.Errorf("round %d states %d contributions, %d samples and %d dropouts, but has %d contributions, "+
			"%d samples and a roster of %d",
			result.Round, result.ContributionCount, result.SampleCount, result.DropoutCount, state.creditCount,
			state.sampleCount, state.rosterCount)
	case !slices.Contains(outcomes, result.Outcome):
		return fmt.Errorf("outcome is %q, expected one of %q", result.Outcome, outcomes)
	case result.Time.Before(state.time) && state.roundProtocol < firstCorrectingProtocol:
		return fmt.Errorf("round %d ends at %v, before the previous round at %v", result.Round, result.Time, state.time)
	}
	state.stage, state.time = stageEnded, result.Time
	return state.recordTrigger(result)
}

func (state *ledgerState) checkDecision(decision *auditlog.Decision) error {
	var validatorCount, approvalCount int
	for name, hospital := range state.roundHospitals {
		if !hospital.IsRemoved && !hospital.IsMember {
			validatorCount++
			if slices.Contains(decision.Approvers, name) {
				approvalCount++
			}
		}
	}
	if quorum := identity.GetQuorum(validatorCount); decision.Outcome == auditlog.OutcomeApplied &&
		approvalCount < quorum {
		return fmt.Errorf("proposal %d is applied with the approval of %d hospitals, expected at least %d",
			decision.Proposal, approvalCount, quorum)
	}
	return nil
}
