package model

import (
	"math"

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
// A result beyond the range of its dtype saturates, and a variance stays positive.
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
		len(aggregate) != manifest.GetUpdateLength(encoding.Metrics) {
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
	steps := make([]tensorStep, len(manifest.Tensors))
	roles := manifest.listRoles()
	digits := manifest.listDigits(budgets)
	for index, limit := range manifest.listLimits(globalTensors, encoding) {
		steps[index] = tensorStep{
			dtype: manifest.Tensors[index].DType, data: globalTensors[index],
			resolution: limit / scale, round: encoding.Round, isVariance: roles[index] == roleVariance,
			elementLimits: encoding.newElementLimits(manifest.Tensors[index], roles[index], globalTensors[index],
				limit, digits[index]),
			digits: digits[index], overshoot: limit / scale * digits[index].getMaxOvershoot(encoding.MemberCount),
		}
		if encoding.HasNoise() {
			steps[index].overshoot = 0
		}
		if roles[index] == roleWeight {
			steps[index].optimizer = weightStep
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
	// resolution is the difference that one integer unit of the aggregate represents.
	resolution float64
	// overshoot is the most by which the workstations' rounding moves a value, for stopAtZero.
	overshoot     float64
	elementLimits elementLimits
	digits        tensorDigits
	round         uint64
	isVariance    bool
	// optimizer is nil for a tensor that moves by the plain mean.
	optimizer *optimizerStep
}

// applyChunk takes the coordinates of chunk from sums, and only their low digits from aggregate.
func (step *tensorStep) applyChunk(chunk chunk, sums, aggregate []int32) {
	if step.optimizer != nil || step.isVariance || step.elementLimits.areUnequal() || step.digits.arePresent() {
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
		for index, sum := range sums[start-chunk.start:][:len(values)] {
			unitCount := float64(sum)
			if step.digits.arePresent() {
				unitCount = step.digits.joinDigits(sum, step.digits.selectLowDigits(aggregate, start+index))
			}
			differences[index] = unitCount * step.resolution
			if step.elementLimits.areUnequal() {
				differences[index] *= step.elementLimits.computeShare(values[index])
			}
		}
		if step.optimizer != nil {
			step.optimizer.transformTile(differences, chunk.updateOffset+start)
		}
		for index, difference := range differences {
			lowest := -largest
			if step.isVariance {
				lowest = smallest
			}
			value := values[index] + difference
			if step.optimizer == nil {
				value = stopAtZero(values[index], value, step.getOvershoot(values[index]))
			}
			values[index] = clampValue(value, lowest, largest)
		}
		step.storeTile(chunk, start, values)
	}
}

// getOvershoot returns that of the element with the value global. It includes the errors of float64, which exceed the
// unit of digits.
func (step *tensorStep) getOvershoot(global float64) float64 {
	overshoot := step.overshoot
	if step.elementLimits.areUnequal() {
		overshoot *= step.elementLimits.computeShare(global)
	}
	return float64(overshoot) + float64(math.Abs(global)*0x1p-48)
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
