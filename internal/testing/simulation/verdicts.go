package simulation

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
)

// These are the bounds that docs/investigations.md states.
const (
	skippedRoundsPerHospital        = 4
	skippedRoundsPerLostWorkstation = 2
)

// checkVerdict requires that no honest hospital is guilty, nor overdue in a schedule without other faults.
func (history *history) checkVerdict(verdict *auditlog.Verdict) {
	world := history.world
	world.count("verdicts " + verdict.Verdict)
	world.count("verdicts for " + verdict.Reason)
	isNamed := func(candidate *validator) bool { return candidate.name == verdict.Hospital }
	named := world.validators[slices.IndexFunc(world.validators, isNamed)]
	hospital := named.hospital
	isTimely := len(world.schedule.Tactics) > 0 && len(world.schedule.Faults) == 0
	round := history.rounds[verdict.Round-1]
	switch {
	case hospital.IsMalicious:
		round.hasNamedSource = true
	case round.poisoning.hasOfflineNeighborIn(named) && verdict.Verdict == auditlog.VerdictOverdue:
		world.count("honest strikes")
		history.checkLostWorkstation(round.poisoning.accomplice)
		round.hasNamedSource = true
	case hospital.isHonest() && (verdict.Verdict == auditlog.VerdictGuilty || isTimely):
		world.fail("an honest hospital has the verdict %+v", verdict)
	}
}

// checkLostWorkstation bounds the rounds whose source has hidden in an edge to lost.
func (history *history) checkLostWorkstation(lost *workstation) {
	roundCount := 0
	for _, round := range history.rounds {
		if round.poisoning != nil && round.poisoning.accomplice == lost {
			roundCount++
		}
	}
	if roundCount > skippedRoundsPerLostWorkstation {
		history.world.fail("the silence of %s hides the source of %d rounds, expected at most %d",
			lost.name, roundCount, skippedRoundsPerLostWorkstation)
	}
}

func (round *roundHistory) isSkipped() bool {
	return round.result.Outcome == auditlog.OutcomePublished && !round.result.IsModelApplied
}

// checkSkippedRounds follows each result.
func (history *history) checkSkippedRounds() {
	world := history.world
	if count := len(history.rounds); count > 2 && history.getCurrentRound().roster != nil {
		if earlier := history.rounds[count-3]; earlier.isSkipped() && !earlier.hasNamedSource {
			world.fail("round %d ends, and no verdict names a source of the skipped round %d", count, count-2)
		}
	}
	if !history.getCurrentRound().isSkipped() {
		return
	}
	world.count("rounds skipped")
	limit := world.result.Counts["honest strikes"]
	for _, hospital := range world.schedule.Hospitals {
		if hospital.IsMalicious {
			limit += skippedRoundsPerHospital
		}
	}
	if count := world.result.Counts["rounds skipped"]; count > limit {
		world.fail("%d rounds are skipped, expected at most %d", count, limit)
	}
}
