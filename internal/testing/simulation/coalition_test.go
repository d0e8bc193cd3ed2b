package simulation_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

func TestGeneratedCoalitionSchedules(t *testing.T) {
	t.Parallel()
	generate := simulation.GenerateCoalitionSchedule
	counts := simulation.Sweep(generate, 1, 16, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	incidents := []string{
		"promised credits", "rounds with a connected quorum throughout", "falsified payloads",
		"bursts: a different one to each", "bursts: to one victim", "bursts: to a random quorum",
		"faults: slow disk", "faults: slow link",
	}
	for kind := range node.MessageTypes {
		incidents = append(incidents, fmt.Sprintf("falsified messages of kind %3d", kind))
	}
	for _, incident := range incidents {
		if counts[incident] == 0 {
			t.Errorf("count of %q is 0 in %d schedules, expected more", incident, counts["schedules"])
		}
	}
}

// A fault without an effect would pass every schedule.
func TestFaultsOfTheLeaderDelayTheFirstCommit(t *testing.T) {
	const slowdown = 300 * time.Millisecond
	for _, kind := range []simulation.FaultKind{
		simulation.FaultSlowDisk, simulation.FaultSlowLink, simulation.FaultInboundPartition,
		simulation.FaultOneWayLinks,
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			schedule := simulation.NewSchedule(3, 4)
			healthyTime := runSchedule(t, schedule).CommitTimes[0]
			schedule.Faults = []simulation.Fault{{
				Kind: kind, Round: 1, Phase: protocol.PhaseCheckIn, Duration: 5 * time.Second, TargetsLeader: true,
				Rate: 1, Slowdown: slowdown,
			}}
			if actual := runSchedule(t, schedule).CommitTimes[0]; actual < healthyTime+slowdown/2 {
				t.Errorf("the first commit is at %v, expected it after %v", actual, healthyTime+slowdown/2)
			}
		})
	}
}

var seedCount = flag.Uint64("seed-count", 2, "schedules for each distribution of the coalition's payloads")

// sweepBursts has a subtest for each seed from firstSeed on, which once failed with a bug of package mutation. That
// package raises their number until its bug fails one, which takes up to about 20 seeds.
func sweepBursts(t *testing.T, firstSeed uint64, validatorCount, firstIndex int, distribution simulation.Distribution) {
	t.Parallel()
	for seed := firstSeed; seed < firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSchedule(t, simulation.GenerateBurstSchedule(seed, validatorCount, firstIndex, distribution))
		})
	}
}

func TestCoalitionWithFalseHeights(t *testing.T) { sweepBursts(t, 2, 10, 7, simulation.ToEach) }

func TestCoalitionWithACensorAndLaggingVoters(t *testing.T) {
	sweepBursts(t, 22, 16, 0, simulation.ToQuorum)
}

func TestCoalitionWithPayloadsForOneVictim(t *testing.T) {
	sweepBursts(t, 12, 16, 11, simulation.ToVictim)
}
