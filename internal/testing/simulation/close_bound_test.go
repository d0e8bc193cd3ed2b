package simulation_test

import (
	"flag"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

var linkBytesPerSecond = flag.Int("link-bytes-per-second", slowLink, "link rate in the test of the close bound")

func TestWorstAdversaryStaysInsideTheCloseBound(t *testing.T) {
	if testing.Short() {
		t.Skip("60 validators take two minutes")
	}
	t.Parallel()
	const parameterCount = 2000
	const submitTimeout = 30 * time.Second
	bytesPerSecond := *linkBytesPerSecond
	schedule := simulation.NewSchedule(1, validatorCount)
	schedule.ParameterCount = parameterCount
	schedule.BodyScale = modelBytes / (4 * parameterCount)
	schedule.MaxLatency = 40 * time.Millisecond
	schedule.UsesClientTimeouts = true
	schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].LinkBytesPerSecond = bytesPerSecond
	}
	for index := range faultLimit {
		attacker := &schedule.Hospitals[index]
		attacker.DelaysClose = true
		attacker.LinkBytesPerSecond = 0
		attacker.WorkstationCount = 1 + round.ChainsPerValidator
		// A third each serve no shard, wrong shards, and slow shards beside a flood.
		sources := []scenario.ValidatorFaultKind{scenario.WithholdData, scenario.CorruptData, scenario.Flood}
		attacker.Behaviors = []scenario.ValidatorFaultKind{scenario.BadShares, sources[index%3]}
	}
	const headCount = faultLimit * round.ChainsPerValidator
	// The simulator gives computation no time, and its floods do not fill the ledger quota.
	terms := computeBoundTerms(bytesPerSecond, headCount)
	terms.quota = 0
	terms.unmasking = 0
	limit := terms.getCloseBound()
	schedule.Faults = []simulation.Fault{
		// The first two have no target. They record their times, and start the progress check at the deadline.
		{Kind: simulation.FaultPause, Round: 1, Phase: protocol.PhaseSubmit, Duration: submitTimeout},
		{Kind: simulation.FaultPause, Round: 2, Phase: protocol.PhaseCheckIn},
		// Exactly k honest holders of the withheld shards remain, and exactly q honest validators.
		{
			Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseRecovery,
			Duration: terms.repair + terms.exchange + terms.ordering, Targets: []int{validatorCount - 1},
		},
	}
	result := runSchedule(t, schedule)
	requireCount(t, result, "rounds published", 1)
	requireCount(t, result, "late chains", headCount)
	// An attack that no longer forces the repairs would pass the bound too.
	const minResponseCount = (validatorCount - quorum) * headCount * threshold
	if count := result.Counts["repair responses"]; count < minResponseCount {
		t.Errorf("%d shards were served, expected at least %d", count, minResponseCount)
	}
	deadline := result.FaultStarts[0] + submitTimeout
	closeTime := result.FaultStarts[1] - deadline
	t.Logf("uploads closed after %v and the round after %v of %v, with %d shards served",
		result.FaultStarts[2]-deadline, closeTime, limit, result.Counts["repair responses"])
	if closeTime > limit {
		t.Errorf("the close took %v, expected at most %v", closeTime, limit)
	}
}
