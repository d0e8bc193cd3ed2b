package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"math/bits"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/prg"
)

// A manifest with the rule Summed has no other rule. Each workstation sends I64 sums over its rows, and the round
// replaces the file with their totals: exact ones in I64, or noisy ones in F64 (journal/queries.md).
const (
	// MaxRowCount limits Manifest.MaxRowCount.
	MaxRowCount = 1 << 24
	// MaxRowBound limits the Bound of a summed tensor, so that the sum of one workstation fits I64.
	MaxRowBound = 1 << 38
	// OverflowedSum replaces a total that does not fit I64.
	OverflowedSum = math.MinInt64
	// NoiseTensorName names the last tensor of a noisy file, which has the Bound 0. The round sets it to the standard
	// deviation of the noise in an element of any other tensor, divided by the Bound of that tensor.
	NoiseTensorName = "noise_deviation"
	// SaltTensorName names the optional last tensor of an exact file, which has the Bound 0. Each workstation adds a
	// random digit to each element, because anybody could otherwise try likely totals against the digest in the log.
	SaltTensorName = "salt"
	// SaltLength elements hold 192 bits from one workstation.
	SaltLength = 64

	// With these, the budgets of the largest batch fit the norm proof, so no digit depends on the roster.
	summedDigitBits = 3
	maxSummedLength = 1 << 19
)

// IsSummed reports whether the tensors have the rule Summed.
func (manifest *Manifest) IsSummed() bool { return manifest.MaxRowCount > 0 }

// hasNoisySums reports a summed manifest for differential privacy.
func (manifest *Manifest) hasNoisySums() bool {
	return manifest.IsSummed() && manifest.Tensors[0].DType == safetensors.F64
}

// listSumTensors returns the tensors that a workstation sends.
func (manifest *Manifest) listSumTensors() []TensorSpec {
	if last := len(manifest.Tensors) - 1; manifest.Tensors[last].Bound == 0 {
		return manifest.Tensors[:last]
	}
	return manifest.Tensors
}

func (manifest *Manifest) validateSums() error {
	for index, spec := range manifest.Tensors {
		isNoise := manifest.hasNoisySums() && index == len(manifest.Tensors)-1
		isSalt := index > 0 && index == len(manifest.Tensors)-1 && spec.Name == SaltTensorName && spec.Bound == 0
		switch {
		case (spec.Rule == Summed) != manifest.IsSummed():
			return fmt.Errorf("tensor %q has rule %q with max_row_count=%d, expected the rule %q in all tensors and "+
				"a positive max_row_count, or neither", spec.Name, spec.Rule, manifest.MaxRowCount, Summed)
		case spec.Rule != Summed:
		case spec.DType != safetensors.I64 && spec.DType != safetensors.F64 || spec.DType != manifest.Tensors[0].DType:
			return fmt.Errorf("tensor %q has dtype %s, expected I64 in all tensors or F64 in all",
				spec.Name, spec.DType)
		case spec.TiedTo != "" || spec.RoundsTowardZero:
			return fmt.Errorf("tensor %q is tied or a variance, expected neither with rule %q", spec.Name, Summed)
		case isNoise && (index == 0 || spec.Name != NoiseTensorName || spec.Bound != 0 || len(spec.Shape) > 0):
			return fmt.Errorf("the last tensor is %q, expected the sums and then a scalar %q with bound=0",
				spec.Name, NoiseTensorName)
		case isNoise || isSalt:
		case spec.Bound < 1 || spec.Bound > MaxRowBound || spec.Bound != math.Floor(spec.Bound):
			return fmt.Errorf("tensor %q has bound=%g, expected an integer from 1 to %d",
				spec.Name, spec.Bound, MaxRowBound)
		}
	}
	if manifest.MaxRowCount > MaxRowCount {
		return fmt.Errorf("max_row_count=%d, expected at most %d", manifest.MaxRowCount, MaxRowCount)
	}
	if length := manifest.GetUpdateLength(nil); manifest.IsSummed() && length > maxSummedLength {
		return fmt.Errorf("the sums need %d integers in an update, expected at most %d", length, maxSummedLength)
	}
	return nil
}

// getMaxSum returns the largest total of the magnitudes that one workstation may send in spec.
func (manifest *Manifest) getMaxSum(spec TensorSpec) uint64 {
	return uint64(spec.Bound) * uint64(manifest.MaxRowCount)
}

// countSummedDigits returns the number of integers of each element of spec. The highest is at most about the base.
func (manifest *Manifest) countSummedDigits(spec TensorSpec) int {
	if spec.Rule != Summed || spec.DType != safetensors.I64 || spec.Bound == 0 {
		return 1
	}
	return (bits.Len64(manifest.getMaxSum(spec)) + summedDigitBits - 1) / summedDigitBits
}

// newSummedBudgets gives each member the same budget, which covers any digits with their random carries.
func (manifest *Manifest) newSummedBudgets() Budgets {
	return Budgets{
		allowance:           countDigitBases(manifest.GetUpdateLength(nil)) << summedDigitBits,
		coordinateAllowance: maxCarry << summedDigitBits,
	}
}

// NewZeroFile returns the canonical file whose values are all zero.
func (manifest *Manifest) NewZeroFile() []byte {
	file, _ := manifest.newFile(requireValue(manifest.newLayout()))
	return file
}

// parseSums returns the values of listSumTensors in a trainer's file. Without noise, it refuses what the rows cannot
// have given. With noise, a refusal would reveal a row, so EncodeNoisyUpdate projects the sums to their limit instead.
func (manifest *Manifest) parseSums(data []byte, encoding Encoding) ([][]int64, error) {
	if !manifest.matchesSumEncoding(encoding) {
		return nil, errors.New("summed tensors need F64 with privacy_unit=patient, or I64 without noise")
	}
	sent := &Manifest{}
	for _, spec := range manifest.listSumTensors() {
		spec.DType = safetensors.I64
		sent.Tensors = append(sent.Tensors, spec)
	}
	tensors, err := sent.matchTensors(data)
	if err != nil {
		return nil, fmt.Errorf("sums: %w", err)
	}
	sums := make([][]int64, len(tensors))
	for tensorIndex, spec := range sent.Tensors {
		remainder := manifest.getMaxSum(spec)
		for index, element := range safetensors.SplitElements[[8]byte](tensors[tensorIndex], spec.CountElements()) {
			value := int64(binary.LittleEndian.Uint64(element[:]))
			magnitude := uint64(max(value, -value))
			if magnitude > remainder && !manifest.hasNoisySums() {
				return nil, fmt.Errorf("sums: tensor %q, index %d: the values exceed those of %d rows with bound %g",
					spec.Name, index, manifest.MaxRowCount, spec.Bound)
			}
			remainder -= magnitude
			sums[tensorIndex] = append(sums[tensorIndex], value)
		}
	}
	return sums, nil
}

func (manifest *Manifest) matchesSumEncoding(encoding Encoding) bool {
	if manifest.hasNoisySums() {
		return encoding.PrivacyUnit == differential.Patient
	}
	return !encoding.HasNoise()
}

// encodeSums is EncodeUpdate for exact sums. It writes the digits of each element, with the lowest first. Their carries
// are random, so that the aggregate shows only the totals.
func (manifest *Manifest) encodeSums(destination []int32, data []byte, encoding Encoding, random io.Reader) error {
	sums, err := manifest.parseSums(data, encoding)
	if err != nil {
		return err
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return fmt.Errorf("read the seed of the carries: %w", err)
	}
	noise := make([]int64, len(destination))
	getCarryDistribution().FillSamples(noise, prg.NewWordStream(seed))
	clear(destination)
	position := 0
	for tensorIndex, spec := range manifest.listSumTensors() {
		lowDigitCount := manifest.countSummedDigits(spec) - 1
		for _, value := range sums[tensorIndex] {
			for range lowDigitCount {
				digit, carry := splitCarry(value&(1<<summedDigitBits-1), noise[position], summedDigitBits)
				destination[position] = digit
				value = value>>summedDigitBits + carry
				position++
			}
			destination[position] = int32(value)
			position++
		}
	}
	salt := make([]byte, manifest.GetUpdateLength(nil)-position)
	if _, err := io.ReadFull(random, salt); err != nil {
		return fmt.Errorf("read the salt: %w", err)
	}
	for index, value := range salt {
		destination[position+index] = int32(value % (1 << summedDigitBits))
	}
	return nil
}

// getRowUnit returns the value in spec that has the norm 1 under differential privacy. A row changes one element of
// each tensor by at most its Bound, so it changes the whole by a norm of at most 1.
func (manifest *Manifest) getRowUnit(spec TensorSpec) float64 {
	return float64(max(1, spec.Bound) * math.Sqrt(float64(len(manifest.listSumTensors()))))
}

// parseNoisySums is parseContribution for sums, which it divides by getRowUnit.
func (manifest *Manifest) parseNoisySums(data []byte, encoding Encoding) ([]tensorUpdate, error) {
	sums, err := manifest.parseSums(data, encoding)
	if err != nil {
		return nil, err
	}
	var tensors []tensorUpdate
	for index, values := range append(sums, []int64{0}) {
		tensor := tensorUpdate{TensorSpec: manifest.Tensors[index]}
		unit := manifest.getRowUnit(tensor.TensorSpec)
		for _, value := range values {
			tensor.trained = binary.LittleEndian.AppendUint64(tensor.trained, math.Float64bits(float64(value)/unit))
		}
		tensors = append(tensors, tensor)
	}
	return tensors, nil
}

// applySums overwrites tensors with the totals in aggregate.
func (manifest *Manifest) applySums(tensors [][]byte, aggregate []int32, encoding Encoding, credited Weight) {
	clipScale := math.Ldexp(float64(encoding.ClipScale), -differential.ScaleBits)
	for tensorIndex, spec := range manifest.Tensors {
		digitCount := manifest.countSummedDigits(spec)
		resolution := manifest.getRowUnit(spec) / clipScale
		for index := range spec.CountElements() {
			var element uint64
			switch {
			case spec.DType == safetensors.I64:
				element = uint64(joinSummedDigits(aggregate[:digitCount]))
			case spec.Bound > 0:
				element = math.Float64bits(float64(aggregate[0]) * resolution)
			default:
				// Each credited workstation has the weight 1, and its rounding adds a variance of 1/12.
				variance := math.Ldexp(float64(credited.NoiseVariance), -differential.VarianceBits) +
					float64(float64(credited.SampleCount)/12)
				element = math.Float64bits(math.Sqrt(variance) * resolution)
			}
			binary.LittleEndian.PutUint64(tensors[tensorIndex][8*index:], element)
			aggregate = aggregate[digitCount:]
		}
	}
}

func joinSummedDigits(digits []int32) int64 {
	var total, digit big.Int
	for position := len(digits) - 1; position >= 0; position-- {
		total.Add(total.Lsh(&total, summedDigitBits), digit.SetInt64(int64(digits[position])))
	}
	if !total.IsInt64() {
		return OverflowedSum
	}
	return total.Int64()
}
