package model

import "tavora.example/fedledger/internal/model/safetensors"

// CanonicalizeFile returns the canonical file that a safetensors file has under any rules that are valid for it.
func CanonicalizeFile(file []byte) ([]byte, error) {
	parsed, err := safetensors.Parse(file)
	if err != nil {
		return nil, err
	}
	specs, err := readStructure(parsed)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Tensors: specs}
	manifest.selectTieStorage(file)
	if _, err := manifest.newLayout(); err != nil {
		return nil, err
	}
	if err := manifest.checkSize(); err != nil {
		return nil, err
	}
	return manifest.Canonicalize(file)
}
