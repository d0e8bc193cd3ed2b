package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

const (
	relaySubmitTimeout = 30 * time.Second
	// relayedHospital has a slow link. The first three validators are its relays, of which f = 2 may fail.
	relayedHospital = 6
	relayPieceCount = 4
)

// newRelaySchedule has a model that takes 2.7 s on the slow link, and a direct dispersal that takes 5.3 s.
func newRelaySchedule() *simulation.Schedule {
	const scale = 200
	schedule := simulation.NewSchedule(1, 7)
	schedule.ParameterCount = 75_000
	schedule.BodyScale = scale
	schedule.CancelsTransfersOnCrash = true
	schedule.Settings.SubmitTimeout = membership.Duration(relaySubmitTimeout)
	for index, mbitPerSecond := range []int{10, 10, 10, 9, 9, 9, 1} {
		schedule.Hospitals[index].ApprovedMbitPerSecond = uint32(mbitPerSecond)
		schedule.Hospitals[index].LinkBytesPerSecond = scale * 125_000 * mbitPerSecond
	}
	schedule.Hospitals[relayedHospital].IsFirewalled = true
	return schedule
}

func TestSlowGatewaySendsEachPieceOnce(t *testing.T) {
	t.Parallel()
	result := runSchedule(t, newRelaySchedule())
	requireCount(t, result, "receipts", 7)
	// A relay's own fragment does not pass the network.
	requireCount(t, result, "relayed fragments", relayPieceCount*5)
	requireCount(t, result, "direct fragments", 0)
	requireCount(t, result, "repair responses", 0)
}

// The relays are busy with batches of their own at the deadline.
func TestBatchAtTheDeadlineGoesThroughRelays(t *testing.T) {
	t.Parallel()
	schedule := newRelaySchedule()
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].UploadLeads = []time.Duration{100 * time.Millisecond}
	}
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", 7)
	// Until the phase is due, another batch may follow, so the first fragments go directly.
	if actual, expected := result.Counts["relayed fragments"], (relayPieceCount-1)*5; actual < expected {
		t.Errorf("%d fragments are relayed, expected at least %d", actual, expected)
	}
}

func TestFaultyRelaysCostNoCredit(t *testing.T) {
	t.Parallel()
	setBehavior := func(kind scenario.ValidatorFaultKind) func(*simulation.Schedule, time.Duration) {
		return func(schedule *simulation.Schedule, _ time.Duration) {
			schedule.Hospitals[0].Behaviors = []scenario.ValidatorFaultKind{kind}
			schedule.Hospitals[1].Behaviors = []scenario.ValidatorFaultKind{kind}
		}
	}
	for name, addFault := range map[string]func(schedule *simulation.Schedule, uploadAt time.Duration){
		"wrong fragments":                 setBehavior(scenario.CorruptData),
		"withheld and trickled fragments": setBehavior(scenario.WithholdData),
		"crash": func(schedule *simulation.Schedule, uploadAt time.Duration) {
			schedule.Faults = []simulation.Fault{{
				Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{0, 1},
				Delay: uploadAt + time.Second, Duration: 2 * time.Minute,
			}}
		},
		"slow reads": func(schedule *simulation.Schedule, _ time.Duration) {
			schedule.Hospitals[0].LinkBytesPerSecond = 500_000
			schedule.Hospitals[1].LinkBytesPerSecond = 500_000
			schedule.Hospitals[0].WorkstationCount = 0
			schedule.Hospitals[1].WorkstationCount = 0
		},
	} {
		for _, lead := range []time.Duration{25 * time.Second, 4 * time.Second, time.Second / 2} {
			t.Run(fmt.Sprint(name, "/", lead), func(t *testing.T) {
				t.Parallel()
				schedule := newRelaySchedule()
				schedule.Hospitals[relayedHospital].UploadLeads = []time.Duration{lead}
				addFault(schedule, relaySubmitTimeout-lead)
				result := runSchedule(t, schedule)
				if result.Counts["relayed shards"] == 0 {
					t.Error("no shard was announced, expected the use of relays")
				}
				// The simulator fails unless each promised workstation has a receipt.
				requireCount(t, result, "promised credits", 5)
			})
		}
	}
}

func TestGeneratedSchedulesWithRelays(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the sweep is slow")
	}
	total := simulation.Counts{}
	for _, seed := range []uint64{3, 5} {
		schedule := simulation.GenerateMemberSchedule(seed, 4)
		schedule.UseRelays()
		for incident, count := range runSchedule(t, schedule).Counts {
			total[incident] += count
		}
	}
	if total["relayed fragments"] == 0 || total["direct fragments"] == 0 {
		t.Errorf("counts are %v, expected relayed and direct fragments", total)
	}
}

// Round 1 proves the link's rate, so the gateway seals all batches of round 2 at once. A validator assembles only two
// shards of a gateway at a time.
func TestQueuedBatchesAllGoThroughRelays(t *testing.T) {
	t.Parallel()
	const batchCount = 4
	schedule := newRelaySchedule()
	schedule.RoundCount = 2
	schedule.Settings.SubmitTimeout = membership.Duration(2 * relaySubmitTimeout)
	schedule.Settings.MaxBatchSize = 1
	schedule.Hospitals[relayedHospital].WorkstationCount = batchCount
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", 2*(relayedHospital+batchCount))
	requireCount(t, result, "relayed fragments", (2+batchCount)*relayPieceCount*5)
	requireCount(t, result, "direct fragments", 0)
}
