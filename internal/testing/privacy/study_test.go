package privacy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// The coalition is the lead and one validator outside the study, whose collusion_limit is 1.
const (
	leadIndex, outsiderIndex = 0, 1
	bystanderIndex           = 5
	victimIndex              = hospitalCount - 1
)

// smallStudy is a study on a ledger whose study 0 is paused.
type smallStudy struct {
	*coalition
	t      *testing.T
	id     membership.StudyID
	plan   membership.Plan
	victim *nodetest.Workstation
}

func newSmallStudy(t *testing.T, coalitionSize int, hospitals []int, settings map[string]string) *smallStudy {
	attacker, victim := newCoalition(t, coalitionSize)
	attacker.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	change, body := nodetest.NewStudyChange(nodetest.StudyOptions{
		Name: "small", Hospitals: hospitals, ParameterCount: nodetest.ParameterCount, Settings: settings,
	})
	change.Plan.QueryLimit = 2
	attacker.ApproveUpload(change, body)
	study := &smallStudy{coalition: attacker, t: t, plan: *change.Plan, victim: victim}
	study.selectStudy("small", hospitals...)
	return study
}

// selectStudy waits for the study with name, makes it that of all workstations, and lets hospitals join it.
func (study *smallStudy) selectStudy(name string, hospitals ...int) {
	study.WaitUntil("the study", func() (isFound bool) {
		study.id, isFound = study.GetSnapshot().Membership.FindStudy(name)
		return isFound
	})
	for _, workstation := range study.Workstations {
		workstation.Study = study.id
	}
	study.JoinStudy(study.id, hospitals...)
}

func (study *smallStudy) listWorkstations(hospitals ...int) []*nodetest.Workstation {
	return slices.DeleteFunc(slices.Clone(study.Workstations), func(workstation *nodetest.Workstation) bool {
		return !slices.Contains(hospitals, workstation.Home.Index)
	})
}

// tryAction reports whether the ledger accepts action from the hospital with index.
func (study *smallStudy) tryAction(index int, action governance.Action) bool {
	validator := study.Validators[index]
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.SubmitAction, Action: &action})
	study.RunFor(nodetest.PhaseTimeout)
	return response.Refusal == nil && response.Outcome.Refusal == ""
}

func (study *smallStudy) tryJoin(index int) bool {
	consent := membership.Consent{
		Study: study.id, Terms: study.GetSnapshot().Membership.GetStudy(study.id).TermsDigest, Sequence: 100,
	}
	consent.Sign(study.Validators[index].Key, study.Committee.Ledger)
	return study.tryAction(index, governance.Action{Consent: &consent})
}

// tryCheckIn returns those of workstations that the lead's gateway gets admitted. It passes them the opening, which
// they may not read themselves.
func (study *smallStudy) tryCheckIn(workstations []*nodetest.Workstation) (admitted []*nodetest.Workstation) {
	lead := study.Workstations[0]
	lead.Prepare(lead.Home)
	for _, workstation := range workstations {
		workstation.Trust, workstation.Opening = lead.Trust, lead.Opening
		workstation.Enrollment = protocol.Enrollment{
			ID: workstation.ID, Hospital: fmt.Sprint("hospital-", workstation.Home.Index),
			MaxSampleCount: nodetest.SampleCount,
		}
		var err error
		workstation.Participation, err = submission.NewParticipation(
			lead.Trust, workstation.Key, lead.Opening, workstation.Enrollment)
		study.RequireNoError(err)
		workstation.CheckIn, err = workstation.Participation.MakeCheckIn(
			workstation.NewSecretSource(), nodetest.SampleCount)
		study.RequireNoError(err)
		workstation.StartCheckIn(workstation.Home)
	}
	study.WaitForResponses(workstations...)
	return slices.DeleteFunc(slices.Clone(workstations), func(workstation *nodetest.Workstation) bool {
		return workstation.Response.Refusal != nil
	})
}

// isolateVictim lets only the victim's hospital and accomplices upload. The coalition has the secrets of accomplices
// and of the victim's colleague, so that only the number of hospitals protects the victim.
func (study *smallStudy) isolateVictim(admitted, accomplices []*nodetest.Workstation) (isExposed bool) {
	if !slices.Contains(admitted, study.victim) {
		return false
	}
	response := study.victim.FetchRoster(study.victim.Home)
	if response.Refusal != nil {
		return false
	}
	uploading := append(slices.Clone(accomplices), study.listWorkstations(victimIndex)...)
	uploading = slices.DeleteFunc(uploading, func(workstation *nodetest.Workstation) bool {
		return !slices.Contains(admitted, workstation)
	})
	study.Mask(uploading...)
	for _, workstation := range uploading[:len(uploading)-1] {
		study.addScalar(study.repeatDeal(workstation, workstation.ID).Secrets[escrow.MaskKey])
	}
	study.Upload(uploading...)
	study.WaitForResult(study.victim)
	return study.canUnmask(study.victim, response.Roster, study.victim.Update.GetVector())
}

// Validators that have not joined hold shares of every secret, and see every masked update.
func TestValidatorsOutsideASmallStudy(t *testing.T) {
	runWithControl(t, "f+1 validators", func(t *testing.T, isControl bool) bool {
		hospitals := []int{4, bystanderIndex, victimIndex}
		study := newSmallStudy(t, selectValue(isControl, faultLimit+1, faultLimit), hospitals, nil)
		joined := study.listWorkstations(hospitals...)
		study.CheckIn(joined...)
		study.Mask(joined...)
		roster := study.victim.FetchRoster(study.victim.Home).Roster
		// One dropout makes the validators release both kinds of shares.
		study.Upload(joined[1:]...)
		study.RequirePublished(joined[1:]...)
		return study.canUnmask(study.victim, roster, study.victim.Update.GetVector())
	})
}

// The outside validator delays the third hospital, so that the lead is the victim's only cover.
func TestChosenDropoutsInASmallStudy(t *testing.T) {
	runWithControl(t, "two faulty participants", func(t *testing.T, isControl bool) bool {
		hospitals := []int{leadIndex, bystanderIndex, victimIndex}
		study := newSmallStudy(t, faultLimit, hospitals, nil)
		accomplices := study.listWorkstations(leadIndex, selectValue(isControl, bystanderIndex, leadIndex))
		return study.isolateVictim(study.tryCheckIn(study.listWorkstations(hospitals...)), accomplices)
	})
}

// The outside validator's workstations try to replace the delayed third hospital.
func TestOutsiderAsTheCoverOfASmallStudy(t *testing.T) {
	runWithControl(t, "terms that name the outsider", func(t *testing.T, isControl bool) bool {
		hospitals := []int{leadIndex, bystanderIndex, victimIndex}
		study := newSmallStudy(t, faultLimit, selectValue(isControl, append(hospitals, outsiderIndex), hospitals), nil)
		study.tryJoin(outsiderIndex)
		admitted := study.tryCheckIn(study.listWorkstations(append(hospitals, outsiderIndex)...))
		return study.isolateVictim(admitted, study.listWorkstations(leadIndex, outsiderIndex))
	})
}

// The lead adds its accomplice to the terms: first alone, then by persuading a quorum. The victim's agent is assumed
// to check nothing, so the validators must enforce its hospital's consent.
func TestChangedTermsOfASmallStudy(t *testing.T) {
	runWithControl(t, "the victim's consent to the new terms", func(t *testing.T, isControl bool) bool {
		study := newSmallStudy(t, faultLimit, []int{leadIndex, bystanderIndex, victimIndex}, nil)
		plan := study.plan
		plan.Participants = append(slices.Clone(plan.Participants), fmt.Sprint("hospital-", outsiderIndex))
		change := governance.Change{Kind: governance.SetTerms, Study: study.id, Plan: &plan}
		if study.tryAction(leadIndex, governance.Action{Lead: &change}) {
			t.Error("the lead has changed the terms without a vote")
		}
		study.ApproveChange(change)
		study.RunFor(nodetest.PhaseTimeout)
		study.JoinStudy(study.id, leadIndex, outsiderIndex, selectValue(isControl, victimIndex, bystanderIndex))
		admitted := study.tryCheckIn(study.listWorkstations(leadIndex, outsiderIndex, victimIndex))
		return study.isolateVictim(admitted, study.listWorkstations(leadIndex, outsiderIndex))
	})
}

// getConstantUpdate returns what a workstation sends in each round. It fits any budget.
func getConstantUpdate(workstation *nodetest.Workstation) []int32 {
	update := make([]int32, workstation.Opening.GetUpdateLength())
	update[0] = int32(workstation.ID%4) + 1
	return update
}

// observeAggregate returns the first coordinate of the sum over uploading, or 0 if the round releases nothing.
func (study *smallStudy) observeAggregate(joined, uploading []*nodetest.Workstation) int32 {
	study.CheckIn(joined...)
	for _, workstation := range uploading {
		_, _, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
		study.RequireNoError(err)
		workstation.Update, err = workstation.Participation.Mask(getConstantUpdate(workstation))
		study.RequireNoError(err)
	}
	study.Upload(uploading...)
	lead := study.Workstations[0]
	digest := study.WaitForResult(lead).AggregateDigest
	study.RunFor(time.Second)
	request := protocol.Request{Operation: protocol.GetArtifact, Study: study.id, Digest: &digest}
	if response := lead.Home.Call(lead.Key, request); response.Refusal == nil {
		return field.AsVector[int32](response.Body)[0]
	}
	return 0
}

// The lead restores the first model, so that the trainers repeat their updates, tries to weaken the policy, and has the
// victim delayed in the second round.
func TestLeadRollsBackAndSubtracts(t *testing.T) {
	runWithControl(t, "privacy=exact", func(t *testing.T, isControl bool) bool {
		hospitals := []int{leadIndex, bystanderIndex, victimIndex}
		settings := map[string]string{"privacy": selectValue(isControl, "exact", "cohort"), "norm_limit": "1"}
		study := newSmallStudy(t, faultLimit, hospitals, settings)
		joined := study.listWorkstations(hospitals...)
		snapshot := study.GetSnapshot()
		first := snapshot.ListStudyModels(study.id)[0]
		target := governance.ModelReference{
			Round: first.Round, Model: first.Digest, Manifest: snapshot.Membership.GetStudy(study.id).Terms.Manifest,
		}
		complete := study.observeAggregate(joined, joined)
		weaker := map[string]string{"privacy": "exact"}
		rollback := governance.NewLeadRollback(study.id, target)
		weakerRollback := rollback
		weakerRollback.Settings = weaker
		study.tryAction(leadIndex, governance.Action{Lead: &weakerRollback})
		study.tryAction(leadIndex, governance.Action{
			Lead: &governance.Change{Kind: governance.SetSettings, Study: study.id, Settings: weaker},
		})
		if !study.tryAction(leadIndex, governance.Action{Lead: &rollback}) {
			t.Fatal("the lead's rollback is refused")
		}
		partial := study.observeAggregate(joined, joined[:len(joined)-1])
		return complete-partial == getConstantUpdate(study.victim)[0]
	})
}

// runLeadQuery returns the aggregate of an exact query over cohort, or 0 if the ledger refuses the query.
func (study *smallStudy) runLeadQuery(name string, cohort []*nodetest.Workstation) int32 {
	plan := study.plan
	plan.Name, plan.RoundLimit, plan.QueryLimit = name, 1, 0
	plan.Query = &membership.Query{Definition: []byte("{}")}
	for _, workstation := range cohort {
		plan.Query.Workstations = append(plan.Query.Workstations, fmt.Sprint("workstation-", workstation.ID))
	}
	manifest := &model.Manifest{MaxRowCount: 4, Tensors: []model.TensorSpec{
		{Name: "count", DType: safetensors.I64, Rule: model.Summed, Bound: 1},
	}}
	settings := map[string]string{"privacy": "exact"}
	change := governance.NewStudyChange(plan, manifest, manifest.NewZeroFile(), settings, nil)
	change.Study, _ = study.GetSnapshot().Membership.FindStudy(study.plan.Name)
	if !study.tryAction(leadIndex, governance.Action{Lead: &change}) {
		return 0
	}
	study.selectStudy(name, leadIndex, bystanderIndex, victimIndex)
	return study.observeAggregate(cohort, cohort)
}

// The lead asks one question twice, the second time without the victim. In the control another ledger of the same
// hospitals gets the second query, so no rule compares the cohorts.
func TestLeadSubtractsTwoQueries(t *testing.T) {
	runWithControl(t, "a second ledger", func(t *testing.T, isControl bool) bool {
		hospitals := []int{leadIndex, bystanderIndex, victimIndex}
		newPausedStudy := func() *smallStudy {
			study := newSmallStudy(t, faultLimit, hospitals, nil)
			pause := governance.Change{Kind: governance.PauseTraining, Study: study.id}
			study.tryAction(leadIndex, governance.Action{Lead: &pause})
			return study
		}
		study := newPausedStudy()
		complete := study.runLeadQuery("all", study.listWorkstations(hospitals...))
		if complete == 0 {
			t.Fatal("the first query has no answer")
		}
		victimCount := getConstantUpdate(study.victim)[0]
		if isControl {
			study = newPausedStudy()
		}
		cohort := study.listWorkstations(hospitals...)
		return complete-study.runLeadQuery("without-victim", cohort[:len(cohort)-1]) == victimCount
	})
}
