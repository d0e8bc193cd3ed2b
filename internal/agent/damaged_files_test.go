package agent

import (
	"os"
	"testing"

	"tavora.example/fedledger/workstation"
)

func TestAgentRecoversItsTrustAndReceiptsFromDamagedFiles(t *testing.T) {
	for name, damagedRounds := range map[string][]uint64{"no record": nil, "last record": {2}, "all records": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, longTimeout)
				directory := cluster.getDirectory(0)
				for index := 1; index < hospitalCount; index++ {
					cluster.startTrainingAgent(index)
				}
				runRound := func(round uint64) {
					stopAgent := cluster.startAgent(0)
					defer stopAgent()
					cluster.waitForLog(0, "serving a trainer")
					trainer := cluster.newSocketClient(0)
					trainer.requireTask(t, round)
					_, err := trainer.sendUpdate(t.Context(), round, encodeModel("", float64(round), 0))
					requireNoError(t, err)
					for earlier := range round {
						cluster.waitForRecord(0, earlier+1, workstation.OutcomeFinalized, "")
					}
				}
				runRound(1)
				runRound(2)
				requireNoError(t, os.Truncate(directory.getTrustPath(), 0))
				for index, round := range damagedRounds {
					requireNoError(t, os.Truncate(directory.getRecordPath(round), int64(100*index)))
				}
				for _, err := range directory.IterateRecords(0) {
					requireNoError(t, err)
				}
				runRound(3)
				for _, round := range damagedRounds {
					_, err := os.Stat(directory.getRecordPath(round) + ".damaged")
					requireNoError(t, err)
				}
				runRound(4)
			})
		})
	}
}
