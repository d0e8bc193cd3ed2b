package node_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// studyCluster has four hospitals with one workstation each, and two retained rounds.
type studyCluster struct {
	*nodetest.Cluster
	t *testing.T
}

func newStudyCluster(t *testing.T, algorithm model.Algorithm) studyCluster {
	return studyCluster{nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
		settings.Metrics = "loss:2:0"
		settings.ServerOptimizer = string(algorithm)
		settings.RetainedRounds = 2
		settings.InvestigationInterval = membership.MaxInvestigationInterval
	}), t}
}

// buildTrainedFile returns a model of ones that reports loss, unless that is empty.
func (cluster studyCluster) buildTrainedFile(loss string) []byte {
	metadata := map[string]string{}
	if loss != "" {
		metadata[model.MetricKeyPrefix+"loss"] = loss
	}
	tensor := safetensors.Tensor{Name: "parameters", DType: safetensors.F32, Shape: []int{nodetest.ParameterCount}}
	layout, err := safetensors.NewLayout([]safetensors.Tensor{tensor}, metadata)
	cluster.RequireNoError(err)
	file := make([]byte, layout.FileSize)
	copy(file, layout.Header)
	safetensors.F32.EncodeFloats(file[layout.Offsets[0]:], slices.Repeat([]float64{1}, nodetest.ParameterCount))
	return file
}

// lossEncoder returns a workstation's honest update that reports loss, unless that is empty.
type lossEncoder func(loss string) []int32

// runRound has each workstation report its element of losses. The model's coordinates are the same in each round.
func (cluster studyCluster) runRound(losses ...string) *auditlog.RoundResult {
	return cluster.runRoundWithUpdates(func(index int, encodeLoss lossEncoder) []int32 {
		return encodeLoss(losses[index%len(losses)])
	})
}

func (cluster studyCluster) runRoundWithUpdates(
	buildUpdate func(index int, encodeLoss lossEncoder) []int32,
) *auditlog.RoundResult {
	cluster.CheckIn(cluster.Workstations...)
	manifest, zeros := model.NewFlatModel(nodetest.ParameterCount)
	for index, workstation := range cluster.Workstations {
		participation := workstation.Participation
		_, weight, err := participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
		cluster.RequireNoError(err)
		random := rand.NewChaCha8([32]byte{byte(index)})
		update := buildUpdate(index, func(loss string) []int32 {
			update := make([]int32, workstation.Opening.GetUpdateLength())
			trained := cluster.buildTrainedFile(loss)
			_, err := manifest.EncodeUpdate(update, zeros, trained, participation.GetEncoding(), weight, random)
			cluster.RequireNoError(err)
			return update
		})
		workstation.Update, err = participation.Mask(update)
		cluster.RequireNoError(err)
	}
	cluster.Upload(cluster.Workstations...)
	result := cluster.WaitForResult(cluster.Workstations[0])
	if !result.IsModelApplied {
		cluster.t.Fatalf("result is %+v, expected an applied round", result)
	}
	cluster.RunFor(time.Second)
	return result
}

func (cluster studyCluster) findModel(validatorIndex int, round uint64) (listed protocol.ListedModel, isFound bool) {
	validator := cluster.Validators[validatorIndex]
	for _, listed := range validator.Call(validator.Key, protocol.Request{Operation: protocol.ListModels}).Models {
		if listed.Round == round {
			return listed, true
		}
	}
	return listed, false
}

func (cluster studyCluster) newRollback(round uint64) governance.Change {
	target, _ := cluster.findModel(0, round)
	return governance.NewRollbackChange(target.GetReference(), &cluster.Genesis.Membership.Manifest, target.Optimizer)
}

// waitForChange waits for the end of the idle round in which a change was approved.
func (cluster studyCluster) waitForChange() { cluster.RunFor(nodetest.PhaseTimeout) }

func TestMetricIsPublishedOnlyIfMostWorkstationsReportIt(t *testing.T) {
	cluster := newStudyCluster(t, model.FedAvg)
	evaluation := cluster.runRound("0.2", "0.4", "1.2", "").Evaluation
	// With a missing report, each weight changes by up to 3/16, and the stated coverage is rounded up.
	if evaluation == nil || evaluation.ModelDigest != cluster.Genesis.Model ||
		math.Abs(evaluation.Metrics[0].Value.GetValue()-0.6) > 0.09 || evaluation.Metrics[0].Coverage != "1" {
		t.Errorf("evaluation is %+v, expected a loss of about 0.6 with coverage 1 for the first model", evaluation)
	}
	for _, secondReport := range []string{"", "0.4"} {
		if evaluation := cluster.runRound("0.2", secondReport, "", "").Evaluation; evaluation != nil {
			t.Errorf("evaluation is %+v, expected none for at most half of the reports", evaluation)
		}
	}
}

// The honest loss is 1.6 of 2, so a quarter of the weight can lower the mean to 1.2. The faulty workstation spends its
// whole norm budget on a combination of the reports of the best and the worst loss.
func TestFaultyWorkstationMovesAMetricByAtMostItsWeight(t *testing.T) {
	cluster := newStudyCluster(t, model.FedAvg)
	for _, test := range []struct{ bestFactor, worstFactor int32 }{{1, 0}, {2, 0}, {1, -1}, {0, -2}, {2, -1}} {
		evaluation := cluster.runRoundWithUpdates(func(index int, encodeLoss lossEncoder) []int32 {
			if index > 0 {
				return encodeLoss("1.6")
			}
			update := encodeLoss("0")
			for position, value := range encodeLoss("2") {
				update[position] = test.bestFactor*update[position] + test.worstFactor*value
			}
			clear(update[:nodetest.ParameterCount])
			return update
		}).Evaluation
		isValidReport := test.bestFactor == 1 && test.worstFactor == 0
		if evaluation == nil && isValidReport || evaluation != nil && evaluation.Metrics[0].Value.GetValue() < 1.199 {
			t.Errorf("%+v gives the evaluation %+v, expected a loss of 1.2, or none for an invalid report",
				test, evaluation)
		}
	}
}

func TestBestModelIsRetainedAndOnlyALastingDropAlerts(t *testing.T) {
	cluster := newStudyCluster(t, model.FedAvg)
	// The best loss is that of round 2's model. The fifth is within the tolerance, and ends the first drop.
	for index, loss := range []float64{1.5, 1, 0.5, 0.9, 0.55, 0.9, 0.9, math.Inf(1), 0.58} {
		cluster.runRound(fmt.Sprint(loss))
		if summary := cluster.Validators[3].Node.Inspect().Evaluation; summary.HasLastingDrop() != (index == 7) {
			t.Errorf("after round %d the summary is %+v, expected an alert after round 8 only", index+1, summary)
		}
	}
	if best, _ := cluster.findModel(3, 2); !best.IsBest || !best.IsStored {
		t.Errorf("the model of round 2 is %+v, expected it to be the best and stored", best)
	}
	if _, isRetained := cluster.findModel(3, 1); isRetained {
		t.Error("the former best model of round 1 is still retained")
	}
}

func TestRollbackRestoresTheModelItsRulesAndItsOptimizer(t *testing.T) {
	cluster := newStudyCluster(t, model.FedAdam)
	cluster.runRound("")
	expected := cluster.runRound("")
	expiry := cluster.GetTime().Add(time.Hour).UnixMilli()
	motion := &governance.Motion{Change: cluster.newRollback(1), ExpiresUnixMillis: expiry}
	proposal := cluster.Validators[3].SubmitAction(&governance.Action{Propose: motion}).Proposal

	// While the proposal is open, its target leaves the retained rounds, and the optimizer and the manifest change.
	cluster.ApproveChange(governance.Change{
		Kind: governance.SetSettings, Settings: map[string]string{"server_optimizer": "fedavgm"},
	})
	cluster.waitForChange()
	for range 3 {
		cluster.runRound("")
	}
	_, otherModel := model.NewFlatModel(5)
	cluster.ReplaceModel(otherModel)
	cluster.waitForChange()
	cluster.Validators[0].ApproveProposal(proposal)
	cluster.Validators[1].ApproveProposal(proposal)
	cluster.waitForChange()

	actual := cluster.runRound("")
	if actual.ModelDigest != expected.ModelDigest || actual.OptimizerStateDigest != expected.OptimizerStateDigest {
		t.Errorf("the round after the rollback gives %+v, expected the digests of %+v", actual, expected)
	}
	if count := cluster.Workstations[0].Opening.AppliedRoundCount; count != 1 {
		t.Errorf("AppliedRoundCount=%d after the rollback, expected 1", count)
	}
}

func TestValidatorWithAnEmptyDiskFetchesTheOptimizerState(t *testing.T) {
	reference := newStudyCluster(t, model.FedAdam)
	cluster := newStudyCluster(t, model.FedAdam)
	for range 2 {
		reference.runRound("1")
		cluster.runRound("1")
	}
	// Two validators lose their data in turn, so each quorum has a vote that depends on a fetched state.
	for _, validator := range cluster.Validators[2:] {
		validator.Stop()
		validator.Disk = memorystore.New()
		validator.Start()
		cluster.WaitUntil("the catch-up", func() bool { return validator.Node.GetStatus().IsReady })
		cluster.RunFor(5 * time.Second)
		if older, _ := cluster.findModel(validator.Index, 1); !older.IsStored {
			t.Errorf("validator %d has %+v, expected the model and state of round 1", validator.Index, older)
		}
	}
	expected := reference.runRound("1")
	if actual := cluster.runRound("1"); actual.OptimizerStateDigest != expected.OptimizerStateDigest {
		t.Errorf("result is %+v, expected the optimizer state of %+v", actual, expected)
	}
}
