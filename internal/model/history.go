package model

import (
	"io"
	"math"
	"sync/atomic"
)

// In one update, a small coefficient that falls from a random start or from earlier noise looks like a weight that a
// penalty takes to zero. But only data returns a weight to the same nonzero value in successive updates
// (journal/bug-noise-ruins-raw-regressions.md).

const (
	maxHistoryElementCount = 1 << 18
	// repetitionTolerance limits the relative change of a repeated trained value, as a share of that of its global one.
	repetitionTolerance = 1.0 / 16
	// A solver that converges leaves at most maxVanishedShare of a weight without data.
	maxVanishedShare = 0x1p-16
	// The weights that keep their sign must outnumber the others by minFittedShare of both, and by more than
	// minFittedDeviationCount standard deviations of random signs.
	minFittedShare          = 0.5
	minFittedDeviationCount = 3
)

type storedWeight struct {
	global, trained   float32
	wasRepeated       bool
	exemptUpdateCount uint8
}

// History holds, in memory only, those tensors of a workstation's previous update that have ever shown adaptive decay,
// up to maxHistoryElementCount elements. The zero value is empty. It is safe for concurrent use.
type History struct {
	valuesByName atomic.Pointer[map[string][]storedWeight]
}

// EncodeUpdate is Manifest.EncodeUpdate for successive updates of one workstation.
func (history *History) EncodeUpdate(
	manifest *Manifest, destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader,
) (Clipping, error) {
	return manifest.encodeUpdate(destination, global, trained, encoding, weight, random, history)
}

// loadPreviousValues sets previousValues in each tensor whose name and length the history has.
func (history *History) loadPreviousValues(tensors []tensorUpdate) {
	valuesByName := history.valuesByName.Load()
	if valuesByName == nil {
		return
	}
	for index := range tensors {
		tensor := &tensors[index]
		if values := (*valuesByName)[tensor.Name]; len(values) == tensor.CountElements() {
			tensor.previousValues = values
		}
	}
}

// storeTrainedValues replaces the history. It requires the tensors' inactivity rules.
func (history *History) storeTrainedValues(tensors []tensorUpdate) {
	valuesByName := map[string][]storedWeight{}
	remainingCount := maxHistoryElementCount
	for index := range tensors {
		tensor := &tensors[index]
		hasShownDecay := tensor.inactivity.oscillationLimit > 0 || tensor.previousValues != nil
		if !hasShownDecay || tensor.CountElements() > remainingCount {
			continue
		}
		// The second moments of absent centered codes repeat too, and need the floor.
		if tensor.startsWithSymmetricMatrix() {
			continue
		}
		differences, trained := tensor.loadAllDifferences()
		values := make([]storedWeight, len(trained))
		for position, value := range trained {
			sample := weightSample{global: value - differences[position], trained: value}
			values[position] = storedWeight{
				global: float32(sample.global), trained: float32(value),
				wasRepeated: tensor.previousValues != nil && sample.isRepeated(tensor.previousValues[position]),
			}
		}
		for position, count := range tensor.exemptUpdateCounts {
			values[position].exemptUpdateCount = count
		}
		valuesByName[tensor.Name] = values
		remainingCount -= len(values)
	}
	history.valuesByName.Store(&valuesByName)
}

// startsWithSymmetricMatrix reports whether the first trained row equals the first column, in the largest square of
// the last two dimensions. A vector is taken for a flattened matrix.
func (tensor *tensorUpdate) startsWithSymmetricMatrix() bool {
	rowLength := int(math.Sqrt(float64(tensor.CountElements())))
	order := rowLength
	if rank := len(tensor.Shape); rank >= 2 {
		rowLength = tensor.Shape[rank-1]
		order = min(rowLength, tensor.Shape[rank-2])
	}
	var difference, rowValue, columnValue [1]float64
	for index := 1; index < order; index++ {
		tensor.loadDifferences(difference[:], rowValue[:], index)
		tensor.loadDifferences(difference[:], columnValue[:], index*rowLength)
		if math.Abs(rowValue[0]-columnValue[0]) > repetitionTolerance*math.Abs(rowValue[0]) {
			return false
		}
	}
	return order > 2
}

// isRepeated reports whether training has returned the weight to its previous value from another global value. An equal
// global value, as after an aborted round, is no evidence, so the previous result stands.
func (sample weightSample) isRepeated(previous storedWeight) bool {
	globalChange := min(1, math.Abs(1-float64(previous.global)/sample.global))
	if float32(sample.global) == previous.global {
		if !previous.wasRepeated {
			return false
		}
		globalChange = 1
	}
	scale := min(globalChange*math.Abs(sample.trained), math.Abs(sample.trained-sample.global))
	return math.Abs(sample.trained-float64(previous.trained)) < repetitionTolerance*scale
}

// hasFittedFalls reports whether the sampled weights that have fallen far keep their signs when their global values
// change theirs. A penalty is an odd function, so it keeps at most half of them.
func (tensor *tensorUpdate) hasFittedFalls(trainedValues, differences []float64) bool {
	if tensor.previousValues == nil {
		return false
	}
	testedCount, score := 0, 0
	for index, trained := range trainedValues {
		sample := weightSample{global: trained - differences[index], trained: trained}
		ratio := math.Abs(trained / sample.global)
		if trained == 0 || ratio >= maxFallenShare {
			continue
		}
		previous := tensor.previousValues[tensor.getSampledIndex(index)]
		switch {
		case ratio <= maxVanishedShare:
			score--
		case sample.global*float64(previous.global) >= 0 && !sample.isRepeated(previous):
			continue
		case trained*float64(previous.trained) > 0:
			score++
		default:
			score--
		}
		testedCount++
	}
	count := float64(testedCount)
	return float64(score) > max(minFittedShare*count, minFittedDeviationCount*math.Sqrt(count))
}

// isFittedAmongDecayed reports whether data has determined the element at index of a tensor with adaptive decay.
func (tensor *tensorUpdate) isFittedAmongDecayed(index int, difference, trained float64) bool {
	if tensor.inactivity.oscillationLimit == 0 {
		return false
	}
	return tensor.exemptUpdateCounts != nil && tensor.exemptUpdateCounts[index] > 0 || tensor.previousValues != nil &&
		weightSample{global: trained - difference, trained: trained}.isRepeated(tensor.previousValues[index])
}
