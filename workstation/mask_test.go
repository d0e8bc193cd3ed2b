package workstation

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

func TestOnlyTheOwnHospitalLearnsTheNorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		round := cluster.joinRound(1, cluster.newClient(0, Config{}))[0]
		requireValue(round.GetModel(t.Context()))
		update := requireValue(round.Mask(trainModel(cluster.Model, 8)))
		if clipping := update.GetClipping(); clipping.Norm != 8 || clipping.Factor != 0.25 {
			t.Errorf("clipping is %+v, expected the norm 8 and the factor 0.25", clipping)
		}
		var actual []model.NormLevels
		hospitals := cluster.listOrder()[:2]
		cluster.setBehavior(restrictTo(func(
			_ context.Context, request *protocol.Request, _ func() *protocol.Response,
		) (*protocol.Response, error) {
			actual = append(actual, request.NormLevels)
			return protocol.Refuse(protocol.RefusalUnavailable, "queue timeout"), nil
		}, protocol.BeginUpload), hospitals...)
		for _, hospital := range hospitals {
			if _, err := update.SubmitTo(t.Context(), hospital); err == nil {
				t.Fatalf("hospital %q accepted the update, expected a refusal", hospital)
			}
		}
		expected := []model.NormLevels{{model.ComputeNormLevel(8)}, nil}
		if !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the reported levels are %v, expected %v", actual, expected)
		}
	})
}
