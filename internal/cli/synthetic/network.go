package synthetic

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

const (
	hiddenCount  = 24
	learningRate = 0.04
)

// network is a perceptron with one hidden ReLU layer. Its output is the log-odds of a lesion.
type network struct {
	hiddenWeights [hiddenCount * pixelCount]float32
	hiddenBiases  [hiddenCount]float32
	outputWeights [hiddenCount]float32
	outputBias    [1]float32
}

// parameterTensor names a slice of the parameters of a network.
type parameterTensor struct {
	name   string
	shape  []int
	values []float32
}

func (network *network) getTensors() []parameterTensor {
	return []parameterTensor{
		{"hidden.weight", []int{hiddenCount, pixelCount}, network.hiddenWeights[:]},
		{"hidden.bias", []int{hiddenCount}, network.hiddenBiases[:]},
		{"output.weight", []int{1, hiddenCount}, network.outputWeights[:]},
		{"output.bias", []int{1}, network.outputBias[:]},
	}
}

// NewModel returns the manifest and the canonical file of the untrained diagnosis model. Both are constant.
func NewModel() (*model.Manifest, []byte) {
	return newManifest(), newNetwork().encodeFile()
}

func newManifest() *model.Manifest {
	manifest := &model.Manifest{}
	for _, tensor := range new(network).getTensors() {
		manifest.Tensors = append(manifest.Tensors, model.TensorSpec{
			Name: tensor.name, DType: safetensors.F32, Shape: tensor.shape, Rule: model.Averaged,
		})
	}
	return manifest
}

func newNetwork() *network {
	network, random := new(network), newRandom(weightStream)
	// Integer arithmetic and one division give the same initial model on every CPU.
	for index := range network.hiddenWeights {
		network.hiddenWeights[index] = float32(random.IntN(2001)-1000) / 12000
	}
	for index := range network.outputWeights {
		network.outputWeights[index] = float32(random.IntN(2001)-1000) / 500
	}
	// The first norm limit of a tensor follows its values. That of zeros would be too small, and repeat round 1.
	for index := range network.hiddenBiases {
		network.hiddenBiases[index] = float32(random.IntN(2001)-1000) / 2000
	}
	return network
}

func decodeNetwork(file []byte) (*network, error) {
	canonical, err := newManifest().Canonicalize(file)
	if err != nil {
		return nil, fmt.Errorf("not the synthetic diagnosis model: %w", err)
	}
	network, tensors := new(network), requireValue(safetensors.Parse(canonical)).IndexByName()
	for _, tensor := range network.getTensors() {
		requireValue(binary.Decode(tensors[tensor.name].Data, binary.LittleEndian, tensor.values))
	}
	return network, nil
}

// encodeFile returns the network as a safetensors file, which is canonical unless a parameter is not finite.
func (network *network) encodeFile() []byte {
	file := &safetensors.File{}
	for _, tensor := range network.getTensors() {
		data := requireValue(binary.Append(nil, binary.LittleEndian, tensor.values))
		file.Tensors = append(file.Tensors, safetensors.Tensor{
			Name: tensor.name, DType: safetensors.F32, Shape: tensor.shape, Data: data,
		})
	}
	encoded := requireValue(safetensors.Encode(file))
	if canonical, err := newManifest().Canonicalize(encoded); err == nil {
		return canonical
	}
	return encoded
}

// requireValue panics on an error that the fixed structure of the network rules out.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (network *network) getHiddenWeights(unit int) *[pixelCount]float32 {
	return (*[pixelCount]float32)(network.hiddenWeights[unit*pixelCount:])
}

// predictScan returns the log-odds of a lesion and the hidden activations.
// It only reads, and race instrumentation of its inner loop would dominate the time of tests.
//
//go:norace
func (network *network) predictScan(scan *scan) (logOdds float32, activations [hiddenCount]float32) {
	logOdds = network.outputBias[0]
	for unit := range activations {
		weights := network.getHiddenWeights(unit)
		var sum0, sum1, sum2, sum3 float32 // independent sums hide the latency of addition
		for index := 0; index <= pixelCount-4; index += 4 {
			sum0 += weights[index] * scan.pixels[index]
			sum1 += weights[index+1] * scan.pixels[index+1]
			sum2 += weights[index+2] * scan.pixels[index+2]
			sum3 += weights[index+3] * scan.pixels[index+3]
		}
		activations[unit] = max(0, sum0+sum1+sum2+sum3+network.hiddenBiases[unit])
		logOdds += network.outputWeights[unit] * activations[unit]
	}
	return logOdds, activations
}

// trainEpoch takes one gradient step on the cross-entropy loss for each scan, in random order.
// The network is private to the calling goroutine, so it needs no race instrumentation.
//
//go:norace
func (network *network) trainEpoch(scans []scan, random *rand.Rand) {
	for _, scanIndex := range random.Perm(len(scans)) {
		scan := &scans[scanIndex]
		logOdds, activations := network.predictScan(scan)
		step := learningRate * (scan.label - float32(1/(1+math.Exp(-float64(logOdds)))))
		network.outputBias[0] += step
		for unit, activation := range activations {
			if activation == 0 {
				continue
			}
			unitStep, weights := step*network.outputWeights[unit], network.getHiddenWeights(unit)
			for index := range weights {
				weights[index] += unitStep * scan.pixels[index]
			}
			network.hiddenBiases[unit] += unitStep
			network.outputWeights[unit] += step * activation
		}
	}
}
