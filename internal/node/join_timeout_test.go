package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// Study 0 is neither paused nor trained, so nothing else ends its round.
func TestIdleLedgerStartsAQueryAfterItsJoinTimeout(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	manifest := &model.Manifest{MaxRowCount: 1000, Tensors: []model.TensorSpec{
		{Name: "count", DType: safetensors.F64, Shape: []int{4}, Rule: model.Summed, Bound: 1},
		{Name: model.NoiseTensorName, DType: safetensors.F64, Rule: model.Summed},
	}}
	plan := membership.Plan{
		Name: "ages", Participants: []string{"hospital-0", "hospital-1", "hospital-2", "hospital-3"},
		CollusionLimit: 1, RoundLimit: 1, Query: &membership.Query{Definition: []byte("{}")},
	}
	settings := map[string]string{
		"privacy": "differential", "privacy_unit": "patient", "clip_norm": "1", "round_rho": "0.5", "max_rho": "0.5",
	}
	file := manifest.NewZeroFile()
	cluster.ApproveUpload(governance.NewStudyChange(plan, manifest, file, settings, nil), file)
	cluster.WaitUntil("the query", func() bool { return cluster.GetSnapshot().Membership.GetStudy(1) != nil })
	cluster.JoinStudy(1, 0, 1, 2)
	round := cluster.GetSnapshot().Domain.Round
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(7*24*time.Hour - 2*time.Minute)
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	cluster.RunFor(time.Minute)
	if actual := cluster.GetSnapshot().Domain.Round; actual != round {
		t.Fatalf("the round is %d before the timeout, expected %d", actual, round)
	}
	cluster.RunFor(time.Minute)
	cluster.WaitUntil("the query's round", func() bool { return cluster.GetSnapshot().OpenStudy == 1 })
}
