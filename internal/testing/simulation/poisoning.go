package simulation

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// garbageValue fails the norm test of any roster, and the honest updates cannot make its sum wrap around.
const garbageValue = 1<<30 - 1<<27

// poisoning is the oversized update of one round.
type poisoning struct {
	source *workstation
	// falseLayers lists the mask layers whose commitments hide the excess. It is nil if the proof is invalid.
	falseLayers []int
	// isUniform marks uniform garbage in all packed elements.
	isUniform bool
}

func (workstation *workstation) isMalicious() bool { return workstation.home.hospital.IsMalicious }

// addGarbage makes the first malicious workstation of a round its source. buffer is that of its unread update, which
// is masked only when it is read, and in which the two mask layers follow the values.
func (current *participation) addGarbage(world *world, buffer []int32) {
	round := world.history.rounds[current.round-1]
	if !current.isMalicious() || round.poisoning != nil {
		return
	}
	round.poisoning = &poisoning{source: current.workstation}
	if round.isPacked() {
		current.overflowDigits(world, buffer)
		return
	}
	current.plaintext[0] += garbageValue
	if round.opening.MaskLayerCount > 1 {
		// The choices take turns, so that a few seeds cover them all whatever the product's timing.
		choices := [][]int{nil, {0}, {1}, {0, 1}}
		round.poisoning.falseLayers = choices[(world.schedule.Seed+current.round)%uint64(len(choices))]
	}
	falseLayers := round.poisoning.falseLayers
	if falseLayers == nil && round.opening.MaskLayerCount > 1 {
		falseLayers = []int{0} // This passes the workstation's own check, and corruptProof follows.
	}
	buffer[0] += garbageValue
	for _, layer := range falseLayers {
		buffer[(1+layer)*len(current.plaintext)] = garbageValue / int32(len(falseLayers))
	}
}

// corruptProof invalidates the proof in request if its author is a source without falseLayers.
func (current *participation) corruptProof(world *world, request *protocol.Request) {
	plan := world.history.rounds[current.round-1].poisoning
	if request.Evidence != nil && plan != nil && plan.source == current.workstation && plan.falseLayers == nil {
		request.Evidence.Proof[len(request.Evidence.Proof)/2]++
	}
}

// checkPoisoning follows each result. Garbage is credited only behind a false commitment, or with one mask layer.
func (history *history) checkPoisoning() {
	world := history.world
	round := history.getCurrentRound()
	history.checkPacking(round)
	plan := round.poisoning
	if round.result.IsSkipped() {
		world.count("rounds skipped")
	}
	if plan != nil && plan.falseLayers == nil && round.opening.MaskLayerCount > 1 {
		world.count("garbage with an invalid proof")
		if round.credits[plan.source] {
			world.fail("the garbage of %s is credited with an invalid proof", plan.source.name)
		}
	}
}

// checkVerdict requires that the guilty hospital has falsified the opened layer.
func (history *history) checkVerdict(verdict *auditlog.Verdict) {
	round := history.rounds[verdict.Round-1]
	if !round.hasOpenedGarbage() || round.poisoning.source.home.name != verdict.Hospital {
		history.world.fail("the verdict %+v names no source of a false commitment", verdict)
	}
	round.hasVerdict = true
	history.world.count("verdicts guilty")
}

// checkInvestigationEnd requires a complete investigation that has convicted whoever falsified the opened layer.
func (history *history) checkInvestigationEnd(end *auditlog.InvestigationEnd) {
	round := history.rounds[end.Round-1]
	if end.Outcome != auditlog.OutcomeCompleted || round.hasOpenedGarbage() != round.hasVerdict {
		history.world.fail("the investigation of round %d is %s with hasVerdict=%t",
			end.Round, end.Outcome, round.hasVerdict)
	}
	history.world.count("investigations")
	history.getCurrentRound().investigatedAt = history.world.Elapsed
}

func (round *roundHistory) hasOpenedGarbage() bool {
	plan := round.poisoning
	return plan != nil && round.credits[plan.source] &&
		slices.Contains(plan.falseLayers, auditlog.SelectLayer(round.result.Seed))
}

// checkLayerShares allows shares of one mask layer only after a synced result of a round with two.
func (process *process) checkLayerShares(payload *protocol.Payload) {
	round := process.world.history.rounds[payload.Round-2]
	expectedBytes := 2 * escrow.ScalarLength * len(round.credits)
	if round.opening.MaskLayerCount < 2 || !round.result.IsInvestigated ||
		len(decode[protocol.Recovery](payload.Body).Shares) != expectedBytes {
		process.world.fail("validator %d releases a layer after the result %+v", process.index, round.result)
	}
}
