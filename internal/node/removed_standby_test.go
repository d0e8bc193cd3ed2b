package node_test

import (
	"testing"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// The workstation learns the new epoch, but no opening of it. Only other hospitals' validators can refuse it finally.
func TestWorkstationOfARemovedHospitalWithAStandbyAsksValidators(t *testing.T) {
	const hospital = "hospital-1"
	cluster := nodetest.NewCluster(t, 5, 1)
	enrollStandby(cluster, 1)
	trust := submission.NewTrust(cluster.Committee, cluster.Genesis.Membership.Hospitals)
	fetchOpening := func() *protocol.Response {
		request := protocol.Request{Operation: protocol.GetOpening, KnownEpoch: trust.GetEpoch()}
		return cluster.Validators[0].Call(cluster.Workstations[0].Key, request)
	}
	_, err := trust.VerifyOpening(fetchOpening(), 2)
	cluster.RequireNoError(err)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: hospital})
	cluster.RunFor(nodetest.PhaseTimeout)
	cluster.RequireNoError(trust.FollowEpochs(fetchOpening().Epochs))

	topology := failover.NewTopology(cluster.Committee.Ledger, trust.GetValidators(), hospital)
	topology.AddStandby(trust.GetStandbys(), hospital)
	if count := len(topology.ListRemoteGateways(3, hospital)); trust.GetEpoch() != 2 || count != 4 {
		t.Errorf("epoch %d has %d remote gateways, expected 4 in epoch 2", trust.GetEpoch(), count)
	}
}
