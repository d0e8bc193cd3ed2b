package round_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestQueryHasOneRelease(t *testing.T) {
	for name, test := range map[string]struct {
		finishRound func(*studyLedger)
		isEnded     bool
	}{
		"published": {func(ledger *studyLedger) { ledger.closeUploads(); ledger.voteForResult() }, true},
		"failed": {func(ledger *studyLedger) {
			ledger.closeUploads()
			ledger.sendNotices(protocol.PayloadFailureNotice)
		}, true},
		"possibly closed before a loss": {func(ledger *studyLedger) {
			ledger.sendNotices(protocol.PayloadFailureNotice)
		}, true},
		"without a named workstation": {func(ledger *studyLedger) {
			requireText(t, "the abort reason", ledger.closeUploads("h3"), "the first that is missing is h3-0")
		}, false},
	} {
		ledger := newStudyLedger(t, 7, 0, 2)
		ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, false))
		ledger.sealFullRoster()
		requireEqual(t, "the roster's size", len(ledger.Roster.Members), 4)
		test.finishRound(ledger)
		requireEqual(t, "IsEnded after a round that is "+name, ledger.getStudy(1).Membership.IsEnded, test.isEnded)
	}
}

func TestQueryWaitsForEachParticipantsAnswer(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.joinStudy(1, 0, 1, 2)
	ledger.endForChange()
	requireEqual(t, "the open study", ledger.Study.GetID(), 0)
	ledger.leaveStudy(1, 3)
	ledger.endForChange()
	ledger.publishRound(1)
}

func TestInvalidQueriesAreRefused(t *testing.T) {
	type change = governance.Change
	for expected, edit := range map[string]func(*change){
		"":                           func(*change) {},
		"expected 1 for a query":     func(query *change) { query.Plan.RoundLimit = 2 },
		"names 0 workstations":       func(query *change) { query.Plan.Query.Workstations = nil },
		"privacy=differential and":   func(query *change) { query.Settings = newDifferentialSettings(1) },
		"definition's size":          func(query *change) { query.Plan.Query.Definition = nil },
		"no workstation of":          func(query *change) { query.Plan.Query.Workstations[1] = "h0-1" },
		"retains no model":           func(query *change) { query.Plan.Query.EvaluatedModel = wire.Digest{1} },
		"expected only participants": func(query *change) { query.Plan.Participants = listHospitals(0, 1, 2) },
		"tensors of a query are summed": func(query *change) {
			study := newStudyChange("study", lungHospitals, nil)
			query.Manifest, query.ManifestDigest = study.Manifest, study.ManifestDigest
		},
	} {
		query := newQueryChange("ages", []int{0, 1, 2, 3}, false)
		edit(&query)
		newStudyLedger(t, 7, 0, 2).requireOutcome(0, newProposal(query), expected)
	}
	ledger := newStudyLedger(t, 7, 0, 2)
	query := newQueryChange("ages", []int{0, 1, 2, 3}, false)
	query.Plan.Query.Definition = make([]byte, membership.MaxQueryDefinitionBytes)
	ledger.applyChange(query)
	smaller := newQueryChange("ages", []int{0, 1, 2}, false).Plan
	ledger.requireOutcome(0, newProposal(change{Kind: governance.SetTerms, Study: 1, Plan: smaller}), "are final")
}

func TestCohortsOfExactQueriesAreIdenticalOrDisjoint(t *testing.T) {
	const overlap = "could expose a hospital"
	otherWorkstations := newQueryChange("second", []int{0, 1, 2}, false)
	otherWorkstations.Plan.Query.Workstations = []string{"h0-1", "h1-1", "h2-1"}
	subset := newQueryChange("second", []int{0, 1, 2}, false)
	end := governance.Change{Kind: governance.EndStudy, Study: 1}
	publish := func(ledger *studyLedger) { ledger.publishRound(1) }
	for name, test := range map[string]struct {
		finishFirst func(*studyLedger)
		second      governance.Change
		expected    string
	}{
		"identical":            {publish, newQueryChange("second", []int{3, 2, 1, 0}, false), ""},
		"disjoint":             {publish, newQueryChange("second", []int{4, 5, 6}, false), ""},
		"differential":         {publish, newQueryChange("second", []int{0, 1, 2}, true), ""},
		"subset":               {publish, subset, overlap},
		"superset":             {publish, newQueryChange("second", []int{0, 1, 2, 3, 4}, false), overlap},
		"other workstations":   {publish, otherWorkstations, overlap},
		"first is active":      {func(*studyLedger) {}, subset, overlap},
		"first has no release": {func(ledger *studyLedger) { ledger.applyChange(end) }, subset, ""},
		"first is deleted": {func(ledger *studyLedger) {
			publish(ledger)
			ledger.applyChange(governance.Change{Kind: governance.DeleteStudy, Study: 1})
		}, subset, overlap},
		"the lead ends the first during its release": {func(ledger *studyLedger) {
			ledger.requireOutcome(0, governance.Action{Lead: &end}, "")
			publish(ledger)
		}, subset, overlap},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newStudyLedger(t, 7, 0, 2)
			ledger.startStudy(newQueryChange("first", []int{0, 1, 2, 3}, false))
			test.finishFirst(ledger)
			ledger.requireOutcome(0, newProposal(test.second), test.expected)
		})
	}
}

func TestOverlapIsCheckedAgainWhenAQueryGetsItsQuorum(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 2)
	second := ledger.requireOutcome(1, newProposal(newQueryChange("second", []int{0, 1, 2}, false)), "").Proposal
	ledger.startStudy(newQueryChange("first", []int{0, 1, 2, 3}, false))
	ledger.approveProposal(second)
	ledger.publishRound(1)
	requireText(t, "the reason", findLast[auditlog.Decision](ledger, "decision").Reason, "could expose a hospital")
}

func newLeadQuery(name string, isDifferential bool) governance.Change {
	query := newQueryChange(name, lungHospitals, isDifferential)
	query.Study = 1
	return query
}

func TestLeadCreatesOnlyQueriesWithinItsTerms(t *testing.T) {
	type change = governance.Change
	for expected, edit := range map[string]func(*studyLedger, *change){
		"":                      func(*studyLedger, *change) {},
		"creates only queries":  func(_ *studyLedger, query *change) { query.Plan.Query = nil },
		`has lead "h1"`:         func(_ *studyLedger, query *change) { query.Plan.Lead = "h1" },
		`"h2" has not joined`:   func(_ *studyLedger, query *change) { query.Plan.Participants[1] = "h2" },
		`"h1" has not joined`:   func(ledger *studyLedger, _ *change) { ledger.leaveStudy(1, 1) },
		"file of zeros":         func(ledger *studyLedger, query *change) { query.Model = ledger.Snapshot.Model },
		`sets "submit_timeout"`: func(_ *studyLedger, query *change) { query.Settings["submit_timeout"] = "100h" },
		"do not delegate": func(_ *studyLedger, query *change) {
			query.Configuration = values{"site": "h1"}
		},
		"exact query needs a quorum": func(_ *studyLedger, query *change) { *query = newLeadQuery("ages", false) },
		"evaluates study 0": func(ledger *studyLedger, query *change) {
			query.Plan.Query.EvaluatedModel = ledger.Snapshot.Model
		},
		"has trainer": func(ledger *studyLedger, query *change) {
			query.Plan.Trainer = ledger.Snapshot.Model
			query.Plan.TrainerSizeBytes = 1000
		},
		"the most that the terms": func(ledger *studyLedger, _ *change) {
			ledger.applyLeadChange(newLeadQuery("first", true))
			ledger.applyLeadChange(newLeadQuery("second", true))
		},
	} {
		ledger := newLungLedger(t, newDifferentialSettings(3))
		query := newLeadQuery("ages", true)
		edit(ledger, &query)
		ledger.requireOutcome(0, governance.Action{Lead: &query}, expected)
	}
}

func TestNobodyJoinsBothOverlappingQueriesOfOneRound(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 3}, newExactSettings()))
	for _, query := range []governance.Change{
		newQueryChange("all", []int{0, 1, 2, 3}, false), newQueryChange("fewer", []int{0, 1, 2}, false),
	} {
		query.Study = 1
		ledger.requireOutcome(0, governance.Action{Lead: &query}, "")
	}
	ledger.endForChange()
	ledger.joinStudy(2, 1)
	ledger.requireOutcome(1, ledger.signConsent(1, ledger.newConsent(1, 3)), "could expose a hospital")
	requireEqual(t, "the query's configuration", ledger.getStudy(2).Membership.Configuration["epochs"], "1")
}

func TestEvaluatedModelIsRetainedAndReachesOnlyItsStudysHospitals(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 3}, values{"privacy": "exact", "retained_rounds": "2"}))
	ledger.publishRound(1)
	evaluated := ledger.StudyState.Model
	newEvaluation := func(hospitals ...int) governance.Change {
		query := newQueryChange("auroc", hospitals, true)
		query.Plan.Query.EvaluatedStudy = 1
		query.Plan.Query.EvaluatedModel = evaluated
		return query
	}
	ledger.requireOutcome(0, newProposal(newEvaluation(0, 1, 4)), `"h4" has not joined study "lung"`)
	ledger.applyChange(newEvaluation(0, 1, 3))
	ledger.joinStudy(2, 0)
	ledger.leaveStudy(1, 3)
	ledger.requireOutcome(3, ledger.signConsent(3, ledger.newConsent(3, 2)), "has not joined")
	for _, isRetained := range []bool{true, false} {
		for range 5 {
			ledger.advanceTime(time.Second)
			ledger.publishRound(1)
		}
		requireEqual(t, "the retention", slices.Contains(ledger.Snapshot.ListStudyArtifacts(1), evaluated), isRetained)
		if isRetained {
			ledger.applyLeadChange(governance.Change{Kind: governance.EndStudy, Study: 2})
		}
	}
}

func TestProposedEvaluationKeepsItsModelUntilTheVote(t *testing.T) {
	ledger := newLungLedger(t, values{"privacy": "exact", "retained_rounds": "2"})
	ledger.publishRound(1)
	query := newQueryChange("auroc", lungHospitals, true)
	query.Plan.Query.EvaluatedStudy = 1
	query.Plan.Query.EvaluatedModel = ledger.StudyState.Model
	proposal := ledger.requireOutcome(0, newProposal(query), "").Proposal
	for range 5 {
		ledger.advanceTime(time.Second)
		ledger.publishRound(1)
	}
	ledger.approveProposal(proposal)
	ledger.endForChange()
	requireText(t, "the reason", findLast[auditlog.Decision](ledger, "decision").Reason, "")
}

func TestEvaluatedModelReachesOnlyItsStudysWorkstations(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	joinWith := func(id membership.StudyID, expected string, workstations ...string) {
		t.Helper()
		consent := ledger.newConsent(1, id)
		consent.Workstations = workstations
		ledger.requireOutcome(1, ledger.signConsent(1, consent), expected)
	}
	joinWith(1, "", "h1-0")
	query := newQueryChange("auroc", lungHospitals, true)
	query.Plan.Query.EvaluatedStudy = 1
	query.Plan.Query.EvaluatedModel = ledger.StudyState.Model
	ledger.applyChange(query)
	joinWith(2, `only with ["h1-0"]`)
	joinWith(2, `only with ["h1-0"]`, "h1-0", "h1-1")
	joinWith(2, "", "h1-0")
}

func TestLeadsQueryKeepsNoHospitalFromReplacingAKey(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.applyLeadChange(newLeadQuery("ages", false))
	enrollment := governance.Enrollment{Name: "h1-0", Key: deriveKey("replacement").GetPublicKey(), MaxSampleCount: 10}
	ledger.requireOutcome(1, governance.Action{Enroll: []governance.Enrollment{enrollment}}, "")
}

// A workstation charges its budget for each upload, and the budget of a query has room for one.
func TestQueryWithNoiseEndsOnceItsWorkstationsHavePaid(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.sendNotices(protocol.PayloadRosterNotice)
	requireEqual(t, "IsEnded after a round without a roster", ledger.getStudy(1).Membership.IsEnded, false)
	ledger.sealFullRoster()
	requireText(t, "the abort reason", ledger.closeUploads("h3"), "too little noise")
	requireEqual(t, "IsEnded after aborted uploads", ledger.getStudy(1).Membership.IsEnded, true)
}

func TestDeletedQueriesKeepEachReleasedCohortOnce(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	for index, name := range []string{"withdrawn", "first", "second", "third"} {
		id := ledger.startStudy(newQueryChange(name, []int{0, 1, 2, 3}, false))
		if index == 0 {
			ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: id})
		} else {
			ledger.publishRound(id)
		}
		ledger.applyChange(governance.Change{Kind: governance.DeleteStudy, Study: id})
	}
	requireEqual(t, "the number of cohorts in the snapshot",
		bytes.Count(wire.Encode(ledger.Membership.Studies), []byte("h3-0")), 1)
	ledger.requireOutcome(0, newProposal(newQueryChange("subset", []int{0, 1, 2}, false)), "could expose a hospital")
}

// Operators would otherwise join the lead's query under the name that they have voted for.
func TestLeadCannotTakeTheNameOfAProposedStudy(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.requireOutcome(1, newProposal(newQueryChange("ages", lungHospitals, true)), "")
	ledger.requireOutcome(0, governance.Action{Lead: new(newLeadQuery("ages", false))}, "an open proposal")
}

func TestSilentParticipantStopsNoQueryWithNoise(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.joinStudy(1, 0, 1, 2)
	ledger.advanceTime(7*24*time.Hour - time.Millisecond)
	ledger.endForChange()
	requireEqual(t, "the task before the timeout", ledger.getStudy(1).Task.Number, 0)
	ledger.advanceTime(time.Millisecond)
	ledger.endForChange()
	ledger.publishRound(1)
}

func TestCorrectionOfTheAgreedTimeDoesNotEndTheWaitForJoins(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.advanceTime(time.Hour)
	ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.joinStudy(1, 0, 1, 2)
	ledger.endForChange()
	requireEqual(t, "the task before the correction", ledger.getStudy(1).Task.Number, 0)
	ledger.advanceTime(-10 * time.Minute)
	ledger.endForChange()
	requireEqual(t, "the task after the correction", ledger.getStudy(1).Task.Number, 0)
	ledger.advanceTime(7 * 24 * time.Hour)
	ledger.endForChange()
	ledger.publishRound(1)
}

func TestUnjoinedQueryOfALeadBlocksNoOtherCohort(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.applyLeadChange(governance.Change{Kind: governance.PauseTraining, Study: 1})
	ledger.applyLeadChange(newLeadQuery("unjoined", false))
	ledger.joinStudy(2, 0)
	ledger.leaveStudy(2, 1)
	ledger.publishRound(ledger.startStudy(newQueryChange("ages", []int{1, 2, 3}, false)))
	ledger.requireOutcome(1, ledger.signConsent(1, ledger.newConsent(1, 2)), "has ended")
}

// The second query exists before anybody joins the first, so only the consents keep their answers apart.
func TestHospitalJoinsOnlyOneOfTwoOverlappingQueries(t *testing.T) {
	const (
		finalRefusal = `has ended: the exact query "first" has released another cohort`
		leaveAdvice  = `could expose a hospital; it can leave "first" and join in a later round`
	)
	leave := func(ledger *studyLedger) { ledger.leaveStudy(1, 0) }
	for name, test := range map[string]struct {
		continueFirst func(*studyLedger)
		expected      string
	}{
		"joined":                   {func(*studyLedger) {}, leaveAdvice},
		"released":                 {func(ledger *studyLedger) { ledger.publishRound(1) }, finalRefusal},
		"left after the roster":    {func(ledger *studyLedger) { ledger.sealFullRoster(); leave(ledger) }, leaveAdvice},
		"left after the release":   {func(ledger *studyLedger) { ledger.publishRound(1); leave(ledger) }, finalRefusal},
		"left in an earlier round": {func(ledger *studyLedger) { leave(ledger); ledger.endForChange() }, ""},
		"ended without a release": {func(ledger *studyLedger) {
			ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newStudyLedger(t, 7, 0, 1)
			ledger.applyChange(newQueryChange("first", []int{0, 1, 2, 3}, false))
			ledger.applyChange(newQueryChange("second", []int{0, 1, 2}, false))
			ledger.joinStudy(1, 0, 1, 2, 3)
			ledger.requireOutcome(0, ledger.signConsent(0, ledger.newConsent(0, 2)), leaveAdvice)
			ledger.endForChange()
			test.continueFirst(ledger)
			ledger.requireOutcome(0, ledger.signConsent(0, ledger.newConsent(0, 2)), test.expected)
		})
	}
}

func TestOverlappingQueriesCannotEachHoldACommonHospital(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.applyChange(newQueryChange("first", []int{0, 1, 2}, false))
	ledger.applyChange(newQueryChange("second", []int{1, 2, 3}, false))
	ledger.joinStudy(2, 3)
	ledger.joinStudy(1, 1)
	ledger.requireOutcome(2, ledger.signConsent(2, ledger.newConsent(2, 2)), `"h1" is in the exact query "first"`)
	ledger.joinStudy(1, 0, 2)
	ledger.endForChange()
	ledger.publishRound(1)
}
