package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// PolicyCase names the rules of a privacy policy that a schedule exercises.
type PolicyCase string

// Policy cases.
const (
	// CaseDifferential has a budget for too few rounds, which votes raise and hospitals accept late.
	CaseDifferential PolicyCase = "differential"
	// CaseCohort has a cohort whose workstations change their sample counts.
	CaseCohort PolicyCase = "cohort"
	// CaseRefusal has hospitals that refuse privacy=exact for a while.
	CaseRefusal PolicyCase = "refusal"
	// CaseRepeats has updates from the real encoder, whose norms jump beyond the adaptive limits.
	CaseRepeats PolicyCase = "repeats"
)

// PolicyCases lists all cases.
var PolicyCases = []PolicyCase{CaseDifferential, CaseCohort, CaseRefusal, CaseRepeats}

const (
	minPolicyRoundCount = 6
	// maxRefusalTime keeps a round that waits for an acceptance within progressTimeout.
	maxRefusalTime = 16 * time.Second
)

// DrawPolicy adds policyCase to schedule. It must follow all other changes of schedule.
func (schedule *Schedule) DrawPolicy(policyCase PolicyCase) {
	const stream = 43
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	schedule.Policy = policyCase
	// The faults then fall into any of the rounds, also those after a vote.
	addedCount := minPolicyRoundCount - min(schedule.RoundCount, minPolicyRoundCount)
	schedule.RoundCount += addedCount
	shift := random.Uint64N(addedCount + 1)
	for index := range schedule.Faults {
		schedule.Faults[index].Round += shift
	}
	switch policyCase {
	case CaseDifferential:
		schedule.drawBudget(random)
	case CaseCohort:
		schedule.drawCohort(random)
	}
}

// hasPolicyVotes reports whether actions may end a round before its roster.
func (schedule *Schedule) hasPolicyVotes() bool {
	return schedule.Policy == CaseDifferential || schedule.Policy == CaseRefusal
}

// applyPolicy reports whether the workstation checks in. It makes the checks of the public client, and sometimes
// ignores a refusal, which the validators must then enforce.
func (current *participation) applyPolicy(actor *actor) bool {
	opening := current.opening
	if actor.schedule.Policy == "" && len(actor.schedule.Studies) == 0 && !opening.Settings.IsDifferential() {
		return true
	}
	source := submission.AcceptanceSource{
		Hospital: current.home.name, Workstation: current.name, Founding: &actor.genesis.Membership,
		ConfirmedKey: actor.findCurrentValidator(current.home).key.GetPublicKey(),
	}
	isInCohort := opening.GetMembership().NewCohortFilter()(current.name)
	if current.trust.CheckAcceptance(opening, source) == nil && isInCohort {
		current.changeSampleCount(actor.world)
		return current.checkOwnBudget(actor.world, opening)
	}
	actor.count("policy: rounds refused by workstations")
	current.withdrawPromise()
	// The ledger may hold a faulty hospital's acceptance whose signature its workstations reject.
	if actor.random.IntN(3) == 0 && current.home.hospital.isHonest() {
		actor.count("policy: check-ins against a refusal")
		_, checkIn := current.makeCheckIn()
		current.exchangeElsewhere(actor.world, func(opened *connection) {
			if opened.call(checkIn, nil).Refusal == nil {
				actor.fail("%s is admitted to round %d against the policy", current.name, current.round)
			}
		})
	}
	return false
}

// findCurrentValidator returns the machine whose key now speaks for the hospital of home.
func (world *world) findCurrentValidator(home *validator) *validator {
	for _, change := range world.schedule.Changes[:len(world.history.committees)-1] {
		if change.Kind == governance.ReplaceKey && change.Leaving == home.index {
			home = world.validators[change.Joining]
		}
	}
	return home
}

// checkAcceptance requires that the hospital has accepted the policy of the round in which it is credited.
func (history *history) checkAcceptance(round *roundHistory, hospital string) {
	if round.study.id != 0 {
		return // Joining is the acceptance.
	}
	policy := round.study.settings.GetPolicy()
	accepted, isRecorded := history.acceptedPolicies[hospital]
	if !isRecorded {
		accepted = policy
	}
	if budget := round.opening.Budget; budget != nil {
		policy.MaxRho = budget.MaxRho
	}
	if accepted.Privacy != policy.Privacy || accepted.MaxRho < policy.MaxRho {
		history.world.fail("%s is credited under %+v, but has accepted only %+v", hospital, policy, accepted)
	}
}

func (history *history) recordAcceptance(entry *auditlog.Acceptance) {
	isLiar := func(machine *validator) bool { return machine.name == entry.Hospital && !machine.hospital.isHonest() }
	if !slices.Contains(history.signedAcceptances, entry.Acceptance) &&
		!slices.ContainsFunc(history.world.listMachines(), isLiar) {
		history.world.fail("no operator has signed the acceptance %+v", entry)
	}
	history.acceptedPolicies[entry.Hospital] = entry.Acceptance.Policy
	history.world.count("policy: acceptances")
}

// policyOperator votes for larger budgets, and accepts or refuses the policy for its hospital.
type policyOperator struct {
	*actor
	machine *validator
	// refusesUntil is the elapsed time from which the hospital accepts policy.
	refusesUntil time.Duration
	policy       membership.Policy
	refusalRound uint64
}

func (validator *validator) runPolicyOperator(actor *actor) {
	operator := &policyOperator{actor: actor, machine: validator, policy: actor.schedule.Settings.GetPolicy()}
	isRefusing := validator.index == actor.schedule.findProposer() || actor.random.IntN(3) == 0
	if actor.schedule.Policy == CaseRefusal && validator.hospital.isCorrect() && isRefusing {
		operator.refusalRound = 1 + actor.random.Uint64N(actor.schedule.RoundCount/2)
	}
	validator.runActions(actor, func(overview *governance.Overview) (*governance.Action, []byte) {
		return operator.selectAction(overview), nil
	})
}

// runActions submits what selectAction returns for the overview of the own gateway, until the last round has ended.
func (validator *validator) runActions(
	operator *actor, selectAction func(*governance.Overview) (action *governance.Action, upload []byte),
) {
	own := &client{key: validator.key, home: validator, trust: operator.newTrust()}
	for uint64(len(operator.history.rounds)) <= operator.history.getLastRound() {
		operator.sleep(drawDuration(operator.random, operatorInterval, 8*operatorInterval))
		opened := operator.connect(own, validator, pinnedTimeout)
		if opened == nil {
			continue
		}
		if overview := opened.call(protocol.Request{Operation: protocol.GetGovernance}, nil).Overview; overview != nil {
			if action, upload := selectAction(overview); action != nil {
				opened.submitAction(action, upload)
			}
		}
		opened.close()
	}
}

func (operator *policyOperator) selectAction(overview *governance.Overview) *governance.Action {
	policy := overview.Settings.GetPolicy()
	startsRefusal := operator.refusalRound > 0 && overview.Round >= operator.refusalRound
	if startsRefusal || policy.MaxRho > operator.policy.MaxRho {
		operator.refusalRound = 0
		operator.policy = policy
		operator.refusesUntil = operator.Elapsed + drawDuration(operator.random, time.Second, maxRefusalTime)
	}
	isAccepted := overview.Acceptance.Policy.Covers(policy)
	switch isRefusing := operator.Elapsed < operator.refusesUntil; {
	case !isAccepted && !isRefusing:
		return &governance.Action{Accept: operator.signAcceptance(overview, policy)}
	case isAccepted && isRefusing && policy.Privacy == membership.PrivacyExact:
		stricter := membership.Policy{
			Privacy: membership.PrivacyDifferential, Unit: differential.Patient, MaxRho: differential.One,
		}
		return &governance.Action{Accept: operator.signAcceptance(overview, stricter)}
	}
	action := operator.machine.selectVote(overview, operator.history.findBudgetChange(overview), governance.SetSettings)
	if action != nil && action.Approve != 0 && operator.random.IntN(2) == 0 {
		voted, _ := governance.FindProposal(overview.Proposals, action.Approve).Change.GetPolicy()
		action.Accept = operator.signAcceptance(overview, voted)
	}
	return action
}

func (operator *policyOperator) signAcceptance(
	overview *governance.Overview, policy membership.Policy,
) *membership.Acceptance {
	history := &operator.history
	acceptance := membership.SignAcceptance(operator.machine.key, history.committees[0].Ledger, policy,
		overview.Acceptance.Sequence+1)
	history.signedAcceptances = append(history.signedAcceptances, *acceptance)
	return acceptance
}

// selectVote approves an open proposal of kinds. Without one, the proposer proposes change unless that is nil.
func (validator *validator) selectVote(
	overview *governance.Overview, change *governance.Change, kinds ...governance.Kind,
) *governance.Action {
	if validator.isMember() {
		return nil
	}
	for _, proposal := range overview.Proposals {
		if proposal.Outcome == "" && slices.Contains(kinds, proposal.Change.Kind) {
			if !slices.Contains(proposal.Approvers, validator.name) {
				return proposal.NewApproval()
			}
			change = nil
		}
	}
	if change == nil || validator.index != validator.world.schedule.findProposer() {
		return nil
	}
	return &governance.Action{
		Propose: &governance.Motion{Change: *change, ExpiresUnixMillis: startTime.Add(24 * time.Hour).UnixMilli()},
	}
}

// findProposer returns the index of the first correct validator that is in every committee.
func (schedule *Schedule) findProposer() (index int) {
	for !schedule.isPermanent(index) || !schedule.Hospitals[index].isCorrect() {
		index++
	}
	return index
}
