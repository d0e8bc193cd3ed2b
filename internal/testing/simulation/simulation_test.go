package simulation_test

import (
	"bytes"
	"fmt"
	"regexp"
	"runtime"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

var phases = []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseSubmit, protocol.PhaseRecovery}

func runSchedule(t *testing.T, schedule *simulation.Schedule) simulation.Result {
	t.Helper()
	result := simulation.Run(schedule, nil)
	if result.Err != nil {
		t.Fatalf("%v\nschedule: %+v", result.Err, schedule)
	}
	return result
}

func requireCount(t *testing.T, result simulation.Result, incident string, expected int) {
	t.Helper()
	if actual := result.Counts[incident]; actual != expected {
		t.Errorf("count of %q is %d, expected %d", incident, actual, expected)
	}
}

func listIndexes(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestGeneratedSchedules(t *testing.T) {
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	seedCount := uint64(6 * max(workerCount, 2))
	sizes := []int{4, 5, 7}
	generate := simulation.GenerateSchedule
	counts := simulation.Sweep(generate, 1, seedCount, sizes, workerCount, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	for _, incident := range []string{
		"rounds published", "receipts", "crashes", "unsynced writes lost", "views timed out", "repair responses",
		"equivocations proven",
	} {
		if counts[incident] == 0 {
			t.Errorf("count of %q is 0 in %d schedules, expected more", incident, counts["schedules"])
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	// Digests depend on the ciphertexts, whose ephemeral keys come from crypto/rand.
	digest := regexp.MustCompile(`[0-9a-f]{16,}|"evidence":.*`)
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			expected := simulation.Run(simulation.GenerateSchedule(seed, 4), &first)
			actual := simulation.Run(simulation.GenerateSchedule(seed, 4), &second)
			if actual.TraceHash != expected.TraceHash || first.Len() == 0 ||
				!bytes.Equal(digest.ReplaceAll(first.Bytes(), nil), digest.ReplaceAll(second.Bytes(), nil)) {
				t.Errorf("the second trace has %d bytes and hash %x, expected %d bytes and hash %x",
					second.Len(), actual.TraceHash, first.Len(), expected.TraceHash)
			}
			if untraced := simulation.Run(simulation.GenerateSchedule(seed, 4),
				nil); untraced.TraceHash != expected.TraceHash {
				t.Errorf("hash without a trace is %x, expected %x", untraced.TraceHash, expected.TraceHash)
			}
		})
	}
}

func TestRoundsWithoutFaultsCreditEveryWorkstation(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.RoundCount, schedule.Hospitals[0].WorkstationCount = 3, 5
	result := runSchedule(t, schedule)
	requireCount(t, result, "rounds published", 3)
	requireCount(t, result, "receipts", 3*8)
}

// With more than f validators down nothing can happen, so the progress check must report it.
func TestStalledRoundIsReported(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].IsDown = index < 2
	}
	schedule.Faults = []simulation.Fault{{Kind: simulation.FaultDuplication, Round: 1, Phase: protocol.PhaseCheckIn}}
	if result := simulation.Run(schedule, nil); result.Err == nil ||
		!regexp.MustCompile(`^seed 1, .*no progress`).MatchString(result.Err.Error()) {
		t.Errorf("error is %v, expected one that names seed 1 and the lack of progress", result.Err)
	}
}

// computeFinalizableHeight returns the greatest height that the votes before splitAt can finalize, if neither side is a
// quorum. A commit needs a certificate for the next height, and so a vote that has crossed between the sides.
func computeFinalizableHeight(votes []simulation.SentVote, splitAt time.Duration) (height uint64) {
	for _, vote := range votes {
		if vote.SentAt <= splitAt {
			height = max(height, vote.Height-1)
		}
	}
	return height
}

func TestSplitBelowQuorumStallsAndResumes(t *testing.T) {
	const seedCount = 2
	// At 6 validators the larger side has 2f+1 = 3, as 39 of 60 have.
	for _, validatorCount := range []int{4, 6} {
		for _, duration := range []time.Duration{2 * time.Second, 3 * time.Minute} {
			for _, phase := range phases {
				t.Run(fmt.Sprintf("validators=%d/%v/%v", validatorCount, duration, phase), func(t *testing.T) {
					t.Parallel()
					for seed := uint64(1); seed <= seedCount; seed++ {
						schedule := simulation.NewSchedule(seed, validatorCount)
						schedule.Faults = []simulation.Fault{{
							Kind:     simulation.FaultPartition,
							Round:    1,
							Phase:    phase,
							Duration: duration,
							Targets:  listIndexes(0, identity.GetQuorum(validatorCount)-1),
						}}
						requireStallAndResumption(t, schedule)
					}
				})
			}
		}
	}
}

func requireStallAndResumption(t *testing.T, schedule *simulation.Schedule) {
	t.Helper()
	const maxResumeTime = 5 * time.Second
	result := runSchedule(t, schedule)
	healedAt := result.FaultStarts[0] + schedule.Faults[0].Duration
	// CommitTimes starts at height 1, so this is the first block that needs a vote from after the split.
	next := result.CommitTimes[computeFinalizableHeight(result.Votes, result.FaultStarts[0])]
	if next < healedAt || next > healedAt+maxResumeTime {
		t.Errorf("seed %d: the first commit after the split is at %v, expected %v to %v",
			schedule.Seed, next, healedAt, healedAt+maxResumeTime)
	}
	requireCount(t, result, "rounds published", 1)
}

func TestExactlyQuorumPublishes(t *testing.T) {
	const validatorCount = 7
	for first := range validatorCount {
		for second := range first {
			t.Run(fmt.Sprintf("down=%d,%d", second, first), func(t *testing.T) {
				t.Parallel()
				schedule := simulation.NewSchedule(1, validatorCount)
				schedule.Hospitals[first].IsDown, schedule.Hospitals[second].IsDown = true, true
				result := runSchedule(t, schedule)
				requireCount(t, result, "rounds published", 1)
				requireCount(t, result, "receipts", validatorCount)
			})
		}
	}
}

// Run itself requires that each receipt is in every validator's final log and in the sum.
func TestAllValidatorsCrashInEachPhase(t *testing.T) {
	const validatorCount = 4
	for _, phase := range phases {
		for _, delayMillis := range []uint64{0, 10, 25, 50, 100, 200, 400, 800} {
			delay := time.Duration(delayMillis) * time.Millisecond
			t.Run(fmt.Sprintf("%v/%v", phase, delay), func(t *testing.T) {
				t.Parallel()
				schedule := simulation.NewSchedule(delayMillis, validatorCount)
				schedule.RoundCount = 2
				schedule.Faults = []simulation.Fault{{
					Kind:     simulation.FaultCrash,
					Round:    1,
					Phase:    phase,
					Delay:    delay,
					Duration: time.Second,
					Targets:  listIndexes(0, validatorCount),
				}}
				result := runSchedule(t, schedule)
				requireCount(t, result, "crashes", validatorCount)
				requireCount(t, result, "rounds published", 2)
			})
		}
	}
}

func TestWipedValidatorJoinsFromSnapshot(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.RoundCount, schedule.Hospitals[1].MayLoseDisk = 6, true
	schedule.Faults = []simulation.Fault{
		{Kind: simulation.FaultWipe, Round: 5, Phase: protocol.PhaseSubmit, Duration: time.Second, Targets: []int{1}},
	}
	result := runSchedule(t, schedule)
	requireCount(t, result, "rounds published", 6)
	if result.Counts["snapshots served"] == 0 || result.Counts["log segments served"] == 0 {
		t.Errorf("counts are %v, expected a snapshot and a log segment", result.Counts)
	}
}

func TestValidatorsChangeWithFaultsAtBoundary(t *testing.T) {
	const validatorCount = 5
	faults := []simulation.Fault{
		{Kind: simulation.FaultCrash, Targets: listIndexes(0, validatorCount)},
		{Kind: simulation.FaultPartition, Targets: []int{0, 1}},
		{Kind: simulation.FaultPause, Targets: []int{2}},
	}
	for _, kind := range []governance.Kind{governance.AddHospital, governance.RemoveHospital, governance.ReplaceKey} {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("%s/%s", kind, fault.Kind), func(t *testing.T) {
				t.Parallel()
				schedule := simulation.NewSchedule(1, validatorCount)
				schedule.AddChange(kind, 0)
				fault.Epoch, fault.Duration = 2, 3*time.Second
				schedule.Faults = []simulation.Fault{fault}
				result := runSchedule(t, schedule)
				requireCount(t, result, "changes: "+string(kind), 1)
				requireCount(t, result, "faults: "+string(fault.Kind), 1)
				requireCount(t, result, "rounds aborted", 0)
			})
		}
	}
}
