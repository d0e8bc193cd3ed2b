package model

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/gaussian"
	"tavora.example/fedledger/internal/secagg/prg"
)

// PatientClipNormKey is the metadata key that marks a file as a sum of patients' steps. Its value is the norm to which
// the trainer has clipped each step.
const PatientClipNormKey = "fedledger.patient_clip_norm"

// EncodeNoisyUpdate is EncodeUpdate under differential privacy. For differential.Workstation, trained is a model, whose
// whole difference is clipped to the limit. For differential.Patient it is the F64 sum of the clipped steps of as
// many patients as it reports, or else of sampleCount. Every coordinate gets the noise of weight, and a non-finite
// contribution counts as zero, so no error depends on the values of averaged tensors. The result exceeds its budget
// with a probability below e⁻⁷², and must then be discarded without another attempt.
func (manifest *Manifest) EncodeNoisyUpdate(
	destination []int32, global, trained []byte, encoding Encoding, weight Weight, sampleCount uint32, random io.Reader,
) (Clipping, error) {
	if count := manifest.GetUpdateLength(nil); len(destination) != count {
		return Clipping{}, fmt.Errorf("len(destination)=%d, expected %d", len(destination), count)
	}
	// A deviation that float64 has rounded down would understate rho.
	deviation := math.Sqrt(float64(weight.NoiseVariance)/(1<<differential.VarianceBits)) * (1 + 0x1p-40)
	distribution, err := gaussian.NewDistribution(deviation)
	if err != nil {
		return Clipping{}, fmt.Errorf("the roster's noise: %w", err)
	}
	if manifest.IsSummed() {
		// Every row counts in full, and has a norm of at most 1.
		sampleCount = manifest.MaxRowCount
		weight.SampleCount = uint64(sampleCount)
		encoding.NormLimit = 1
	}
	unitCount := uint64(1)
	if encoding.PrivacyUnit == differential.Patient {
		unitCount = uint64(sampleCount)
	}
	if weight.SampleCount > unitCount {
		return Clipping{}, fmt.Errorf("the roster's weight is %d, expected at most %d", weight.SampleCount, unitCount)
	}
	tensors, err := manifest.parseContribution(global, trained, encoding, weight)
	if err != nil {
		return Clipping{}, err
	}
	if encoding.PrivacyUnit == differential.Patient && !manifest.IsSummed() {
		patientCount, _, err := ReadSampleCount(trained)
		if err != nil {
			return Clipping{}, err
		}
		// A divisor below the weight would let one patient move the update by more than the clip norm.
		unitCount = max(uint64(cmp.Or(patientCount, sampleCount)), weight.SampleCount)
	}
	chunks := manifest.listChunks()
	seeds := make([]byte, 32*len(chunks))
	if _, err := io.ReadFull(random, seeds); err != nil {
		return Clipping{}, fmt.Errorf("read the seeds of the noise: %w", err)
	}
	clipping := measureContribution(tensors, chunks, float64(unitCount)*encoding.NormLimit)
	// factor converts a value to steps of the sampler's grid.
	factor := math.Ldexp(clipping.Factor*float64(weight.SampleCount)/float64(unitCount)*
		float64(encoding.ClipScale)/encoding.NormLimit, distribution.FractionBits-differential.ScaleBits)
	forEachChunk(chunks, func(index int, chunk chunk) {
		source := prg.NewWordStream([32]byte(seeds[32*index:]))
		var noise [tileLength]int64
		tensors[chunk.tensorIndex].forEachTile(chunk.start, chunk.end, func(start int, values, _ []float64) {
			if factor == 0 {
				clear(values)
			}
			distribution.FillSamples(noise[:len(values)], source)
			integers := destination[chunk.updateOffset+start:]
			roundNoisyProducts(integers, values, noise[:], factor, distribution.FractionBits)
		})
	})
	clear(destination[manifest.CountParameters():]) // Digits are unused.
	return clipping, nil
}

// roundNoisyProducts adds the noise on its own grid, and only then rounds. The other order would add up to one unit for
// each coordinate to the sensitivity.
func roundNoisyProducts(integers []int32, values []float64, noise []int64, factor float64, fractionBits int) {
	half := int64(1) << (fractionBits - 1)
	for index := roundNoisyProductsAVX2(integers, values, noise, factor, fractionBits); index < len(values); index++ {
		value := values[index]
		integers[index] = int32((int64(math.Floor(value*factor)) + noise[index] + half) >> (fractionBits & 63))
	}
}

// measureContribution returns the factor that projects tensors to the norm maxNorm, or 0 if their norm is not finite.
func measureContribution(tensors []tensorUpdate, chunks []chunk, maxNorm float64) Clipping {
	squaredNorms := make([]float64, len(chunks))
	forEachChunk(chunks, func(index int, chunk chunk) {
		tensors[chunk.tensorIndex].forEachTile(chunk.start, chunk.end, func(_ int, values, _ []float64) {
			squaredNorms[index] += sumFloatSquares(values)
		})
	})
	total := 0.0
	for _, squaredNorm := range squaredNorms {
		total += squaredNorm
	}
	if !isFinite(total) {
		return Clipping{}
	}
	factor := maxNorm / max(maxNorm, math.Sqrt(total))
	return Clipping{Norm: math.Sqrt(total), Factor: factor, StatisticsFactor: factor}
}

// parseContribution returns tensors whose differences are the contribution, in manifest order.
func (manifest *Manifest) parseContribution(
	global, trained []byte, encoding Encoding, weight Weight,
) ([]tensorUpdate, error) {
	if manifest.IsSummed() {
		return manifest.parseNoisySums(trained, encoding)
	}
	if encoding.PrivacyUnit != differential.Patient {
		update, err := manifest.parseUpdate(global, trained, encoding, weight)
		if err != nil {
			return nil, err
		}
		return update.tensors, nil
	}
	file, err := safetensors.Parse(trained)
	if err != nil {
		return nil, fmt.Errorf("sum of steps: %w", err)
	}
	text := file.Metadata[PatientClipNormKey]
	if clipNorm, err := strconv.ParseFloat(text, 64); err != nil || clipNorm != encoding.NormLimit {
		return nil, fmt.Errorf("privacy_unit=patient needs the sum of the patients' clipped steps, as from "+
			"Task.send_patient_steps, and no trained model: metadata %q is %.32q, expected %g",
			PatientClipNormKey, text, encoding.NormLimit)
	}
	sums := map[string]safetensors.Tensor{}
	for _, tensor := range file.Tensors {
		sums[tensor.Name] = tensor
	}
	tensors := make([]tensorUpdate, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		sum := sums[spec.Name]
		if spec.isEncoded() && (sum.DType != safetensors.F64 || !slices.Equal(sum.Shape, spec.Shape)) {
			return nil, fmt.Errorf("sum of steps: tensor %q is missing or is %s %v, expected F64 %v",
				spec.Name, sum.DType, sum.Shape, spec.Shape)
		}
		spec.DType = safetensors.F64
		tensors[index] = tensorUpdate{TensorSpec: spec, trained: sum.Data}
	}
	return tensors, nil
}
