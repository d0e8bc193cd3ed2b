package model

import (
	"math"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/parallel"
)

const (
	// maxQuartileRatio caps the floor at a multiple of the lower quartile of the active differences, rounded down to a
	// power of two. Elements of a large scale thus do not set it, and normal differences reach their root mean square.
	maxQuartileRatio = 4
	// codeCoefficientShare replaces that quartile among coefficients in unequal units.
	codeCoefficientShare = 0.75
	// maxFloorNorm limits the norm of the floors of a sparse tensor, as a multiple of that of its differences.
	maxFloorNorm = 2
	// A variance has vanished if it is below this share of the root mean square of its tensor's differences.
	vanishedVarianceShare = 0x1p-10
	// maxMeanFloorRatio limits the floor of the mean of such a variance, relative to its root.
	maxMeanFloorRatio = 0.25
	// From minSparseShare of inactive elements on, those of an unknown unit get the whole floor.
	minSparseShare = 0.5
	// The reflected floors of a tensor, or of a new row, add up to at most these multiples of the sum of its active
	// differences. At the default ratio, an empty cell gains 0.4 of its floor.
	maxReflectedMass = 0.55
	maxNewRowMass    = 1.5
	// fullFloorMemberCount is the largest roster of equal weights in which the whole floor may be reflected.
	fullFloorMemberCount = 2
)

// exponentHistogram counts float64 values by their biased exponent.
type exponentHistogram [1 << 11]int32

// findQuantile returns the number of values, and their quantile at share, rounded down to a power of two.
func (histogram *exponentHistogram) findQuantile(share float64) (quantile float64, totalCount int) {
	for _, count := range histogram {
		totalCount += int(count)
	}
	exponent := 0
	rank := int(math.Ceil(share * float64(totalCount)))
	for lowerCount := int(histogram[0]); lowerCount < rank; lowerCount += int(histogram[exponent]) {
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
		if index > 0 && tensor.minTrained >= 0 && slices.Equal(tensor.Shape, update.tensors[index-1].Shape) {
			update.tensors[index-1].variances = tensor
		}
		floorShare := 1.0
		// Noise on a zero that must not become negative is a bias, which no roster averages out. A level shows that
		// many hospitals train the tensor, so each workstation of a large roster adds only its part of the floor.
		if tensor.minTrained >= 0 && update.encoding.NormLevels.GetLevel(index) != 0 {
			floorShare = math.Sqrt(min(1, fullFloorMemberCount*weightShare))
		}
		tensor.setFloor(blocks, floorShare)
	}
}

// setFloor sets the floors of the tensor, which consists of blocks. The reflected one is at most share times a typical
// active difference.
func (tensor *tensorUpdate) setFloor(blocks []block, share float64) {
	histogram, activeMass := tensor.surveyActiveElements(blocks)
	quartile, activeCount := histogram.findQuantile(0.25)
	if activeCount == 0 && tensor.inactivity.oscillationLimit > 0 {
		// No weight has grown, so the falling ones must give the floor its scale.
		tensor.inactivity.oscillationLimit = 0
		tensor.setFloor(blocks, share)
		return
	}
	tensor.isSecondTermOmitted = tensor.hasUnequalUnits(quartile, activeCount)
	inactiveCount := tensor.CountElements() - activeCount
	evenFloor := math.Sqrt(tensor.squaredNorm / float64(inactiveCount))
	rootMeanSquare := math.Sqrt(tensor.squaredNorm / float64(activeCount))
	// A raw feature has a large statistic but a small coefficient, so the codes have the largest coefficients.
	hasRawCoefficients := tensor.inactivity.mayBeCoefficients && rootMeanSquare > maxUniformQuartileRatio*quartile
	codeQuantile := quartile
	if hasRawCoefficients {
		codeQuantile, _ = histogram.findQuantile(codeCoefficientShare)
	}
	tensor.typicalDifference = min(maxQuartileRatio*codeQuantile, rootMeanSquare)
	if tensor.getRowLength() < tensor.CountElements() {
		// Rarely active neurons lower the quartile of a layer, whose weights tolerate noise up to their own scale.
		tensor.typicalDifference = max(tensor.typicalDifference, min(rootMeanSquare, tensor.inactivity.weightScale))
	}
	switch {
	case activeCount == 0 && (tensor.minTrained == 0 || tensor.inactivity.hasZeroedValue):
		// A trainer has only reset or pruned the tensor, so no active difference gives a scale.
		tensor.floor = share * evenFloor
		tensor.unknownUnitFloor = tensor.floor
		tensor.reflectedFloor = tensor.floor
	case quartile > 0 && inactiveCount > 0:
		typical := tensor.typicalDifference
		tensor.decoyProbability = computeDecoyProbability(min(typical, maxFloorNorm*evenFloor) / typical)
		// The exclusion raises only the floors. Rarer decoys would show rare codes wherever the floor is at its limit.
		histogram = tensor.excludeVanishingCells(histogram, blocks)
		quartile, _ = histogram.findQuantile(0.25)
		typical = max(typical, min(maxQuartileRatio*quartile, rootMeanSquare))
		tensor.floor = min(typical, maxFloorNorm*evenFloor)
		evenMass := activeMass / float64(inactiveCount)
		tensor.reflectedFloor = min(share*typical, maxReflectedMass*evenMass)
		// A few inactive elements are more likely features that this site lacks, in any unit, than rare codes.
		sparsity := min(1, float64(inactiveCount)/float64(tensor.CountElements())/minSparseShare)
		unitShare := sparsity / 4
		if hasRawCoefficients {
			unitShare = max(unitShare, codeCoefficientShare*sparsity*sparsity)
		}
		quantile, _ := histogram.findQuantile(unitShare)
		tensor.unknownUnitFloor = maxQuartileRatio * sparsity * quantile
	}
}

// computeNonNegativeFloorVariance limits the variance of the floor on a trained value that already has noise with
// deviation. A non-negative tensor gets all that boundNoise adds without a bias, and otherwise the reflected floor.
func (tensor *tensorUpdate) computeNonNegativeFloorVariance(
	noiseRatio, deviation, trained, reflectedFloor float64,
) float64 {
	if tensor.minTrained < 0 {
		return math.Inf(1)
	}
	// The margin keeps the rounded sum of both variances within the bound.
	unbiased := 0.999 * maxUnbiasedDeviation * trained
	reflected := noiseRatio * reflectedFloor
	return max(reflected*reflected, float64(unbiased*unbiased)-float64(deviation*deviation))
}

// computeMaxFloorVariance limits the squared floor at index if that is the mean of a constant feature, whose vanished
// variance would amplify the noise. Its own floor raises an inactive variance enough, unless the units are unequal.
func (tensor *tensorUpdate) computeMaxFloorVariance(index int) float64 {
	variances := tensor.variances
	if variances == nil {
		return math.Inf(1)
	}
	var difference, trained [1]float64
	variances.loadDifferences(difference[:], trained[:], index)
	scale := math.Sqrt(variances.squaredNorm / float64(variances.CountElements()))
	isRaised := variances.inactivity.isInactive(difference[0], trained[0])
	// A count without data stays or is zero, whereas the variance of a constant feature decays.
	hasVanished := difference[0] < 0 && trained[0] > 0 && trained[0] <= vanishedVarianceShare*scale
	if !hasVanished || isRaised && !tensor.isSecondTermOmitted {
		return math.Inf(1)
	}
	variance := max(trained[0], trained[0]-difference[0])
	if isRaised {
		variance = max(variance, min(variances.reflectedFloor, variances.unknownUnitFloor))
	}
	return maxMeanFloorRatio * maxMeanFloorRatio * variance
}

// surveyActiveElements sets tensor.activeIndexes, and returns the histogram and the sum of the magnitudes of the
// active differences.
func (tensor *tensorUpdate) surveyActiveElements(blocks []block) (*exponentHistogram, float64) {
	masses := make([]float64, len(blocks))
	var total exponentHistogram
	var mutex sync.Mutex
	samples := make([][]int32, len(blocks))
	parallel.ForEach(len(blocks), func(blockIndex int) {
		var histogram exponentHistogram
		tensor.visitBlock(blocks[blockIndex], func(buffer *blockBuffer) {
			buffer.markInactiveElements(&tensor.inactivity)
			activeCount := 0
			mass := 0.0
			for index, difference := range buffer.differences {
				if buffer.isInactive[index] {
					continue
				}
				histogram[getExponent(difference)]++
				mass += math.Abs(difference)
				if activeCount%activeSampleStride == 0 {
					samples[blockIndex] = append(samples[blockIndex], int32(buffer.getElementIndex(index)))
				}
				activeCount++
			}
			masses[blockIndex] = mass
		})
		mutex.Lock()
		defer mutex.Unlock()
		for exponent, count := range &histogram {
			total[exponent] += count
		}
	})
	tensor.activeIndexes = slices.Concat(samples...)
	return &total, sumValues(masses)
}
