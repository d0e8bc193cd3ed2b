package synthetic

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
)

const (
	epochsPerRound   = 3
	heldOutScanCount = 12_000 // the standard error of an accuracy is under 0.5 points
)

// TrainLocal trains global for one round on the scans of one workstation, on one core, and returns the trained file.
// The scans depend only on hospital and workstation; seed selects their order.
func TrainLocal(global []byte, hospital, workstation int, seed uint64) ([]byte, error) {
	network, err := decodeNetwork(global)
	if err != nil {
		return nil, err
	}
	scans := generateTrainingScans(hospital, workstation)
	random := newRandom(shuffleStream, seed, uint64(hospital), uint64(workstation))
	for range epochsPerRound {
		network.trainEpoch(scans, random)
	}
	return network.encode(), nil
}

// TrainAlone returns the model of a hospital that trains without the consortium for roundCount rounds, on one core.
// It pools the scans of its workstations and makes as many passes over them as TrainLocal would.
func TrainAlone(hospital, workstationCount, roundCount int, seed uint64) []byte {
	var scans []scan
	for workstation := range workstationCount {
		scans = append(scans, generateTrainingScans(hospital, workstation)...)
	}
	network, random := newNetwork(), newRandom(shuffleStream, seed, uint64(hospital))
	for range roundCount * epochsPerRound {
		network.trainEpoch(scans, random)
	}
	return network.encode()
}

// MeasureAccuracy returns the fraction of correct diagnoses on held-out scans, drawn equally from the hospitals
// with indexes below hospitalCount.
func MeasureAccuracy(file []byte, hospitalCount int) (float64, error) {
	if hospitalCount < 1 {
		return 0, fmt.Errorf("hospitalCount=%d, expected at least 1", hospitalCount)
	}
	network, err := decodeNetwork(file)
	if err != nil {
		return 0, err
	}
	scansPerHospital := (heldOutScanCount + hospitalCount - 1) / hospitalCount
	var correctCount atomic.Int64
	parallel.ForEach(hospitalCount, func(hospital int) {
		scans := newHospitalProfile(hospital).generateScans(newRandom(heldOutStream, uint64(hospital)),
			scansPerHospital)
		for index := range scans {
			if logOdds, _ := network.predictScan(&scans[index]); (logOdds > 0) == (scans[index].label == 1) {
				correctCount.Add(1)
			}
		}
	})
	return float64(correctCount.Load()) / float64(scansPerHospital*hospitalCount), nil
}

// AverageModels is plain federated averaging, without quantization. All workstations have SampleCount scans, so the
// weights are equal.
func AverageModels(trainedFiles [][]byte) ([]byte, error) {
	means, err := computeMeans(trainedFiles)
	if err != nil {
		return nil, err
	}
	average := new(network)
	for tensorIndex, tensor := range average.getTensors() {
		for index, mean := range means[tensorIndex] {
			tensor.values[index] = float32(mean)
		}
	}
	return average.encode(), nil
}

// Deviation is the distance of one coordinate from plain federated averaging, with its stated rounding bound.
type Deviation struct {
	Distance, Bound float64
}

// CompareWithAverage compares next with the exact mean of the credited workstations' trainedFiles, for a roster of
// rosterSize workstations. It returns the coordinate with the largest Distance relative to its Bound, so the models
// match if and only if Distance <= Bound.
func CompareWithAverage(next []byte, trainedFiles [][]byte, rosterSize int) (Deviation, error) {
	if rosterSize < len(trainedFiles) {
		return Deviation{}, fmt.Errorf("rosterSize=%d, expected at least len(trainedFiles)=%d",
			rosterSize, len(trainedFiles))
	}
	means, err := computeMeans(trainedFiles)
	if err != nil {
		return Deviation{}, err
	}
	network, err := decodeNetwork(next)
	if err != nil {
		return Deviation{}, err
	}
	credited := model.Weight{
		SampleCount: uint64(len(trainedFiles)) * SampleCount, TotalSampleCount: uint64(rosterSize) * SampleCount,
	}
	manifest, worst, worstRatio := newManifest(), Deviation{}, -1.0
	for tensorIndex, tensor := range network.getTensors() {
		for index, mean := range means[tensorIndex] {
			distance := math.Abs(float64(tensor.values[index]) - mean)
			bound := manifest.GetRoundingBound(tensorIndex, credited, len(trainedFiles), math.Abs(mean))
			if distance/bound > worstRatio {
				worst, worstRatio = Deviation{distance, bound}, distance/bound
			}
		}
	}
	return worst, nil
}

// computeMeans returns the mean of each coordinate, by tensor in manifest order.
func computeMeans(trainedFiles [][]byte) ([][]float64, error) {
	if len(trainedFiles) == 0 {
		return nil, errors.New("len(trainedFiles)=0, expected at least 1")
	}
	var means [][]float64
	for _, tensor := range new(network).getTensors() {
		means = append(means, make([]float64, len(tensor.values)))
	}
	for fileIndex, file := range trainedFiles {
		network, err := decodeNetwork(file)
		if err != nil {
			return nil, fmt.Errorf("trainedFiles[%d]: %w", fileIndex, err)
		}
		for tensorIndex, tensor := range network.getTensors() {
			for index, value := range tensor.values {
				means[tensorIndex][index] += float64(value) / float64(len(trainedFiles))
			}
		}
	}
	return means, nil
}
