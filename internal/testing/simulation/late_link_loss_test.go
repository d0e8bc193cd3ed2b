package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

const shortPhaseRoundCount = 2

// newShortPhaseSchedule has an upload phase that ends before a gateway can detect the loss of its link.
func newShortPhaseSchedule(seed uint64) (*simulation.Schedule, *simulation.Hospital) {
	schedule, hospital := newStandbySchedule(seed, shortPhaseRoundCount)
	schedule.Settings.SubmitTimeout = membership.Duration(5 * time.Second)
	schedule.WorkstationStartDelay = 3 * time.Second
	return schedule, hospital
}

// useSlowLink makes a batch take about 5 s on the link that the hospital's gateways share.
func useSlowLink(schedule *simulation.Schedule, hospital *simulation.Hospital) {
	schedule.BodyScale = 2_000_000 / schedule.ParameterCount
	hospital.LinkBytesPerSecond = 20_000_000 / 8
}

func addLinkLoss(schedule *simulation.Schedule, kind simulation.FaultKind) {
	schedule.Faults = []simulation.Fault{{
		Kind: kind, Round: schedule.RoundCount, Phase: protocol.PhaseSubmit, Delay: 50 * time.Millisecond,
		Duration: time.Minute, Targets: []int{standbyHospital},
	}}
}

func TestStandbyServesAfterALinkLossShortlyBeforeTheDeadline(t *testing.T) {
	for _, kind := range []simulation.FaultKind{simulation.FaultIsolation, simulation.FaultSendFailure} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			schedule, _ := newShortPhaseSchedule(1)
			addLinkLoss(schedule, kind)
			requireCount(t, runSchedule(t, schedule), "receipts", shortPhaseRoundCount*workstationsPerRound)
		})
	}
}

func TestStandbyRepeatsNoLateBatchOnASlowLink(t *testing.T) {
	const workstationCount = 10
	for _, submitTimeout := range []time.Duration{3 * time.Second, 5 * time.Second} {
		t.Run(submitTimeout.String(), func(t *testing.T) {
			t.Parallel()
			schedule, hospital := newShortPhaseSchedule(2)
			schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
			useSlowLink(schedule, hospital)
			hospital.WorkstationCount = workstationCount
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", shortPhaseRoundCount*(workstationCount+3))
			requireCount(t, result, "standby batches", 0)
		})
	}
}

// requireAllReceipts runs 10 seeds, because one seed can pass by chance.
func requireAllReceipts(t *testing.T, newSchedule func(seed uint64) *simulation.Schedule) {
	t.Helper()
	for seed := range uint64(10) {
		schedule := newSchedule(seed)
		expected := int(schedule.RoundCount) * workstationsPerRound
		if actual := runSchedule(t, schedule).Counts["receipts"]; actual != expected {
			t.Errorf("seed %d: %d receipts, expected %d", seed, actual, expected)
		}
	}
}

func TestStandbyServesAfterALateLinkLossOnASlowLink(t *testing.T) {
	t.Parallel()
	requireAllReceipts(t, func(seed uint64) *simulation.Schedule {
		schedule, hospital := newShortPhaseSchedule(seed)
		schedule.RoundCount = 1
		useSlowLink(schedule, hospital)
		addLinkLoss(schedule, simulation.FaultIsolation)
		return schedule
	})
}

// The opening's estimate of the link is stale in the last round, whose batch is still in transit at the deadline.
func TestStandbyRepeatsNoBatchOnALinkThatSlowsAfterTheOpening(t *testing.T) {
	t.Parallel()
	schedule, _ := newShortPhaseSchedule(1)
	schedule.Settings.SubmitTimeout = membership.Duration(3 * time.Second)
	addLinkLoss(schedule, simulation.FaultSlowLink)
	schedule.Faults[0].Slowdown = 900 * time.Millisecond
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", shortPhaseRoundCount*workstationsPerRound)
	requireCount(t, result, "standby batches", 0)
}

// With seed 2, the last heartbeat before the loss states the previous round.
func TestStandbyServesAfterALinkLossAtAnyTimeBeforeTheDeadline(t *testing.T) {
	for _, kind := range []simulation.FaultKind{simulation.FaultIsolation, simulation.FaultSendFailure} {
		for _, submitTimeout := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 7 * time.Second} {
			t.Run(fmt.Sprint(kind, " ", submitTimeout), func(t *testing.T) {
				t.Parallel()
				schedule, _ := newShortPhaseSchedule(2)
				schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
				addLinkLoss(schedule, kind)
				requireCount(t, runSchedule(t, schedule), "receipts", shortPhaseRoundCount*workstationsPerRound)
			})
		}
	}
}

func TestStandbyServesAfterALateLinkLossWithAShortGracePeriod(t *testing.T) {
	for _, gracePeriod := range []time.Duration{3 * time.Second, 5 * time.Second} {
		t.Run(gracePeriod.String(), func(t *testing.T) {
			t.Parallel()
			requireAllReceipts(t, func(seed uint64) *simulation.Schedule {
				schedule, _ := newShortPhaseSchedule(seed)
				schedule.Settings.SubmitTimeout = membership.Duration(time.Second)
				schedule.Settings.GracePeriod = membership.Duration(gracePeriod)
				addLinkLoss(schedule, simulation.FaultSendFailure)
				return schedule
			})
		})
	}
}

// This seed draws a training time of 998.8 ms.
func TestLongestTrainingTimeIsPunctualInAShortPhase(t *testing.T) {
	schedule, _ := newShortPhaseSchedule(95)
	schedule.Settings.SubmitTimeout = membership.Duration(time.Second)
	schedule.Settings.GracePeriod = membership.Duration(3 * time.Second)
	addLinkLoss(schedule, simulation.FaultSendFailure)
	requireCount(t, runSchedule(t, schedule), "receipts", shortPhaseRoundCount*workstationsPerRound)
}

// newFailureAfterDeadlineSchedule starts the fault about 0.3 s after the deadline, during a batch of about 6 s.
func newFailureAfterDeadlineSchedule(kind simulation.FaultKind) *simulation.Schedule {
	schedule, hospital := newShortPhaseSchedule(1)
	schedule.RoundCount = 1
	useSlowLink(schedule, hospital)
	hospital.LinkBytesPerSecond = 16_000_000 / 8
	addLinkLoss(schedule, kind)
	schedule.Faults[0].Delay = time.Duration(schedule.Settings.SubmitTimeout) + 300*time.Millisecond
	return schedule
}

func TestStandbySendsOneBatchAfterACrashOnASlowLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			schedule := newFailureAfterDeadlineSchedule(simulation.FaultCrash)
			schedule.Seed, schedule.CancelsTransfersOnCrash, schedule.SynchronizesCrashDetection = seed, true, true
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", workstationsPerRound)
			requireCount(t, result, "standby batches", 1)
		})
	}
}

func TestStandbyServesAfterALinkLossInTheGracePeriod(t *testing.T) {
	t.Parallel()
	schedule := newFailureAfterDeadlineSchedule(simulation.FaultIsolation)
	requireCount(t, runSchedule(t, schedule), "receipts", workstationsPerRound)
}

// checkCreditBesideSilentColleagues lets only the first of the hospital's three workstations countersign.
func checkCreditBesideSilentColleagues(t *testing.T, linkBitsPerSecond int, cancelsTransfers bool) error {
	t.Helper()
	const expected = workstationsPerRound - 2
	for seed := range uint64(5) {
		schedule := newFailureAfterDeadlineSchedule(simulation.FaultCrash)
		schedule.Seed, schedule.CancelsTransfersOnCrash = seed, cancelsTransfers
		hospital := &schedule.Hospitals[standbyHospital]
		hospital.LinkBytesPerSecond, hospital.CountersignInterval = linkBitsPerSecond/8, time.Minute
		if actual := runSchedule(t, schedule).Counts["receipts"]; actual != expected {
			return fmt.Errorf("seed %d: %d receipts, expected %d", seed, actual, expected)
		}
	}
	return nil
}

func TestSilentColleaguesCostNoCreditInAFailover(t *testing.T) {
	t.Parallel()
	if err := checkCreditBesideSilentColleagues(t, 100_000_000, false); err != nil {
		t.Error(err)
	}
	// This link has no capacity for the shards that the crashed process had queued.
	if err := checkCreditBesideSilentColleagues(t, 16_000_000, true); err != nil {
		t.Error(err)
	}
}

// On this link the gateway delivers its batch before the deadline, so only an earlier crash causes a failover.
func TestStandbyDeliversBesideSilentColleaguesOnAFastLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			schedule := newFailureAfterDeadlineSchedule(simulation.FaultCrash)
			schedule.Seed, schedule.CancelsTransfersOnCrash = seed, true
			schedule.Faults[0].Delay = 3 * time.Second
			hospital := &schedule.Hospitals[standbyHospital]
			hospital.LinkBytesPerSecond, hospital.CountersignInterval = 100_000_000/8, time.Minute
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", workstationsPerRound-2)
			requireCount(t, result, "standby batches", 1)
		})
	}
}
