package governance

import (
	"bytes"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Executor executes the actions of one round. A hospital is named by its index in that round.
type Executor struct {
	round uint64
	// next is current with the hospitals' own changes so far. After the first it belongs to draft.
	current, next *membership.Membership
	draft         *draft
	state         State
	actionCounts  []int
	outcomes      map[outcomeKey]Outcome
	// memberUsage and isQuotaExhausted are set by ChargePayload.
	memberUsage      []PayloadUsage
	isQuotaExhausted bool
	studies          StudyContext
	leadChanges      []leadChange
	// foundingManifest is nil until SetFoundingManifest.
	foundingManifest *model.Manifest
	isProtocol3      bool
	// isBeforeProtocol6 is set by UseProtocol5Rules.
	isBeforeProtocol6 bool
	// defersDepartures is set by DeferDepartures.
	defersDepartures bool
	isHalted         bool
	isUpgrade        bool
}

type outcomeKey struct {
	hospital identity.HospitalIndex
	nonce    wire.Digest
}

// NewExecutor starts round from state and members, and modifies neither.
func NewExecutor(round uint64, state State, members *membership.Membership) *Executor {
	state.Open = slices.Clone(state.Open)
	return &Executor{
		round: round, current: members, next: members, state: state,
		actionCounts: make([]int, len(members.Hospitals)), outcomes: map[outcomeKey]Outcome{},
		memberUsage: make([]PayloadUsage, len(members.Hospitals)),
		studies:     StudyContext{ListModels: func(membership.StudyID) []ModelReference { return nil }},
	}
}

// GetActionCount returns the Submission.Index that the round expects next from hospital.
func (executor *Executor) GetActionCount(hospital identity.HospitalIndex) int {
	return executor.actionCounts[hospital]
}

// FindOutcome returns the outcome of the submission of hospital with nonce, if this round has executed it.
func (executor *Executor) FindOutcome(
	hospital identity.HospitalIndex, nonce wire.Digest,
) (outcome Outcome, isFound bool) {
	outcome, isFound = executor.outcomes[outcomeKey{hospital, nonce}]
	return outcome, isFound
}

// GetNextMembership returns the membership with the hospitals' own changes so far. The caller must not modify it.
func (executor *Executor) GetNextMembership() *membership.Membership { return executor.next }

// GetState returns the state with the round's actions so far. The result is valid until the next ExecuteSubmission.
func (executor *Executor) GetState() State { return executor.state }

// ListOpenProposals returns the open proposals. The result is valid until the next ExecuteSubmission.
func (executor *Executor) ListOpenProposals() []Proposal { return executor.state.Open }

func (executor *Executor) isApproved(proposal Proposal) bool {
	return proposal.IsApproved(executor.current)
}

// ExecuteSubmission applies submission, whose action has passed Validate, and returns the entries to append to the log.
func (executor *Executor) ExecuteSubmission(hospital identity.HospitalIndex, submission *Submission) (entries []any) {
	if count := executor.actionCounts[hospital]; submission.Index != count || count == MaxActionsPerRound {
		return nil
	}
	executor.actionCounts[hospital]++
	outcome := Outcome{Round: executor.round}
	if proposalID, entry, err := executor.executeAction(hospital, &submission.Action); err != nil {
		outcome.Refusal = truncateReason(formatReason(err))
	} else if outcome.Proposal = proposalID; entry != nil {
		entries = append(entries, entry)
	}
	outcome.IsChangeWaiting = executor.IsChangeWaiting()
	executor.outcomes[outcomeKey{hospital, submission.Nonce}] = outcome
	return entries
}

// PredictRefusal returns the outcome of submission if it is the next of hospital, a member, and either the round would
// refuse it now or it would leave no quota for revocations.
func (executor *Executor) PredictRefusal(
	hospital identity.HospitalIndex, submission *Submission,
) (outcome Outcome, isRefused bool) {
	if submission.Index != executor.actionCounts[hospital] {
		return outcome, false
	}
	err := executor.CheckAction(hospital, &submission.Action)
	if err == nil {
		err = executor.checkRevocationReserve(hospital, submission)
	}
	if err == nil {
		return outcome, false
	}
	return Outcome{Round: executor.round, Refusal: truncateReason(formatReason(err))}, true
}

// CheckAction returns the reason why the round would refuse action now, or nil.
func (executor *Executor) CheckAction(hospital identity.HospitalIndex, action *Action) error {
	if err := action.Validate(); err != nil {
		return err
	}
	if executor.isHalted {
		return executor.checkHaltedAction(hospital, action)
	}
	if action.EndHalt {
		return errNotHalted
	}
	if action.Accept != nil && !action.IsVote() {
		return executor.checkAcceptance(executor.current.Hospitals[hospital], action.Accept)
	}
	if action.Consent != nil {
		return executor.checkConsent(&executor.current.Hospitals[hospital], action.Consent)
	}
	if !action.IsVote() && action.Lead == nil {
		_, err := executor.prepareOwnAction(hospital, action)
		return err
	}
	trial := *executor
	trial.state.Open = slices.Clone(executor.state.Open)
	trial.leadChanges = nil
	_, _, err := trial.executeAction(hospital, action)
	return err
}

// executeAction changes nothing if it fails. Neither does the repetition of an action other than a lead's change.
func (executor *Executor) executeAction(
	hospital identity.HospitalIndex, action *Action,
) (proposalID uint64, entry any, err error) {
	name := executor.current.Hospitals[hospital].Name
	switch {
	case action.IsVote() && executor.current.Hospitals[hospital].IsMember:
		return 0, nil, fmt.Errorf("hospital %q is a member, and only hospitals with a validator propose and vote", name)
	case action.EndHalt:
		return 0, nil, errNotHalted // That vote is an idle notice.
	case executor.isHalted && !executor.isAllowedInHalt(action):
		return 0, nil, ErrHalted
	case action.Propose != nil:
		proposalID, entry, err = executor.openProposal(name, action.Propose)
	case action.Approve != 0:
		proposalID = action.Approve
		entry, err = executor.approveProposal(name, action.Approve, action.ProposalDigest)
	case action.Withdraw != 0:
		return action.Withdraw, nil, executor.withdrawProposal(name, action.Withdraw)
	case action.Reject != nil:
		proposalID = action.Reject.Proposal
		entry, err = executor.rejectProposal(name, action.Reject)
	case action.Consent != nil:
		entry, err = executor.recordConsent(&executor.current.Hospitals[hospital], action.Consent)
		return 0, entry, err
	case action.Lead != nil:
		return 0, nil, executor.queueLeadChange(name, action.Lead)
	case action.Accept != nil:
		return 0, nil, executor.acceptPolicy(executor.current.Hospitals[hospital], action.Accept)
	default:
		return 0, nil, executor.executeOwnAction(hospital, action)
	}
	if err == nil {
		executor.attachAcceptance(proposalID, name, action.Accept)
	}
	return proposalID, entry, err
}

func (executor *Executor) executeOwnAction(hospital identity.HospitalIndex, action *Action) error {
	edited, err := executor.prepareOwnAction(hospital, action)
	if err != nil {
		return err
	}
	executor.countRestoredKeys(executor.current.Hospitals[hospital].Name, action.Enroll)
	executor.recordReplacedKeys(executor.current.Hospitals[hospital].Name, edited)
	isChanged := executor.draft.commitExcerpt(edited)
	if isChanged {
		executor.next = executor.draft.members
	}
	return nil
}

func (executor *Executor) openDraft() {
	if executor.draft == nil {
		executor.draft = newDraft(executor.current)
	}
}

func (executor *Executor) prepareOwnAction(hospital identity.HospitalIndex, action *Action) (*excerpt, error) {
	if action.EnrollStandby != nil && !executor.isBeforeProtocol6 {
		if err := action.EnrollStandby.Standby.CheckDialedAddresses(); err != nil {
			return nil, err
		}
	}
	executor.openDraft()
	return executor.draft.prepareAction(executor.current.Hospitals[hospital].Name, action)
}

func (executor *Executor) openProposal(proposer string, motion *Motion) (id uint64, entry any, err error) {
	motion = executor.addTermsPrecondition(motion)
	openCount, encoding := 0, wire.Encode(motion)
	for _, other := range executor.state.Open {
		if other.Proposer != proposer {
			continue
		}
		if other.Outcome == "" && bytes.Equal(wire.Encode(other.Motion), encoding) {
			return other.ID, nil, nil
		}
		if executor.isBlockingProposal(other) && other.Change.CarriesManifest() && motion.Change.CarriesManifest() {
			return 0, nil, fmt.Errorf("hospital %q has the open proposal %d for a model, and may have only one",
				proposer, other.ID)
		}
		openCount++
	}
	if openCount >= MaxOpenProposals {
		return 0, nil, fmt.Errorf("hospital %q has %d open proposals, the most that it may have", proposer, openCount)
	}
	if _, err := executor.applyChange(executor.next, &motion.Change); err != nil {
		return 0, nil, err
	}
	if err := executor.checkPinProposal(proposer, &motion.Change); err != nil {
		return 0, nil, err
	}
	if err := executor.checkRollback(&motion.Change); err != nil {
		return 0, nil, err
	}
	executor.state.ProposalCount++
	id = executor.state.ProposalCount
	executor.state.Open = append(executor.state.Open, Proposal{
		ID: id, Proposer: proposer, Motion: *motion, Approvers: []string{proposer},
	})
	return id, auditlog.Proposal{
		Header: executor.newHeader(auditlog.TypeProposal), Proposal: id, Hospital: proposer,
		Change: auditlog.FormatEntry(motion.Change), Expires: motion.GetExpiry(), Rationale: motion.Rationale,
	}, nil
}

func (executor *Executor) approveProposal(approver string, id uint64, digest wire.Digest) (entry any, err error) {
	proposal, err := executor.findOpenProposal(id)
	if err != nil {
		return nil, err
	}
	if actual := proposal.ComputeDigest(); actual != digest {
		return nil, fmt.Errorf("proposal %d has digest %v, expected %v; it is: %v", id, actual, digest, proposal.Change)
	}
	if slices.Contains(proposal.Approvers, approver) {
		return nil, nil
	}
	proposal.Approvers = append(slices.Clip(proposal.Approvers), approver)
	return auditlog.Approval{Header: executor.newHeader(auditlog.TypeApproval), Proposal: id, Hospital: approver}, nil
}

func (executor *Executor) withdrawProposal(hospital string, id uint64) error {
	proposal, err := executor.findOpenProposal(id)
	switch {
	case err != nil:
		return err
	case proposal.Proposer != hospital:
		return fmt.Errorf("proposal %d is by hospital %q, and only that hospital can withdraw it",
			id, proposal.Proposer)
	case executor.isApproved(*proposal):
		return fmt.Errorf("proposal %d already has a quorum of %d approvals", id, len(proposal.Approvers))
	}
	proposal.Outcome = auditlog.OutcomeWithdrawn
	return nil
}

func (executor *Executor) findOpenProposal(id uint64) (*Proposal, error) {
	proposal := FindProposal(executor.state.Open, id)
	if proposal == nil {
		proposal = FindProposal(executor.state.Closed, id)
	}
	if proposal == nil {
		return nil, fmt.Errorf("proposal %d is not open; the latest proposal is %d", id, executor.state.ProposalCount)
	}
	if proposal.Outcome != "" {
		return nil, fmt.Errorf("proposal %d is already %s", id, proposal.Outcome)
	}
	return proposal, nil
}

func (executor *Executor) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: executor.round}
}

// GetOverview returns the overview of study id for hospital, without Epoch, Model, SpentRho and Studies, and with the
// manifest of proposalID only. It shares nothing mutable with executor.
func (executor *Executor) GetOverview(hospital string, id membership.StudyID, proposalID uint64) *Overview {
	members := executor.current.SelectStudy(id)
	next := executor.next.SelectStudy(id)
	overview := &Overview{
		Round:           executor.round,
		Quorum:          identity.GetQuorum(members.CountValidators()),
		IsPaused:        members.IsTrainingPaused(),
		IsHalted:        executor.isHalted,
		Settings:        members.Settings,
		Configuration:   members.Configuration,
		Hospitals:       members.ResolveSampleQuotas(),
		EnrolledSamples: members.SumEnrolledSamples(),
		Auditors:        members.Auditors,
		Proposals:       slices.Concat(executor.state.Closed, executor.state.Open),
		ReplacedKeys:    executor.state.ReplacedKeys[hospital],

		Acceptance:        executor.next.Acceptances.Get(hospital, executor.current.Settings.GetPolicy()),
		RefusingHospitals: members.ListRefusingHospitals(),
		DefaultCohort:     next.GetDefaultCohort(),
		Study:             newStudyDetail(next, hospital),

		JoinedWorkstations: listJoinedWorkstations(next),
	}
	isMember := false
	if index := membership.FindHospital(members.Hospitals, hospital); index >= 0 {
		isMember = members.Hospitals[index].IsMember
		overview.ActionCount = executor.actionCounts[index]
		overview.IsActionLimitReached = overview.ActionCount == MaxActionsPerRound ||
			isMember && executor.hasUsedQuota(identity.HospitalIndex(index))
	}
	for index := range overview.Proposals {
		proposal := &overview.Proposals[index]
		proposal.Acceptances = nil
		if proposal.Outcome == "" {
			proposal.CurrentValues = proposal.Change.ListCurrentValues(members)
		}
		// A member gets nothing but the log's entries of a study that it has not joined.
		if proposal.ID != proposalID || isMember && proposal.Change.IsForOtherStudy() {
			proposal.Change.Manifest = nil
		}
	}
	selected := FindProposal(executor.state.Open, proposalID)
	needsManifest := selected != nil && (selected.Change.ReplacesModel() || members.Settings.IsDifferential() ||
		selected.Change.Settings["privacy"] == string(membership.PrivacyDifferential))
	if (proposalID == 0 || needsManifest) && (!isMember || members.HasJoined(hospital)) {
		overview.Manifest = &members.Manifest
	}
	for _, workstation := range executor.next.Workstations {
		if workstation.Hospital == hospital {
			overview.Workstations = append(overview.Workstations, workstation)
		}
	}
	return overview
}

// SuspendHospitals suspends those of names that are members, without a vote. It precedes FinishRound.
func (executor *Executor) SuspendHospitals(names []string) {
	for _, name := range names {
		if index := membership.FindHospital(executor.next.Hospitals, name); index >= 0 {
			next := *executor.next
			next.Hospitals = next.ResolveSampleQuotas()
			next.Hospitals[index].IsSuspended = true
			executor.next = &next
		}
	}
}
