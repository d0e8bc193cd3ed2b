package round_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func (ledger *studyLedger) joinWithWorkstations(id membership.StudyID, hospital int, names ...string) {
	ledger.t.Helper()
	consent := ledger.newConsent(hospital, id)
	consent.Workstations = names
	ledger.requireOutcome(hospital, ledger.signConsent(hospital, consent), "")
}

// getShownConsent returns the consent of h1 to study 1 from which its command takes the default workstations.
func (ledger *studyLedger) getShownConsent() *membership.Consent {
	return &ledger.GetOverview("h1", 1, 0).Study.Consent
}

func TestChoiceOfWorkstationsOutlastsEachAbsence(t *testing.T) {
	setParticipants := func(ledger *studyLedger, hospitals ...int) {
		plan := newStudyChange("lung", hospitals, nil).Plan
		ledger.applyChange(governance.Change{Kind: governance.SetTerms, Study: 1, Plan: plan})
	}
	leave := func(ledger *studyLedger) { ledger.leaveStudy(1, 1) }
	removeAndRestore := func(ledger *studyLedger) {
		setParticipants(ledger, 0, 2, 7)
		setParticipants(ledger, lungHospitals...)
	}
	replaceKey := func(ledger *studyLedger) { ledger.replaceKey(1) }
	for index, steps := range [][]func(*studyLedger){
		{leave}, {leave, leave}, {removeAndRestore}, {leave, removeAndRestore},
		{leave, replaceKey}, {replaceKey, leave},
	} {
		ledger := newLungLedger(t, newExactSettings())
		ledger.joinWithWorkstations(1, 1, "h1-0")
		for _, step := range steps {
			step(ledger)
			ledger.endForChange()
		}
		requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h1"), false)
		requireEqual(t, fmt.Sprint("the choice in case ", index),
			fmt.Sprint(ledger.getShownConsent().GetChoice()), "[h1-0] true")
	}
}

func TestLedgerCountsEachWideningOfAConsent(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	requireHistory := func(wideningCount uint64, hasAdded bool) {
		t.Helper()
		expected := membership.ConsentHistory{
			WideningCount: wideningCount, HasAddedWorkstations: hasAdded, IsByLaterKey: true,
		}
		requireEqual(t, "the history", ledger.getShownConsent().History, expected)
	}
	ledger.joinWithWorkstations(1, 1, "h1-1", "h1-0")
	ledger.joinWithWorkstations(1, 1, "h1-0")
	requireEqual(t, "the history of the first key", ledger.getShownConsent().History, membership.ConsentHistory{})
	ledger.replaceKey(1)
	ledger.joinWithWorkstations(1, 1, "h1-0")
	requireHistory(0, false)
	ledger.leaveStudy(1, 1)
	ledger.joinWithWorkstations(1, 1, "h1-0")
	requireHistory(1, false)
	ledger.joinWithWorkstations(1, 1, "h1-1")
	requireHistory(2, true)
	ledger.joinStudy(1, 1)
	requireHistory(3, true)

	forged := ledger.newConsent(1, 1)
	forged.History.WideningCount = 1
	ledger.requireOutcome(1, ledger.signConsent(1, forged), "only the ledger sets")
}

func TestEnrollmentThatBringsBackAKeyWidensEachConsent(t *testing.T) {
	enroll := func(name, keyName string) governance.Action {
		return governance.Action{Enroll: []governance.Enrollment{
			{Name: name, Key: deriveKey(keyName).GetPublicKey(), MaxSampleCount: 10},
		}}
	}
	revoke := governance.Action{Revoke: []string{"h1-1"}}
	for name, test := range map[string]struct {
		actions       []governance.Action
		expectedCount uint64
	}{
		"new key":      {[]governance.Action{enroll("h1-1", "new"), enroll("h1-0", "h1-0")}, 0},
		"revoked key":  {[]governance.Action{revoke, enroll("h1-1", "h1-1")}, 1},
		"replaced key": {[]governance.Action{enroll("h1-1", "new"), enroll("h1-0", "h1-1")}, 1},
	} {
		ledger := newLungLedger(t, newExactSettings())
		for _, action := range test.actions {
			ledger.requireOutcome(1, action, "")
			ledger.endForChange()
		}
		requireEqual(t, "the count after "+name, ledger.getShownConsent().History.WideningCount, test.expectedCount)
	}
}

func TestQueryOfALeadOffersTheChoiceInItsStudy(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.joinWithWorkstations(1, 1, "h1-0")
	ledger.applyLeadChange(newLeadQuery("ages", true))
	requireEqual(t, "the default", fmt.Sprint(ledger.GetOverview("h1", 2, 0).Study.SourceWorkstations), "[h1-0]")
}
