package simulation_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

// runLedgerVariants runs a schedule with several ledger IDs. Its seed fixes the hospitals and the coalition's plans, so
// the variants share the attack and differ in all digests.
func runLedgerVariants(t *testing.T, variantCount int, newSchedule func() *simulation.Schedule) {
	t.Parallel()
	for variant := range variantCount {
		t.Run(fmt.Sprint("variant=", variant), func(t *testing.T) {
			t.Parallel()
			schedule := newSchedule()
			schedule.Settings.MaxBatchSize -= variant // No batch is that large.
			if count := runSchedule(t, schedule).Counts["promised credits"]; count == 0 {
				t.Error("the schedule promises no credit")
			}
		})
	}
}

// The colluders delay their heartbeats, so a validator with a stale state is not ready at first. Its workstation
// countersigns a batch that a colluder withholds, in a phase that is shorter than grace_period.
func TestWorkstationReturnsFromAWithholdingGatewayBeforeTheDeadline(t *testing.T) {
	runLedgerVariants(t, 4, func() *simulation.Schedule { return simulation.GenerateCoalitionSchedule(39964, 7) })
}

// The colluders make a validator with a stale state wait, order 500 blocks meanwhile, and serve none of their payloads.
func TestReturningValidatorCatchesUpBesideWithholdingSources(t *testing.T) {
	runLedgerVariants(t, 4, func() *simulation.Schedule { return simulation.GenerateCoalitionSchedule(94897, 7) })
}

// The colluders give each validator different payloads. One with 1 Mbit/s falls behind, and announces payloads that
// the others can no longer order.
func TestObsoletePayloadsDoNotFillTheLinkOfALaggingValidator(t *testing.T) {
	t.Parallel()
	t.Run("ended round", func(t *testing.T) {
		runLedgerVariants(t, 4, func() *simulation.Schedule {
			schedule := simulation.GenerateCoalitionSchedule(708054, 10)
			schedule.DrawLinkRates()
			return schedule
		})
	})
	t.Run("spent quota", func(t *testing.T) {
		runLedgerVariants(t, 4, func() *simulation.Schedule {
			schedule := simulation.GenerateCoalitionSchedule(707070, 5)
			schedule.InvestigateEveryRound()
			schedule.DrawLinkRates()
			return schedule
		})
	})
}

// A proposal of 43 KB takes 342 ms at 1 Mbit/s, and precedes the heartbeat with the last record of a quorum.
func TestRecordOfACloseMayFollowAProposalOnASlowLink(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateCoalitionSchedule(708054, 10)
	schedule.DrawLinkRates()
	schedule.Settings.MaxBatchSize -= 13
	if count := runSchedule(t, schedule).Counts["waits of shares"]; count == 0 {
		t.Error("the schedule checks no wait of shares")
	}
}
