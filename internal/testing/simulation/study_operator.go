package simulation

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxLeaveCount, maxHonestLeadChangeCount, maxLeadQueryAttemptCount = 2, 4, 4
	maxAbsenceTime                                                    = 8 * time.Second
)

// studyOperator votes on studies, joins and leaves them for its hospital, and leads some.
type studyOperator struct {
	*actor
	machine *validator
	// sequence exceeds that of all its consents.
	sequence                                       uint64
	leaveCount, leadChangeCount, queryAttemptCount int
	// isRestless makes the hospital leave during rounds. It joins nothing before absentUntil.
	isRestless  bool
	absentUntil time.Duration
}

func (validator *validator) runStudyOperator(actor *actor) {
	operator := &studyOperator{actor: actor, machine: validator, isRestless: actor.random.IntN(3) == 0}
	validator.runActions(actor, func(overview *governance.Overview) (*governance.Action, []byte) {
		if vote := operator.selectHaltVote(); vote != nil {
			return vote, nil
		}
		change, body := actor.findStudyChange()
		// The pause precedes the studies, beside which it would fail a slow round.
		if actor.schedule.HasLongTrainingTimes && len(actor.history.studies) == 1 && !overview.IsPaused {
			change, body = &governance.Change{Kind: governance.PauseTraining}, nil
		}
		// Other operators vote on the model and the settings of study 0.
		overview.Proposals = slices.DeleteFunc(slices.Clone(overview.Proposals), func(open governance.Proposal) bool {
			kind := open.Change.Kind
			return open.Change.Study == 0 && (kind == governance.RollBack || kind == governance.SetSettings)
		})
		vote := validator.selectVote(overview, change, governance.CreateStudy, governance.SetTerms, governance.EndStudy,
			governance.SetConfiguration, governance.SetModel, governance.RollBack, governance.SetSettings,
			governance.DeleteStudy, governance.HaltLedger, governance.PauseTraining)
		if vote != nil && vote.Propose != nil {
			return vote, body
		}
		if vote != nil {
			return vote, nil
		}
		return operator.selectOwnAction(), nil
	})
}

func (operator *studyOperator) selectOwnAction() *governance.Action {
	studies := operator.history.studies[1:]
	for _, index := range operator.random.Perm(len(studies)) {
		if consent := operator.selectConsent(studies[index]); consent != nil {
			return operator.signConsent(studies[index], consent)
		}
	}
	for _, index := range operator.random.Perm(len(studies)) {
		if change := operator.selectLeadChange(studies[index]); change != nil {
			return &governance.Action{Lead: change}
		}
	}
	return nil
}

func (operator *studyOperator) selectConsent(study *studyHistory) *membership.Consent {
	machine, random := operator.machine, operator.random
	current := operator.history.getCurrentRound()
	consent, isDecided := operator.findConsent(study, machine.name)
	switch {
	case study.isEnded && operator.schedule.hasStudyDeletions() && random.IntN(16) == 0:
		operator.count("studies: attempts to join ended or deleted studies")
		return &membership.Consent{}
	case study.isEnded || operator.Elapsed < operator.absentUntil:
		return nil
	case !slices.Contains(study.terms.Participants, machine.name):
		if random.IntN(64) > 0 {
			return nil
		}
		operator.count("studies: attempts to join without being named")
		return &membership.Consent{}
	case isDecided && !consent.HasLeft:
		if !operator.isRestless || operator.leaveCount == maxLeaveCount || current.study != study {
			return nil
		}
		operator.leaveCount++
		operator.absentUntil = operator.Elapsed + drawDuration(random, time.Second, maxAbsenceTime)
		return &membership.Consent{HasLeft: true}
	case operator.history.isBoundElsewhere(study.terms.Plan, machine.name):
		if random.IntN(8) > 0 {
			return nil
		}
		operator.count("studies: attempts to join overlapping queries")
	}
	var names []string
	for _, workstation := range study.workstations {
		if workstation.home.name == machine.name {
			names = append(names, workstation.name)
		}
	}
	if len(names) > 1 && len(study.listCohort()) == 0 && random.IntN(2) == 0 {
		return &membership.Consent{Workstations: names[1:]}
	}
	return &membership.Consent{}
}

func (operator *studyOperator) signConsent(study *studyHistory, consent *membership.Consent) *governance.Action {
	operator.sequence++
	consent.Study = study.id
	consent.Terms = study.termsDigest
	consent.Sequence = operator.sequence
	consent.Sign(operator.machine.key, operator.history.committees[0].Ledger)
	operator.history.signedConsents = append(operator.history.signedConsents, consent.Signature)
	return &governance.Action{Consent: consent}
}

func (operator *studyOperator) selectLeadChange(study *studyHistory) *governance.Change {
	random := operator.random
	isLead := study.terms.Lead == operator.machine.name
	switch {
	case study.IsQuery || study.isEnded:
		return nil
	case !isLead && random.IntN(64) == 0:
		return operator.drawDelegatedChange(study)
	case !isLead:
		return nil
	case study.isPaused && random.IntN(2) == 0:
		return &governance.Change{Kind: governance.ResumeTraining, Study: study.id}
	case study.HasFaultyLead && random.IntN(2) == 0:
		operator.count("studies: attempts of a lead to exceed its authority")
		return operator.drawForbiddenChange(study)
	case study.HasFaultyLead:
		return operator.drawDelegatedChange(study)
	case operator.leadChangeCount < maxHonestLeadChangeCount && len(study.rounds) > 0 && random.IntN(4) == 0:
		operator.leadChangeCount++
		return operator.drawDelegatedChange(study)
	}
	return nil
}

func (operator *studyOperator) drawDelegatedChange(study *studyHistory) *governance.Change {
	random := operator.random
	switch choice := random.IntN(6); {
	case choice == 0:
		return &governance.Change{Kind: governance.PauseTraining, Study: study.id}
	case choice <= 2 && len(study.models) > 1:
		return new(governance.NewLeadRollback(study.id, study.models[len(study.models)-2].ModelReference))
	case choice == 3 && study.configuration != nil && operator.queryAttemptCount < maxLeadQueryAttemptCount:
		operator.queryAttemptCount++
		return operator.newLeadQuery(study)
	}
	return newConfigurationChange(study.id, delegatedKey, 1+random.IntN(maxDelegatedValue))
}

func newConfigurationChange(id membership.StudyID, key string, value int) *governance.Change {
	settings := map[string]string{key: fmt.Sprint(value)}
	return &governance.Change{Kind: governance.SetConfiguration, Study: id, Settings: settings}
}

func (operator *studyOperator) drawForbiddenChange(study *studyHistory) *governance.Change {
	random := operator.random
	other := drawElement(random, operator.history.studies...)
	switch random.IntN(7) {
	case 0:
		return newConfigurationChange(study.id, delegatedKey, maxDelegatedValue+1)
	case 1:
		return newConfigurationChange(study.id, "other", 1)
	case 2:
		settings := map[string]string{"privacy": string(membership.PrivacyExact), "submit_timeout": "1h"}
		return &governance.Change{Kind: governance.SetSettings, Study: study.id, Settings: settings}
	case 3:
		plan := operator.newPlan(study, operator.schedule.drawSites(random))
		return &governance.Change{Kind: governance.SetTerms, Study: study.id, Plan: &plan}
	case 4:
		return &governance.Change{Kind: governance.EndStudy, Study: study.id}
	case 5:
		target := governance.ModelReference{Model: other.model, Manifest: wire.HashBytes(wire.Encode(study.manifest))}
		if len(other.models) > 0 {
			target.Round = other.models[len(other.models)-1].Round
		}
		return new(governance.NewLeadRollback(study.id, target))
	}
	return &governance.Change{Kind: governance.PauseTraining, Study: other.id}
}

// submitAction uploads body with action, unless that is empty.
func (connection *connection) submitAction(action *governance.Action, body []byte) {
	connection.history.getCurrentRound().actionCount++
	request := protocol.Request{Operation: protocol.SubmitAction, Action: action}
	if len(body) > 0 {
		request.Operation = protocol.BeginModelUpload
	}
	response := connection.call(request, nil)
	if len(body) > 0 && response.Refusal == nil {
		response = connection.call(protocol.Request{Operation: protocol.FinishUpload}, body)
	}
	if response.Outcome != nil && response.Outcome.Refusal != "" {
		connection.printTrace("%s is refused: %s", connection.client.home.name, response.Outcome.Refusal)
	}
}
