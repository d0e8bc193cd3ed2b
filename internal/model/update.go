package model

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// Clipping states how far an update was scaled down. A factor of 1 leaves it unchanged.
type Clipping struct {
	// Norm is the L2 norm of the differences before clipping and noise, apart from normalization statistics.
	Norm float64 `json:"norm"`
	// Factor multiplies those differences, and StatisticsFactor the others.
	Factor           float64 `json:"factor"`
	StatisticsFactor float64 `json:"statistics_factor"`
}

// update is the difference between two models, whose tensors are in manifest order.
type update struct {
	manifest        *Manifest
	global, trained [][]byte
	encoding        Encoding
	weight          Weight
	// statisticUnits is the result of listStatisticUnits.
	statisticUnits [][]float64
	// metricReports is the result of readMetricReports.
	metricReports []metricReport
	// squaredNorms has that of each tensor's clipped differences, relative to the limit. computeClipping sets it.
	squaredNorms []float64
}

// EncodeUpdate clips the update from the canonical file global to the safetensors file trained, adds noise, and
// writes integers within the budget of weight to destination, whose length must be GetUpdateLength. The noise is as
// secret as random. It refuses a file that does not match the manifest or has a non-finite value. After an error, the
// content of destination is unspecified.
func (manifest *Manifest) EncodeUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, random io.Reader,
) (Clipping, error) {
	count := manifest.GetUpdateLength(encoding.Metrics)
	if len(destination) != count {
		return Clipping{}, fmt.Errorf("len(destination)=%d, expected %d", len(destination), count)
	}
	update, err := manifest.parseUpdate(global, trained, encoding, weight)
	if err != nil {
		return Clipping{}, err
	}
	clipping, err := update.computeClipping()
	if err != nil {
		return Clipping{}, err
	}
	if err := update.drawMetricIntegers(destination, random); err != nil {
		return Clipping{}, err
	}
	factor, err := update.drawIntegers(destination, clipping, random)
	if err != nil {
		return Clipping{}, err
	}
	clipping.Factor *= factor
	clipping.StatisticsFactor *= factor
	return clipping, nil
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
	return &update{
		manifest: manifest, global: globalTensors, trained: trainedTensors, encoding: encoding, weight: weight,
		statisticUnits: manifest.listStatisticUnits(globalTensors, encoding), metricReports: metricReports,
	}, nil
}

// forEachTile visits trained - global for the coordinates of chunk. Statistics are divided by their units.
func (update *update) forEachTile(chunk chunk, visit func(start int, differences []float64)) {
	var buffer tile
	global, trained := update.global[chunk.tensorIndex], update.trained[chunk.tensorIndex]
	dtype := update.manifest.Tensors[chunk.tensorIndex].DType
	units := update.statisticUnits[chunk.tensorIndex]
	for start := chunk.start; start < chunk.end; start += tileLength {
		differences := buffer.loadDifferences(dtype, global, trained, start, chunk.end)
		if units != nil {
			for index := range differences {
				differences[index] /= units[start+index]
			}
		}
		visit(start, differences)
	}
}

func (update *update) computeClipping() (Clipping, error) {
	chunks := update.manifest.listChunks()
	squaredNorms := make([]float64, len(chunks))
	forEachChunk(chunks, func(index int, chunk chunk) {
		update.forEachTile(chunk, func(_ int, differences []float64) {
			sum := 0.0
			for _, difference := range differences {
				sum += float64(difference * difference)
			}
			squaredNorms[index] += sum
		})
	})
	var weightSum, statisticSum float64
	for index, chunk := range chunks {
		if update.statisticUnits[chunk.tensorIndex] == nil {
			weightSum += squaredNorms[index]
		} else {
			statisticSum += squaredNorms[index]
		}
		if !isFinite(weightSum + statisticSum) {
			return Clipping{}, update.newNonFiniteError(chunk)
		}
	}
	updateLength := update.manifest.GetUpdateLength(update.encoding.Metrics)
	maxNorm := update.encoding.getMaxRelativeNorm(update.weight, updateLength)
	// The weights get the norm that the statistics leave. Statistics that were scaled down with the weights would lag
	// behind the activations that they normalize.
	statisticsNorm := min(math.Sqrt(statisticSum), statisticsShare*maxNorm)
	maxWeightNorm := math.Sqrt(float64(maxNorm*maxNorm) - float64(statisticsNorm*statisticsNorm))
	clipping := Clipping{
		Norm:             math.Sqrt(weightSum),
		Factor:           min(1, maxWeightNorm*update.encoding.NormLimit/math.Sqrt(weightSum)),
		StatisticsFactor: min(1, statisticsShare*maxNorm/math.Sqrt(statisticSum)),
	}
	update.squaredNorms = make([]float64, len(update.manifest.Tensors))
	for index, chunk := range chunks {
		tensorFactor := update.getFactor(chunk.tensorIndex, clipping)
		update.squaredNorms[chunk.tensorIndex] += float64(squaredNorms[index] * tensorFactor * tensorFactor)
	}
	return clipping, nil
}

// getFactor returns the factor that clips the differences of forEachTile and makes them relative to the limit.
func (update *update) getFactor(tensorIndex int, clipping Clipping) float64 {
	if update.statisticUnits[tensorIndex] != nil {
		return clipping.StatisticsFactor
	}
	return clipping.Factor / update.encoding.NormLimit
}

func (update *update) newNonFiniteError(chunk chunk) error {
	spec := update.manifest.Tensors[chunk.tensorIndex]
	values := make([]float64, chunk.end-chunk.start)
	spec.DType.DecodeFloats(values, update.trained[chunk.tensorIndex][chunk.start*spec.DType.GetSize():])
	index := slices.IndexFunc(values, func(value float64) bool { return !isFinite(value) })
	if index < 0 {
		return errors.New("trained model: the squared norm of the update is not finite in float64")
	}
	return fmt.Errorf("trained model: tensor %q, index %d: value %g is not finite",
		spec.Name, chunk.start+index, values[index])
}

// drawIntegers adds fresh noise to the clipped update and rounds it. It returns the factor by which it has scaled both,
// so that all of destination fits the budget.
func (update *update) drawIntegers(destination []int32, clipping Clipping, random io.Reader) (float64, error) {
	seeds := make([][32]byte, len(update.manifest.listChunks()))
	for index := range seeds {
		if _, err := io.ReadFull(random, seeds[index][:]); err != nil {
			return 0, fmt.Errorf("read a seed for the noise: %w", err)
		}
	}
	scale := update.encoding.getScale(update.weight, len(destination))
	budget := update.encoding.ComputeBudget(update.weight, len(destination))
	factor := 1.0
	for {
		update.writeIntegers(destination, clipping, seeds, scale*factor)
		norm := ComputeNorm(destination)
		if norm <= budget {
			return factor, nil
		}
		// The same noise is scaled down with the update. A new draw would select small noise that points against the
		// update. The two extra units allow for the new rounding errors.
		factor *= float64(budget) / float64(norm+2)
	}
}

// writeIntegers writes scale times the clipped update with the noise of seeds, of which each chunk has one.
func (update *update) writeIntegers(destination []int32, clipping Clipping, seeds [][32]byte, scale float64) {
	deviations := update.listNoiseDeviations()
	channelFactors := update.listChannelFactors()
	forEachChunk(update.manifest.listChunks(), func(index int, chunk chunk) {
		factor := scale * update.getFactor(chunk.tensorIndex, clipping)
		deviation := scale * deviations[chunk.tensorIndex]
		source := newNoiseSource(seeds[index])
		update.forEachTile(chunk, func(start int, differences []float64) {
			integers := destination[chunk.updateOffset+start:]
			if channelFactors[chunk.tensorIndex] == nil || deviation == 0 {
				source.roundWithNoise(integers, differences, factor, deviation)
				return
			}
			for offset, channelFactor := range channelFactors[chunk.tensorIndex][start:][:len(differences)] {
				source.roundWithNoise(integers[offset:], differences[offset:][:1], factor, deviation*channelFactor)
			}
		})
	})
}
