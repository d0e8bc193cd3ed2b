package report

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// verdictDelayRounds is the number of rounds after a skipped one within which a verdict must name a source.
const verdictDelayRounds = 3

// caseKey identifies one hospital in the investigation of one round.
type caseKey struct{ round, hospital int }

// loggedVerdict is a verdict entry, with the round that was open when it was logged.
type loggedVerdict struct {
	caseKey
	verdict     string
	loggedRound int
}

// investigationLog is what the entries state about investigations. One runs until each of its hospitals has a
// clearance or a verdict.
type investigationLog struct {
	openRound    int
	pendingCases map[caseKey]bool
	// isOverlapped is by round.
	isOverlapped map[int]bool
	verdicts     []loggedVerdict
}

func newInvestigationLog() *investigationLog {
	return &investigationLog{pendingCases: map[caseKey]bool{}, isOverlapped: map[int]bool{}}
}

func (log *investigationLog) indexEntry(entryType string, key caseKey, verdict string) {
	switch entryType {
	case auditlog.TypeRoundOpen:
		log.openRound = key.round
	case auditlog.TypeHospitalSketch:
		log.pendingCases[key] = true
	case auditlog.TypeClearance:
		delete(log.pendingCases, key)
	case auditlog.TypeVerdict:
		delete(log.pendingCases, key)
		log.verdicts = append(log.verdicts, loggedVerdict{key, verdict, log.openRound})
	}
	// The investigated round counts too, because its close includes the hospitals' sketches.
	if len(log.pendingCases) > 0 {
		log.isOverlapped[log.openRound] = true
	}
}

// isFullyAnswered reports whether no hospital of the investigation of round is pending or has been overdue.
func (log *investigationLog) isFullyAnswered(round int) bool {
	for key := range log.pendingCases {
		if key.round == round {
			return false
		}
	}
	return !slices.ContainsFunc(log.verdicts, func(logged loggedVerdict) bool {
		return logged.round == round && logged.verdict == auditlog.VerdictOverdue
	})
}

// addInvestigation sets the figures of investigations in round.
func (run *mergedRun) addInvestigation(round *Round, times *roundTimes) {
	round.OverlapsInvestigation = run.log.investigations.isOverlapped[round.Round]
	if !run.log.investigations.isFullyAnswered(round.Round) {
		return
	}
	for _, part := range run.parts {
		seconds := part.LastAnswerAt[round.Round] - record.GetUnixSeconds(times.endedAt)
		round.InvestigationSeconds = max(round.InvestigationSeconds, seconds)
	}
}

// hasCreditedGarbage reports whether workstation is credited with a garbage update in round.
func (run *mergedRun) hasCreditedGarbage(round int, workstation scenario.Workstation) bool {
	return run.log.contributions[credit{round, workstation.Index}] != "" &&
		run.scenario.GetWorkstationFault(round, workstation) == scenario.GarbageUpdate
}

func (run *mergedRun) isGarbageSource(key caseKey) bool {
	return slices.ContainsFunc(run.workstations, func(workstation scenario.Workstation) bool {
		return workstation.Hospital == key.hospital && run.hasCreditedGarbage(key.round, workstation)
	})
}

// findPenalty reports whether a verdict on garbage may, and whether one must, keep workstation out of round.
func (run *mergedRun) findPenalty(round int, workstation scenario.Workstation) (mayBeExcluded, mustBeExcluded bool) {
	for _, logged := range run.log.investigations.verdicts {
		if logged.hospital != workstation.Hospital || logged.loggedRound > round ||
			!run.isGarbageSource(logged.caseKey) {
			continue
		}
		mayBeExcluded = true
		if logged.loggedRound < round &&
			(logged.verdict == auditlog.VerdictGuilty || run.hasCreditedGarbage(logged.round, workstation)) {
			mustBeExcluded = true
		}
	}
	return mayBeExcluded, mustBeExcluded
}

// checkGarbage requires that a published round is skipped exactly if it has garbage, and that a verdict names a source.
func (check *checker) checkGarbage(round int) {
	hasGarbage := slices.ContainsFunc(check.workstations, func(workstation scenario.Workstation) bool {
		return check.hasCreditedGarbage(round, workstation)
	})
	if check.log.results[round].IsModelApplied == hasGarbage {
		check.addProblem("round %d: model_applied is %t, expected %t", round, hasGarbage, !hasGarbage)
	}
	isNamed := slices.ContainsFunc(check.log.investigations.verdicts, func(logged loggedVerdict) bool {
		return logged.round == round && check.isGarbageSource(logged.caseKey)
	})
	if hasGarbage && !isNamed && round+verdictDelayRounds <= check.scenario.RoundCount {
		check.addProblem("round %d: no verdict names a source of its garbage", round)
	}
}

// checkVerdicts requires that a hospital without garbage is never guilty, and overdue only if validators have faults.
func (check *checker) checkVerdicts() {
	hasFaults := slices.ContainsFunc(check.validators, func(validator *record.Validator) bool {
		return len(validator.Faults) > 0
	})
	for _, logged := range check.log.investigations.verdicts {
		if !check.isGarbageSource(logged.caseKey) && (logged.verdict == auditlog.VerdictGuilty || !hasFaults) {
			check.addProblem("round %d: hospital %d is %s, but sent no garbage",
				logged.round, logged.hospital, logged.verdict)
		}
	}
}
