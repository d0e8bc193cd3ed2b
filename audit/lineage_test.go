package audit

import (
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

func newTestModel(t *testing.T, value byte) (file []byte, digest wire.Digest) {
	tensor := safetensors.Tensor{Name: "w", DType: safetensors.F32, Shape: []int{1}, Data: []byte{0, 0, value, 0x3f}}
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{tensor}})
	requireSuccess(t, err)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	requireSuccess(t, err)
	canonical, err := manifest.Canonicalize(file)
	requireSuccess(t, err)
	return file, wire.HashBytes(canonical)
}

func TestLineageFollowsRollbacksAndConfigurations(t *testing.T) {
	files, digests := make([][]byte, 8), make([]wire.Digest, 8)
	for index := range files {
		files[index], digests[index] = newTestModel(t, byte(index))
	}
	log := newPolicyLog(func(genesis *membership.Genesis) {
		genesis.Model = digests[0]
		genesis.Membership.Configuration = membership.Configuration{"rate": "1"}
	})
	log.runRound(digests[1], 0, 1, 4).runRound(wire.Digest{}, 3).runRound(digests[2], 0, 2)
	log.vote(governance.Change{Kind: governance.SetConfiguration, Settings: map[string]string{"rate": "2"}})
	log.runRound(digests[3], 3).runRound(digests[4], 3)
	log.vote(newRollback(3, digests[2]))
	log.runRound(digests[5], 1)
	log.vote(governance.Change{Kind: governance.SetModel, Model: digests[6]})
	directory := log.runRound(wire.Digest{}).writeDirectory(t)

	lineage, err := TraceLineage(t.Context(), log.genesis, directory, files[5])
	requireSuccess(t, err)
	expected := []LineageStep{
		{Kind: StepInitial, Study: "default", Rounds: []uint64{0}, ModelDigest: digests[0].String()},
		{
			Kind: StepTrained, Study: "default", Rounds: []uint64{1, 3}, ModelDigest: digests[2].String(),
			Privacy: "exact", Configuration: map[string]string{"rate": "1"},
			Contributors: []Contributor{
				{Hospital: "hospital-0", ContributionCount: 3, SampleCount: 300},
				{Hospital: "hospital-1", ContributionCount: 1, SampleCount: 100},
				{Hospital: "hospital-2", ContributionCount: 1, SampleCount: 100},
			},
		},
		{Kind: StepRestored, Study: "default", Rounds: []uint64{5}, ModelDigest: digests[2].String()},
		{
			Kind: StepTrained, Study: "default", Rounds: []uint64{6}, ModelDigest: digests[5].String(),
			Privacy: "exact", Configuration: map[string]string{"rate": "2"},
			Contributors: []Contributor{{Hospital: "hospital-1", ContributionCount: 1, SampleCount: 100}},
		},
	}
	if !reflect.DeepEqual(lineage.Steps, expected) {
		t.Errorf("the steps are\n%+v, expected\n%+v", lineage.Steps, expected)
	}
	for index, expectedRounds := range map[int][]uint64{4: {4, 5}, 6: {6}, 0: {0}} {
		lineage, err := TraceLineage(t.Context(), log.genesis, directory, files[index])
		requireSuccess(t, err)
		if last := lineage.Steps[len(lineage.Steps)-1]; !slices.Equal(last.Rounds, expectedRounds) {
			t.Errorf("model %d ends with %+v, expected rounds %v", index, last, expectedRounds)
		}
	}
	_, err = TraceLineage(t.Context(), log.genesis, directory, files[7])
	requireError(t, err, ErrUnknownModel, digests[7].String())
}

func TestLineageFindsAModelWithAKeptInfinity(t *testing.T) {
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "w", DType: safetensors.C64, Shape: []int{1}, Data: make([]byte, 8)},
		{Name: "mask", DType: safetensors.F32, Shape: []int{1}, Data: []byte{0, 0, 0x80, 0xff}},
	}, Metadata: map[string]string{model.TiedKey: `{"tied":"w"}`}})
	requireSuccess(t, err)
	manifest, err := model.InferManifest(file,
		model.InferOptions{Overrides: []model.Override{{Pattern: "mask", Rule: model.Kept}}})
	requireSuccess(t, err)
	canonical, err := manifest.Canonicalize(file)
	requireSuccess(t, err)
	exported, err := model.ExportFile(canonical)
	requireSuccess(t, err)
	log := newPolicyLog(func(*membership.Genesis) {}).runRound(wire.HashBytes(canonical), 0, 1)
	for _, saved := range [][]byte{file, canonical, exported} {
		lineage, err := TraceLineage(t.Context(), log.genesis, log.writeDirectory(t), saved)
		if err != nil || len(lineage.Steps) != 2 {
			t.Errorf("the lineage is %+v with error %v, expected the first model and one round", lineage, err)
		}
	}
}
