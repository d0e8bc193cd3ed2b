package node_test

import (
	"reflect"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestLongestModelListReachesAMember(t *testing.T) {
	const memberIndex, modelCount, modelsPerRound = 4, 4200, 3
	cluster := nodetest.NewClusterWithMembers(t, memberIndex, 1, 1, nodetest.ParameterCount)
	member := cluster.Validators[memberIndex]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	var expected, actual []protocol.RetainedModel
	for index := range uint64(modelCount) {
		expected = append(expected, protocol.RetainedModel{
			Round: index / modelsPerRound, Digest: cluster.Genesis.Model, AppliedRoundCount: index, IsBest: true,
			IsRestored: true, Optimizer: model.Optimizer{Algorithm: model.FedAdam},
			OptimizerState: cluster.Genesis.Model,
		})
	}
	for _, validator := range cluster.Validators[:memberIndex] {
		validator.Access.Context.Snapshot.Models = expected // Publishing that many rounds would take minutes.
	}
	request := protocol.Request{Operation: protocol.ListModels}
	for isComplete := false; !isComplete; request.Round = actual[len(actual)-1].Round + 1 {
		response := member.Call(member.Key, request)
		_, err := request.Operation.GetResponseLimits().Check(wire.Encode(response))
		cluster.RequireNoError(err)
		for _, listed := range response.Models {
			actual = append(actual, listed.RetainedModel)
		}
		isComplete = len(response.Models) < protocol.ModelsPerResponse
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the pages hold %d models, expected each of the %d once", len(actual), modelCount)
	}
}
