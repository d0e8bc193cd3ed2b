package agent

import (
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/workstation"
)

// backUpRecords returns a function that returns the records and the trust of a stopped agent to their current state.
func backUpRecords(t *testing.T, directory Directory) (restoreRecords func()) {
	backupPath := t.TempDir()
	requireNoError(t, os.CopyFS(backupPath, os.DirFS(directory.getRoundsPath())))
	trust, err := os.ReadFile(directory.getTrustPath())
	requireNoError(t, err)
	return func() {
		requireNoError(t, os.RemoveAll(directory.getRoundsPath()))
		requireNoError(t, os.CopyFS(directory.getRoundsPath(), os.DirFS(backupPath)))
		requireNoError(t, os.WriteFile(directory.getTrustPath(), trust, 0o600))
	}
}

// waitForOutcomes requires that each round in expected is unknown until it has the expected outcome.
func waitForOutcomes(t *testing.T, directory Directory, expected map[uint64]workstation.Outcome) {
	t.Helper()
	waitUntil(t, "all outcomes are known", func() bool {
		knownCount := 0
		for _, record := range listRecords(t, directory, 0) {
			outcome, isExpected := expected[record.Round]
			if !isExpected || record.Outcome == workstation.OutcomeUnknown {
				continue
			}
			if record.Outcome != outcome {
				t.Fatalf("round %d is %s (%s), expected %s", record.Round, record.Outcome, record.Reason, outcome)
			}
			knownCount++
		}
		return knownCount == len(expected)
	})
}

func TestRestoredAgentFetchesTheCreditsAfterItsBackup(t *testing.T) {
	for name, lastRound := range map[string]uint64{"current round": 2, "ended rounds": 5} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, longTimeout)
				directory := cluster.getDirectory(0)
				stopAgent := cluster.startAgent(0)
				cluster.startAgent(1)
				cluster.startTrainingAgent(2)
				cluster.startTrainingAgent(3)
				expected := map[uint64]workstation.Outcome{}
				earnCredit := func(index int, round uint64) {
					client := cluster.newSocketClient(index)
					client.requireTask(t, round)
					client.requireOutcome(t, round, encodeModel("", float64(round), 2), workstation.OutcomeFinalized)
					expected[round] = workstation.OutcomeFinalized
				}
				var restoreRecords func()
				for round := uint64(1); round <= lastRound; round++ {
					// The round stays open until workstation 1 sends its update.
					cluster.newSocketClient(1).requireTask(t, round)
					earnCredit(0, round)
					stopAgent()
					switch round {
					case 1:
						restoreRecords = backUpRecords(t, directory)
					case lastRound:
						restoreRecords()
					}
					stopAgent = cluster.startAgent(0)
					waitUntil(t, "the open round has a record", func() bool {
						_, err := directory.LoadRecord(round)
						return err == nil
					})
					earnCredit(1, round)
				}
				waitForOutcomes(t, directory, expected)
			})
		})
	}
}

func TestMissedRoundsBecomeAbsentAcrossARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lastMissedRound = 12
		cluster := newTestCluster(t, 2, shortTimeout, shortTimeout)
		directory := cluster.getDirectory(0)
		for index := hospitalCount; index < 2*hospitalCount; index++ {
			cluster.startTrainingAgent(index)
		}
		client, stopAgent := startSocketTest(cluster)
		client.requireTask(t, 1)
		client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
		stopAgent()
		expected := map[uint64]workstation.Outcome{}
		for round := uint64(2); round <= lastMissedRound; round++ {
			cluster.waitForResult(1, round)
			expected[round] = OutcomeAbsent
		}
		stopAgent = cluster.startAgent(0)
		cluster.waitForRecord(0, lastMissedRound-1, OutcomeAbsent, "stopped")
		stopAgent()
		if record := listRecords(t, directory, 0)[1]; record.Outcome != workstation.OutcomeUnknown {
			t.Fatalf("the unchecked round %d is %s, expected unknown", record.Round, record.Outcome)
		}
		cluster.startAgent(0)
		waitForOutcomes(t, directory, expected)
	})
}

func TestCheckDelaysOfAWeekFitInWorkingHours(t *testing.T) {
	const week, uptime, roundPeriod = 7 * 24 * time.Hour, 40 * time.Hour, 10 * time.Minute
	var totalDelay time.Duration
	for range (week - uptime) / roundPeriod {
		totalDelay += computeCheckDelay(&workstation.Result{ContributionCount: 2400})
	}
	// A quarter of the uptime remains for the downloads, and for the first round after each start.
	if maxDelay := uptime * 3 / 4; totalDelay > maxDelay {
		t.Errorf("the delays between checks total %s a week, expected at most %s", totalDelay, maxDelay)
	}
}

func TestDamagedRecordAfterAGapKeepsItsRoundsUnchecked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lastRound = 5
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		directory := cluster.getDirectory(0)
		client, stopAgent := startSocketTest(cluster)
		expected := map[uint64]workstation.Outcome{}
		var restoreRecords func()
		for round := uint64(1); round <= lastRound; round++ {
			client.requireTask(t, round)
			if round == 2 {
				restoreRecords = backUpRecords(t, directory)
			}
			client.requireOutcome(t, round, encodeModel("", float64(round), 2), workstation.OutcomeFinalized)
			expected[round] = workstation.OutcomeFinalized
		}
		stopAgent()
		restoreRecords()
		requireNoError(t, os.WriteFile(directory.getRecordPath(lastRound), nil, 0o600))
		stopAgent = cluster.startAgent(0)
		cluster.waitForRecord(0, lastRound, workstation.OutcomeFinalized, "")
		stopAgent()
		cluster.startAgent(0)
		waitForOutcomes(t, directory, expected)
	})
}

func TestRestoredAgentWithoutGatewayOrTrainerFindsTheCurrentCredit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.firewalls[0].AllowedAddresses = cluster.addresses
		directory := cluster.getDirectory(0)
		stopAgent := cluster.startAgent(0)
		cluster.startAgent(1)
		cluster.startTrainingAgent(2)
		cluster.startTrainingAgent(3)
		earnCredit := func(index int) {
			client := cluster.newSocketClient(index)
			client.requireTask(t, 1)
			client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
		}
		// The round stays open until workstation 1 sends its update.
		cluster.newSocketClient(1).requireTask(t, 1)
		earnCredit(0)
		stopAgent()
		requireNoError(t, os.RemoveAll(directory.getRoundsPath()))
		requireNoError(t, os.Remove(directory.getTrustPath()))
		cluster.stopValidators[0]()
		cluster.startAgent(0)
		time.Sleep(longTimeout / 2)
		earnCredit(1)
		waitForOutcomes(t, directory, map[uint64]workstation.Outcome{1: workstation.OutcomeFinalized})
	})
}
