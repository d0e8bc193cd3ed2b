package agent

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/workstation"
)

func TestCreditAtAFormerHospitalIsFetchedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkCreditAtAFormerHospital(t, 8)) })
}

func TestCreditAtAFormerHospitalIsFetchedAfterNineReplacements(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkCreditAtAFormerHospital(t, 9)) })
}

// checkCreditAtAFormerHospital replaces the key of a credited name replacementCount times, enrolls the first key at
// another hospital, and has it fetch its damaged record again.
func checkCreditAtAFormerHospital(t *testing.T, replacementCount int) error {
	cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
	cluster.firewalls[0].AllowedAddresses = cluster.addresses
	cluster.startOtherAgents(0)
	directory := cluster.getDirectory(0)
	enrollKey := func(hospitalIndex int, name string, key identity.PublicKey) {
		cluster.submitAction(hospitalIndex, governance.Action{
			Enroll: []governance.Enrollment{{Name: name, Key: key, MaxSampleCount: 100}},
		})
	}
	genesis, err := cluster.layout.LoadGenesis()
	requireNoError(t, err)
	formerName, revokedName := genesis.Membership.Workstations[0].Name, genesis.Membership.Workstations[1].Name
	// An agent refuses another hospital for a key of the genesis file.
	requireNoError(t, os.Remove(directory.joinPath(keyfile.IdentityFileName)))
	key, err := keyfile.CreateIdentity(string(directory))
	requireNoError(t, err)
	enrollKey(0, formerName, key.GetPublicKey())
	cluster.configureWorkstation(0, "")
	stopAgent, stopTrainer := cluster.startAgent(0), cluster.startTrainer(0)
	cluster.waitForCredit(0)
	stopTrainer()
	stopAgent()
	records := listRecords(t, directory, 0)
	round := records[slices.IndexFunc(records, func(record *Record) bool { return record.Receipt != nil })].Round
	requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), round))
	for _, record := range records {
		requireNoError(t, os.WriteFile(directory.getRecordPath(record.Round), nil, 0o600))
	}
	for range replacementCount {
		otherKey, err := keyfile.CreateIdentity(t.TempDir())
		requireNoError(t, err)
		enrollKey(0, formerName, otherKey.GetPublicKey())
	}
	cluster.submitAction(1, governance.Action{Revoke: []string{revokedName}}) // The hospital's quota is 1.
	enrollKey(1, "moved", key.GetPublicKey())
	requireNoError(t, os.Remove(directory.joinPath(config.FileName)))
	configuration := GetDefaultConfig()
	configuration.GenesisPath, configuration.SampleCount = cluster.layout.GetGenesisPath(), testSampleCount
	configuration.Hospital = localcluster.GetHospitalName(1)
	_, _, err = directory.Initialize(configuration)
	requireNoError(t, err)
	cluster.startTrainingAgent(0)
	if outcome := cluster.waitForResult(0, round).Outcome; outcome != workstation.OutcomeFinalized {
		return fmt.Errorf("round %d is %s, expected finalized", round, outcome)
	}
	return nil
}
