package light_test

import (
	"testing"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestLeavingAStudyEndsTheAccessThroughItsEvaluation(t *testing.T) {
	fixture := newStudyFixture(t)
	id, _ := fixture.startStudy("lung", 31, 0, 1, 2, memberIndex)
	evaluated := fixture.getModel(id)
	manifest := &model.Manifest{MaxRowCount: 1000, Tensors: []model.TensorSpec{
		{Name: "count", DType: safetensors.F64, Shape: []int{4}, Rule: model.Summed, Bound: 1},
		{Name: model.NoiseTensorName, DType: safetensors.F64, Rule: model.Summed},
	}}
	plan := membership.Plan{
		Name: "scores", Participants: fixture.GetSnapshot().Membership.GetStudy(id).Terms.Participants,
		CollusionLimit: 1, RoundLimit: 1,
		Query: &membership.Query{Definition: []byte("{}"), EvaluatedStudy: id, EvaluatedModel: evaluated},
	}
	settings := map[string]string{
		"privacy": "differential", "privacy_unit": "patient", "clip_norm": "1", "round_rho": "0.5", "max_rho": "0.5",
	}
	file := manifest.NewZeroFile()
	fixture.ApproveUpload(governance.NewStudyChange(plan, manifest, file, settings, nil), file)
	fixture.WaitUntil("the query", func() bool { return fixture.GetSnapshot().Membership.GetStudy(id+1) != nil })
	request := protocol.Request{Operation: protocol.GetArtifact, Study: id + 1, Digest: &evaluated}
	for _, hospital := range []int{0, memberIndex} {
		client := fixture.JoinStudy(id+1, hospital)[0]
		if response := client.Home.Call(client.Key, request); wire.HashBytes(response.Body) != evaluated {
			t.Fatalf("gateway %d answers %v before the departure, expected the model", hospital, response.Refusal)
		}
		fixture.SubmitConsent(hospital, membership.Consent{Study: id, HasLeft: true})
		if refusal := client.Home.Call(client.Key, request).Refusal; refusal == nil ||
			refusal.Code != protocol.RefusalNotJoined {
			t.Errorf("gateway %d has the refusal %v after the departure, expected not_joined", hospital, refusal)
		}
	}
	previousBytes := fixture.countArtifactBytes(evaluated)
	peerRequest := artifact.Request{Digest: evaluated, Number: artifact.IndexNumber}
	fixture.Inject(memberIndex, 1, wire.NewMessage(wire.KindArtifactRequest, peerRequest))
	fixture.RunFor(10 * nodetest.Latency)
	if sizeBytes := fixture.countArtifactBytes(evaluated) - previousBytes; sizeBytes > 0 {
		t.Errorf("the member got %d bytes of the model after its departure, expected none", sizeBytes)
	}
}
