package model

import (
	"bytes"
	"fmt"
	"slices"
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

// FilePart is the header of a canonical file, or the data of one of its tensors.
type FilePart struct {
	Data   []byte
	IsKept bool
	// Original, if not 0, is the index of an earlier part with the same Data, to which this one is tied.
	Original int
}

// SplitFile returns the parts of file in order, or nil unless it is a canonical file of manifest, which may be nil.
func (manifest *Manifest) SplitFile(file []byte) []FilePart {
	if manifest == nil {
		return nil
	}
	layout := requireValue(manifest.newLayout())
	tensors, err := manifest.splitCanonical(layout, file)
	if err != nil {
		return nil
	}
	var indexes []int
	for index, spec := range manifest.Tensors {
		if manifest.isStored(spec) {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return layout.Offsets[left] - layout.Offsets[right] })
	parts := []FilePart{{Data: file[:len(layout.Header)]}}
	originals := map[string]int{}
	for _, index := range indexes {
		spec := manifest.Tensors[index]
		part := FilePart{Data: tensors[index], IsKept: spec.Rule == Kept, Original: originals[spec.getSourceName()]}
		if part.Original == 0 || !bytes.Equal(parts[part.Original].Data, part.Data) {
			part.Original = 0
			originals[spec.getSourceName()] = len(parts)
		}
		parts = append(parts, part)
	}
	return parts
}
