// Package accuracy compares the ledger's encoding with plain federated averaging on many kinds of model.
package accuracy

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/fedavg"
)

const (
	siteCount  = 4
	roundCount = 16
	// maxScoreDistance is in percentage points.
	maxScoreDistance = 0.5
	// minScoreGain is how much plain averaging must learn, or equal scores would show nothing.
	minScoreGain = 10
	// maxRepeatedCount is besides roundCount.
	maxRepeatedCount = 2
	heldOutCount     = 1000
)

// tensor has its values in row-major order.
type tensor struct {
	name   string
	shape  []int
	values []float64
}

type patient struct {
	features []float64
	class    int
}

// population draws the patients of a site, or the held-out ones for the site -1.
type population struct {
	classCount, patientCount int
	drawFeatures             func(random *rand.Rand, site, class int) []float64
}

// trainer returns the trained model, and may modify tensors. It can keep state between rounds.
type trainer func(tensors []tensor) []tensor

// modelKind is a model with its data and its training.
type modelKind struct {
	name string
	population
	initial []tensor
	// dtype is F32 by default.
	dtype          safetensors.DType
	serverMomentum float64
	newTrainer     func(patients []patient) trainer
	// computeScore returns a percentage.
	computeScore func(tensors []tensor, heldOut []patient) float64
}

func TestEachKindOfModelIsAsAccurateAsWithPlainAveraging(t *testing.T) {
	for _, kind := range slices.Concat(listTableKinds(), listMomentKinds(), listLinearKinds(), listNetworkKinds(),
		listLatentKinds()) {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			if err := kind.compareWithPlainAveraging(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestF32TensorsOverManyDecadesAreAsAccurateAsWithPlainAveraging(t *testing.T) {
	for _, kind := range []modelKind{
		newGaussianKind("covariance over nine decades", formPooled, measurements{decadeCount: 4.5}),
		newNormalEquationsKind("normal equations on raw values", 0, measurements{mean: 20, decadeCount: 2}),
		newBatchNormKind("BatchNorm with a momentum of 1", 1),
	} {
		t.Run(kind.name, func(t *testing.T) {
			kind.dtype = safetensors.F32
			if err := kind.compareWithPlainAveraging(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func (kind *modelKind) compareWithPlainAveraging(t *testing.T) error {
	kind.dtype = cmp.Or(kind.dtype, safetensors.F32)
	heldOut := kind.drawPatients(-1, heldOutCount)
	plainScores := kind.trainPlain(heldOut)
	scores, clippedCount, repeatedCount := kind.trainEncoded(heldOut)
	distance := 0.0
	for index, score := range scores {
		distance = max(distance, math.Abs(score-plainScores[index]))
	}
	initialScore, finalScore := kind.computeScore(kind.initial, heldOut), plainScores[roundCount-1]
	t.Logf("plain %.1f%% from %.1f%%, largest distance %.2f points, %d clipped updates, %d repeated rounds",
		finalScore, initialScore, distance, clippedCount, repeatedCount)
	if !(distance <= maxScoreDistance) || !(finalScore >= initialScore+minScoreGain) {
		return fmt.Errorf("scores=%.1f, expected %.1f within %g points, and %d above %.1f",
			scores, plainScores, maxScoreDistance, minScoreGain, initialScore)
	}
	if clippedCount > 0 || repeatedCount > maxRepeatedCount {
		return fmt.Errorf("clippedCount=%d and repeatedCount=%d, expected 0 and at most %d",
			clippedCount, repeatedCount, maxRepeatedCount)
	}
	return nil
}

// trainPlain returns the score after each round of plain averaging.
func (kind *modelKind) trainPlain(heldOut []patient) (scores []float64) {
	trainSites := kind.newSites()
	global := kind.encodeFile(kind.initial)
	velocities := make([][]float64, len(kind.initial))
	for range roundCount {
		var trained [][]tensor
		for _, file := range trainSites(global) {
			trained = append(trained, kind.decodeFile(file))
		}
		next := kind.decodeFile(global)
		for index, tensor := range next {
			velocities[index] = slices.Grow(velocities[index], len(tensor.values))[:len(tensor.values)]
			for element, value := range tensor.values {
				mean := 0.0
				for _, tensors := range trained {
					mean += tensors[index].values[element] / siteCount
				}
				momentum := kind.serverMomentum * velocities[index][element]
				velocities[index][element] = momentum + mean - value
				tensor.values[element] = momentum + mean
			}
		}
		global = kind.encodeFile(next)
		scores = append(scores, kind.computeScore(kind.decodeFile(global), heldOut))
	}
	return scores
}

// trainEncoded returns the score after each applied round of a ledger with one workstation in each hospital.
func (kind *modelKind) trainEncoded(heldOut []patient) (scores []float64, clippedCount, repeatedCount int) {
	trainSites := kind.newSites()
	initial := kind.encodeFile(kind.initial)
	average := fedavg.EncodedAverage{
		Manifest:      requireValue(model.InferManifest(initial, model.InferOptions{})),
		HospitalCount: siteCount, MemberCount: siteCount,
	}
	average.Model = requireValue(average.Manifest.Canonicalize(initial))
	if kind.serverMomentum != 0 {
		average.Optimizer = model.Optimizer{Algorithm: model.FedAvgM, LearningRate: 1, Momentum: kind.serverMomentum}
	}
	for range roundCount {
		var models []fedavg.TrainedModel
		for site, file := range trainSites(average.Model) {
			weight := model.Weight{SampleCount: 1, TotalSampleCount: siteCount}
			models = append(models, fedavg.TrainedModel{File: file, Hospital: site, Weight: weight})
		}
		for _, clipping := range requireValue(average.ApplyRound(models)) {
			if clipping.IsClipped() {
				clippedCount++
			}
		}
		scores = append(scores, kind.computeScore(kind.decodeFile(average.Model), heldOut))
	}
	return scores, clippedCount, average.RepeatedCount
}

// newSites returns the function that trains a global file at each site.
func (kind *modelKind) newSites() func(global []byte) (files [][]byte) {
	var trainers []trainer
	for site := range siteCount {
		trainers = append(trainers, kind.newTrainer(kind.drawPatients(site, kind.patientCount)))
	}
	return func(global []byte) (files [][]byte) {
		for _, train := range trainers {
			files = append(files, kind.encodeFile(train(kind.decodeFile(global))))
		}
		return files
	}
}

// drawPatients returns patients whose classes repeat in order.
func (population population) drawPatients(site, count int) []patient {
	random := newRandom(site + 2)
	patients := make([]patient, count)
	for index := range patients {
		class := index % population.classCount
		patients[index] = patient{population.drawFeatures(random, site, class), class}
	}
	return patients
}

func (kind *modelKind) encodeFile(tensors []tensor) []byte {
	var file safetensors.File
	for _, tensor := range tensors {
		data := make([]byte, len(tensor.values)*kind.dtype.GetSize())
		if !kind.dtype.EncodeFloats(data, tensor.values) {
			panic(kind.name + ": tensor " + tensor.name + " is not finite")
		}
		file.Tensors = append(file.Tensors,
			safetensors.Tensor{Name: tensor.name, DType: kind.dtype, Shape: tensor.shape, Data: data})
	}
	return requireValue(safetensors.Encode(&file))
}

func (kind *modelKind) decodeFile(file []byte) []tensor {
	stored := requireValue(safetensors.Parse(file)).IndexByName()
	tensors := slices.Clone(kind.initial)
	for index, tensor := range tensors {
		tensors[index].values = make([]float64, len(tensor.values))
		kind.dtype.DecodeFloats(tensors[index].values, stored[tensor.name].Data)
	}
	return tensors
}

// newTensor returns a tensor whose values are normal with mean and deviation.
func newTensor(name string, mean, deviation float64, shape ...int) tensor {
	random := newRandom(len(name) + int(name[0]))
	count := 1
	for _, length := range shape {
		count *= length
	}
	return tensor{name, shape, buildValues(count, func(int) float64 { return mean + deviation*random.NormFloat64() })}
}

// fitAnew returns the trainer of a closed-form model, which overwrites the global values.
func fitAnew(fit func(tensors []tensor, patients []patient)) func([]patient) trainer {
	return func(patients []patient) trainer {
		return func(tensors []tensor) []tensor {
			fit(tensors, patients)
			return tensors
		}
	}
}

// computeAccuracy predicts the first class with the highest score.
func computeAccuracy(
	heldOut []patient, classCount int, computeScore func(class int, features []float64) float64,
) float64 {
	correctCount := 0
	for _, patient := range heldOut {
		scores := buildValues(classCount, func(class int) float64 { return computeScore(class, patient.features) })
		if slices.Index(scores, slices.Max(scores)) == patient.class {
			correctCount++
		}
	}
	return 100 * float64(correctCount) / float64(len(heldOut))
}

func buildValues(count int, computeValue func(index int) float64) []float64 {
	values := make([]float64, count)
	for index := range values {
		values[index] = computeValue(index)
	}
	return values
}

func computeDotProduct(left, right []float64) (sum float64) {
	for index, value := range left {
		sum += value * right[index]
	}
	return sum
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(1, uint64(seed))) }

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
