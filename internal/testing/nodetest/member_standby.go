package nodetest

import (
	"fmt"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// AddMemberStandby is AddStandby for a member, whose gateway answers no SubmitAction.
func (validator *Validator) AddMemberStandby() *Validator {
	cluster := validator.cluster
	name := fmt.Sprint("hospital-", validator.Index)
	added := &Validator{
		Index: len(cluster.Validators), Key: identity.NewKeyFromSeed(deriveSeed(name, "standby")),
		Disk: memorystore.New(), cluster: cluster, isStandby: true,
	}
	cluster.Validators = append(cluster.Validators, added)
	round := cluster.GetSnapshot().Domain.Round
	validator.BroadcastPayload(round, protocol.PayloadGovernance, governance.Submission{
		Action: governance.Action{EnrollStandby: &governance.StandbyEnrollment{
			Standby:         membership.Standby{Key: added.Key.GetPublicKey(), Address: name + "-standby:1"},
			PossessionProof: governance.ProvePossession(added.Key, name),
		}},
	})
	cluster.WaitForAll("the next round", func(running *Validator) bool {
		return running.Node.GetStatus().Round > round
	})
	added.Start()
	cluster.WaitUntil("the standby's readiness", added.Core.IsReady)
	return added
}
