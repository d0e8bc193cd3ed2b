package audit

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var (
	studyModel    = wire.Digest{7}
	studyManifest = wire.Digest{8}
)

// studyLog is a policyLog whose rounds are those of one study.
type studyLog struct {
	*policyLog
	terms         membership.Terms
	configuration membership.Configuration
	lastRound     uint64
	sequence      uint64
	// edit, unless nil, forges the entries of the next rounds.
	edit func(entry any)
}

func newLungPlan() membership.Plan {
	return membership.Plan{
		Name: "lung", Participants: []string{"hospital-0", "hospital-1", "hospital-2"}, Lead: "hospital-0",
		CollusionLimit: 1, RoundLimit: 3, QueryLimit: 1,
		Delegations: []membership.Delegation{{Key: "rate", Min: "0.1", Max: "0.5"}},
	}
}

func newQueryPlan(name string, workstationIndexes ...int) membership.Plan {
	plan := membership.Plan{Name: name, CollusionLimit: 1, RoundLimit: 1}
	plan.Query = &membership.Query{Definition: []byte("q")}
	for _, index := range workstationIndexes {
		plan.Participants = append(plan.Participants, getHospitalName(index%4))
		plan.Query.Workstations = append(plan.Query.Workstations, getWorkstationName(index))
	}
	return plan
}

func newCreation(plan membership.Plan) governance.Change {
	return governance.Change{
		Kind: governance.CreateStudy, Plan: &plan, Model: studyModel, ManifestDigest: studyManifest,
		Settings: map[string]string{"privacy": "exact"},
	}
}

// newStudyLog creates the study of plan after a round of study 0. Nobody has joined it.
func newStudyLog(plan membership.Plan) *studyLog {
	log := &studyLog{policyLog: newPolicyLog(func(*membership.Genesis) {}).runRound(wire.Digest{}, 3)}
	log.editEntry = log.completeEntry
	return log.createStudy(plan)
}

func newJoinedLog() *studyLog { return newStudyLog(newLungPlan()).join(0, 1, 2) }

// createStudy makes the later rounds those of the new study.
func (log *studyLog) createStudy(plan membership.Plan) *studyLog {
	log.vote(newCreation(plan))
	log.model = studyModel
	log.lastRound = 0
	log.configuration = nil
	log.terms = membership.Terms{
		Study: log.terms.Study + 1, Policy: membership.Policy{Privacy: membership.PrivacyExact},
		Manifest: studyManifest,
	}
	return log.stateTerms(plan)
}

func (log *studyLog) stateTerms(plan membership.Plan) *studyLog {
	log.terms.Plan = plan
	log.terms.Version++
	log.appendEntry(auditlog.Study{
		Header: log.newHeader(auditlog.TypeStudy), Study: log.terms.Study, Terms: &log.terms,
		TermsDigest: log.terms.ComputeDigest(log.domain.Ledger), ModelDigest: log.model,
	})
	return log
}

func (log *studyLog) completeEntry(entry any) {
	study := auditlog.RoundStudy{Study: log.terms.Study, PreviousRound: log.lastRound}
	switch entry := entry.(type) {
	case *auditlog.RoundOpen:
		entry.RoundStudy = study
		entry.TermsDigest = log.terms.ComputeDigest(log.domain.Ledger)
		entry.Configuration = log.configuration
	case *auditlog.Contribution:
		entry.Study = study.Study
	case *auditlog.RoundResult:
		entry.RoundStudy = study
		log.lastRound = entry.Round
	}
	if log.edit != nil {
		log.edit(entry)
	}
	if contribution, isContribution := entry.(*auditlog.Contribution); isContribution {
		digest := protocol.ComputeEntryDigest(log.domain, contribution)
		contribution.Signature = deriveKey(contribution.Workstation).Sign(digest)
	}
}

// editEntries applies edit to each later entry of type T.
func editEntries[T any](log *studyLog, edit func(*T)) *studyLog {
	log.edit = func(entry any) {
		if selected, isSelected := entry.(*T); isSelected {
			edit(selected)
		}
	}
	return log
}

func (log *studyLog) consent(hospital int, signer string, consent membership.Consent) *studyLog {
	log.sequence++
	consent.Study = log.terms.Study
	consent.Terms = log.terms.ComputeDigest(log.domain.Ledger)
	consent.Sequence = cmp.Or(consent.Sequence, log.sequence)
	consent.Sign(deriveKey(cmp.Or(signer, getHospitalName(hospital))), log.domain.Ledger)
	log.appendEntry(auditlog.Consent{
		Header: log.newHeader(auditlog.TypeConsent), Hospital: getHospitalName(hospital), Consent: consent,
	})
	return log
}

func (log *studyLog) join(hospitals ...int) *studyLog {
	for _, hospital := range hospitals {
		log.consent(hospital, "", membership.Consent{})
	}
	return log
}

func (log *studyLog) lead(hospital int, change governance.Change) *studyLog {
	change.Study = log.terms.Study
	log.appendEntry(auditlog.LeadChange{
		Header: log.newHeader(auditlog.TypeLeadChange), Study: change.Study, Hospital: getHospitalName(hospital),
		Change: auditlog.FormatEntry(change), Outcome: auditlog.OutcomeApplied,
	})
	return log
}

func (log *studyLog) configure(hospital int, key, value string) *studyLog {
	log.configuration = membership.Configuration{key: value}
	return log.lead(hospital, governance.Change{Kind: governance.SetConfiguration, Settings: log.configuration})
}

func (log *studyLog) release(indexes ...int) *studyLog {
	log.runRound(trainedModel, indexes...)
	return log
}

// voteForStudy applies change after an aborted round.
func (log *studyLog) voteForStudy(change governance.Change) *studyLog {
	change.Study = log.terms.Study
	log.runRound(wire.Digest{}).vote(change)
	return log
}

func requireStudyVerdicts(t *testing.T, logs map[string]*studyLog) {
	policyLogs := map[string]*policyLog{}
	for expected, log := range logs {
		policyLogs[expected] = log.policyLog
	}
	requireVerdicts(t, policyLogs)
}

func TestOnlyJoinedWorkstationsAreCredited(t *testing.T) {
	leave := membership.Consent{HasLeft: true}
	chosen := membership.Consent{Workstations: []string{"workstation-2"}}
	longer := newLungPlan()
	longer.RoundLimit = 4
	revise := func() *studyLog {
		return newJoinedLog().voteForStudy(governance.Change{Kind: governance.SetTerms, Plan: &longer}).
			stateTerms(longer)
	}
	// during inserts a consent after the entry that is offset entries before the round's first contribution.
	during := func(log *studyLog, offset int, consent membership.Consent) *studyLog {
		log.release(0, 1, 2).consent(2, "", consent)
		last := len(log.entries) - 1
		log.entries = slices.Insert(log.entries[:last:last], last-4-offset, log.entries[last])
		return log
	}
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid":                            newJoinedLog().consent(2, "", chosen).release(0, 1, 2, 4),
		"valid with new consents":          revise().join(0, 1, 2).release(0, 1, 2),
		"valid with a late departure":      during(newJoinedLog(), 0, leave),
		`"hospital-2" has not joined`:      during(newJoinedLog(), 1, leave),
		`with workstation "workstation-2"`: during(newStudyLog(newLungPlan()).join(0, 1), 1, membership.Consent{}),
		`"hospital-3" has not joined`:      newJoinedLog().release(0, 1, 2, 3),
		`"hospital-1" has not joined`:      newJoinedLog().consent(1, "", leave).release(0, 1, 2),
		`"hospital-0" has not joined`:      revise().release(0, 1, 2),
		`workstation "workstation-6"`:      newJoinedLog().consent(2, "", chosen).release(0, 1, 6),
		"whose terms do not name it":       newJoinedLog().join(3),
		"is not signed by the key":         newStudyLog(newLungPlan()).consent(1, "hospital-0", membership.Consent{}),
		"sequence 2, expected more": newJoinedLog().consent(1, "", leave).
			consent(1, "", membership.Consent{Sequence: 2}),
		"has signed for study 0": editEntries(newJoinedLog(), func(entry *auditlog.Contribution) {
			entry.Study = 0
		}).release(0, 1, 2),
	})
}

func TestRoundsKeepToTheTerms(t *testing.T) {
	weaker := newLungPlan()
	weaker.Participants = append(weaker.Participants, "hospital-3")
	setTerms := governance.Change{Kind: governance.SetTerms, Plan: &weaker}
	cohort := governance.Change{Kind: governance.SetSettings, Settings: map[string]string{"privacy": "cohort"}}
	unapproved := newJoinedLog()
	unapproved.terms.Study++
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid": newJoinedLog().release(0, 1, 2).release(0, 1, 2).release(0, 1, 2),
		"has had its 3 rounds": newJoinedLog().release(0, 1, 2).release(0, 1, 2).release(0, 1, 2).
			release(0, 1, 2),
		"the sum of 2 hospitals":     newJoinedLog().release(0, 1, 4, 5),
		"but the approved ones are":  newJoinedLog().stateTerms(weaker),
		`"hospital-3"],"lead"`:       newJoinedLog().voteForStudy(setTerms).release(0, 1, 2),
		"with privacy=cohort":        newJoinedLog().voteForStudy(cohort).release(0, 1, 2),
		"no applied change has crea": unapproved.release(0, 1, 2),
		`"lung" is reused`:           newJoinedLog().voteForStudy(newCreation(newLungPlan())),
		"is paused or has ended": newJoinedLog().voteForStudy(governance.Change{Kind: governance.EndStudy}).
			release(0, 1, 2),
		"its previous round 0, expected 1 and 2": editEntries(newJoinedLog().release(0, 1, 2),
			func(entry *auditlog.RoundResult) { entry.PreviousRound = 0 }).release(0, 1, 2),
		"has the configuration": editEntries(newJoinedLog(), func(entry *auditlog.RoundOpen) {
			entry.Configuration = membership.Configuration{"rate": "9"}
		}).release(0, 1, 2),
	})
}

func TestLeadKeepsToItsAuthority(t *testing.T) {
	pause := governance.Change{Kind: governance.PauseTraining}
	resume := governance.Change{Kind: governance.ResumeTraining}
	query := newCreation(newQueryPlan("first", 0, 1, 2))
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid": newJoinedLog().configure(0, "rate", "0.5").lead(0, pause).lead(0, resume).lead(0, query).
			release(0, 1, 2),
		`"hospital-1" changes study 1`: newJoinedLog().configure(1, "rate", "0.5"),
		`"hospital-0" changes study 1`: newStudyLog(newLungPlan()).configure(0, "rate", "0.5"),
		"the terms delegate only":      newJoinedLog().configure(0, "rate", "0.6"),
		"do not delegate the key":      newJoinedLog().configure(0, "epochs", "2"),
		"is paused or has ended":       newJoinedLog().lead(0, pause).release(0, 1, 2),
		`"resume_training" needs a q`:  newJoinedLog().voteForStudy(pause).lead(0, resume),
		`"set_settings" needs a q`:     newJoinedLog().lead(0, governance.Change{Kind: governance.SetSettings}),
		`"roll_back" needs a q`:        newJoinedLog().lead(0, governance.Change{Kind: governance.RollBack}),
		`"create_study" needs a q`:     newJoinedLog().lead(0, newCreation(newLungPlan())),
		"query 2, expected at most 1": newJoinedLog().lead(0, query).
			lead(0, newCreation(newQueryPlan("other", 0, 1, 2))),
		"its query has the partici": newJoinedLog().lead(0, newCreation(newQueryPlan("other", 0, 1, 3))),
	})
}

func TestQueryOfTheLeadKeepsToTheDelegatedConfiguration(t *testing.T) {
	createQuery := func(configuration membership.Configuration) *studyLog {
		query := newCreation(newQueryPlan("first", 0, 1, 2))
		query.Configuration = configuration
		return newJoinedLog().lead(0, query)
	}
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid":                                 createQuery(membership.Configuration{"rate": "0.5"}),
		`rate is "0.6", but the terms delegate`: createQuery(membership.Configuration{"rate": "0.6"}),
		`rate is "", but the terms delegate`:    createQuery(membership.Configuration{"rate": ""}),
		`do not delegate the key "epochs"`:      createQuery(membership.Configuration{"rate": "0.5", "epochs": "2"}),
	})
}

func TestExactQueriesCannotBeSubtracted(t *testing.T) {
	newLog := func() *studyLog { return newStudyLog(newQueryPlan("first", 0, 1, 2, 3)).join(0, 1, 2, 3) }
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid": newLog().release(0, 1, 2, 3).createStudy(newQueryPlan("second", 3, 2, 1, 0)).join(0, 1, 2, 3).
			release(0, 1, 2, 3),
		"3 of the cohort's 4":  newLog().release(0, 1, 2),
		"is not in the cohort": newLog().release(0, 1, 2, 7),
		"has had its 1 rounds": newLog().release(0, 1, 2, 3).release(0, 1, 2, 3),
		`"first" and "second" overlap`: newLog().release(0, 1, 2, 3).createStudy(newQueryPlan("second", 4, 5, 6)).
			join(0, 1, 2).release(4, 5, 6),
	})
}

// newDifferentialLog has one round's budget, and needs the noise of 1.5 hospitals. Each credit states rosterCount.
func newDifferentialLog(rosterCount int) *studyLog {
	log := newJoinedLog().voteForStudy(governance.Change{Kind: governance.SetSettings, Settings: map[string]string{
		"privacy": "differential", "privacy_unit": "patient", "round_rho": "1", "max_rho": "1",
	}})
	budget := differential.Budget{Unit: differential.Patient, RoundRho: differential.One, MaxRho: differential.One}
	log.terms.Policy = membership.Policy{
		Privacy: membership.PrivacyDifferential, Unit: budget.Unit, MaxRho: budget.MaxRho,
	}
	log.edit = func(entry any) {
		switch entry := entry.(type) {
		case *auditlog.RoundOpen:
			entry.Budget = new(budget)
		case *auditlog.Roster:
			entry.NoiseCoverage = 3 * differential.One / 2
		case *auditlog.Contribution:
			entry.HospitalRosterCount = rosterCount
		case *auditlog.RoundResult:
			budget.SpentRho += budget.RoundRho
			entry.Budget = new(budget)
		}
	}
	return log.stateTerms(newLungPlan()).join(0, 1, 2)
}

func TestEachStudyHasItsOwnBudgetAndEnoughNoise(t *testing.T) {
	log := newDifferentialLog(2).release(0, 1, 2, 4, 5)
	report, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	if report.Privacy != nil || len(report.Studies) != 1 || report.Studies[0].Privacy.SpentRho != 1 {
		t.Errorf("the report is %+v, expected a spent_rho of 1 in the study alone", report)
	}
	requireStudyVerdicts(t, map[string]*studyLog{
		"has the noise of 1 hospitals": newDifferentialLog(2).release(0, 1, 2, 4),
		"states 1 workstations on the": newDifferentialLog(1).release(0, 1, 2, 4),
		"beyond the privacy budget":    log.release(0, 1, 2, 4, 5),
	})
}

func TestStatementsOfTheStudiesAddUp(t *testing.T) {
	log := newJoinedLog().release(0, 1, 2, 4).createStudy(newQueryPlan("first", 1, 2, 3)).join(1, 2, 3).release(1, 2, 3)
	directory := log.writeDirectory(t)
	for study, expected := range map[string][]uint64{
		"default": {0, 0, 0, 100}, "lung": {200, 100, 100, 0}, "first": {0, 100, 100, 100}, "": {200, 200, 200, 200},
	} {
		statement, err := ComputeStudyStatement(t.Context(), log.genesis, directory, study, Period{})
		requireSuccess(t, err)
		var actual []uint64
		for _, credit := range statement.Credits {
			actual = append(actual, credit.PublishedSamples+credit.AbortedSamples)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("study %q has the samples %v, expected %v", study, actual, expected)
		}
	}
	_, err := ComputeStudyStatement(t.Context(), log.genesis, directory, "Lung", Period{})
	requireError(t, err, nil, `no study "Lung"`)
}

func TestLineageNamesTheConfigurationOfEachTask(t *testing.T) {
	file, digest := newTestModel(t, 1)
	// An earlier study has the same first model.
	log := newStudyLog(newQueryPlan("first", 0, 1, 2)).createStudy(newLungPlan()).join(0, 1, 2)
	log.configure(0, "rate", "0.1")
	log.appendEntry(auditlog.Task{Header: log.newHeader(auditlog.TypeTask), Study: 2, Task: 2})
	// The task was issued before this change, so its round still trains with the first rate.
	log.configure(0, "rate", "0.2").configuration = membership.Configuration{"rate": "0.1"}
	log.edit = func(entry any) {
		switch entry := entry.(type) {
		case *auditlog.RoundOpen:
			entry.Task = 2
		case *auditlog.Contribution:
			entry.TrainerDigest = wire.Digest{5}
			entry.DataVersion = entry.Workstation
		}
	}
	log.runRound(digest, 0, 1, 2, 4)
	lineage, err := TraceLineage(t.Context(), log.genesis, log.writeDirectory(t), file)
	requireSuccess(t, err)
	expected := Contributor{"hospital-0", wire.Digest{5}.String(), "workstation-4", 1, testSampleCount}
	if step := lineage.Steps[1]; len(lineage.Steps) != 2 || lineage.Steps[0].ModelDigest != studyModel.String() ||
		step.Study != "lung" || step.Configuration["rate"] != "0.1" || step.Contributors[1] != expected {
		t.Errorf("the steps are %+v, expected one round of lung with rate=0.1 and %+v", lineage.Steps, expected)
	}
}

func TestCacheKeepsTheStudies(t *testing.T) {
	useEmptyCache(t)
	log := newJoinedLog().configure(0, "rate", "0.1").release(0, 1, 2).createStudy(newQueryPlan("first", 1, 2, 3)).
		join(1, 2, 3).release(1, 2, 3)
	directory := log.writeDirectory(t)
	requireSuccess(t, replayDirectory(t.Context(), log.genesis, directory, nil, func(replayed *replay) error {
		replayed.getStateCache().prepareStore(replayed.tree.Frontier, replayed.state)()
		loaded := newReplay(replayed.logDirectory)
		if !loaded.loadState(replayed.tree.Frontier) || !reflect.DeepEqual(loaded.state, replayed.state) {
			return fmt.Errorf("the loaded state is %+v, expected %+v", loaded.state, replayed.state)
		}
		return nil
	}))
}
