package agent

import (
	"os"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/workstation"
)

func TestCreditOfAReplacedKeyIsFetchedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		client, stopAgent := startSocketTest(cluster)
		client.requireTask(t, 1)
		expected := client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized).Receipt
		stopAgent()
		directory := cluster.getDirectory(0)
		rounds, err := directory.listRecordRounds()
		requireNoError(t, err)
		for _, round := range rounds {
			requireNoError(t, os.Truncate(directory.getRecordPath(round), 0))
		}
		requireNoError(t, os.Remove(directory.joinPath(keyfile.IdentityFileName)))
		configuration, err := directory.LoadConfig()
		requireNoError(t, err)
		configuration.Hospital = expected.Hospital
		requireNoError(t, os.Remove(directory.joinPath(config.FileName)))
		_, _, err = directory.Initialize(configuration)
		requireNoError(t, err)
		cluster.enrollWorkstation(0)
		cluster.startAgent(0)
		cluster.startTimedTrainer(0, 0, shortTimeout/2)
		actual := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Receipt
		if actual.Entry != expected.Entry {
			t.Errorf("entry is %s, expected %s", actual.Entry, expected.Entry)
		}
	})
}

func TestRenamedFoundingWorkstationEarnsCredit(t *testing.T) {
	for name, hasFirewall := range map[string]bool{"firewall": true, "open network": false} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
				if !hasFirewall {
					cluster.firewalls[0].AllowedAddresses = cluster.addresses
				}
				directory := cluster.getDirectory(0)
				key, err := keyfile.LoadIdentity(string(directory))
				requireNoError(t, err)
				cluster.startOtherAgents(0)
				cluster.submitAction(0, governance.Action{Revoke: []string{localcluster.GetWorkstationName(0)}})
				outcome := cluster.submitAction(0, governance.Action{Enroll: []governance.Enrollment{
					{Name: "renamed", Key: key.GetPublicKey(), MaxSampleCount: 100},
				}})
				requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), outcome.Round))
				cluster.startTrainingAgent(0)
				waitUntil(t, "the new name has a receipt", func() bool {
					for _, record := range listRecords(t, directory, 2) {
						if record.Receipt != nil && record.Receipt.Workstation == "renamed" {
							return true
						}
					}
					return false
				})
			})
		})
	}
}
