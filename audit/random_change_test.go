package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

// drawnSettings holds values for the settings beside the policy. Some are invalid, alone or under some policies.
var drawnSettings = map[string][]string{
	"mask_layer_count": {"1", "2", "2"}, "investigation_interval": {"1", "3"}, "retained_rounds": {"2", "3"},
	"training_time": {"0s", "1m"}, "round_period": {"0s", "10m"}, "round_rho": {"0.25", "0.5", "9"},
	"delta": {"1e-6", "0"}, "clip_norm": {"2"}, "norm_limit": {"0", "8"}, "update_bits": {"15", "31"},
	"server_optimizer": {"fedavg", "fedavgm", "fedadam"}, "server_momentum": {"0"}, "max_sample_count": {"50", "100"},
	"min_neighbor_hospitals": {"0", "2", "3"}, "min_survivor_fraction": {"0.1", "1"}, "metrics": {"", "loss:3:0"},
	"noise_survivor_fraction": {"0.5", "1"}, "weight_cap_ratio": {"4", "8"}, "cohort": {""}, "noise_ratio": {"0"},
}

// drawChange returns any change that a proposal can carry, for a subject that may not exist.
func (ledger *randomLedger) drawChange() (change governance.Change) {
	id := ledger.drawStudyID()
	view := ledger.selectStudy(id)
	switch ledger.drawCase("change", 22, 8, 6, 14, 9, 5, 4, 9, 4, 3, 4, 12) {
	case 0:
		return ledger.drawConsortiumChange()
	case 1:
		return ledger.drawStudy()
	case 2:
		return ledger.drawQuery(ledger.drawActiveStudyID())
	case 3:
		change = governance.Change{Kind: governance.SetSettings, Settings: ledger.drawPolicyValues(view)}
	case 4:
		change = governance.Change{Kind: governance.SetSettings, Settings: ledger.drawSettings()}
	case 5:
		change = governance.Change{Kind: governance.SetConfiguration, Settings: ledger.drawConfiguration()}
	case 6:
		change = ledger.drawModelChange()
	case 7:
		target := ledger.drawModelReference(id)
		change = governance.NewRollbackChange(target, cmp.Or(ledger.manifests[target.Manifest], &view.Manifest),
			view.Settings.GetOptimizer())
		if ledger.drawChance(30) || view.Settings.IsDifferential() {
			maps.Copy(change.Settings,
				drawElement(ledger, ledger.drawSettings(), map[string]string{"round_rho": "0.125"}))
		}
	case 8:
		change = governance.Change{Kind: governance.SetTerms, Plan: ledger.drawPlan(ledger.selectStudy(0))}
		change.Plan.Name = view.GetName()
	case 9:
		change = governance.Change{Kind: governance.PinModel, Model: ledger.drawModelReference(id).Model}
		if len(view.PinnedModels) > 0 {
			change = governance.Change{Kind: governance.UnpinModel, Model: view.PinnedModels[0]}
		}
	case 10:
		change.Kind = drawElement(ledger, governance.PauseTraining, governance.ResumeTraining,
			governance.ResumeTraining)
	default:
		change.Kind = governance.EndStudy
		if view.IsEnded || ledger.drawChance(20) {
			change.Kind = governance.DeleteStudy
		}
	}
	change.Study = id
	return change
}

func (ledger *randomLedger) drawStudy() governance.Change {
	change := ledger.drawModelChange()
	change.Kind = governance.CreateStudy
	change.Plan = ledger.drawPlan(ledger.selectStudy(0))
	change.Settings = ledger.drawPolicyValues(ledger.selectStudy(0).SubstituteStudy(
		&membership.Study{Terms: &membership.Terms{Plan: *change.Plan}}))
	if change.Settings["privacy"] == "" && ledger.drawChance(90) {
		change.Settings = ledger.drawBudgetValues()
	}
	change.Configuration = drawElement(ledger, nil, ledger.drawConfiguration())
	return change
}

func (ledger *randomLedger) drawConsortiumChange() governance.Change {
	name := ledger.drawHospitalName()
	kind := []governance.Kind{
		governance.AddHospital, governance.AddMember, governance.PromoteMember, governance.ReplaceKey,
		governance.RemoveHospital, governance.SuspendHospital, governance.ResumeHospital, governance.HaltLedger, "",
	}[ledger.drawCase("kind", 2, 6, 2, 3, 4, 1, 3, 1, 2)]
	index := membership.FindHospital(ledger.Membership.Hospitals, name)
	switch kind {
	case governance.AddHospital, governance.AddMember, governance.PromoteMember, governance.ReplaceKey:
		isMember := kind == governance.AddMember ||
			kind == governance.ReplaceKey && index >= 0 && ledger.Membership.Hospitals[index].IsMember
		hospital := ledger.newHospital(name, ledger.drawKeyName(name), isMember != ledger.drawChance(5))
		digest := membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil)
		return governance.NewValidatorChange(kind, hospital, ledger.getPrivateKey(hospital.Key).Sign(digest))
	case governance.HaltLedger:
		return governance.Change{Kind: kind}
	case "":
		auditorKey := ledger.registerKey(drawElement(ledger, "auditor", ledger.drawWorkstationName(name)))
		return drawElement(ledger,
			governance.Change{Kind: governance.SetAddress, Name: name, Address: ledger.drawHospitalName() + ":2"},
			governance.Change{Kind: governance.SetQuota, Name: name, Quota: ledger.random.IntN(5)},
			governance.Change{Kind: governance.SetSampleQuota, Name: name, SampleQuota: ledger.random.Uint64N(400)},
			governance.Change{Kind: governance.SetLinkRate, Name: name, LinkMbitPerSecond: 50},
			governance.Change{Kind: governance.SetLocalRate, Name: name, LocalMbitPerSecond: 80},
			governance.Change{Kind: governance.AddAuditor, Name: "auditor", Key: auditorKey},
			governance.Change{Kind: governance.RemoveAuditor, Name: "auditor"})
	}
	return governance.Change{Kind: kind, Name: name}
}

// drawModelChange has few values, so that several studies and rounds share a digest, also under two manifests.
func (ledger *randomLedger) drawModelChange() governance.Change {
	manifest, file := model.NewFlatModel(drawElement(ledger, 8, 8, 16))
	file[len(file)-1] = drawElement[byte](ledger, 1, 2, 3)
	manifest.Tensors[0].RoundsTowardZero = ledger.drawChance(20)
	change := governance.NewModelChange(manifest, file)
	ledger.files[change.Model] = file
	ledger.manifests[change.ManifestDigest] = manifest
	return change
}

// drawModelReference usually returns a retained model, and otherwise one that any study has ever had.
func (ledger *randomLedger) drawModelReference(id membership.StudyID) governance.ModelReference {
	if ledger.drawChance(85) {
		retained := drawElement(ledger, ledger.Snapshot.ListStudyModels(id)...)
		return retained.GetReference()
	}
	seen := drawElement(ledger, ledger.seenModels...)
	return governance.ModelReference{Round: seen.Round, Model: seen.Digest, Manifest: seen.Manifest}
}

func (ledger *randomLedger) drawSettings() map[string]string {
	values := map[string]string{}
	for range drawElement(ledger, 1, 1, 2) {
		name := drawElement(ledger, slices.Sorted(maps.Keys(drawnSettings))...)
		values[name] = drawElement(ledger, drawnSettings[name]...)
	}
	return values
}

func (ledger *randomLedger) drawPolicyValues(view *membership.Membership) map[string]string {
	cohort := membership.ParseCohort(view.GetDefaultCohort())
	return []map[string]string{
		{"privacy": "exact", "mask_layer_count": drawElement(ledger, "1", "2")},
		{"privacy": "cohort", "norm_limit": "8"},
		{"privacy": "cohort", "norm_limit": "8", "cohort": membership.FormatCohort(drawSubset(ledger, cohort, 90))},
		{"cohort": drawElement(ledger, "", membership.FormatCohort(cohort))},
		ledger.drawBudgetValues(),
	}[ledger.drawCase("policy", 2, 2, 1, 1, 2)]
}

func (ledger *randomLedger) drawBudgetValues() map[string]string {
	return map[string]string{
		"privacy": "differential", "clip_norm": "1", "norm_limit": "0", "round_rho": "0.25",
		"privacy_unit": drawElement(ledger, "patient", "patient", "patient", "workstation"),
		"max_rho":      drawElement(ledger, "0.25", "0.5", "1", "2", "4"),
	}
}

func (ledger *randomLedger) drawConfiguration() map[string]string {
	return map[string]string{drawElement(ledger, "rate", "rate", "epochs"): drawElement(ledger, "0.1", "0.5", "2", "")}
}

// drawPlan invites most participants of parent.
func (ledger *randomLedger) drawPlan(parent *membership.Membership) *membership.Plan {
	ledger.counter++
	faultLimit := ledger.Committee.GetThreshold() - 1
	plan := &membership.Plan{
		Name: fmt.Sprint("study-", ledger.counter), CollusionLimit: drawElement(ledger, 1, faultLimit, faultLimit, 2),
		RoundLimit: drawElement[uint64](ledger, 0, 0, 2, 5), QueryLimit: drawElement(ledger, 0, 2, 5),
		Delegations: []membership.Delegation{{Key: "rate", Min: "0.1", Max: "0.5"}},
	}
	if ledger.drawChance(5) {
		plan.Name = ledger.selectStudy(ledger.drawStudyID()).GetName()
	}
	for _, hospital := range drawSubset(ledger, parent.ListParticipants(), 85) {
		plan.Participants = append(plan.Participants, hospital.Name)
	}
	plan.Lead = drawElement(ledger, plan.Participants...)
	return plan
}

// drawQuery returns one over the participants of study id, which may evaluate one of its models.
func (ledger *randomLedger) drawQuery(id membership.StudyID) governance.Change {
	parent := ledger.selectStudy(id)
	plan := ledger.drawPlan(parent)
	plan.RoundLimit = 1
	plan.QueryLimit = 0
	plan.Delegations = nil
	plan.Query = &membership.Query{Definition: []byte("{}")}
	if parent.Terms != nil && ledger.drawChance(90) {
		plan.Participants = parent.Terms.Participants
		plan.Lead = parent.Terms.Lead
		plan.CollusionLimit = parent.Terms.CollusionLimit
	}
	if ledger.drawChance(60) {
		plan.Query.EvaluatedStudy = id
		plan.Query.EvaluatedModel = ledger.drawModelReference(id).Model
	}
	sums := model.TensorSpec{Name: "count", DType: safetensors.I64, Shape: []int{4}, Rule: model.Summed, Bound: 1}
	manifest := &model.Manifest{Tensors: []model.TensorSpec{sums}, MaxRowCount: 1000}
	settings := map[string]string{"privacy": "exact"}
	if ledger.drawChance(60) {
		settings = ledger.drawBudgetValues()
		settings["max_rho"] = drawElement(ledger, "0.25", "0.25", "0.5", "1")
		delete(settings, "norm_limit")
		manifest.Tensors[0].DType = safetensors.F64
		manifest.Tensors = append(manifest.Tensors,
			model.TensorSpec{Name: model.NoiseTensorName, DType: safetensors.F64, Rule: model.Summed})
	} else {
		for _, name := range plan.Participants {
			plan.Query.Workstations = append(plan.Query.Workstations, name+"-0")
		}
	}
	change := governance.NewStudyChange(*plan, manifest, manifest.NewZeroFile(), settings, nil)
	ledger.manifests[wire.HashBytes(wire.Encode(manifest))] = manifest
	return change
}
