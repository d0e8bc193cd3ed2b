package audit

import (
	"fmt"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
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
	const withoutHospital2 = "workstation-0,workstation-1,workstation-4,workstation-5"
	cohorts := []string{lungCohort, withoutHospital2, "workstation-0", lungCohort + ",workstation-3"}
	suspension := governance.Change{Kind: governance.SuspendHospital, Name: "hospital-2"}
	resumption := governance.Change{Kind: governance.ResumeHospital, Name: "hospital-2"}
	derivation := governance.Change{Kind: governance.SetSettings, Study: 1, Settings: map[string]string{"cohort": ""}}
	setSuspended := func(log *studyLog, isSuspended bool) {
		log.appendEntry(auditlog.Hospital{
			Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-2", IsSuspended: isSuspended,
		})
	}
	for name, test := range map[string]struct {
		decide func(log *studyLog)
		// valid holds the cohort of an honest ledger of protocol 6, and then those of protocol 5 if they differ.
		valid [][]string
	}{
		"suspension": {func(log *studyLog) {
			log.voteForCohort("").vote(suspension)
			setSuspended(log, true)
		}, [][]string{{lungCohort}}},
		"resumption": {func(log *studyLog) {
			log.vote(suspension)
			setSuspended(log, true)
			log.abortRound().voteForCohort("").vote(resumption)
			setSuspended(log, false)
		}, [][]string{{withoutHospital2}}},
		"suspension and resumption": {func(log *studyLog) {
			log.abortRound().vote(suspension).vote(derivation).vote(resumption)
		}, [][]string{{withoutHospital2}}},
		"terms": {func(log *studyLog) {
			log.voteForCohort("").terms.Participants = []string{"hospital-0", "hospital-1", "hospital-3"}
			log.vote(governance.Change{Kind: governance.SetTerms, Study: 1, Plan: new(log.terms.Plan)})
		}, [][]string{{lungCohort}}},
		"unrelated key": {func(log *studyLog) {
			log.voteForCohort("").vote(governance.Change{Kind: governance.AddAuditor, Key: identity.PublicKey{1}})
		}, [][]string{{lungCohort}}},
		"removal": {func(log *studyLog) {
			log.voteForCohort("").vote(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-2"})
			for _, index := range []int{2, 6} {
				log.changeWorkstation(getWorkstationName(index), "hospital-2", getWorkstationName(index), true)
			}
		}, [][]string{{withoutHospital2}, {lungCohort, withoutHospital2}}},
	} {
		for protocol, valid := range map[int][]string{6: test.valid[0], 5: test.valid[len(test.valid)-1]} {
			for _, cohort := range cohorts {
				t.Run(fmt.Sprint(name, "/", protocol, "/", cohort), func(t *testing.T) {
					log := newStudyLogOfProtocol(protocol).voteForCohort(other).stateCohort(other).abortRound()
					test.decide(log)
					verdict := "the approved ones"
					if slices.Contains(valid, cohort) {
						verdict = "valid"
					}
					requireStudyVerdicts(t, map[string]*studyLog{verdict: log.stateCohort(cohort).abortRound()})
				})
			}
		}
	}
}

func TestReleaseChecksACohortOfProtocol5WithTooManySubsets(t *testing.T) {
	newLog := func(cohort string) *studyLog {
		log := newStudyLogOfProtocol(5).voteForCohort("")
		log.vote(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-2"})
		for index := range maxEnumeratedNameCount + 1 {
			name := fmt.Sprint("revoked-", index)
			log.changeWorkstation(name, "hospital-2", name, true)
		}
		return log.stateCohort(cohort).join(0, 1, 2)
	}
	logs := map[string]*policyLog{
		"valid":                  newLog(lungCohort).release(0, 1, 2, 4, 5, 6).policyLog,
		"the 6 that were active": newLog("workstation-0,workstation-1,workstation-2").release(0, 1, 2).policyLog,
	}
	requireVerdicts(t, logs)
	requireCachedVerdicts(t, logs)
}
