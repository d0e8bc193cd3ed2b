package model

import (
	"math"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/parallel"
)

// An element is inactive if this workstation's data has not affected it, like the weight of a code that no local
// patient has. Its difference gives no scale for its noise, so it gets a floor that follows the active elements.

const (
	// decaySampleCount elements, at multiples of a prime above every tensor's length, are searched for a common decay.
	decaySampleCount  = 1024
	decaySampleStride = 2654435761
	// decayTolerance is the relative error of a value that many F32 steps have multiplied by a common factor.
	decayTolerance = 0x1p-17
	// shrinkageTolerance is the relative error of a common amount that such steps have subtracted.
	shrinkageTolerance = 0x1p-10
	// A decay or shrinkage is common if this many sampled elements share it, plus one for each samplesPerChanceMatch.
	minDecayCount         = 3
	minShrinkageCount     = 6
	samplesPerChanceMatch = 128
	// maxQuartileRatio caps the floor at a multiple of the lower quartile of the active differences, rounded down to a
	// power of two. Elements of a large scale thus do not set it, and normal differences reach their root mean square.
	maxQuartileRatio = 4
	// maxFloorNorm limits the norm of the floors of a sparse tensor, as a multiple of that of its differences.
	maxFloorNorm = 2
	// fullFloorMemberCount is the largest roster of equal weights in which a non-negative tensor has the whole floor.
	fullFloorMemberCount = 2
)

// inactivityRule recognizes the inactive elements of one tensor.
type inactivityRule struct {
	// baseline is the trained value that stands for no data: 0, or the smoothing constant of counts or variances.
	baseline float64
	// decay is the factor of a weight decay or a moving average, within the relative tolerance, or 0.
	decay, tolerance float64
	// shrinkage is the amount by which an L1 penalty has moved values toward zero, or 0.
	shrinkage float64
}

func (rule *inactivityRule) isInactive(difference, trained float64) bool {
	if difference == 0 || trained == rule.baseline {
		return true
	}
	return rule.decay+rule.shrinkage != 0 && rule.isRegularized(trained-difference, trained)
}

// isRegularized reports whether the decay or the shrinkage alone leads from global to trained.
func (rule *inactivityRule) isRegularized(global, trained float64) bool {
	if math.Abs(trained-float64(rule.decay*global)) <= rule.tolerance*math.Abs(trained) {
		return true
	}
	// A value that the shrinkage has taken to zero may oscillate around it.
	return math.Abs(global) <= rule.shrinkage && math.Abs(trained) <= rule.shrinkage ||
		math.Abs(math.Abs(global)-math.Abs(trained)-rule.shrinkage) < shrinkageTolerance*rule.shrinkage
}

// inferInactivityRule requires the tensor's summary.
func (tensor *tensorUpdate) inferInactivityRule() inactivityRule {
	rule := inactivityRule{tolerance: max(decayTolerance, tensor.DType.GetSpacing(1))}
	hasRepeatedMinimum := tensor.minTrained > 0 && tensor.minTrainedCount > 1
	var factors, amounts []float64
	var difference, trained [1]float64
	count := uint64(tensor.CountElements())
	for index := range min(count, decaySampleCount) {
		tensor.loadDifferences(difference[:], trained[:], int(index*decaySampleStride%count))
		global := trained[0] - difference[0]
		// Equal values that have all risen to the minimum are no baseline, unless they have just been initialized.
		if hasRepeatedMinimum && trained[0] == tensor.minTrained && (global <= 0 || global >= trained[0]) {
			rule.baseline = tensor.minTrained
		}
		if factor := trained[0] / global; factor > 0 && factor < 1 {
			factors = append(factors, factor)
			// Positive values also fall by a common amount if they are counts, or variances that started equal.
			if global < 0 {
				amounts = append(amounts, difference[0])
			}
		}
	}
	rule.decay = findCommonValue(factors, rule.tolerance, minDecayCount)
	rule.shrinkage = findCommonValue(amounts, shrinkageTolerance, minShrinkageCount)
	return rule
}

// findCommonValue returns the median of the largest group of positive values that are equal within the relative
// tolerance, or 0 if chance can explain that group. It sorts values.
func findCommonValue(values []float64, tolerance float64, minCount int) float64 {
	slices.Sort(values)
	var largest []float64
	start := 0
	for index, value := range values {
		for value-values[start] > tolerance*value {
			start++
		}
		if group := values[start : index+1]; len(group) > len(largest) {
			largest = group
		}
	}
	if len(largest) < minCount+len(values)/samplesPerChanceMatch {
		return 0
	}
	return largest[len(largest)/2]
}

// exponentHistogram counts float64 values by their biased exponent.
type exponentHistogram [1 << 11]int32

// findLowerQuartile returns the number of values, and their lower quartile rounded down to a power of two.
func (histogram *exponentHistogram) findLowerQuartile() (quartile float64, totalCount int) {
	for _, count := range histogram {
		totalCount += int(count)
	}
	exponent := 0
	for lowerCount := int(histogram[0]); 4*lowerCount < totalCount; lowerCount += int(histogram[exponent]) {
		exponent++
	}
	return math.Float64frombits(uint64(exponent) << 52), totalCount
}

// measureFloors sets the inactivity rule and the floor of each changed tensor. It requires the tensors' summaries.
func (update *update) measureFloors() {
	tensorBlocks := make([][]block, len(update.tensors))
	for _, block := range update.manifest.listBlocks() {
		tensorBlocks[block.tensorIndex] = append(tensorBlocks[block.tensorIndex], block)
	}
	weightShare := float64(update.weight.SampleCount) / float64(update.weight.TotalSampleCount)
	for index, blocks := range tensorBlocks {
		tensor := &update.tensors[index]
		if tensor.squaredNorm == 0 || update.encoding.NoiseRatio == 0 {
			continue
		}
		tensor.inactivity = tensor.inferInactivityRule()
		floorShare := 1.0
		// Noise on a zero that must not become negative is a bias, which no roster averages out. A level shows that
		// many hospitals train the tensor, so each workstation of a large roster adds only its part of the floor.
		if tensor.minTrained >= 0 && update.encoding.NormLevels.GetLevel(index) != 0 {
			floorShare = math.Sqrt(min(1, fullFloorMemberCount*weightShare))
		}
		tensor.setFloor(blocks, floorShare)
	}
}

// setFloor sets the floor of the tensor, which consists of blocks, to at most share times a typical active difference.
func (tensor *tensorUpdate) setFloor(blocks []block, share float64) {
	quartile, activeCount := tensor.countActiveDifferences(blocks).findLowerQuartile()
	tensor.isSecondTermOmitted = tensor.hasUnequalUnits(quartile, activeCount)
	inactiveCount := tensor.CountElements() - activeCount
	evenFloor := math.Sqrt(tensor.squaredNorm / float64(inactiveCount))
	switch {
	case activeCount == 0 && tensor.minTrained == 0:
		// A trainer has reset the tensor, and its zeros would get no other noise.
		tensor.floor = share * evenFloor
	case quartile > 0 && inactiveCount > 0:
		typical := min(maxQuartileRatio*quartile, math.Sqrt(tensor.squaredNorm/float64(activeCount)))
		tensor.floor = min(share*typical, maxFloorNorm*evenFloor)
		tensor.decoyProbability = computeDecoyProbability(tensor.floor / typical)
	}
}

func (tensor *tensorUpdate) countActiveDifferences(blocks []block) *exponentHistogram {
	var total exponentHistogram
	var mutex sync.Mutex
	parallel.ForEach(len(blocks), func(blockIndex int) {
		var histogram exponentHistogram
		tensor.visitBlock(blocks[blockIndex], func(buffer *blockBuffer) {
			for index, difference := range buffer.differences {
				if !tensor.inactivity.isInactive(difference, buffer.trained[index]) {
					histogram[math.Float64bits(difference)&exponentMask>>52]++
				}
			}
		})
		mutex.Lock()
		defer mutex.Unlock()
		for exponent, count := range &histogram {
			total[exponent] += count
		}
	})
	return &total
}
