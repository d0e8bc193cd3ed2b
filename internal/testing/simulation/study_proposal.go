package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

const (
	// delegatedKey may be 1 to maxDelegatedValue.
	delegatedKey      = "step_count"
	maxDelegatedValue = 1000
	leadQueryLimit    = 2
	// A workstation's sum in a query is at most queryRowCount·queryRowBound.
	queryRowCount, queryRowBound = 100, 1000
)

// addStudy prepares the files and the settings of description, which the ledger does not have yet.
func (world *world) addStudy(description Study) *studyHistory {
	study := newStudyHistory(description)
	consortium := &world.schedule.Settings
	cohort := membership.FormatCohort(world.listWorkstationNames(description.Participants))
	study.values = study.newPolicyValues(description.Privacy, cohort)
	study.values["training_time"] = description.TrainingTime.String()
	study.values["check_in_timeout"] = consortium.CheckInTimeout.String()
	study.values["submit_timeout"] = consortium.SubmitTimeout.String()
	if consortium.InvestigationInterval == 1 {
		study.values["mask_layer_count"] = "2"
		study.values["investigation_interval"] = "1"
	}
	if description.IsQuery {
		study.manifest = newQueryManifest(description)
		study.initialModel = study.manifest.NewZeroFile()
	} else {
		study.createFiles()
	}
	settings, err := membership.NewStudySettings(consortium, study.manifest, study.values)
	requireNoError(err, "parse the settings of a study")
	study.settings = &settings
	world.history.plannedStudies = append(world.history.plannedStudies, study)
	return study
}

func (study *studyHistory) newPolicyValues(privacy membership.Privacy, cohort string) map[string]string {
	values := map[string]string{"privacy": string(privacy)}
	switch privacy {
	case membership.PrivacyCohort:
		values["norm_limit"] = "1"
		values["cohort"] = cohort
	case membership.PrivacyDifferential:
		values["privacy_unit"] = string(differential.Patient)
		values["clip_norm"] = "1"
		values["round_rho"] = roundRho.String()
		values["max_rho"] = (roundRho * differential.Decimal(study.BudgetRoundCount)).String()
	}
	return values
}

// createFiles gives the study a model and a trainer that no other has.
func (study *studyHistory) createFiles() {
	study.manifest = model.NewFlatManifest(study.ParameterCount)
	study.manifest.Tensors[0].Name = "the weights of " + study.Name
	study.initialModel = study.manifest.NewZeroFile()
	study.trainer = []byte("the trainer of " + study.Name)
	if study.HasMomentum {
		study.values["server_optimizer"] = string(model.FedAvgM)
	}
}

func newQueryManifest(description Study) *model.Manifest {
	sums := model.TensorSpec{
		Name: "sums", DType: safetensors.I64, Shape: []int{1 + description.ParameterCount/10}, Rule: model.Summed,
		Bound: queryRowBound,
	}
	manifest := &model.Manifest{MaxRowCount: queryRowCount, Tensors: []model.TensorSpec{sums}}
	if description.Privacy == membership.PrivacyDifferential {
		manifest.Tensors[0].DType = safetensors.F64
		noise := model.TensorSpec{Name: model.NoiseTensorName, DType: safetensors.F64, Rule: model.Summed}
		manifest.Tensors = append(manifest.Tensors, noise)
	}
	return manifest
}

func (world *world) listWorkstationNames(sites []int) (names []string) {
	for _, workstation := range world.workstations {
		if slices.Contains(sites, workstation.home.index) {
			names = append(names, workstation.name)
		}
	}
	return names
}

// newPlan leaves out the hospitals that have been removed.
func (world *world) newPlan(study *studyHistory, sites []int) membership.Plan {
	plan := membership.Plan{Name: study.Name, CollusionLimit: study.CollusionLimit, RoundLimit: study.RoundLimit}
	for _, index := range sites {
		if home := world.getMachine(index); !world.isRemoved(home) {
			plan.Participants = append(plan.Participants, home.name)
		}
	}
	plan.Lead = plan.Participants[0]
	if study.IsQuery {
		plan.Query = &membership.Query{Definition: []byte("{}")}
		if study.Privacy == membership.PrivacyExact {
			plan.Query.Workstations = world.listWorkstationNames(sites)
		}
		return plan
	}
	plan.Trainer = wire.HashBytes(study.trainer)
	plan.TrainerSizeBytes = len(study.trainer)
	plan.Delegations = []membership.Delegation{{Key: delegatedKey, Min: "1", Max: fmt.Sprint(maxDelegatedValue)}}
	plan.QueryLimit = leadQueryLimit
	return plan
}

func (world *world) newStudyChange(study *studyHistory) governance.Change {
	plan := world.newPlan(study, study.Participants)
	return governance.NewStudyChange(plan, study.manifest, study.initialModel, study.values, nil)
}

// findStudyChange returns the next change that a quorum should approve, or nil, and the body of its upload.
func (world *world) findStudyChange() (change *governance.Change, body []byte) {
	history := &world.history
	if history.needsHalt() {
		return &governance.Change{Kind: governance.HaltLedger}, nil
	}
	for _, study := range history.plannedStudies[:len(world.schedule.Studies)] {
		if study.terms == nil {
			study.CollusionLimit = min(study.CollusionLimit, history.getNextFaultLimit())
		}
		switch vote, file := history.findStudyVote(study); {
		case vote != nil:
			return vote, file
		case study.terms == nil && !history.isOverlappingQuery(world.newPlan(study, study.Participants)):
			return new(world.newStudyChange(study)), slices.Concat(study.initialModel, study.trainer)
		case study.terms == nil || study.isEnded:
		case !study.hasNextTerms && len(study.NextParticipants) > 0 && study.servedCount > 0:
			plan := world.newPlan(study, study.NextParticipants)
			plan.QueryLimit++ // The participants may be the same.
			return &governance.Change{Kind: governance.SetTerms, Study: study.id, Plan: &plan}, nil
		case study.IsIdle && study.servedCount >= minServedCount:
			return &governance.Change{Kind: governance.EndStudy, Study: study.id}, nil
		}
	}
	// If study 0 cannot train, a round that no other study waits for stays open until a check-in or a change.
	current := history.getCurrentRound()
	if len(history.studies) > 1 && history.studies[0].taskNumber == 0 && !current.hasDeadline &&
		current.admittedAt == 0 && world.Elapsed > current.openedAt+maxTasklessTime {
		return newConfigurationChange(0, delegatedKey, len(history.rounds)), nil
	}
	return nil, nil
}

// newLeadQuery returns a query over some participants of parent, which may evaluate its model.
func (world *world) newLeadQuery(parent *studyHistory) *governance.Change {
	random := world.random
	description := Study{
		Name: fmt.Sprint("query-", len(world.history.plannedStudies)), IsQuery: true, RoundLimit: 1,
		CollusionLimit: parent.CollusionLimit, ParameterCount: random.IntN(40), BudgetRoundCount: 1,
		Privacy:      drawElement(random, membership.PrivacyExact, membership.PrivacyDifferential),
		TrainingTime: drawElement(random, 0, time.Second),
	}
	sites := slices.DeleteFunc(slices.Clone(parent.Participants), func(index int) bool {
		return !world.schedule.isPermanent(index)
	})
	minCount := parent.CollusionLimit + membership.MinSurvivorCount
	description.Participants = sites[:minCount+random.IntN(len(sites)-minCount+1)]
	change := world.newStudyChange(world.addStudy(description))
	change.Study = parent.id
	change.Settings = withoutKeys(change.Settings, "check_in_timeout", "submit_timeout")
	// A faulty lead also names the model of a study that the participants may not have joined.
	source := parent
	if parent.HasFaultyLead {
		source = drawElement(random, world.history.studies...)
	}
	if random.IntN(2) == 0 {
		change.Plan.Query.EvaluatedStudy = cmp.Or(drawElement(random, 0, source.id), parent.id)
		change.Plan.Query.EvaluatedModel = source.model
	}
	return &change
}

func withoutKeys(values map[string]string, keys ...string) map[string]string {
	result := map[string]string{}
	for key, value := range values {
		if !slices.Contains(keys, key) {
			result[key] = value
		}
	}
	return result
}
