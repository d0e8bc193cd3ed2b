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

// checkGarbage requires that a published round is skipped exactly if it has garbage.
func (check *checker) checkGarbage(round int) {
	hasGarbage := slices.ContainsFunc(check.workstations, func(workstation scenario.Workstation) bool {
		return check.hasCreditedGarbage(round, workstation)
	})
	if check.log.results[round].IsModelApplied == hasGarbage {
		check.addProblem("round %d: model_applied is %t, expected %t", round, hasGarbage, !hasGarbage)
	}
}
