package report

import (
	"slices"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// hasCreditedGarbage reports whether workstation is credited with a garbage update in round.
func (run *mergedRun) hasCreditedGarbage(round int, workstation scenario.Workstation) bool {
	return run.log.contributions[credit{round, workstation.Index}] != "" &&
		run.scenario.GetWorkstationFault(round, workstation) == scenario.GarbageUpdate
}

// caseKey identifies one hospital in the investigation of one round.
type caseKey struct{ round, hospital int }

// addInvestigation sets the figures of mask layers and investigations in round.
func (run *mergedRun) addInvestigation(round *Round, times *roundTimes) {
	round.MaskLayerCount = run.log.maskLayerCounts[round.Round]
	round.OverlapsInvestigation = run.log.results[round.Round-1].IsInvestigated
	for _, statistics := range times.healthy {
		if !statistics.InvestigatedAt.IsZero() {
			seconds := statistics.InvestigatedAt.Sub(times.endedAt).Seconds()
			round.InvestigationSeconds = max(round.InvestigationSeconds, seconds)
		}
	}
}

func (run *mergedRun) isGarbageSource(key caseKey) bool {
	return slices.ContainsFunc(run.workstations, func(workstation scenario.Workstation) bool {
		return workstation.Hospital == key.hospital && run.hasCreditedGarbage(key.round, workstation)
	})
}

// isExcluded reports whether an earlier verdict or an invalid proof denies workstation its credit in round.
func (run *mergedRun) isExcluded(round int, workstation scenario.Workstation) bool {
	hasInvalidProof := run.log.maskLayerCounts[round] > 1 && workstation.Hospital%2 == 1 &&
		run.scenario.GetWorkstationFault(round, workstation) == scenario.GarbageUpdate
	return hasInvalidProof || slices.ContainsFunc(run.log.verdicts, func(key caseKey) bool {
		return key.hospital == workstation.Hospital && key.round < round
	})
}

// checkGarbage requires that a published round is skipped exactly if it has garbage, that the next one then has two
// mask layers, and that garbage in both commitments is convicted.
func (check *checker) checkGarbage(round int) {
	hasGarbage := false
	for _, workstation := range check.workstations {
		if !check.hasCreditedGarbage(round, workstation) {
			continue
		}
		hasGarbage = true
		isVerdictDue := check.log.maskLayerCounts[round] > 1 && workstation.Hospital%4 == 0
		if isVerdictDue && !slices.Contains(check.log.verdicts, caseKey{round, workstation.Hospital}) {
			check.addProblem("round %d: no verdict follows the false commitments of workstation %d",
				round, workstation.Index)
		}
	}
	if check.log.results[round].IsModelApplied == hasGarbage {
		check.addProblem("round %d: model_applied is %t, expected %t", round, hasGarbage, !hasGarbage)
	}
	if hasGarbage && check.log.maskLayerCounts[round+1] != 2 {
		check.addProblem("round %d has garbage, but the next round lacks a second mask layer", round)
	}
}

// checkVerdicts requires that a hospital without garbage is never guilty.
func (check *checker) checkVerdicts() {
	for _, key := range check.log.verdicts {
		if !check.isGarbageSource(key) {
			check.addProblem("round %d: hospital %d is guilty, but sent no garbage", key.round, key.hospital)
		}
	}
}
