package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/workstation"
)

// startTimedTrainer starts a socket trainer whose runs last duration and report 25 samples.
func (cluster *testCluster) startTimedTrainer(index int, afterRound uint64, duration time.Duration) {
	client := cluster.newSocketClient(index)
	cluster.startInBackground(func(ctx context.Context) (err error) {
		for round := afterRound; err == nil; {
			round, _, err = client.fetchTask(ctx, round)
			if err == nil {
				time.Sleep(duration)
				_, err = client.sendUpdate(ctx, round, encodeModel("25", float64(round%8), float64(index)))
			}
		}
		return err
	})
}

func TestSlowTrainersWithoutSampleCountLoseOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, 20*time.Second, time.Minute)
		cluster.removeSampleCounts()
		for index, seconds := range []int{1, 30, 30, 30} {
			cluster.startAgent(index)
			cluster.startTimedTrainer(index, 0, time.Duration(seconds)*time.Second)
		}
		for index := 1; index < hospitalCount; index++ {
			receipt := cluster.waitForRecord(index, 2, workstation.OutcomeFinalized, "").Receipt
			if receipt.SampleCount != 25 {
				t.Errorf("workstation %d: sample count is %d, expected 25", index, receipt.SampleCount)
			}
			cluster.waitForRecord(index, 1, workstation.OutcomeRoundAborted, "sample_count")
		}
	})
}

func TestSampleCountAboveTheEnrolledMaximumEarnsTheMaximum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.removeSampleCounts()
		for index := range hospitalCount {
			cluster.startAgent(index)
			if index > 0 {
				cluster.startTimedTrainer(index, 0, time.Second)
			}
		}
		client := cluster.newSocketClient(0)
		// The check-in follows the run in round 1, and precedes it in round 2.
		for round := uint64(1); round <= 2; round++ {
			client.requireTask(t, round)
			client.requireOutcome(t, round, encodeModel("110", float64(round), 2), workstation.OutcomeFinalized)
			record := cluster.waitForRecord(0, round, workstation.OutcomeFinalized, "100 of 110 samples")
			if record.Receipt.SampleCount != 100 {
				t.Errorf("round %d: sample count is %d, expected 100", round, record.Receipt.SampleCount)
			}
		}
	})
}

func TestCohortFreezesTheReportedSampleCounts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{
			"privacy": "cohort", "cohort": "workstation-0,workstation-1,workstation-2,workstation-3",
		}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
		for index := range hospitalCount {
			cluster.startStudyAgent(index, Options{Study: "lung"})
			client := cluster.connectTrainer(index, "lung")
			cluster.startInBackground(func(ctx context.Context) (err error) {
				// The counts change in each round, which must abort only the first.
				for number, count := uint64(0), 20+index; err == nil; count++ {
					if number, _, err = client.fetchTask(ctx, number); err == nil {
						_, err = client.sendUpdate(ctx, number, encodeModel(fmt.Sprint(count), 1, float64(index)))
					}
				}
				return nil
			})
		}
		for index := range hospitalCount {
			records := cluster.waitForCredits(index, "lung", 2)
			if first := records[0]; !first.Result.IsPublished || first.Receipt.SampleCount < 20 {
				t.Errorf("workstation %d has its first credit for %d samples with the result %+v, expected a "+
					"reported count in a published round", index, first.Receipt.SampleCount, first.Result)
			}
			if count := len(cluster.listRecords(index, "lung", workstation.OutcomeRefused)); count != 1 {
				t.Errorf("workstation %d has withheld %d updates, expected 1", index, count)
			}
		}
	})
}

func TestConfiguredCountDoesNotScaleTheStepsOfPatients(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout, func(settings *membership.Settings) {
			settings.Privacy, settings.PrivacyUnit = membership.PrivacyDifferential, differential.Patient
			settings.ClipNorm, settings.NormLimit, settings.NoiseSurvivorFraction = 1, 0, differential.One/2
			settings.RoundRho, settings.MaxRho = differential.One/100, differential.One
		})
		zeros := safetensors.Tensor{Name: "weight", DType: safetensors.F64, Shape: []int{2}, Data: make([]byte, 16)}
		for index := range hospitalCount {
			cluster.startAgent(index)
			// Only workstation 0 has fewer patients than its config.toml states.
			sum, err := safetensors.Encode(&safetensors.File{
				Tensors:  []safetensors.Tensor{zeros},
				Metadata: map[string]string{model.PatientClipNormKey: "1", SampleCountKey: fmt.Sprint(2 + 30*index)},
			})
			requireNoError(t, err)
			client := cluster.newSocketClient(index)
			cluster.startInBackground(func(ctx context.Context) (err error) {
				for number := uint64(0); err == nil; {
					if number, _, err = client.fetchTask(ctx, number); err == nil {
						_, err = client.sendUpdate(ctx, number, sum)
					}
				}
				return nil
			})
		}
		cluster.waitForRecord(1, 1, workstation.OutcomeFinalized, "")
		if receipt := cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "").Receipt; receipt.SampleCount != 2 {
			t.Errorf("round 2 credits %d samples, expected 2", receipt.SampleCount)
		}
		first := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "the reported 2 apply from the next round")
		if !first.Result.IsPublished {
			t.Errorf("the result of round 1 is %+v, expected a release", first.Result)
		}
		knownissue.ExpectFailure(t, "a configured count shrinks the first step", func() error {
			if count := first.Receipt.SampleCount; count != 2 {
				return fmt.Errorf("round 1 divides the steps of 2 patients by %d", count)
			}
			return nil
		})
	})
}
