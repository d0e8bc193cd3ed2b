package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func (ledger *studyLedger) newTermsChange(edit func(*membership.Plan)) governance.Change {
	plan := ledger.getStudy(1).Membership.Terms.Plan
	edit(&plan)
	return governance.Change{Kind: governance.SetTerms, Study: 1, Plan: &plan}
}

func (ledger *studyLedger) requireLastReason(expected string) {
	ledger.t.Helper()
	requireText(ledger.t, "the reason", findLast[auditlog.Decision](ledger, "decision").Reason, expected)
}

func TestProposalOfTermsUndoesNoOtherOne(t *testing.T) {
	for _, isSameRound := range []bool{false, true} {
		ledger := newLungLedger(t, newExactSettings())
		removal := ledger.newTermsChange(func(plan *membership.Plan) { plan.Participants = listHospitals(0, 1, 2) })
		extension := ledger.newTermsChange(func(plan *membership.Plan) { plan.RoundLimit = 300 })
		ledger.approveChange(0, removal)
		id := ledger.requireOutcome(1, newProposal(extension), "").Proposal
		if !isSameRound {
			ledger.endForChange()
		}
		ledger.approveProposal(id)
		ledger.endForChange()
		ledger.requireLastReason(`an earlier value of "terms"`)
		requireEqual(t, "the last participant", ledger.getStudy(1).Membership.Terms.Participants[2], "h2")
	}
}

func TestChangeIsInvalidOnceAPreconditionDiffers(t *testing.T) {
	newSettings := func(settings values) governance.Change {
		return governance.Change{Kind: governance.SetSettings, Study: 1, Settings: settings}
	}
	otherModel := governance.NewModelChange(model.NewFlatModel(5))
	otherModel.Study = 1
	for name, newChange := range map[string]func(*studyLedger) governance.Change{
		"max_rho": func(*studyLedger) governance.Change {
			return newSettings(newDifferentialSettings(2))
		},
		governance.PreconditionManifest: func(*studyLedger) governance.Change { return otherModel },
		governance.PreconditionTerms: func(ledger *studyLedger) governance.Change {
			return ledger.newTermsChange(func(plan *membership.Plan) { plan.RoundLimit = 9 })
		},
	} {
		ledger := newLungLedger(t, newDifferentialSettings(4))
		change := newChange(ledger)
		change.Preconditions = governance.NewPreconditions(&ledger.getStudy(1).Membership.Study, name)
		ledger.applyChange(newSettings(values{"retained_rounds": "3"}))
		id := ledger.requireOutcome(1, newProposal(change), "").Proposal
		ledger.applyChange(change)
		ledger.requireOutcome(2, newProposal(change), "an earlier value of")
		ledger.approveProposal(id)
		ledger.endForChange()
		ledger.requireLastReason(`an earlier value of "` + name)
	}
}

// upgradeFromProtocol5 takes the current snapshot, after edit, for one of protocol 5.
func (ledger *studyLedger) upgradeFromProtocol5(edit func(*round.Snapshot)) {
	snapshot := ledger.checkSnapshot(ledger.Snapshot)
	snapshot.Version = 5
	edit(snapshot)
	ledger.openRound(snapshot)
	ledger.execute(ledger.newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{}))
}

func TestProposalOfTermsFromProtocol5UndoesNoOtherOne(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	var ids []uint64
	for _, roundLimit := range []uint64{8, 9} {
		change := ledger.newTermsChange(func(plan *membership.Plan) { plan.RoundLimit = roundLimit })
		ids = append(ids, ledger.requireOutcome(0, newProposal(change), "").Proposal)
	}
	ledger.endForChange()
	ledger.upgradeFromProtocol5(func(snapshot *round.Snapshot) {
		for index := range snapshot.Governance.Open {
			snapshot.Governance.Open[index].Change.Preconditions = nil
		}
	})
	for index, expected := range []string{"", "precedes protocol 6"} {
		ledger.approveProposal(ids[index])
		ledger.endForChange()
		ledger.requireLastReason(expected)
	}
}

func TestProposalOfSettingsOrAModelFromProtocol5UndoesNoOtherOne(t *testing.T) {
	newBudget := func(roundCount int) governance.Change {
		return governance.Change{Kind: governance.SetSettings, Study: 1, Settings: newDifferentialSettings(roundCount)}
	}
	newModel := func(parameterCount int) governance.Change {
		change := governance.NewModelChange(model.NewFlatModel(parameterCount))
		change.Study = 1
		return change
	}
	configuration := governance.Change{Kind: governance.SetConfiguration, Study: 1, Settings: values{"epochs": "2"}}
	for _, test := range []struct {
		open, concurrent governance.Change
		expected         string
	}{
		{newBudget(4), newBudget(2), `an earlier value of "max_rho"`},
		{newModel(5), newModel(6), `an earlier value of "manifest"`},
		{newBudget(8), configuration, ""},
		{newModel(5), newBudget(2), ""},
	} {
		for _, isAppliedFirst := range []bool{false, true} {
			ledger := newLungLedger(t, newDifferentialSettings(4))
			id := ledger.requireOutcome(1, newProposal(test.open), "").Proposal
			approval := governance.FindProposal(ledger.Governance.ListOpenProposals(), id).NewApproval()
			if isAppliedFirst {
				ledger.approveChange(0, test.concurrent)
			}
			ledger.endForChange()
			ledger.upgradeFromProtocol5(func(*round.Snapshot) {})
			if !isAppliedFirst {
				ledger.applyChange(test.concurrent)
			}
			ledger.requireOutcome(0, *approval, "")
			ledger.approveProposal(id)
			ledger.endForChange()
			ledger.requireLastReason(test.expected)
		}
	}
}

func TestRollbackSetsOnlyTheOptimizer(t *testing.T) {
	ledger := newLungLedger(t, newDifferentialSettings(4))
	for _, id := range []membership.StudyID{0, 1} {
		rollback := governance.NewLeadRollback(id, ledger.Snapshot.ListStudyModels(id)[0].GetReference())
		rollback.Settings = values{"server_optimizer": "fedavgm", "server_momentum": "0.5"}
		ledger.applyChange(rollback)
		for name, value := range (values{"round_rho": "0.5", "mask_layer_count": "2"}) {
			rollback.Settings = values{"server_optimizer": "fedavg", name: value}
			ledger.requireOutcome(0, newProposal(rollback), `a rollback sets "`+name)
		}
	}
}

func TestOnlyAChangeOfThePolicyDerivesACohort(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 0)
	ledger.startStudy(newStudyChange("lung", []int{0, 1, 2}, values{"privacy": "cohort", "norm_limit": "8"}))
	for hospital, name := range []string{"a", "b", "c"} {
		enrollment := governance.Enrollment{Name: name, Key: deriveKey(name).GetPublicKey(), MaxSampleCount: 10}
		ledger.requireOutcome(hospital, governance.Action{Enroll: []governance.Enrollment{enrollment}}, "")
	}
	for _, change := range []governance.Change{
		{Kind: governance.SetConfiguration, Study: 1, Settings: values{"epochs": "2"}},
		{Kind: governance.SetSettings, Study: 1, Settings: values{"norm_limit": "9"}},
	} {
		ledger.applyChange(change)
		requireEqual(t, "the cohort", ledger.getStudy(1).Membership.Settings.Cohort, "")
		requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h0"), true)
	}
	ledger.applyChange(governance.Change{Kind: governance.SetSettings, Study: 1, Settings: values{"privacy": "cohort"}})
	requireEqual(t, "the cohort", ledger.getStudy(1).Membership.Settings.Cohort, "a,b,c")
}

func TestRevokingProposalWaitsForTheRoundAfterADerivedCohort(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.approveChange(0, newStudyChange("lung", []int{0, 1, 2, 3}, values{"privacy": "cohort", "norm_limit": "8"}))
	ledger.approveChange(0, governance.Change{Kind: governance.RemoveHospital, Name: "h3"})
	hasHospital := func() bool { return membership.FindHospital(ledger.Membership.Hospitals, "h3") >= 0 }
	ledger.endForChange()
	requireEqual(t, "the cohort's size", len(ledger.getStudy(1).Membership.ListCohort()), 4)
	requireEqual(t, "hasHospital after the derivation", hasHospital(), true)
	ledger.endForChange()
	requireEqual(t, "hasHospital one round later", hasHospital(), false)
}

func TestRemovalOfAValidatorLowersEachCollusionLimitAboveF(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	hospitals := []int{0, 1, 2, 3}
	for _, change := range []governance.Change{
		newStudyChange("lung", hospitals, newExactSettings()), newQueryChange("ages", hospitals, true),
		newStudyChange("ended", hospitals, newExactSettings()),
	} {
		change.Plan.CollusionLimit = 2
		ledger.startStudy(change)
	}
	ledger.startStudy(newStudyChange("low", hospitals, newExactSettings()))
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 3})
	ledger.applyChange(governance.Change{Kind: governance.RemoveHospital, Name: "h6"})
	for index, expected := range []struct {
		collusionLimit int
		hasJoined      bool
	}{{1, false}, {1, false}, {2, true}, {1, true}} {
		members := ledger.getStudy(membership.StudyID(index + 1)).Membership
		requireEqual(t, "the limit of "+members.GetName(), members.Terms.CollusionLimit, expected.collusionLimit)
		requireEqual(t, "HasJoined of "+members.GetName(), members.HasJoined("h0"), expected.hasJoined)
	}
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 4})
	requireEqual(t, "the open study", ledger.Study.GetID(), 0)
	requireEqual(t, "the task before the new consents", ledger.getStudy(1).Task.Number, 0)
	ledger.joinStudy(1, hospitals...)
	ledger.endForChange()
	ledger.publishRound(1)
}

func TestUpgradeLowersACollusionLimitAboveF(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	change := newStudyChange("lung", []int{0, 1, 2, 3}, newExactSettings())
	change.Plan.CollusionLimit = 2
	ledger.startStudy(change)
	ledger.applyChange(governance.Change{Kind: governance.PauseTraining, Study: 1})
	ledger.upgradeFromProtocol5(func(snapshot *round.Snapshot) {
		snapshot.Membership.Hospitals = snapshot.Membership.Hospitals[:6]
		snapshot.Membership.Workstations[6].IsRevoked = true
	})
	requireEqual(t, "the limit", ledger.getStudy(1).Membership.Terms.CollusionLimit, 1)
	requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h0"), false)
}
