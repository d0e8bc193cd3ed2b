package audit

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
)

// lungCohort lists the workstations of the participants of newLungPlan.
const lungCohort = "workstation-0,workstation-1,workstation-2,workstation-4,workstation-5,workstation-6"

func (log *studyLog) stateCohort(cohort string) *studyLog {
	log.terms.Policy = membership.NewPolicy(membership.PrivacyCohort, cohort)
	return log.stateTerms(log.terms.Plan)
}

func (log *studyLog) voteForCohort(cohort string) *studyLog {
	return log.voteForStudy(governance.Change{
		Kind: governance.SetSettings, Settings: map[string]string{"privacy": "cohort", "cohort": cohort},
	})
}

func (log *studyLog) abortRound() *studyLog {
	log.runRound(wire.Digest{})
	return log
}

func (log *studyLog) setRevoked(isRevoked bool) *studyLog {
	for index := range 8 {
		log.changeWorkstation(getWorkstationName(index), getHospitalName(index%4), getWorkstationName(index), isRevoked)
	}
	return log
}

func newStudyLogOfProtocol(protocol int) *studyLog {
	log := &studyLog{policyLog: newPolicyLog(func(genesis *membership.Genesis) { genesis.Version = protocol })}
	log.runRound(wire.Digest{}).editEntry = log.completeEntry
	return log.createStudy(newLungPlan())
}

func TestDerivedCohortIsThatOfTheActiveWorkstations(t *testing.T) {
	const other = "workstation-0,workstation-1,workstation-2"
	newLog := func() *studyLog { return newStudyLog(newLungPlan()).voteForCohort(other).stateCohort(other) }
	derived := func() *studyLog { return newLog().voteForCohort("").stateCohort(lungCohort) }
	// The cohort is empty at first, and the workstations are enrolled before an unrelated change.
	configureLater := func(protocol int) *studyLog {
		log := newStudyLogOfProtocol(protocol).setRevoked(true).voteForCohort("").stateCohort("").setRevoked(false)
		return log.voteForStudy(governance.Change{Kind: governance.SetConfiguration})
	}
	suspendAfterwards := func() *studyLog {
		log := newLog().voteForCohort("")
		log.vote(governance.Change{Kind: governance.SuspendHospital, Name: "hospital-2"})
		log.appendEntry(auditlog.Hospital{
			Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-2", IsSuspended: true,
		})
		return log.stateCohort(lungCohort)
	}
	suspendOutsider := newLog().voteForCohort("")
	suspendOutsider.vote(governance.Change{Kind: governance.SuspendHospital, Name: "hospital-3"})
	logs := map[string]*policyLog{
		"the terms {":                    suspendOutsider.stateCohort("workstation-0").policyLog,
		"valid":                          derived().join(0, 1, 2).release(0, 1, 2, 4, 5, 6).policyLog,
		"valid with the same terms":      derived().voteForCohort("").abortRound().policyLog,
		"valid after a later decision":   suspendAfterwards().abortRound().policyLog,
		"valid by protocol 5":            configureLater(5).stateCohort(lungCohort).abortRound().policyLog,
		"valid with the cohort empty":    configureLater(6).abortRound().policyLog,
		"but the approved ones are":      configureLater(6).stateCohort(lungCohort).policyLog,
		"study 1 has the terms":          configureLater(5).stateCohort(other).policyLog,
		"the approved ones":              newLog().voteForCohort("").stateCohort("workstation-0").policyLog,
		"approved ones are":              newLog().voteForCohort("").abortRound().policyLog,
		"with privacy=cohort":            derived().stateCohort(other).policyLog,
		"has the terms":                  suspendAfterwards().abortRound().stateCohort(other).policyLog,
		"other workstations than the co": derived().join(0, 1, 2).release(0, 1, 2).policyLog,
	}
	requireVerdicts(t, logs)
	requireCachedVerdicts(t, logs)
}

func TestCollusionLimitFollowsTheRemovalOfAValidator(t *testing.T) {
	plan := newLungPlan()
	plan.Participants = append(plan.Participants, "hospital-3")
	plan.CollusionLimit = 2
	lowered := plan
	lowered.CollusionLimit = 1
	setValidators := func(log *studyLog, isRemoved bool) *studyLog {
		for index := 4; index < 7; index++ {
			log.appendEntry(auditlog.Hospital{
				Header: log.newHeader(auditlog.TypeHospital), Hospital: getHospitalName(index), IsRemoved: isRemoved,
			})
		}
		return log
	}
	newLog := func() *studyLog {
		log := newStudyLog(newLungPlan()).voteForStudy(governance.Change{Kind: governance.SetTerms, Plan: &plan})
		return setValidators(log, false).stateTerms(plan).join(0, 1, 2, 3).release(0, 1, 2, 3)
	}
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid":                     setValidators(newLog(), true).stateTerms(lowered).join(0, 1, 2).release(0, 1, 2),
		"has not joined":            setValidators(newLog(), true).stateTerms(lowered).release(0, 1, 2),
		"expected at most f=1":      setValidators(newLog(), true).release(0, 1, 2, 3),
		"but the approved ones are": newLog().stateTerms(lowered),
	})
}

func TestForgedCohortIsRejectedBesideALaterDecision(t *testing.T) {
	const other = "workstation-0,workstation-1,workstation-2"
	log := newStudyLog(newLungPlan()).voteForCohort(other).stateCohort(other).voteForCohort("")
	log.vote(governance.Change{Kind: governance.SuspendHospital, Name: "hospital-2"})
	log.appendEntry(auditlog.Hospital{
		Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-2", IsSuspended: true,
	})
	directory := log.stateCohort("workstation-0").abortRound().writeDirectory(t)
	knownissue.ExpectFailure(t, "the auditor takes the stated cohort", func() error {
		_, err := Verify(t.Context(), log.genesis, directory)
		if err == nil {
			return errors.New("a cohort of one workstation is valid, expected tampered")
		}
		requireError(t, err, ErrTampered, "")
		return nil
	})
}
