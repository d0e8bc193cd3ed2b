package model

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

var floatTypes = []safetensors.DType{safetensors.F16, safetensors.BF16, safetensors.F32, safetensors.F64}

func newTensor(name string, dtype safetensors.DType, values ...float64) safetensors.Tensor {
	data := make([]byte, len(values)*dtype.GetSize())
	if !dtype.EncodeFloats(data, values) {
		panic("non-finite test value")
	}
	return safetensors.Tensor{Name: name, DType: dtype, Shape: []int{len(values)}, Data: data}
}

// newF32 accepts non-finite values.
func newF32(name string, values ...float64) safetensors.Tensor {
	tensor := safetensors.Tensor{Name: name, DType: safetensors.F32, Shape: []int{len(values)}}
	for _, value := range values {
		tensor.Data = binary.LittleEndian.AppendUint32(tensor.Data, math.Float32bits(float32(value)))
	}
	return tensor
}

func newCounter(name string, value uint64) safetensors.Tensor {
	return safetensors.Tensor{
		Name: name, DType: safetensors.I64, Shape: []int{}, Data: binary.LittleEndian.AppendUint64(nil, value),
	}
}

func buildFile(metadata map[string]string, tensors ...safetensors.Tensor) []byte {
	return requireValue(safetensors.Encode(&safetensors.File{Tensors: tensors, Metadata: metadata}))
}

func inferModel(file []byte, overrides ...Override) (*Manifest, []byte) {
	manifest := requireValue(InferManifest(file, InferOptions{Overrides: overrides}))
	return manifest, requireValue(manifest.Canonicalize(file))
}

func readValues(file []byte, name string) []float64 {
	parsed := requireValue(safetensors.Parse(file))
	name = cmp.Or(requireValue(readTies(parsed.Metadata, parsed.IndexByName()))[name], name)
	tensor := parsed.IndexByName()[name]
	values := make([]float64, len(tensor.Data)/tensor.DType.GetSize())
	tensor.DType.DecodeFloats(values, tensor.Data)
	return values
}

// newPlainEncoding clips statistics only at a hundred times their size.
func newPlainEncoding(normLimit float64, memberCount int) Encoding {
	return Encoding{NormLimit: normLimit, StatisticsLimit: 100, MemberCount: memberCount}
}

var passedTest = NormTest{IsPassed: true}

func encodeUpdate(manifest *Manifest, global, trained []byte, encoding Encoding, weight Weight) ([]int32, error) {
	update := make([]int32, manifest.GetEncodedLength(encoding))
	_, err := manifest.EncodeUpdate(update, global, trained, encoding, weight, rand.NewChaCha8([32]byte{}))
	return update, err
}

// runRound returns the next model of a round in which all members have equal weight and send trained.
func runRound(manifest *Manifest, global, trained []byte, encoding Encoding) (next []byte, clipping Clipping) {
	random := rand.NewChaCha8([32]byte{})
	count := uint64(encoding.MemberCount)
	update := make([]int32, manifest.GetEncodedLength(encoding))
	aggregate := make([]int32, len(update))
	for range count {
		clipping = requireValue(manifest.EncodeUpdate(update, global, trained, encoding, Weight{1, count, 0}, random))
		for index, value := range update {
			aggregate[index] += value
		}
	}
	budget := manifest.NewBudgets(encoding).ComputeBudget(Weight{1, count, 0})
	test := NewNormTest(ComputeNorm(aggregate), count*budget, 1)
	next, _ = manifest.ApplyAggregate(global, aggregate, encoding, Weight{count, count, 0}, test)
	return next, clipping
}

// applyTrained returns the next model of a round whose only workstation sends trained.
func applyTrained(manifest *Manifest, global, trained []byte) []byte {
	next, _ := runRound(manifest, global, trained, newPlainEncoding(64, 1))
	return next
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func newDefaultEncoding() Encoding {
	return Encoding{StatisticsLimit: 0.25, MemberCount: 4}
}

// testConsortium runs consecutive rounds of workstations with equal weights.
type testConsortium struct {
	manifest *Manifest
	global   []byte
	encoding Encoding
	source   *rand.ChaCha8
	// isInexact is the flag of the last round.
	isInexact bool
}

func newTestConsortium(file []byte) *testConsortium {
	manifest, global := inferModel(file)
	return &testConsortium{
		manifest: manifest, global: global, encoding: newDefaultEncoding(), source: rand.NewChaCha8([32]byte{}),
	}
}

// applyRound takes the next levels, and with tallies the next formats, from the first workstation.
func (consortium *testConsortium) applyRound(trainedFiles ...[]byte) {
	manifest := consortium.manifest
	encoding := consortium.encoding
	encoding.MemberCount = len(trainedFiles)
	count := uint64(len(trainedFiles))
	update := make([]int32, manifest.GetEncodedLength(encoding))
	aggregate := make([]int32, len(update))
	for _, trained := range slices.Backward(trainedFiles) {
		clipping := requireValue(manifest.EncodeUpdate(update, consortium.global, trained, encoding,
			Weight{1, count, 0}, consortium.source))
		consortium.encoding.NormLevels = clipping.Levels
		if encoding.HasErrorTallies {
			consortium.encoding.Formats = clipping.Formats
		}
		for index, value := range update {
			aggregate[index] += value
		}
	}
	consortium.isInexact = manifest.IsInexact(aggregate, encoding, Weight{count, count, 0})
	consortium.global, _ = manifest.ApplyAggregate(consortium.global, aggregate, encoding, Weight{count, count, 0},
		passedTest)
}

// trainTable runs a round in which train gives each workstation's next value of the tensor "table".
func (consortium *testConsortium) trainTable(
	memberCount int, train func(workstation, index int, global float64) float64,
) {
	var files [][]byte
	for workstation := range memberCount {
		values := readValues(consortium.global, "table")
		for index, global := range values {
			values[index] = train(workstation, index, global)
		}
		files = append(files, buildTable(values))
	}
	consortium.applyRound(files...)
}

func buildTable(values []float64) []byte { return buildFile(nil, newF32("table", values...)) }

// disableF32Digits gives the small F32 tensors of a test the encoding of large ones.
func disableF32Digits(t *testing.T) {
	original := digitClasses
	digitClasses[1].maxElementCount = 0
	t.Cleanup(func() { digitClasses = original })
}
