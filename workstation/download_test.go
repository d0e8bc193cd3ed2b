package workstation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
)

func buildAdapterModel(backboneByte, adapterByte byte) (*model.Manifest, []byte) {
	file := requireValue(safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "adapter", DType: safetensors.F32, Data: []byte{adapterByte, 0, 0, 0}},
		{Name: "backbone", DType: "I8", Data: []byte{backboneByte}},
	}}))
	manifest := requireValue(model.InferManifest(file, model.InferOptions{}))
	return manifest, requireValue(manifest.Canonicalize(file))
}

func TestPartialDownloadIsVerifiedAndFallsBackToTheWholeModel(t *testing.T) {
	manifest, expected := buildAdapterModel(1, 2)
	for name, test := range map[string]struct {
		cachedBackbone byte
		partialBody    []byte
		// expectedFlags holds HasKeptTensors of each request.
		expectedFlags []bool
	}{
		"same backbone":     {1, []byte{2, 0, 0, 0}, []bool{true}},
		"replaced backbone": {9, []byte{2, 0, 0, 0}, []bool{true, false}},
		"wrong tensors":     {1, []byte{3, 0, 0, 0}, []bool{true, false}},
		"whole file":        {9, expected, []bool{true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			round.opening.Manifest = *manifest
			round.opening.Model = sha256.Sum256(expected)
			_, round.client.model = buildAdapterModel(test.cachedBackbone, 0)
			var flags []bool
			serveModel := func(
				_ context.Context, request *protocol.Request, _ func() *protocol.Response,
			) (*protocol.Response, error) {
				flags = append(flags, request.HasKeptTensors)
				if request.HasKeptTensors {
					return &protocol.Response{Body: test.partialBody}, nil
				}
				return &protocol.Response{Body: expected}, nil
			}
			cluster.setBehavior(restrictTo(serveModel, protocol.GetArtifact), cluster.listOrder()...)
			actual := requireValue(round.GetModel(t.Context()))
			if !bytes.Equal(actual, expected) || !slices.Equal(flags, test.expectedFlags) {
				t.Errorf("%s: got %q after requests %v, expected %q after %v",
					name, actual, flags, expected, test.expectedFlags)
			}
		})
	}
}
