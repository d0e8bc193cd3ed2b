package model

import (
	"errors"
	"fmt"
	"io"
	"math"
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
	isStatistic     bool
	// limit is as in ListNormLimits, and factor multiplies the differences.
	limit, factor float64
	elementLimits elementLimits
	digits        tensorDigits
	// maxBlockMeanSquare is the largest mean square of the differences in a packed block.
	maxBlockMeanSquare float64
	// minResolvedValue is the least magnitude of an F64 value whose error bound is 1% of it, and 0 for other dtypes.
	minResolvedValue float64
}

// tensorSummary is the result of the first pass over a tensor or a chunk.
type tensorSummary struct {
	// squaredNorm is that of the differences. In clippingSquaredNorm, each is divided by its share in elementLimits.
	squaredNorm, clippingSquaredNorm float64
	// hasNegativeValue refers to the trained values, and hasUnresolvedValue to those that have changed.
	hasNegativeValue, hasUnresolvedValue bool
}

// EncodeUpdate clips the update from the canonical file global to the safetensors file trained, and writes integers
// within the budget of weight to destination, whose length must be GetUpdateLength. random must be secret. It refuses a
// file that does not match the manifest or has a non-finite value. After an error, the content of destination is
// unspecified.
func (manifest *Manifest) EncodeUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader,
) (Clipping, error) {
	if encoding.HasNoise() {
		return Clipping{}, errors.New("the encoding has differential privacy, which needs EncodeNoisyUpdate")
	}
	count := manifest.GetUpdateLength(encoding.Metrics)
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
	update.clipTensors()
	if err := update.drawMetricIntegers(destination, random); err != nil {
		return Clipping{}, err
	}
	if err := update.drawIntegers(destination, random); err != nil {
		return Clipping{}, err
	}
	return update.describeClipping(), nil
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
	digits := manifest.listDigits(budgets)
	for index, limit := range manifest.listLimits(globalTensors, encoding) {
		tensors[index] = tensorUpdate{
			TensorSpec: manifest.Tensors[index], global: globalTensors[index], trained: trainedTensors[index],
			isStatistic: roles[index] != roleWeight, limit: limit, digits: digits[index],
			elementLimits: encoding.newElementLimits(manifest.Tensors[index], roles[index], globalTensors[index],
				limit, digits[index]),
		}
		if tensors[index].DType == safetensors.F64 {
			tensors[index].minResolvedValue = 100 * digits[index].getMaxOvershoot(encoding.MemberCount) * limit /
				float64(budgets.scale)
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
		tensor.clippingSquaredNorm += summary.clippingSquaredNorm
		tensor.hasNegativeValue = tensor.hasNegativeValue || summary.hasNegativeValue
		if chunk := chunks[index]; update.budgets.packing.isBlock(chunk) {
			meanSquare := summary.squaredNorm / float64(chunk.end-chunk.start)
			tensor.maxBlockMeanSquare = max(tensor.maxBlockMeanSquare, meanSquare)
		}
		tensor.hasUnresolvedValue = tensor.hasUnresolvedValue || summary.hasUnresolvedValue
		if total += summary.clippingSquaredNorm; !isFinite(total) {
			return tensor.newNonFiniteError(chunks[index])
		}
	}
	return nil
}

func (tensor *tensorUpdate) measureChunk(chunk chunk) (summary tensorSummary) {
	tensor.forEachTile(chunk.start, chunk.end, func(_ int, differences, trained []float64) {
		summary.hasNegativeValue = summary.hasNegativeValue ||
			slices.ContainsFunc(trained, func(value float64) bool { return value < 0 })
		squaredNorm := sumFloatSquares(differences)
		summary.squaredNorm += squaredNorm
		if tensor.elementLimits.areUnequal() {
			tensor.elementLimits.scaleToTensorLimit(differences, trained)
			squaredNorm = sumFloatSquares(differences)
		}
		summary.clippingSquaredNorm += squaredNorm
		for index := 0; index < len(trained) && tensor.minResolvedValue > 0; index++ {
			if differences[index] != 0 && trained[index] != 0 && math.Abs(trained[index]) < tensor.minResolvedValue {
				summary.hasUnresolvedValue = true
			}
		}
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
