package model

import (
	"fmt"
	"strconv"

	"tavora.example/fedledger/internal/model/safetensors"
)

// SampleCountKey is the metadata key under which a trained file may report its number of samples or patients.
const SampleCountKey = "fedledger.sample_count"

// ReadSampleCount returns the count that trained reports, or 0, and all its metadata.
func ReadSampleCount(trained []byte) (sampleCount uint32, metadata map[string]string, err error) {
	file, err := safetensors.Parse(trained)
	if err != nil {
		return 0, nil, err
	}
	text, isReported := file.Metadata[SampleCountKey]
	count, err := strconv.ParseUint(text, 10, 32)
	if isReported && (err != nil || count == 0) {
		return 0, nil, fmt.Errorf("metadata %q is %.32q, expected a positive integer", SampleCountKey, text)
	}
	return uint32(count), file.Metadata, nil
}
