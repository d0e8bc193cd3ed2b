package model

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/parallel"
)

// update is the difference between two models.
type update struct {
	manifest *Manifest
	encoding Encoding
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
	global, trained []byte
	isStatistic     bool
	// limit is as in ListNormLimits, and factor multiplies the differences and their noise.
	limit, factor float64
	// clippingSquaredNorm is squaredNorm with each difference divided by its share in elementLimits.
	clippingSquaredNorm float64
	elementLimits       elementLimits
	inactivity          inactivityRule
	// previousValues holds the elements of the workstation's previous update, or is nil.
	previousValues []storedWeight
	// exemptUpdateCounts is nil, or positive for each weight that findPenaltyCurve has recently found off the curve.
	exemptUpdateCounts []uint8
	// floor is the deviation of the noise on an inactive element, at a noise ratio of 1.
	floor float64
	// unknownUnitFloor limits it where no active element gives the unit, and reflectedFloor where it causes a bias.
	unknownUnitFloor, reflectedFloor float64
	// activeIndexes is a sample of the active elements.
	activeIndexes []int32
	// variances is the next tensor if that may hold the variances of the means in this one, and otherwise nil.
	variances *tensorUpdate
	// isSecondTermOmitted is the result of hasUnequalUnits.
	isSecondTermOmitted bool
	// typicalDifference is that of the active elements, or 0 without noise.
	typicalDifference float64
	// whitening, if not nil, replaces all other rules for the noise, and whitenedNoise is then its draw.
	whitening     *whitening
	whitenedNoise []float64
	// decoyProbability is that of each row or column without an active element.
	decoyProbability float64
}

// tensorSummary is the result of the first pass over a tensor or a chunk.
type tensorSummary struct {
	// squaredNorm is that of the differences.
	squaredNorm float64
	// minTrained is the least trained value, which occurs minTrainedCount times. Any negative one ends the search.
	minTrained      float64
	minTrainedCount int
}

// EncodeUpdate clips the update from the canonical file global to the safetensors file trained, adds noise, and
// writes integers within the budget of weight to destination, whose length must be GetUpdateLength. The noise is as
// secret as random. It refuses a file that does not match the manifest or has a non-finite value. After an error, the
// content of destination is unspecified.
func (manifest *Manifest) EncodeUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader,
) (Clipping, error) {
	return manifest.encodeUpdate(destination, global, trained, encoding, weight, random, nil)
}

// encodeUpdate reads and replaces history, unless that is nil.
func (manifest *Manifest) encodeUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader, history *History,
) (Clipping, error) {
	count := manifest.GetUpdateLength(encoding.Metrics)
	if len(destination) != count {
		return Clipping{}, fmt.Errorf("len(destination)=%d, expected %d", len(destination), count)
	}
	update, err := manifest.parseUpdate(global, trained, encoding, weight)
	if err != nil {
		return Clipping{}, err
	}
	if history != nil {
		history.loadPreviousValues(update.tensors)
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
	if history != nil {
		history.storeTrainedValues(update.tensors)
	}
	return update.describeClipping(), nil
}

func (manifest *Manifest) parseUpdate(global, trained []byte, encoding Encoding, weight Weight) (*update, error) {
	if err := weight.validate(); err != nil {
		return nil, err
	}
	globalTensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil {
		return nil, fmt.Errorf("global model: %w", err)
	}
	trainedTensors, err := manifest.matchTrainedTensors(trained)
	if err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	metricReports, err := readMetricReports(trained, encoding.Metrics)
	if err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	tensors := make([]tensorUpdate, len(manifest.Tensors))
	roles := manifest.listRoles()
	for index, limit := range manifest.listLimits(globalTensors, encoding) {
		tensors[index] = tensorUpdate{
			TensorSpec: manifest.Tensors[index], global: globalTensors[index], trained: trainedTensors[index],
			isStatistic: roles[index] != roleWeight, limit: limit,
			elementLimits: encoding.newElementLimits(manifest.Tensors[index], roles[index], globalTensors[index],
				limit),
		}
	}
	return &update{
		manifest: manifest, encoding: encoding, weight: weight, tensors: tensors, metricReports: metricReports,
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
	if tensor.DType == safetensors.F32 {
		subtractF32(differences, trained, tensor.global[offset:], tensor.trained[offset:])
		return
	}
	tensor.DType.DecodeFloats(trained, tensor.trained[offset:])
	tensor.DType.DecodeFloats(differences, tensor.global[offset:])
	subtractFrom(differences, trained)
}

// measureTensors sets all that clipping and noise need to know of each tensor.
func (update *update) measureTensors() error {
	chunks := update.manifest.listChunks()
	summaries := make([]tensorSummary, len(chunks))
	forEachChunk(chunks, func(index int, chunk chunk) {
		var summary tensorSummary
		update.tensors[chunk.tensorIndex].forEachTile(chunk.start, chunk.end, summary.addTile)
		summaries[index] = summary
	})
	total := 0.0
	for index, summary := range summaries {
		tensor := &update.tensors[chunks[index].tensorIndex]
		tensor.squaredNorm += summary.squaredNorm
		tensor.addMinimum(summary.minTrained, summary.minTrainedCount)
		total += summary.squaredNorm
		// The variance of the noise can be twice the squared norm, and must be finite too.
		if !isFinite(4 * total) {
			return tensor.newNonFiniteError(chunks[index])
		}
	}
	update.measureFloors()
	update.findWhitenings()
	update.measureClippingNorms()
	return nil
}

func (summary *tensorSummary) addTile(_ int, differences, trained []float64) {
	summary.squaredNorm += sumFloatSquares(differences)
	for index := 0; index < len(trained) && summary.minTrained >= 0; index++ {
		summary.addMinimum(trained[index], 1)
	}
}

// addMinimum accounts for count trained elements with value.
func (summary *tensorSummary) addMinimum(value float64, count int) {
	if summary.minTrainedCount == 0 || value < summary.minTrained {
		summary.minTrained = value
		summary.minTrainedCount = count
	} else if value == summary.minTrained {
		summary.minTrainedCount += count
	}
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

// drawIntegers adds fresh noise to the clipped update and rounds it. It lowers the tensors' factors until all of
// destination fits the budget.
func (update *update) drawIntegers(destination []int32, random io.Reader) error {
	blocks := update.manifest.listBlocks()
	seeds := make([][32]byte, len(blocks))
	for index := range seeds {
		if _, err := io.ReadFull(random, seeds[index][:]); err != nil {
			return fmt.Errorf("read a seed for the noise: %w", err)
		}
	}
	for index := range update.tensors {
		if tensor := &update.tensors[index]; tensor.whitening != nil {
			var seed [32]byte
			if _, err := io.ReadFull(random, seed[:]); err != nil {
				return fmt.Errorf("read a seed for the noise of tensor %q: %w", tensor.Name, err)
			}
			tensor.whitenedNoise = tensor.whitening.drawNoise(newNoiseSource(seed))
		}
	}
	scale := update.encoding.getScale(update.weight, len(destination))
	budget := update.encoding.ComputeBudget(update.weight, len(destination))
	for {
		parallel.ForEach(len(blocks), func(index int) {
			update.writeBlock(destination, blocks[index], scale, newNoiseSource(seeds[index]))
		})
		norm := ComputeNorm(destination)
		if norm <= budget {
			return nil
		}
		// The same noise is scaled down with the update. A new draw would select small noise that points against the
		// update. The two extra units allow for the new rounding errors.
		for index := range update.tensors {
			update.tensors[index].factor *= float64(budget) / float64(norm+2)
		}
	}
}
