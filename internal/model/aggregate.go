package model

import (
	"cmp"
	"math"
	"math/big"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/parallel"
)

// TrainingState is a canonical file with the state of its server optimizer, which may be nil.
type TrainingState struct {
	Model, OptimizerState []byte
}

// ApplyAggregate is ApplyOptimizer for FedAvg, which adds the weighted mean to the canonical file global.
func (manifest *Manifest) ApplyAggregate(
	global []byte, aggregate []int32, encoding Encoding, credited Weight, test NormTest,
) (next []byte, isApplied bool) {
	state, isApplied := manifest.ApplyOptimizer(Optimizer{}, TrainingState{Model: global}, aggregate, encoding,
		credited, test)
	return state.Model, isApplied
}

// ApplyOptimizer takes one step of optimizer from current, with the weighted mean of the credited workstations'
// updates. aggregate is the sum of those, credited their weight, and test the result of NewNormTest. An aggregate above
// its budget is scaled down to it. Normalization statistics have no gradient, so they always move by the plain mean.
//
// A result beyond the range of its dtype saturates, and a variance never becomes negative.
// Refusing such a result instead would let one workstation block the model with an update within its budget.
//
// It returns current itself and false if the test failed, or if an argument does not match the manifest. It never
// modifies current.
func (manifest *Manifest) ApplyOptimizer(
	optimizer Optimizer, current TrainingState, aggregate []int32, encoding Encoding, credited Weight, test NormTest,
) (next TrainingState, isApplied bool) {
	copied := TrainingState{cloneInParallel(current.Model), cloneInParallel(current.OptimizerState)}
	next, isApplied = manifest.ApplyOptimizerInPlace(optimizer, copied, aggregate, encoding, credited, test)
	if !isApplied {
		return current, false
	}
	return next, true
}

func cloneInParallel(data []byte) []byte {
	if data == nil {
		return nil
	}
	clone := make([]byte, len(data))
	parallel.ForEachRange(len(data), 1<<21, func(start, end int) { copy(clone[start:end], data[start:end]) })
	return clone
}

// ApplyOptimizerInPlace is ApplyOptimizer, but next overwrites current.
func (manifest *Manifest) ApplyOptimizerInPlace(
	optimizer Optimizer, current TrainingState, aggregate []int32, encoding Encoding, credited Weight, test NormTest,
) (next TrainingState, isApplied bool) {
	layout := requireValue(manifest.newLayout())
	globalTensors, err := manifest.splitCanonical(layout, current.Model)
	parameterCount := manifest.CountParameters()
	isStateValid := current.OptimizerState == nil ||
		len(current.OptimizerState) == optimizer.GetStateSize(parameterCount)
	if !test.IsPassed || err != nil || credited.validate() != nil || !isStateValid ||
		len(aggregate) != manifest.GetEncodedLength(encoding) {
		return current, false
	}
	if manifest.IsSummed() {
		isApplied = manifest.matchesSumEncoding(encoding)
		if isApplied {
			manifest.applySums(globalTensors, aggregate, encoding, credited)
		}
		return current, isApplied
	}
	budgets := manifest.NewBudgets(encoding)
	scale := budgets.getScale(credited)
	maxNorm := test.Budget
	if encoding.HasNoise() {
		// A faulty member can spend the budget of its noise on a signal.
		maxNorm = differential.ComputeAggregateNorm(encoding.ClipScale, credited.SampleCount, credited.NoiseVariance,
			encoding.MemberCount, parameterCount)
	}
	if test.Norm > maxNorm {
		scale *= float64(test.Norm) / float64(maxNorm)
	}
	weightStep, nextState := optimizer.newStep(current.OptimizerState, parameterCount)
	steps := manifest.listSteps(globalTensors, encoding, budgets, scale)
	for index, role := range manifest.listRoles() {
		if role == roleWeight {
			steps[index].optimizer = weightStep
		}
		if steps[index].digits.arePresent() && test.Norm <= maxNorm {
			steps[index].exactUnit = steps[index].computeExactUnit(budgets, credited)
		}
	}
	forEachChunk(budgets.packing.splitBlocks(manifest.listChunks()), func(_ int, chunk chunk) {
		sums := aggregate[chunk.updateOffset:][chunk.start:chunk.end]
		if budgets.packing.isBlock(chunk) {
			steps[chunk.tensorIndex].applyBlock(chunk, sums)
		} else {
			steps[chunk.tensorIndex].applyChunk(chunk, sums, aggregate)
		}
	})
	indexes := manifest.indexByName()
	for index, spec := range manifest.Tensors {
		if spec.Rule != Kept && spec.TiedTo != "" {
			copy(globalTensors[index], globalTensors[indexes[spec.TiedTo]])
		}
	}
	return TrainingState{Model: current.Model, OptimizerState: nextState}, true
}

// tensorStep replaces the values of one tensor with the next ones.
type tensorStep struct {
	dtype safetensors.DType
	data  []byte
	// limit is as in ListNormLimits. resolution is the difference that one integer unit of the aggregate represents.
	limit, resolution float64
	// overshoot is the most by which the workstations' rounding moves a value, for stopAtZero.
	overshoot  float64
	digits     tensorDigits
	round      uint64
	isVariance bool
	// exactUnit is the result of computeExactUnit, or nil for a tensor without digits and for a scaled aggregate.
	exactUnit *big.Rat
	// optimizer is nil for a tensor that moves by the plain mean.
	optimizer *optimizerStep
}

// listSteps returns the step of each tensor without an optimizer, for integers whose norm at the limits is scale.
func (manifest *Manifest) listSteps(
	globalTensors [][]byte, encoding Encoding, budgets Budgets, scale float64,
) []tensorStep {
	steps := make([]tensorStep, len(manifest.Tensors))
	roles := manifest.listRoles()
	digits := manifest.listDigits(budgets)
	for index, limit := range manifest.listLimits(globalTensors, encoding) {
		steps[index] = tensorStep{
			dtype: manifest.Tensors[index].DType, data: globalTensors[index], limit: limit, resolution: limit / scale,
			round: cmp.Or(encoding.AppliedRound, encoding.Round), digits: digits[index],
			isVariance: roles[index] == roleVariance && encoding.Formats.GetFormat(index)&FormatSigned == 0,
		}
		if !encoding.HasNoise() {
			steps[index].overshoot = limit / scale * digits[index].getMaxOvershoot(encoding.MemberCount)
		}
	}
	return steps
}

// decodeTile writes the differences of the elements from start on. sums begins with their coordinates, and aggregate
// has their low digits.
func (step *tensorStep) decodeTile(differences []float64, start int, sums, aggregate []int32) {
	if !step.digits.arePresent() {
		clear(differences)
		addSums(differences, sums, step.resolution, 0, math.MaxFloat64)
		return
	}
	for index := range differences {
		lowDigits := step.digits.selectLowDigits(aggregate, start+index)
		differences[index] = step.digits.joinDigits(sums[index], lowDigits) * step.resolution
	}
}

// applyChunk takes the coordinates of chunk from sums, and only their low digits from aggregate.
func (step *tensorStep) applyChunk(chunk chunk, sums, aggregate []int32) {
	if step.optimizer != nil || step.isVariance || step.digits.arePresent() {
		step.applyDifferences(chunk, sums, aggregate)
		return
	}
	resolution := step.resolution
	first := chunk.start
	if step.dtype == safetensors.F32 {
		data := step.data[4*chunk.start:]
		first += tryApplyF32(data, data, sums, resolution, step.overshoot)
	}
	if first == chunk.end {
		return
	}
	_, largest := step.dtype.GetPositiveRange()
	var buffer tile
	for start := first; start < chunk.end; start += tileLength {
		values := buffer.load(step.dtype, step.data, start, chunk.end)
		addSums(values, sums[start-chunk.start:], resolution, step.overshoot, largest)
		step.storeTile(chunk, start, values)
	}
}

// applyDifferences is separate from the loop of applyChunk, so that FedAvg needs only one pass over a tile of weights.
func (step *tensorStep) applyDifferences(chunk chunk, sums, aggregate []int32) {
	smallest, largest := step.dtype.GetPositiveRange()
	var valueBuffer, differenceBuffer tile
	for start := chunk.start; start < chunk.end; start += tileLength {
		values := valueBuffer.load(step.dtype, step.data, start, chunk.end)
		differences := differenceBuffer[:len(values)]
		step.decodeTile(differences, start, sums[start-chunk.start:], aggregate)
		if step.optimizer != nil {
			step.optimizer.transformTile(differences, chunk.updateOffset+start)
		}
		for index, difference := range differences {
			global := values[index]
			value := addDifference(global, difference)
			switch {
			case step.optimizer != nil:
			case step.exactUnit != nil && isSentinel(global, value/2):
				lowDigits := step.digits.selectLowDigits(aggregate, start+index)
				value = stopAtZero(global, step.addExactly(global, sums[start-chunk.start+index], lowDigits),
					step.overshoot)
			default:
				// The errors of float64 can exceed the unit of digits.
				value = stopAtZero(global, value, step.overshoot+float64(math.Abs(global)*floatOvershoot))
			}
			lowest := -largest
			if step.isVariance && value != 0 {
				lowest = smallest
			}
			values[index] = clampValue(value, lowest, largest)
		}
		step.storeTile(chunk, start, values)
	}
}

// clampValue returns the nearest value in [lowest, largest], and lowest for NaN.
func clampValue(value, lowest, largest float64) float64 {
	switch {
	case value > largest:
		return largest
	case value >= lowest:
		return value
	}
	return lowest
}
