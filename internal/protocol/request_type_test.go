package protocol

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func newModelAction(tensors []model.TensorSpec) *governance.Action {
	change := governance.Change{Manifest: &model.Manifest{Tensors: tensors}}
	return &governance.Action{Propose: &governance.Motion{Change: change}}
}

func TestRequestCannotCarryTheArgumentOfAnotherOperation(t *testing.T) {
	action := newModelAction(make([]model.TensorSpec, 1))
	for name, encoded := range map[string]any{
		"by name":          map[string]any{"Operation": GetRoster, "Round": 9, "Action": action},
		"as extra element": []any{GetRoster, 0, 9, &governance.Action{}},
		"from a Request":   Request{Operation: GetRoster, Round: 9, Action: action},
	} {
		if request, err := wire.Decode[Request](wire.Encode(encoded)); err == nil && request.Action != nil {
			t.Errorf("%s: GetRoster was decoded with an action", name)
		}
	}
}

func TestRequestArraysAreBounded(t *testing.T) {
	nulls := make([]any, 216_000)
	change := map[string]any{"manifest": map[string]any{"tensors": nulls}}
	for name, encoded := range map[string][]any{
		"ciphertexts": {SubmitCheckIn, 0, 1, nil, nulls[:1000]},
		"tensors":     {SubmitAction, 0, map[string]any{"Propose": map[string]any{"change": change}}},
	} {
		if _, err := wire.Decode[Request](wire.Encode(encoded)); !errors.Is(err, wire.ErrLimit) {
			t.Errorf("%s: error = %v, expected %v", name, err, wire.ErrLimit)
		}
	}
}

func TestDensestValidManifestIsWithinTheLimits(t *testing.T) {
	tensor := model.TensorSpec{Name: "a", DType: "F32", Shape: slices.Repeat([]int{1}, 32), Rule: "kept"}
	tensors := slices.Repeat([]model.TensorSpec{tensor}, governance.MaxManifestBytes/len(wire.Encode(tensor)))
	request := Request{Operation: BeginModelUpload, Action: newModelAction(tensors)}
	if _, err := wire.Decode[Request](wire.Encode(request)); err != nil {
		t.Error(err)
	}
}

func TestEachRequestFieldIsAnArgumentOfAnOperation(t *testing.T) {
	request := &Request{KnownEpoch: math.MaxUint64}
	var sentFields []any
	for request.Operation = range requestTypes {
		sentFields = append(sentFields, request.listElements()...)
		decoded, err := wire.Decode[Request](wire.Encode(request))
		if err != nil || decoded.KnownEpoch != math.MaxUint64 {
			t.Errorf("operation %d: decoded %+v, %v", request.Operation, decoded, err)
		}
	}
	for field, value := range reflect.ValueOf(request).Elem().Fields() {
		if !slices.Contains(sentFields, value.Addr().Interface()) {
			t.Errorf("no entry of requestTypes lists Request.%s, so it is never sent", field.Name)
		}
	}
}
