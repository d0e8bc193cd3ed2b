package nodetest

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// SubmitAction submits action as the validator's operator, and ends the test if it is refused.
func (validator *Validator) SubmitAction(action *governance.Action) *governance.Outcome {
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.SubmitAction, Action: action})
	if response.Refusal != nil || response.Outcome.Refusal != "" {
		validator.cluster.test.Fatalf("action %+v gets %+v, expected an outcome without a refusal", action, response)
	}
	return response.Outcome
}

// ApproveProposal reads and approves proposal id as the validator's operator.
func (validator *Validator) ApproveProposal(id uint64) {
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.GetGovernance})
	validator.SubmitAction(governance.FindProposal(response.Overview.Proposals, id).NewApproval())
}

// AddHospital has the first quorum of running validators approve one more hospital, and waits until all running
// validators are ready in the next epoch.
func (cluster *Cluster) AddHospital() *Validator {
	index := len(cluster.Validators)
	name := fmt.Sprint("hospital-", index)
	nextEpoch := cluster.listRunning()[0].Node.GetStatus().Epoch + 1
	added := &Validator{
		Index: index, Key: identity.NewKeyFromSeed(deriveSeed(name)),
		ShareKey: escrow.DeriveShareKey(deriveSeed(name, "shares")), Disk: memorystore.New(), cluster: cluster,
	}
	cluster.Validators = append(cluster.Validators, added)
	added.Start()
	hospital := membership.Hospital{
		Name: name, Address: name + ":1", Key: added.Key.GetPublicKey(), ShareKey: added.ShareKey.GetPublicKey(),
		Quota: 1,
	}
	signature := added.Key.Sign(membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil))
	cluster.ApproveChange(governance.NewValidatorChange(governance.AddHospital, hospital, signature))
	cluster.WaitForAll("the next epoch", func(validator *Validator) bool {
		status := validator.Node.GetStatus()
		return status.IsReady && status.Epoch == nextEpoch && status.CheckpointSize == status.LogSize
	})
	return added
}

// AddStandby enrolls a standby gateway for the validator's hospital, and waits until it is ready in the next round.
func (validator *Validator) AddStandby() *Validator {
	cluster := validator.cluster
	name := fmt.Sprint("hospital-", validator.Index)
	added := &Validator{
		Index: len(cluster.Validators), Key: identity.NewKeyFromSeed(deriveSeed(name, "standby")),
		Disk: memorystore.New(), cluster: cluster, isStandby: true,
	}
	cluster.Validators = append(cluster.Validators, added)
	outcome := validator.SubmitAction(&governance.Action{EnrollStandby: &governance.StandbyEnrollment{
		Standby:         membership.Standby{Key: added.Key.GetPublicKey(), Address: name + "-standby:1"},
		PossessionProof: governance.ProvePossession(added.Key, name),
	}})
	cluster.WaitForAll("the next round", func(running *Validator) bool {
		return running.Node.GetStatus().Round > outcome.Round
	})
	added.Start()
	cluster.WaitUntil("the standby's readiness", added.Core.IsReady)
	return added
}

func (cluster *Cluster) listRunning() []*Validator {
	var running []*Validator
	for _, validator := range cluster.Validators {
		if validator.Node != nil {
			running = append(running, validator)
		}
	}
	return running
}

// ApproveChange has the first quorum of running validators propose and approve change.
func (cluster *Cluster) ApproveChange(change governance.Change) {
	running := cluster.listRunning()
	motion := &governance.Motion{Change: change, ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli()}
	proposal := running[0].SubmitAction(&governance.Action{Propose: motion}).Proposal
	cluster.RunFor(time.Second)
	for _, approver := range running[1:running[0].Node.GetStatus().Quorum] {
		approver.ApproveProposal(proposal)
	}
}
