package model

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
)

// update is the difference between two models.
type update struct {
	manifest *Manifest
	encoding Encoding
	budgets  Budgets
	weight   Weight
	// tensors is in manifest order.
	tensors []tensorUpdate
	// metricReports is the result of readMetricReports.
	metricReports []metricReport
}

// tensorUpdate is one tensor of an update.
type tensorUpdate struct {
	TensorSpec
	tensorSummary
	// global is nil if trained holds differences.
	global, trained []byte
	role            tensorRole
	isPacked        bool
	// limit is as in ListNormLimits, and factor multiplies the differences. limitFactor is from listLimitFactors, or 0
	// under a fixed limit.
	limit, factor, limitFactor float64
	// step decodes the workstation's own integers.
	step tensorStep
	// defaultFractionBits is the precision of the digits that the tensor has without a request.
	defaultFractionBits int
	// maxBlockMeanSquare is the largest mean square of the differences in a packed block.
	maxBlockMeanSquare float64
	roundingError
	// errorTally and hasUnresolvedValue are the results of checkTensors.
	errorTally         float64
	hasUnresolvedValue bool
}

// minSquaredNorm is the least that no underflow of the squares has distorted.
const minSquaredNorm = 0x1p-900

// tensorSummary is the result of the first pass over a tensor or a chunk.
type tensorSummary struct {
	// squaredNorm is that of the differences. With hasTinyDifference, a tile has changed by less than minSquaredNorm.
	squaredNorm       float64
	hasTinyDifference bool
	// hasNegativeValue refers to the trained values.
	hasNegativeValue bool
	values           valueRange
}

// EncodeUpdate clips the update from the canonical file global to the safetensors file trained, and writes integers
// within the budget of weight to destination, whose length must be GetEncodedLength. random must be secret. It refuses
// a file that does not match the manifest or has a non-finite value. After an error, the content of destination is
// unspecified.
func (manifest *Manifest) EncodeUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader,
) (Clipping, error) {
	if encoding.HasNoise() {
		return Clipping{}, errors.New("the encoding has differential privacy, which needs EncodeNoisyUpdate")
	}
	count := manifest.GetEncodedLength(encoding)
	if len(destination) != count {
		return Clipping{}, fmt.Errorf("len(destination)=%d, expected %d", len(destination), count)
	}
	if manifest.IsSummed() {
		return Clipping{Factor: 1, StatisticsFactor: 1}, manifest.encodeSums(destination, trained, encoding, random)
	}
	update, err := manifest.parseUpdate(global, trained, encoding, weight)
	if err != nil {
		return Clipping{}, err
	}
	if err := update.measureTensors(); err != nil {
		return Clipping{}, err
	}
	return update.encode(destination, random)
}

// encode follows measureTensors.
func (update *update) encode(destination []int32, random io.Reader) (Clipping, error) {
	update.clipTensors()
	if err := update.drawMetricIntegers(destination, random); err != nil {
		return Clipping{}, err
	}
	if err := update.drawIntegers(destination, random); err != nil {
		return Clipping{}, err
	}
	formats := update.checkTensors()
	update.writeErrorTallies(destination)
	return update.describeClipping(formats), nil
}

func (manifest *Manifest) parseUpdate(global, trained []byte, encoding Encoding, weight Weight) (*update, error) {
	if err := weight.validate(); err != nil {
		return nil, err
	}
	if manifest.IsSummed() {
		return nil, errors.New("the manifest is that of a query, whose summed tensors have no differences")
	}
	globalTensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil {
		return nil, fmt.Errorf("global model: %w", err)
	}
	trainedTensors, err := manifest.matchTrainedTensors(trained)
	if err == nil {
		err = manifest.checkConstants(globalTensors, trainedTensors)
	}
	if err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	metricReports, err := readMetricReports(trained, encoding.Metrics)
	if err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	tensors := make([]tensorUpdate, len(manifest.Tensors))
	roles := manifest.listRoles()
	budgets := manifest.NewBudgets(encoding)
	classDigits := manifest.listClassDigits(budgets)
	limitFactors := make([]float64, len(tensors))
	if encoding.NormLimit == 0 {
		limitFactors = manifest.listLimitFactors(encoding)
	}
	for index, step := range manifest.listSteps(globalTensors, encoding, budgets, budgets.getScale(weight)) {
		if step.digits.arePresent() {
			step.exactUnit = step.computeExactUnit(budgets, weight)
		}
		tensors[index] = tensorUpdate{
			TensorSpec: manifest.Tensors[index], global: globalTensors[index], trained: trainedTensors[index],
			role: roles[index], isPacked: budgets.packing.GetPackedCount(index) > 0, limit: step.limit,
			limitFactor: limitFactors[index], step: step, defaultFractionBits: classDigits[index].getFractionBits(),
			tensorSummary: tensorSummary{values: newValueRange()},
		}
	}
	return &update{
		manifest: manifest, encoding: encoding, budgets: budgets, weight: weight, tensors: tensors,
		metricReports: metricReports,
	}, nil
}

// forEachTile visits trained - global and the trained values of the coordinates from first up to end.
func (tensor *tensorUpdate) forEachTile(first, end int, visit func(start int, differences, trained []float64)) {
	var differenceBuffer, trainedBuffer tile
	for start := first; start < end; start += tileLength {
		differences := differenceBuffer[:min(tileLength, end-start)]
		trained := trainedBuffer[:len(differences)]
		tensor.loadDifferences(differences, trained, start)
		visit(start, differences, trained)
	}
}

// loadDifferences fills differences and trained, which are equally long, from the coordinate start on.
func (tensor *tensorUpdate) loadDifferences(differences, trained []float64, start int) {
	offset := start * tensor.DType.GetSize()
	if tensor.global == nil {
		tensor.DType.DecodeFloats(differences, tensor.trained[offset:])
		return
	}
	if tensor.DType == safetensors.F32 {
		subtractF32(differences, trained, tensor.global[offset:], tensor.trained[offset:])
		return
	}
	tensor.DType.DecodeFloats(trained, tensor.trained[offset:])
	tensor.DType.DecodeFloats(differences, tensor.global[offset:])
	subtractFrom(differences, trained)
}

// measureTensors sets the summary of each tensor.
func (update *update) measureTensors() error {
	chunks := update.budgets.packing.splitBlocks(update.manifest.listChunks())
	summaries := make([]tensorSummary, len(chunks))
	forEachChunk(chunks, func(index int, chunk chunk) {
		summaries[index] = update.tensors[chunk.tensorIndex].measureChunk(chunk)
	})
	total := 0.0
	for index, summary := range summaries {
		tensor := &update.tensors[chunks[index].tensorIndex]
		tensor.squaredNorm += summary.squaredNorm
		tensor.hasTinyDifference = tensor.hasTinyDifference || summary.hasTinyDifference
		tensor.values.addRange(summary.values)
		tensor.hasNegativeValue = tensor.hasNegativeValue || summary.hasNegativeValue
		if chunk := chunks[index]; update.budgets.packing.isBlock(chunk) {
			meanSquare := summary.squaredNorm / float64(chunk.end-chunk.start)
			tensor.maxBlockMeanSquare = max(tensor.maxBlockMeanSquare, meanSquare)
		}
		if total += summary.squaredNorm; !isFinite(total) {
			return tensor.newNonFiniteError(chunks[index])
		}
	}
	return nil
}

func (tensor *tensorUpdate) measureChunk(chunk chunk) (summary tensorSummary) {
	summary.values = newValueRange()
	tensor.forEachTile(chunk.start, chunk.end, func(_ int, differences, trained []float64) {
		summary.hasNegativeValue = summary.hasNegativeValue ||
			slices.ContainsFunc(trained, func(value float64) bool { return value < 0 })
		squaredNorm := sumFloatSquares(differences)
		summary.squaredNorm += squaredNorm
		summary.hasTinyDifference = summary.hasTinyDifference || squaredNorm < minSquaredNorm &&
			tensor.DType == safetensors.F64 &&
			slices.ContainsFunc(differences, func(difference float64) bool { return difference != 0 })
		if mayHaveSentinel(squaredNorm) {
			summary.values.addSentinels(differences, trained)
		}
		summary.values.addTile(differences, trained, tensor.isPacked)
	})
	return summary
}

func (tensor *tensorUpdate) newNonFiniteError(chunk chunk) error {
	values := make([]float64, chunk.end-chunk.start)
	tensor.DType.DecodeFloats(values, tensor.trained[chunk.start*tensor.DType.GetSize():])
	index := slices.IndexFunc(values, func(value float64) bool { return !isFinite(value) })
	if index < 0 {
		return errors.New("trained model: the squared norm of the update is not finite in float64")
	}
	return fmt.Errorf("trained model: tensor %q, index %d: value %g is not finite",
		tensor.Name, chunk.start+index, values[index])
}
