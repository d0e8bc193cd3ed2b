package node

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/wire"
)

func TestOnlyAWorkstationInAnOpenCaseMaySendALargeAnswer(t *testing.T) {
	const neighborCount = 2360
	members := &membership.Membership{Hospitals: []membership.Hospital{{Name: "small"}}}
	for index := range byte(2) {
		key := identity.NewKeyFromSeed([32]byte{index}).GetPublicKey()
		members.Workstations = append(members.Workstations, membership.Workstation{Hospital: "small", Key: key})
	}
	var snapshot round.Snapshot
	snapshot.Investigations.Open = []*investigation.Investigation{{Cases: []investigation.Case{{
		Hospital: "small", MaxNeighborCount: neighborCount, Items: []investigation.Item{{Workstation: 1}},
	}}}}
	access := &Access{context: &round.Context{
		Snapshot: &snapshot, Membership: members, Directory: membership.NewDirectory(members),
	}}
	request := wire.Encode(protocol.Request{Operation: protocol.SubmitAnswer, Answer: &answer.Answer{
		Commitments: make([]byte, neighborCount*answer.CommitmentLength),
		Proof:       make([]byte, normproof.ProofLength), Signature: make([]byte, 64),
	}})
	for id, workstation := range members.Workstations {
		_, err := wire.DecodeWithin[protocol.Request](request, access.GetRequestLimits(workstation.Key))
		if (err == nil) != (id == 1) {
			t.Errorf("workstation %d gets the error %v, expected one only for workstation 0", id, err)
		}
	}
}
