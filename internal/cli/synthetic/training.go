package synthetic

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/parallel"
)

const (
	// Metrics is the setting that declares what TrainLocal reports.
	Metrics = "accuracy:0:1"

	epochsPerRound     = 3
	evaluatedScanCount = 250
	heldOutScanCount   = 12_000 // the standard error of an accuracy is under 0.5 points
)

// TrainLocal trains global for one round on the scans of one workstation, on one core, and returns the trained file.
// That reports the accuracy of global on some of those scans. They depend only on hospital and workstation; seed
// selects their order.
func TrainLocal(global []byte, hospital, workstation int, seed uint64) ([]byte, error) {
	network, err := decodeNetwork(global)
	if err != nil {
		return nil, err
	}
	scans := generateTrainingScans(hospital, workstation)
	accuracy := float64(network.countCorrectDiagnoses(scans[:evaluatedScanCount])) / evaluatedScanCount
	random := newRandom(shuffleStream, seed, uint64(hospital), uint64(workstation))
	for range epochsPerRound {
		network.trainEpoch(scans, random)
	}
	trained := requireValue(safetensors.Parse(network.encodeFile()))
	trained.Metadata = map[string]string{model.MetricKeyPrefix + "accuracy": fmt.Sprint(accuracy)}
	return safetensors.Encode(trained)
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
	return network.encodeFile()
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
		correctCount.Add(int64(network.countCorrectDiagnoses(scans)))
	})
	return float64(correctCount.Load()) / float64(scansPerHospital*hospitalCount), nil
}

func (network *network) countCorrectDiagnoses(scans []scan) (count int) {
	for index := range scans {
		if logOdds, _ := network.predictScan(&scans[index]); (logOdds > 0) == (scans[index].label == 1) {
			count++
		}
	}
	return count
}

// Deviation is the L2 distance of a model from the mean of the clipped updates, with the most that rounding can
// explain.
type Deviation struct {
	Distance, Bound float64
}

// ClippedUpdate is a trained file with the clipping factors that its workstation has reported.
type ClippedUpdate struct {
	Trained       []byte
	TensorFactors map[string]float64
}

// CompareWithAverage compares next with global plus the exact mean of the credited workstations' updates.
// encoding.NormLimit is the largest limit of any tensor.
func CompareWithAverage(global, next []byte, updates []ClippedUpdate, encoding model.Encoding) (Deviation, error) {
	count := len(updates)
	if count < 1 || count > encoding.MemberCount {
		return Deviation{}, fmt.Errorf("len(updates)=%d, expected 1 to %d", count, encoding.MemberCount)
	}
	globalValues, globalErr := decodeParameters(global)
	nextValues, nextErr := decodeParameters(next)
	if err := errors.Join(globalErr, nextErr); err != nil {
		return Deviation{}, err
	}
	manifest := newManifest()
	expected := slices.Clone(globalValues)
	for _, update := range updates {
		trainedValues, err := decodeParameters(update.Trained)
		if err != nil {
			return Deviation{}, err
		}
		index := 0
		for _, spec := range manifest.Tensors {
			factor := cmp.Or(update.TensorFactors[spec.Name], 1)
			for range spec.CountElements() {
				expected[index] += factor * (trainedValues[index] - globalValues[index]) / float64(count)
				index++
			}
		}
	}
	credited := model.Weight{SampleCount: uint64(count), TotalSampleCount: uint64(encoding.MemberCount)}
	magnitude := max(slices.Max(nextValues), -slices.Min(nextValues))
	bound := math.Sqrt(float64(len(expected))) * manifest.GetRoundingBound(0, encoding, credited, count, magnitude)
	return Deviation{computeDistance(nextValues, expected), bound}, nil
}

func computeDistance(left, right []float64) float64 {
	sum := 0.0
	for index, value := range left {
		sum += (value - right[index]) * (value - right[index])
	}
	return math.Sqrt(sum)
}

// decodeParameters returns the parameters of file in manifest order.
func decodeParameters(file []byte) (parameters []float64, err error) {
	network, err := decodeNetwork(file)
	if err != nil {
		return nil, err
	}
	for _, tensor := range network.getTensors() {
		for _, value := range tensor.values {
			parameters = append(parameters, float64(value))
		}
	}
	return parameters, nil
}
