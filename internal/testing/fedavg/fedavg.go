// Package fedavg is plain federated averaging, the reference for tests of the encoded and masked one.
package fedavg

import (
	"encoding/binary"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

// AverageModels returns the unweighted mean of F32 safetensors files that have the same tensors.
func AverageModels(files [][]byte) ([]byte, error) {
	var models []*safetensors.File
	for _, file := range files {
		parsed, err := safetensors.Parse(file)
		if err != nil {
			return nil, err
		}
		models = append(models, parsed)
	}
	average := &safetensors.File{}
	for _, tensor := range models[0].Tensors {
		means := make([]float64, len(tensor.Data)/4)
		for _, parsed := range models {
			data := parsed.IndexByName()[tensor.Name].Data
			for index := range means {
				value := math.Float32frombits(binary.LittleEndian.Uint32(data[4*index:]))
				means[index] += float64(value) / float64(len(models))
			}
		}
		tensor.Data = nil
		for _, mean := range means {
			tensor.Data = binary.LittleEndian.AppendUint32(tensor.Data, math.Float32bits(float32(mean)))
		}
		average.Tensors = append(average.Tensors, tensor)
	}
	return safetensors.Encode(average)
}
