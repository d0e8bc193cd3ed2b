package agent

import (
	"os"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/workstation"
)

func TestOwnValidatorRestartCostsNoRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		for index := range 2 { // One firewall of each kind.
			cluster.stopValidators[index]()
			cluster.waitForLog(index, "attempt failed")
			cluster.startValidator(index)
		}
		client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
		cluster.waitForRecord(1, 1, workstation.OutcomeFinalized, "")
	})
}

func TestOwnValidatorOutageCostsOnlyItsRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		cluster.stopValidators[0]()
		cluster.startTrainer(0)
		cluster.waitForLog(0, "cannot use the own hospital's validator")
		cluster.waitForRecord(1, 1, workstation.OutcomeFinalized, "")
		cluster.startValidator(0)
		cluster.waitForRecord(0, 1, workstation.OutcomeLate, "")
		cluster.waitForCredit(0)
	})
}

// Validators refuse every question about round 0, so its record can never be completed.
func TestUnresolvableRecordBlocksNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		cluster.applyChange(governance.Change{Kind: governance.ResumeTraining})
		genesis, err := cluster.layout.LoadGenesis()
		requireNoError(t, err)
		directory := cluster.getDirectory(0)
		requireNoError(t, os.Mkdir(directory.getRoundsPath(), 0o700))
		for round, pendingRounds := range [][]uint64{nil, {0}, {0, 1}} {
			requireNoError(t, directory.saveRecord(&Record{
				Version: recordVersion, LedgerID: genesis.ComputeLedgerID().String(), Round: uint64(round),
				Outcome: workstation.OutcomeUnknown, PendingRounds: pendingRounds,
			}))
		}
		cluster.startAgent(0)
		cluster.trainUntilCredited(0)
		cluster.waitForRecord(0, 1, workstation.OutcomeRoundAborted, "interrupted")
		cluster.waitForRecord(0, 2, workstation.OutcomeRoundAborted, "interrupted")
	})
}

func TestAgentResumesAfterARefusal(t *testing.T) {
	t.Parallel()
	t.Run("revocation", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := newTestCluster(t, 1, longTimeout, longTimeout)
			cluster.submitAction(0, governance.Action{Revoke: []string{localcluster.GetWorkstationName(0)}})
			cluster.startAgent(0)
			cluster.waitForLog(0, "is not enrolled")
			cluster.enrollWorkstation(0)
			cluster.trainUntilCredited(0)
		})
	})
	t.Run("suspension", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := newTestCluster(t, 1, longTimeout, longTimeout)
			hospital := localcluster.GetHospitalName(0)
			round := cluster.applyChange(governance.Change{Kind: governance.SuspendHospital, Name: hospital})
			cluster.startTrainingAgent(0)
			cluster.waitForLog(0, "no contribution")
			cluster.applyChange(governance.Change{Kind: governance.ResumeHospital, Name: hospital})
			cluster.waitForRecord(0, round+1, workstation.OutcomeRefused, "suspended")
			cluster.startOtherAgents(0)
			cluster.waitForCredit(0)
		})
	})
}

// enrollWorkstation enrolls workstation index at the hospital with the same index.
func (cluster *testCluster) enrollWorkstation(index int) {
	key, err := keyfile.LoadIdentity(string(cluster.getDirectory(index)))
	requireNoError(cluster.t, err)
	outcome := cluster.submitAction(index, governance.Action{Enroll: []governance.Enrollment{
		{Name: localcluster.GetWorkstationName(index), Key: key.GetPublicKey(), MaxSampleCount: 100},
	}})
	requireNoError(cluster.t, cluster.newOperator(index).WaitForRoundEnd(cluster.t.Context(), outcome.Round))
}
