package round_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var lungHospitals = []int{0, 1, 7}

// newLungLedger has 7 validators and the members h7 and h8. Study 1 has h0 as its lead, and has not had a round.
func newLungLedger(t failer, settings values) *studyLedger {
	ledger := newStudyLedger(t, 7, 2, 2)
	ledger.startStudy(newStudyChange("lung", lungHospitals, settings))
	return ledger
}

func TestLedgerWithoutStudiesLogsNothingAboutThem(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 2)
	ledger.applyChange(governance.Change{Kind: governance.ResumeTraining})
	ledger.publishRound(0)
	ledger.publishRound(0)
	for _, word := range []string{"study", "task", "previous_round", "terms", "trainer", "releases"} {
		if log := bytes.Join(ledger.entries, nil); bytes.Contains(log, []byte(word)) {
			t.Errorf("the log contains %q: %s", word, log)
		}
	}
	requireEqual(t, "HasLatest", ledger.GetCheckInStart().HasLatest, false)
}

func TestInvalidStudiesAreRefused(t *testing.T) {
	type change = governance.Change
	for expected, edit := range map[string]func(*change){
		"":                                 func(*change) {},
		"study name is":                    func(study *change) { study.Plan.Name = "../lung" },
		`"lung" belongs to study 1`:        func(study *change) { study.Plan.Name = "lung" },
		`"default" belongs to study 0`:     func(study *change) { study.Plan.Name = "default" },
		`lists "h0" twice`:                 func(study *change) { study.Plan.Participants[1] = "h0" },
		"not a hospital of the consortium": func(study *change) { study.Plan.Participants[1] = "h99" },
		"has 2 participants":               func(study *change) { study.Plan.Participants = listHospitals(0, 1) },
		"collusion_limit is 0":             func(study *change) { study.Plan.CollusionLimit = 0 },
		"at most 2 with 7 validators":      func(study *change) { study.Plan.CollusionLimit = 3 },
		"one of the participants":          func(study *change) { study.Plan.Lead = "h6" },
		"has no lead":                      func(study *change) { study.Plan.Lead = "" },
		"two ascending numbers":            func(study *change) { study.Plan.Delegations[0].Min = "1" },
		`range "1e-5" to "Inf"`:            func(study *change) { study.Plan.Delegations[0].Max = "Inf" },
		"both or neither":                  func(study *change) { study.Plan.Trainer = wire.Digest{1} },
		"no setting privacy":               func(study *change) { study.Settings = nil },
		"setting of the consortium":        func(study *change) { study.Settings["round_period"] = "1m" },
		"training_time is":                 func(study *change) { study.Settings["training_time"] = "-1s" },
		"requires norm_limit":              func(study *change) { study.Settings["privacy"] = "cohort" },
		"configuration key":                func(study *change) { study.Configuration["a b"] = "1" },
		"names study 1":                    func(study *change) { study.Study = 1 },
		"unknown kind":                     func(study *change) { study.Plan = nil },
		"manifest has digest":              func(study *change) { study.Manifest = nil },
		"tensors of a query are summed": func(study *change) {
			query := newQueryChange("query", lungHospitals, false)
			study.Manifest, study.ManifestDigest = query.Manifest, query.ManifestDigest
		},
		"expected only participants": func(study *change) {
			study.Settings = values{"privacy": "cohort", "norm_limit": "1", "cohort": "h0-0,h1-0,h6-0"}
		},
		"bytes in the log": func(study *change) {
			study.Plan.Delegations[1].Choices = repeatValue(strings.Repeat("<", 1000), 10)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			study := newStudyChange("heart", []int{0, 1, 2, 3, 4}, newExactSettings())
			edit(&study)
			newLungLedger(t, newExactSettings()).requireOutcome(0, newProposal(study), expected)
		})
	}
}

func TestNumberOfActiveStudiesIsLimitedAndIDsAreNotReused(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	ledger.skipsChecks = true
	newChange := func(index int) governance.Change {
		return newStudyChange(fmt.Sprint("study-", index), []int{0, 1, 2}, newExactSettings())
	}
	for index := range membership.MaxActiveStudies {
		ledger.applyChange(newChange(index))
	}
	ledger.requireOutcome(0, newProposal(newChange(-1)), "studies are active")
	deletion := governance.Change{Kind: governance.DeleteStudy, Study: 1}
	ledger.requireOutcome(0, newProposal(deletion), "is active")
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
	model := ledger.getStudy(1).Model
	ledger.applyChange(governance.Change{Kind: governance.PinModel, Study: 1, Model: model})
	ledger.requireOutcome(0, newProposal(deletion), "pinned")
	ledger.applyChange(governance.Change{Kind: governance.UnpinModel, Study: 1, Model: model})
	ledger.applyChange(deletion)
	requireEqual(t, "the number of artifacts", len(ledger.Snapshot.ListStudyArtifacts(1)), 0)
	ledger.requireOutcome(0, newProposal(newChange(0)), "never reused")
	ledger.applyChange(newChange(-1))
	requireEqual(t, "the new ID", findLast[auditlog.Study](ledger, "study").Study, membership.MaxActiveStudies+1)
}

func TestConsentIsBoundToLedgerStudyTermsAndHospital(t *testing.T) {
	type consent = membership.Consent
	for _, test := range []struct {
		expected            string
		hospital            int
		edit, editSignature func(*studyLedger, *consent)
	}{
		{expected: "", hospital: 7},
		{expected: "do not name hospital", hospital: 2},
		{expected: "has no terms", edit: func(_ *studyLedger, joined *consent) { joined.Study = 0 }},
		{expected: "does not exist", edit: func(_ *studyLedger, joined *consent) { joined.Study = 3 }},
		{expected: "read them again", edit: func(ledger *studyLedger, joined *consent) {
			joined.Terms = ledger.getStudy(1).Membership.TermsDigest
		}},
		{expected: "no enrolled workstation", edit: func(_ *studyLedger, joined *consent) {
			joined.Workstations = []string{"h1-0"}
		}},
		{expected: "not signed", editSignature: func(ledger *studyLedger, joined *consent) {
			joined.Sign(ledger.keys["h0"], wire.Digest{1})
		}},
		{expected: "not signed", editSignature: func(ledger *studyLedger, joined *consent) {
			joined.Sign(ledger.keys["h1"], ledger.Domain.Ledger)
		}},
		{expected: "not signed", editSignature: func(_ *studyLedger, joined *consent) {
			joined.Workstations = []string{"h0-0"}
		}},
	} {
		ledger := newLungLedger(t, newExactSettings())
		ledger.applyChange(newStudyChange("twin", lungHospitals, newExactSettings()))
		joined := ledger.newConsent(test.hospital, 2)
		if test.edit != nil {
			test.edit(ledger, joined)
		}
		action := ledger.signConsent(test.hospital, joined)
		if test.editSignature != nil {
			test.editSignature(ledger, joined)
		}
		ledger.requireOutcome(test.hospital, action, test.expected)
	}
}

func TestOnlyChosenWorkstationsOfJoinedHospitalsAreEligible(t *testing.T) {
	ledger := newStudyLedger(t, 7, 2, 2)
	ledger.applyChange(newStudyChange("lung", []int{0, 1, 2, 3, 7}, newExactSettings()))
	ledger.joinStudy(1, 0, 7)
	ledger.endForChange()
	requireEqual(t, "the open study with two hospitals", ledger.Study.GetID(), 0)
	chosen := ledger.newConsent(1, 1)
	chosen.Workstations = []string{"h1-1"}
	ledger.requireOutcome(1, ledger.signConsent(1, chosen), "")
	stale := ledger.signConsent(2, ledger.newConsent(2, 1))
	ledger.requireOutcome(2, stale, "")
	ledger.leaveStudy(1, 2)
	ledger.requireOutcome(2, stale, "sequence")
	ledger.endForChange()
	var eligible []string
	for id, workstation := range ledger.Membership.Workstations {
		isEligible := ledger.Directory.GetEligibleHospital(uint32(id)) >= 0
		requireEqual(t, "the access of "+workstation.Name, ledger.Membership.HasJoinedWith(&workstation), isEligible)
		if isEligible {
			eligible = append(eligible, workstation.Name)
		}
	}
	requireEqual(t, "the eligible workstations", strings.Join(eligible, " "), "h0-0 h0-1 h1-1 h7-0 h7-1")
	ledger.publishRound(1)
}

func TestChangedTermsNeedConsentAgain(t *testing.T) {
	setTerms := func(edit func(*membership.Plan)) governance.Change {
		plan := newStudyChange("lung", lungHospitals, nil).Plan
		edit(plan)
		return governance.Change{Kind: governance.SetTerms, Plan: plan}
	}
	setSettings := func(settings values) governance.Change {
		return governance.Change{Kind: governance.SetSettings, Settings: settings}
	}
	for name, test := range map[string]struct {
		change       governance.Change
		keepsConsent bool
	}{
		"participant": {change: setTerms(func(plan *membership.Plan) {
			plan.Participants = listHospitals(0, 1, 7, 8)
		})},
		"lead":   {change: setTerms(func(plan *membership.Plan) { plan.Lead = "h1" })},
		"rounds": {change: setTerms(func(plan *membership.Plan) { plan.RoundLimit = 9 })},
		"range":  {change: setTerms(func(plan *membership.Plan) { plan.Delegations[0].Max = "1" })},
		"trainer": {change: setTerms(func(plan *membership.Plan) {
			plan.Trainer = wire.Digest{1}
			plan.TrainerSizeBytes = 1
		})},
		"budget":        {change: setSettings(newDifferentialSettings(9))},
		"policy":        {change: setSettings(newExactSettings())},
		"manifest":      {change: governance.NewModelChange(model.NewFlatModel(3))},
		"same terms":    {setTerms(func(*membership.Plan) {}), true},
		"same manifest": {governance.NewModelChange(model.NewFlatModel(20)), true},
		"timeout":       {setSettings(values{"submit_timeout": "1m"}), true},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newLungLedger(t, newDifferentialSettings(3))
			founding := wire.Encode(ledger.Snapshot.Membership.Study)
			test.change.Study = 1
			ledger.applyChange(test.change)
			requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h1"), test.keepsConsent)
			requireEqual(t, "whether the study trains", ledger.Study.GetID() == 1, test.keepsConsent)
			requireEqual(t, "study 0", string(wire.Encode(ledger.Snapshot.Membership.Study)), string(founding))
			requireEqual(t, "the logged terms", findLast[auditlog.Study](ledger, "study").Terms.ComputeDigest(
				ledger.Domain.Ledger), ledger.getStudy(1).Membership.TermsDigest)
			ledger.joinStudy(1, lungHospitals...)
			ledger.endForChange()
			ledger.publishRound(1)
		})
	}
}

func TestReturnToEarlierTermsRevivesNoConsent(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	for _, settings := range []values{newDifferentialSettings(3), newExactSettings()} {
		ledger.applyChange(governance.Change{Kind: governance.SetSettings, Study: 1, Settings: settings})
	}
	requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h1"), false)
}

func (ledger *studyLedger) replaceKey(index int) {
	key := deriveKey("another key")
	hospital := ledger.Membership.Hospitals[index]
	hospital.Key = key.GetPublicKey()
	signature := key.Sign(membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil))
	ledger.applyChange(governance.NewValidatorChange(governance.ReplaceKey, hospital, signature))
	ledger.keys[hospital.Name] = key
}

func TestHospitalWithAVoidedConsentRegainsTheModelsOfAnEndedStudy(t *testing.T) {
	ledger := newStudyLedger(t, 7, 2, 2)
	change := newStudyChange("lung", []int{0, 1, 2, 3}, newExactSettings())
	ledger.applyChange(change)
	ledger.joinStudy(1, 0, 1, 2)
	change.Plan.RoundLimit = 9
	ledger.applyChange(governance.Change{Kind: governance.SetTerms, Study: 1, Plan: change.Plan})
	ledger.joinStudy(1, 1)
	ledger.leaveStudy(1, 2)
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
	ledger.replaceKey(1)

	// The consent of h0 is to earlier terms, and that of h1 by an earlier key. h2 has left, and h3 has never joined.
	ledger.joinStudy(1, 0, 1)
	for _, hospital := range []int{2, 3} {
		ledger.requireOutcome(hospital, ledger.signConsent(hospital, ledger.newConsent(hospital, 1)), "has ended")
	}
	ledger.endForChange()
	for hospital, expected := range []bool{true, true, false, false} {
		name := formatHospital(hospital)
		requireEqual(t, "HasJoined of "+name, ledger.getStudy(1).Membership.HasJoined(name), expected)
	}
	requireEqual(t, "IsEnded", ledger.getStudy(1).Membership.IsEnded, true)
}

func TestReplacedKeyOfAHospitalVoidsItsConsent(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.replaceKey(1)
	requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h1"), false)
	requireEqual(t, "the task's number", ledger.getStudy(1).Task.Number, 0)
	// An epoch's proof is that of the last entry before the round_open entry.
	requireText(t, "the entry before the opening", string(ledger.entries[len(ledger.entries)-2]), `"type":"epoch"`)
}

func TestVoteForAStudyAcceptsNoPolicyForStudyZero(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	action := newProposal(newStudyChange("lung", []int{0, 1, 2}, newExactSettings()))
	policy := membership.Policy{Privacy: membership.PrivacyExact}
	action.Accept = membership.SignAcceptance(ledger.keys["h0"], ledger.Domain.Ledger, policy, 1)
	ledger.approveProposal(ledger.requireOutcome(0, action, "").Proposal)
	ledger.endForChange()
	requireEqual(t, "the number of acceptances", len(ledger.Snapshot.Membership.Acceptances), 0)
}

func TestLeavingAppliesFromTheNextRoster(t *testing.T) {
	for _, test := range []struct {
		leavesBeforeRoster bool
		expectedCount      int
	}{{true, 6}, {false, 8}} {
		ledger := newStudyLedger(t, 7, 2, 2)
		ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 7}, newExactSettings()))
		ledger.checkIn(getEqualSampleCount)
		if test.leavesBeforeRoster {
			ledger.leaveStudy(1, 7)
		}
		ledger.sendNotices(protocol.PayloadRosterNotice)
		if !test.leavesBeforeRoster {
			ledger.leaveStudy(1, 7)
		}
		requireEqual(t, "the roster's size", len(ledger.Roster.Members), test.expectedCount)
		requireEqual(t, "LeftHospitals", slices.Contains(ledger.Roster.LeftHospitals, "h7"), test.leavesBeforeRoster)
		requireText(t, "the abort reason", ledger.closeUploads(), "")
		ledger.voteForResult()
		requireEqual(t, "HasJoined", ledger.Membership.HasJoined("h7"), false)
	}
}

func TestLeadHasOnlyTheDelegatedAuthority(t *testing.T) {
	configure := func(key, value string) governance.Change {
		return governance.Change{Kind: governance.SetConfiguration, Study: 1, Settings: values{key: value}}
	}
	newChange := func(kind governance.Kind) governance.Change { return governance.Change{Kind: kind, Study: 1} }
	ledger := newLungLedger(t, newExactSettings())
	ledger.publishRound(1)
	first := ledger.Models[0].GetReference()
	withSettings := governance.NewLeadRollback(1, first)
	withSettings.Settings = values{"min_survivor_fraction": "0.01"}
	newModel := governance.NewModelChange(model.NewFlatModel(20))
	newModel.Study = 1
	for _, test := range []struct {
		hospital int
		change   governance.Change
		expected string
	}{
		{0, configure("learning_rate", "1e-2"), ""},
		{0, configure("schedule", "step"), ""},
		{1, configure("learning_rate", "1e-2"), "the lead of study"},
		{0, configure("learning_rate", "0.011"), "delegate only"},
		{0, configure("learning_rate", "0"), "delegate only"},
		{0, configure("learning_rate", "NaN"), "delegate only"},
		{0, configure("learning_rate", ""), "delegate only"},
		{0, configure("schedule", "h1"), "delegate only"},
		{0, configure("epochs", "2"), "do not delegate"},
		{0, governance.Change{Kind: governance.PauseTraining}, "has no terms"},
		{0, governance.Change{Kind: governance.SuspendHospital, Name: "h1", Study: 1}, "does not use"},
		{0, governance.Change{Kind: governance.SetSettings, Study: 1, Settings: newExactSettings()}, "needs a quorum"},
		{0, newModel, "needs a quorum"},
		{0, newChange(governance.EndStudy), "needs a quorum"},
		{0, withSettings, "changes a setting"},
		{0, governance.NewLeadRollback(1, ledger.Snapshot.ListModels()[0].GetReference()), "or the manifest"},
		{0, governance.NewLeadRollback(1, governance.ModelReference{
			Model: ledger.Snapshot.Model, Manifest: first.Manifest,
		}), "no retained model"},
		{0, governance.NewLeadRollback(1, first), ""},
	} {
		ledger.requireOutcome(test.hospital, governance.Action{Lead: &test.change}, test.expected)
	}
	ledger.endForChange()
	opening := findLast[auditlog.RoundOpen](ledger, "round_open")
	requireEqual(t, "the model", opening.ModelDigest, first.Model)
	requireEqual(t, "the configuration", fmt.Sprint(opening.Configuration),
		"map[epochs:1 learning_rate:1e-2 schedule:step]")
	ledger.leaveStudy(1, 0)
	ledger.requireOutcome(0, governance.Action{Lead: new(newChange(governance.PauseTraining))}, "has not joined")
}

func TestLeadCannotUndoOrDelayAQuorum(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	pause := governance.Change{Kind: governance.PauseTraining, Study: 1}
	resume := governance.Change{Kind: governance.ResumeTraining, Study: 1}
	ledger.applyLeadChange(pause)
	requireEqual(t, "the open study after the lead's pause", ledger.Study.GetID(), 0)
	ledger.applyChange(resume)
	ledger.publishRound(1)

	replacement := governance.NewModelChange(model.NewFlatModel(20))
	replacement.Study = 1
	trained := ledger.Models[1].GetReference()
	ledger.requireOutcome(0, governance.Action{Lead: new(governance.NewLeadRollback(1, trained))}, "")
	ledger.applyChange(replacement)
	requireEqual(t, "the model", ledger.getStudy(1).Model, replacement.Model)
	requireEqual(t, "the outcome", findLast[auditlog.LeadChange](ledger, "lead_change").Outcome, "rejected")

	ledger.requireOutcome(0, governance.Action{Lead: &resume}, "")
	ledger.applyChange(pause)
	ledger.requireOutcome(0, governance.Action{Lead: &resume}, "only a quorum can resume")
	requireEqual(t, "the open study after the quorum's pause", ledger.Study.GetID(), 0)
}

func TestOnlyAPauseOfTheOpenStudyIsAReasonToFailItsRound(t *testing.T) {
	for _, test := range []struct {
		change   governance.Change
		expected bool
	}{
		{governance.Change{Kind: governance.PauseTraining}, false},
		{governance.Change{Kind: governance.PauseTraining, Study: 1}, true},
		{governance.Change{Kind: governance.EndStudy, Study: 1}, true},
	} {
		ledger := newLungLedger(t, newExactSettings())
		ledger.approveChange(0, test.change)
		requireEqual(t, "IsPauseApproved for "+test.change.String(), ledger.Governance.IsPauseApproved(), test.expected)
	}
}

func TestSharedSettingsFollowTheConsortium(t *testing.T) {
	ledger := newLungLedger(t, values{"privacy": "exact", "training_time": "20m"})
	task := ledger.StudyState.Task
	change := governance.Change{Kind: governance.SetSettings, Settings: values{"grace_period": "3s"}}
	ledger.applyChange(change)
	settings := ledger.Study.Settings.ListValues()
	requireEqual(t, "the settings", settings["grace_period"]+" "+settings["check_in_timeout"], "3s 10s")
	requireEqual(t, "the task", ledger.StudyState.Task.Digest, task.Digest)
	change.Study = 1
	ledger.requireOutcome(0, newProposal(change), "setting of the consortium")
}

func TestNewStudyIsAsStrictAsTheConsortium(t *testing.T) {
	ledger := newStudyLedger(t, 7, 1, 1)
	strict := values{"mask_layer_count": "2", "investigation_interval": "3", "min_survivor_fraction": "0.5"}
	ledger.applyChange(governance.Change{Kind: governance.SetSettings, Settings: strict})
	ledger.startStudy(newStudyChange("lung", lungHospitals, newExactSettings()))
	for name, expected := range strict {
		requireEqual(t, name, ledger.getStudy(1).Membership.Settings.ListValues()[name], expected)
	}
}

func TestProposalHasAReasonOldValuesAndRejections(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	action := newProposal(governance.Change{
		Kind: governance.SetConfiguration, Study: 1, Settings: values{"epochs": "2", "warmup": "5"},
	})
	action.Propose.Rationale = "first\nsecond"
	ledger.requireOutcome(0, action, "control characters")
	action.Propose.Rationale = "The loss still falls"
	id := ledger.requireOutcome(0, action, "").Proposal
	requireEqual(t, "the reason", findLast[auditlog.Proposal](ledger, "proposal").Rationale, "The loss still falls")

	rejection := governance.Action{Reject: &governance.Rejection{Proposal: id, Rationale: "Too slow"}}
	ledger.requireOutcome(0, rejection, "approval is final")
	ledger.requireOutcome(7, rejection, "is a member")
	ledger.requireOutcome(1, rejection, "")
	entryCount := len(ledger.entries)
	ledger.requireOutcome(1, rejection, "")
	requireEqual(t, "the log's size after a repetition", len(ledger.entries), entryCount)
	requireEqual(t, "the rejection's reason", findLast[auditlog.Rejection](ledger, "rejection").Rationale, "Too slow")
	proposal := governance.FindProposal(ledger.Governance.GetOverview("h1", 1, 0).Proposals, id)
	requireEqual(t, "the overview", fmt.Sprint(proposal.Rejecters, proposal.CurrentValues),
		"[h1] map[epochs:1 warmup:]")

	ledger.approveProposal(id)
	ledger.endForChange()
	requireEqual(t, "epochs", ledger.Study.Configuration["epochs"], "2")
}

// Each rollback keeps two models for ever, on each validator's disk and in each snapshot.
func TestLeadCannotMakeValidatorsKeepModelsWithoutLimit(t *testing.T) {
	ledger := newLungLedger(t, values{"privacy": "exact", "retained_rounds": "2"})
	ledger.skipsChecks = true
	rollback := governance.NewLeadRollback(1, ledger.Models[0].GetReference())
	for range 200 {
		ledger.submit(0, governance.Action{Lead: &rollback})
		ledger.publishRound(1)
	}
	if count := len(ledger.Models); count > 70 {
		t.Errorf("the study retains %d models, expected at most 70", count)
	}
	ledger.requireOutcome(0, governance.Action{Lead: &rollback}, "another needs a quorum")
	first := ledger.Models[0]
	rollback = governance.NewRollbackChange(first.GetReference(), &ledger.Study.Manifest, first.Optimizer)
	rollback.Study = 1
	ledger.applyChange(rollback)
}
