package model

import (
	"bytes"
	"fmt"
)

// GetAveragedSize returns the length of the result of ExtractAveraged.
func (manifest *Manifest) GetAveragedSize() (sizeBytes int) {
	for _, spec := range manifest.Tensors {
		if spec.isEncoded() {
			sizeBytes += spec.CountElements() * spec.DType.GetSize()
		}
	}
	return sizeBytes
}

// ExtractAveraged returns all that a round changes in a canonical file: the data of the averaged tensors that are not
// tied, in manifest order.
func (manifest *Manifest) ExtractAveraged(file []byte) ([]byte, error) {
	tensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), file)
	if err != nil {
		return nil, err
	}
	averaged := make([]byte, 0, manifest.GetAveragedSize())
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			averaged = append(averaged, tensors[index]...)
		}
	}
	return averaged, nil
}

// IsCanonical reports whether file has the header and size of the manifest's canonical files.
func (manifest *Manifest) IsCanonical(file []byte) bool {
	_, err := manifest.splitCanonical(requireValue(manifest.newLayout()), file)
	return err == nil
}

// ReplaceAveraged returns a copy of the canonical file base that holds averaged, a result of ExtractAveraged.
func (manifest *Manifest) ReplaceAveraged(base, averaged []byte) ([]byte, error) {
	if len(averaged) != manifest.GetAveragedSize() {
		return nil, fmt.Errorf("len(averaged)=%d, expected %d", len(averaged), manifest.GetAveragedSize())
	}
	file := bytes.Clone(base)
	tensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), file)
	if err != nil {
		return nil, err
	}
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			averaged = averaged[copy(tensors[index], averaged):]
		}
	}
	indexes := manifest.indexByName()
	for index, spec := range manifest.Tensors {
		if spec.TiedTo != "" {
			copy(tensors[index], tensors[indexes[spec.TiedTo]])
		}
	}
	return file, nil
}
