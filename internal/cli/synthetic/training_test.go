package synthetic

import (
	"bytes"
	"flag"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
)

var isFullCount = flag.Bool("full-count", false, "train with 60 hospitals of 40 workstations (minutes of CPU time)")

// trainRound runs one round through the integer encoding, with every 20th workstation dropping out.
func trainRound(t *testing.T, global []byte, hospitalCount, workstationCount, roundNumber int) []byte {
	manifest, rosterSize := newManifest(), hospitalCount*workstationCount
	trainedFiles := make([][]byte, rosterSize)
	parallel.ForEach(rosterSize, func(index int) {
		if (index+roundNumber)%20 != 0 {
			trainedFiles[index] = requireValue(TrainLocal(global, index/workstationCount, index%workstationCount,
				uint64(roundNumber)))
		}
	})
	trainedFiles = slices.DeleteFunc(trainedFiles, func(file []byte) bool { return file == nil })
	weight := model.Weight{SampleCount: SampleCount, TotalSampleCount: uint64(rosterSize) * SampleCount}
	update, aggregate := make([]int32, manifest.CountParameters()), make([]int32, manifest.CountParameters())
	for _, trained := range trainedFiles {
		if err := manifest.EncodeUpdate(update, global, trained, weight); err != nil {
			t.Fatal(err)
		}
		for index, value := range update {
			aggregate[index] += value
		}
	}
	weight.SampleCount *= uint64(len(trainedFiles))
	next, isApplied := manifest.ApplyAggregate(global, aggregate, weight)
	deviation := requireValue(CompareWithAverage(next, trainedFiles, rosterSize))
	if !isApplied || deviation.Distance > deviation.Bound {
		t.Fatalf("round %d: isApplied=%t, deviation=%+v", roundNumber, isApplied, deviation)
	}
	t.Logf("round %d: accuracy %.3f, deviation %+v",
		roundNumber, requireValue(MeasureAccuracy(next, hospitalCount)), deviation)
	return next
}

func TestFederationBeatsEveryHospital(t *testing.T) {
	hospitalCount, workstationCount, roundCounts := 4, 5, []int{5}
	if *isFullCount {
		hospitalCount, workstationCount, roundCounts = 60, 40, []int{5, 8}
	}
	_, global := NewModel()
	roundNumber := 1
	for _, roundCount := range roundCounts {
		for ; roundNumber <= roundCount; roundNumber++ {
			global = trainRound(t, global, hospitalCount, workstationCount, roundNumber)
		}
		baselines := make([]float64, hospitalCount)
		parallel.ForEach(hospitalCount, func(hospital int) {
			baselines[hospital] = requireValue(MeasureAccuracy(TrainAlone(hospital, workstationCount, roundCount, 1),
				hospitalCount))
		})
		t.Logf("alone for %d rounds: accuracy %.3f to %.3f", roundCount, slices.Min(baselines), slices.Max(baselines))
		if accuracy := requireValue(MeasureAccuracy(global, hospitalCount)); accuracy < slices.Max(baselines)+0.05 {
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
	for count := 1; count <= 2; count++ {
		deviation := requireValue(CompareWithAverage(requireValue(AverageModels(trainedFiles[:count])),
			trainedFiles, 2))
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
