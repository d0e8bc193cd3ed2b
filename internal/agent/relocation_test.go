package agent

import (
	"fmt"
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/bench/partition"
)

// joiningIndex is the index of the directories of a validator and a workstation that the genesis file lacks.
const joiningIndex = hospitalCount

func TestAgentFollowsANewKeyAtTheSameAddress(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{true, false} {
		t.Run(fmt.Sprint("isRunning=", isRunning), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, longTimeout)
				if isRunning {
					cluster.startAgent(0)
				}
				cluster.stopValidators[0]() // The key is lost, so the old validator cannot report the change.
				cluster.applyChange(cluster.prepareValidator(governance.ReplaceKey, 0, cluster.addresses[0]))
				cluster.startValidator(joiningIndex)
				if !isRunning {
					cluster.startAgent(0)
				}
				cluster.trainUntilCredited(0)
			})
		})
	}
}

func TestDepartedValidatorProvesItsSuccessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		round := cluster.applyChange(cluster.prepareValidator(governance.ReplaceKey, 0, cluster.allowNewAddress(0)))
		cluster.startValidator(joiningIndex)
		requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), round))
		cluster.startAgent(0)
		cluster.trainUntilCredited(0)
	})
}

func TestRestartedAgentKeepsANewAddress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		stopAgent := cluster.startAgent(0)
		address := cluster.allowNewAddress(0)
		round := cluster.applyChange(newAddressChange(address))
		cluster.moveValidatorAfterOpening(address, round+1)
		stopAgent()
		cluster.startAgent(0)
		cluster.trainUntilCredited(0)
	})
}

// moveValidatorAfterOpening moves validator 0 once agent 0 has seen round open.
func (cluster *testCluster) moveValidatorAfterOpening(address string, round uint64) {
	client := cluster.newSocketClient(0)
	// A waiting trainer makes the agent save a record.
	go func() { _, _, _ = client.fetchTask(cluster.t.Context(), 0) }()
	waitUntil(cluster.t, "workstation 0 checks in", func() bool {
		_, err := cluster.getDirectory(0).LoadRecord(round)
		return err == nil
	})
	cluster.moveValidator(address)
}

func TestAgentThatMissedAnAddressNamesTheFix(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		address := cluster.allowNewAddress(0)
		cluster.applyChange(newAddressChange(address))
		cluster.moveValidator(address)
		cluster.applyLoggedFix(0, address)
		cluster.trainUntilCredited(0)
	})
}

func TestAgentOfAnAddedHospitalNeedsOnlyItsAddress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.firewalls = append(cluster.firewalls, partition.Firewall{DropsPackets: true})
		address := cluster.allowNewAddress(joiningIndex)
		cluster.applyChange(cluster.prepareValidator(governance.AddHospital, joiningIndex, address))
		cluster.startValidator(joiningIndex)
		cluster.configureWorkstation(joiningIndex, "")
		cluster.applyLoggedFix(joiningIndex, address)
		cluster.waitForLog(joiningIndex, "is not enrolled")
		cluster.enrollWorkstation(joiningIndex)
		cluster.trainUntilCredited(joiningIndex)
	})
}

// applyLoggedFix waits until the agent of workstation index asks for validator_address, and restarts it with address.
func (cluster *testCluster) applyLoggedFix(index int, address string) {
	stopAgent := cluster.startAgent(index)
	cluster.waitForLog(index, "set validator_address")
	stopAgent()
	cluster.configureWorkstation(index, address)
	cluster.startAgent(index)
}

func (cluster *testCluster) configureWorkstation(index int, validatorAddress string) {
	directory := cluster.getDirectory(index)
	requireNoError(cluster.t, os.RemoveAll(directory.joinPath(config.FileName)))
	configuration := GetDefaultConfig()
	configuration.GenesisPath = cluster.layout.GetGenesisPath()
	configuration.SampleCount = testSampleCount
	configuration.Hospital = localcluster.GetHospitalName(index)
	configuration.ValidatorAddress = validatorAddress
	_, _, err := directory.Initialize(configuration)
	requireNoError(cluster.t, err)
}

// allowNewAddress reserves an address in the hospital of workstation index.
func (cluster *testCluster) allowNewAddress(index int) string {
	address := cluster.reserveAddress()
	firewall := &cluster.firewalls[index]
	firewall.AllowedAddresses = append(firewall.AllowedAddresses, address)
	return address
}

func newAddressChange(address string) governance.Change {
	return governance.Change{Kind: governance.SetAddress, Name: localcluster.GetHospitalName(0), Address: address}
}

// moveValidator restarts validator 0 at address.
func (cluster *testCluster) moveValidator(address string) {
	cluster.stopValidators[0]()
	cluster.configureValidator(0, address)
	cluster.startValidator(0)
}

func (cluster *testCluster) configureValidator(index int, address string) {
	configuration := config.GetDefault()
	configuration.ListenAddress = address
	configuration.DashboardAddress = ""
	requireNoError(cluster.t, config.Write(cluster.layout.GetValidatorDirectory(index), configuration))
}

// prepareValidator creates validator joiningIndex for hospitalIndex, and returns the change that admits it.
func (cluster *testCluster) prepareValidator(
	kind governance.Kind, hospitalIndex int, address string,
) governance.Change {
	directory := cluster.layout.GetValidatorDirectory(joiningIndex)
	application := founding.Application{Name: localcluster.GetHospitalName(hospitalIndex), Address: address, Quota: 1}
	request, _, err := founding.InitializeHospital(directory, application, address)
	requireNoError(cluster.t, err)
	cluster.configureValidator(joiningIndex, address)
	genesis, err := cluster.layout.LoadGenesis()
	requireNoError(cluster.t, err)
	requireNoError(cluster.t, founding.InstallGenesis(directory, genesis))
	return governance.NewValidatorChange(kind, request.Hospital, request.Signature)
}

func (cluster *testCluster) newOperator(index int) *operator.Client {
	client, err := operator.NewClient(cluster.layout.GetValidatorDirectory(index), "")
	requireNoError(cluster.t, err)
	cluster.t.Cleanup(client.Close)
	return client
}

func (cluster *testCluster) submitAction(index int, action governance.Action) *governance.Outcome {
	cluster.t.Helper()
	client := cluster.newOperator(index)
	_, err := client.WaitUntilReady(cluster.t.Context(), 0)
	requireNoError(cluster.t, err)
	outcome, err := client.SubmitAction(cluster.t.Context(), &action, nil)
	requireNoError(cluster.t, err)
	return outcome
}

// applyChange has hospitals 1 to 3 apply change, and returns the last round before it takes effect.
func (cluster *testCluster) applyChange(change governance.Change) (round uint64) {
	cluster.t.Helper()
	return cluster.applyChangeWithFile(change, nil)
}

func (cluster *testCluster) applyChangeWithFile(change governance.Change, file []byte) (round uint64) {
	cluster.t.Helper()
	motion := &governance.Motion{Change: change, ExpiresUnixMillis: time.Now().Add(time.Hour).UnixMilli()}
	proposer := cluster.newOperator(1)
	_, err := proposer.WaitUntilReady(cluster.t.Context(), 0)
	requireNoError(cluster.t, err)
	outcome, err := proposer.SubmitAction(cluster.t.Context(), &governance.Action{Propose: motion}, file)
	requireNoError(cluster.t, err)
	id := outcome.Proposal
	for _, index := range []int{2, 3} {
		client := cluster.newOperator(index)
		waitUntil(cluster.t, "the proposal is executed", func() bool {
			_, _, err := client.GetProposal(cluster.t.Context(), id, false)
			return err == nil
		})
		requireNoError(cluster.t, client.ApproveProposal(cluster.t.Context(), id, nil))
	}
	proposal, _, err := cluster.newOperator(1).GetProposal(cluster.t.Context(), id, true)
	requireNoError(cluster.t, err)
	return proposal.Round
}

func (cluster *testCluster) startOtherAgents(excludedIndex int) {
	for index := range hospitalCount {
		if index != excludedIndex {
			cluster.startTrainingAgent(index)
		}
	}
}

// trainUntilCredited starts a trainer for the running agent of workstation index, and all other founders' agents.
func (cluster *testCluster) trainUntilCredited(index int) {
	cluster.t.Helper()
	cluster.startTrainer(index)
	cluster.startOtherAgents(index)
	cluster.waitForCredit(index)
}

func (cluster *testCluster) waitForCredit(index int) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("workstation %d has a receipt", index), func() bool {
		for record, err := range cluster.getDirectory(index).IterateRecords(0) {
			if err == nil && record.Receipt != nil {
				return true
			}
		}
		return false
	})
}
