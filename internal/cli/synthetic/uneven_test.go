package synthetic

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/testing/fedavg"
)

// trainUnevenly makes one pass over each workstation's scans, so an update grows with its sample count.
func (federation *federation) trainUnevenly(scans [][]scan, weightCap, roundNumber int) []fedavg.TrainedModel {
	var totalCount uint64
	for _, local := range scans {
		totalCount += uint64(min(len(local), weightCap))
	}
	global := requireValue(decodeNetwork(federation.Model))
	models := make([]fedavg.TrainedModel, len(scans))
	parallel.ForEach(len(scans), func(index int) {
		network := *global
		network.trainEpoch(scans[index], newRandom(shuffleStream, uint64(roundNumber), uint64(index)))
		weight := model.Weight{SampleCount: uint64(min(len(scans[index]), weightCap)), TotalSampleCount: totalCount}
		models[index] = fedavg.TrainedModel{
			File: network.encodeFile(), Hospital: index / federation.workstationCount, Weight: weight,
		}
	})
	return models
}

func averageByWeight(models []fedavg.TrainedModel) []byte {
	average := new(network)
	sums := average.getTensors()
	for _, trained := range models {
		share := float32(trained.Weight.SampleCount) / float32(trained.Weight.TotalSampleCount)
		for tensorIndex, tensor := range requireValue(decodeNetwork(trained.File)).getTensors() {
			for index, value := range tensor.values {
				sums[tensorIndex].values[index] += share * value
			}
		}
	}
	return average.encodeFile()
}

// Sample counts are log-normal, from 4 to 860. The plain average has no weight cap.
func TestUnevenSitesNeedAtMostFifteenPercentMoreRounds(t *testing.T) {
	plain, encoded := newFederation(), newFederation()
	roundCount := 7
	maxClippedShare := 0.02
	if *isFullCount {
		roundCount = 20
		maxClippedShare = 0.05 // The measured share is 0.033 (journal/clipping-and-noise.md).
	}
	plain.workstationCount = 40
	encoded.workstationCount = 40
	encoded.MemberCount = 40 * encoded.HospitalCount
	random := rand.New(rand.NewPCG(1, 1))
	var scans [][]scan
	var counts []int
	for hospital := range plain.HospitalCount {
		for range plain.workstationCount {
			counts = append(counts, min(860, max(4, int(40*math.Exp(1.2*random.NormFloat64())))))
			scans = append(scans, newHospitalProfile(hospital).generateScans(random, counts[len(counts)-1]))
		}
	}
	// With equal enrollments and the default settings, a roster's cap is about 4 times the upper quartile.
	weightCap := 4 * slices.Sorted(slices.Values(counts))[len(counts)*3/4]
	for index := range roundCount {
		plain.Model = averageByWeight(plain.trainUnevenly(scans, math.MaxInt, index+1))
	}
	clippedShare := 0.0
	encodedRoundCount := roundCount * 115 / 100
	for index := range encodedRoundCount {
		models := encoded.trainUnevenly(scans, weightCap, index+1)
		for position, update := range requireValue(encoded.ApplyRound(models)) {
			if factor, isClipped := update.TensorFactors["hidden.weight"]; isClipped && factor < 0.9 {
				weight := models[position].Weight
				clippedShare += float64(weight.SampleCount) / float64(weight.TotalSampleCount)
			}
		}
	}
	clippedShare /= float64(encodedRoundCount)
	expected := requireValue(MeasureAccuracy(plain.Model, plain.HospitalCount))
	actual := requireValue(MeasureAccuracy(encoded.Model, plain.HospitalCount))
	t.Logf("accuracy=%.3f, plain accuracy=%.3f, clippedShare=%.3f", actual, expected, clippedShare)
	if actual < expected || clippedShare > maxClippedShare {
		t.Errorf("expected at least the plain accuracy, and a clippedShare of at most %g", maxClippedShare)
	}
}
