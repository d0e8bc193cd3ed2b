package synthetic

import (
	"bytes"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/testing/fedavg"
)

var isFullCount = flag.Bool("full-count", false, "train with 60 hospitals of 40 workstations (minutes of CPU time)")

// federation trains without a network, with every 20th workstation dropping out.
type federation struct {
	fedavg.EncodedAverage
	workstationCount int
}

func newFederation() *federation {
	hospitalCount, workstationCount := 4, 5
	if *isFullCount {
		hospitalCount, workstationCount = 60, 40
	}
	average := fedavg.EncodedAverage{HospitalCount: hospitalCount, MemberCount: hospitalCount * workstationCount}
	average.Manifest, average.Model = NewModel()
	return &federation{average, workstationCount}
}

// trainLocally returns the trained files of each hospital.
func (federation *federation) trainLocally(roundNumber int) [][][]byte {
	files := make([][][]byte, federation.HospitalCount)
	parallel.ForEach(len(files), func(hospital int) {
		for index := range federation.workstationCount {
			if (hospital*federation.workstationCount+index+roundNumber)%20 != 0 {
				trained := requireValue(TrainLocal(federation.Model, hospital, index, uint64(roundNumber)))
				files[hospital] = append(files[hospital], trained)
			}
		}
	})
	return files
}

// runRound trains with equal weights, and compares the result with the mean of the clipped updates.
func (federation *federation) runRound(t *testing.T, roundNumber int) {
	global := federation.Model
	weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(federation.MemberCount)}
	var models []fedavg.TrainedModel
	for hospital, files := range federation.trainLocally(roundNumber) {
		for _, file := range files {
			models = append(models, fedavg.TrainedModel{File: file, Hospital: hospital, Weight: weight})
		}
	}
	var updates []ClippedUpdate
	for index, clipping := range requireValue(federation.ApplyRound(models)) {
		updates = append(updates, ClippedUpdate{models[index].File, clipping.TensorFactors})
	}
	encoding := federation.AppliedEncoding
	limits := requireValue(federation.Manifest.ListNormLimits(global, encoding))
	encoding.NormLimit = slices.Max(slices.Collect(maps.Values(limits)))
	deviation := requireValue(CompareWithAverage(global, federation.Model, updates, encoding))
	if deviation.Distance > deviation.Bound {
		t.Fatalf("round %d: deviation=%+v", roundNumber, deviation)
	}
	t.Logf("round %d: accuracy %.3f, %d repetitions so far, limits %v, deviation %+v", roundNumber,
		requireValue(MeasureAccuracy(federation.Model, federation.HospitalCount)), federation.RepeatedCount, limits,
		deviation)
}

func TestEncodingCostsAtMostHalfAPoint(t *testing.T) {
	const roundCount = 8
	plain, encoded := newFederation(), newFederation()
	for index := range roundCount {
		plain.Model = requireValue(fedavg.AverageModels(slices.Concat(plain.trainLocally(index + 1)...)))
		t.Logf("round %d: plain accuracy %.3f",
			index+1, requireValue(MeasureAccuracy(plain.Model, plain.HospitalCount)))
	}
	for index := range roundCount {
		encoded.runRound(t, index+1)
	}
	expected := requireValue(MeasureAccuracy(plain.Model, plain.HospitalCount)) - 0.005
	if actual := requireValue(MeasureAccuracy(encoded.Model, encoded.HospitalCount)); actual < expected {
		t.Errorf("accuracy=%.3f, expected at least %.3f", actual, expected)
	}
}

func TestFederationBeatsEveryHospital(t *testing.T) {
	federation := newFederation()
	hospitalCount, workstationCount := federation.HospitalCount, federation.workstationCount
	roundCounts := []int{5}
	if *isFullCount {
		roundCounts = []int{5, 8}
	}
	roundNumber := 1
	for _, roundCount := range roundCounts {
		for ; roundNumber <= roundCount; roundNumber++ {
			federation.runRound(t, roundNumber)
		}
		baselines := make([]float64, hospitalCount)
		parallel.ForEach(hospitalCount, func(hospital int) {
			baselines[hospital] = requireValue(MeasureAccuracy(TrainAlone(hospital, workstationCount, roundCount, 1),
				hospitalCount))
		})
		t.Logf("alone for %d rounds: accuracy %.3f to %.3f", roundCount, slices.Min(baselines), slices.Max(baselines))
		if accuracy := requireValue(MeasureAccuracy(federation.Model,
			hospitalCount)); accuracy < slices.Max(baselines)+0.05 {
			t.Errorf("accuracy=%.3f after %d rounds, expected 5 points above the best hospital", accuracy, roundCount)
		}
		if slices.Min(baselines) < 0.6 {
			t.Error("a baseline is near chance, so the comparison is meaningless")
		}
	}
}

func TestTrainLocalDependsOnEachArgument(t *testing.T) {
	manifest, global := NewModel()
	if err := manifest.Validate(); err != nil {
		t.Fatal(err)
	}
	trained := requireValue(TrainLocal(global, 1, 2, 3))
	for _, arguments := range [][3]int{{1, 2, 3}, {2, 2, 3}, {1, 3, 3}, {1, 2, 4}} {
		other := requireValue(TrainLocal(global, arguments[0], arguments[1], uint64(arguments[2])))
		if isEqual := bytes.Equal(other, trained); isEqual != (arguments == [3]int{1, 2, 3}) {
			t.Errorf("arguments=%v: isEqual=%t", arguments, isEqual)
		}
	}
	_, flatModel := model.NewFlatModel(10)
	if _, err := TrainLocal(flatModel, 0, 0, 0); err == nil || !strings.Contains(err.Error(), "not the synthetic") {
		t.Errorf("error=%v, expected a refusal of another model", err)
	}
}

func TestCompareWithAverageDetectsMissingUpdate(t *testing.T) {
	_, global := NewModel()
	trainedFiles := [][]byte{global, requireValue(TrainLocal(global, 0, 0, 0))}
	updates := []ClippedUpdate{{Trained: trainedFiles[0]}, {Trained: trainedFiles[1]}}
	for count := 1; count <= 2; count++ {
		next := requireValue(fedavg.AverageModels(trainedFiles[:count]))
		encoding := model.Encoding{NormLimit: 64, MemberCount: 2}
		deviation := requireValue(CompareWithAverage(global, next, updates, encoding))
		if (deviation.Distance <= deviation.Bound) != (count == 2) {
			t.Errorf("average of %d files: deviation=%+v", count, deviation)
		}
	}
}

func BenchmarkTrainLocal(b *testing.B) {
	_, global := NewModel()
	for b.Loop() {
		requireValue(TrainLocal(global, 0, 0, 0))
	}
}
