package model

import (
	"fmt"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

// isStored reports whether the canonical file holds the data of spec under its own name.
func (manifest *Manifest) isStored(spec TensorSpec) bool {
	return spec.TiedTo == "" || !manifest.OmitsTiedTensors
}

// checkSize applies MaxParameterCount and MaxDataSize to the canonical file.
func (manifest *Manifest) checkSize() error {
	var elementCount, sizeBytes int
	for _, spec := range manifest.Tensors {
		if manifest.isStored(spec) {
			elementCount += spec.CountElements()
			sizeBytes += spec.CountElements() * spec.DType.GetSize()
		}
	}
	if elementCount > MaxParameterCount {
		return fmt.Errorf("model has %d parameters, expected at most %d", elementCount, MaxParameterCount)
	}
	if sizeBytes > MaxDataSize {
		return fmt.Errorf("model has %d bytes of tensors, expected at most %d; use dtypes of at most 4 bytes",
			sizeBytes, MaxDataSize)
	}
	return nil
}

// CheckModelSize refuses a model that is too large by its header, which need not have the tensors' Data.
func CheckModelSize(header *safetensors.File) error {
	specs, err := readStructure(header)
	if err != nil {
		return err
	}
	return (&Manifest{Tensors: specs, OmitsTiedTensors: true}).checkSize()
}

// selectTieStorage omits the tied tensors from the canonical file, unless file is a canonical one with every tensor,
// such as an export of format 4. Its digest then stays the same.
func (manifest *Manifest) selectTieStorage(file []byte) {
	layout, err := manifest.newLayout()
	if err == nil {
		_, err = manifest.splitCanonical(layout, file)
	}
	if err == nil && manifest.checkSize() == nil {
		return
	}
	for _, spec := range manifest.Tensors {
		manifest.OmitsTiedTensors = manifest.OmitsTiedTensors || spec.TiedTo != ""
	}
}

// ExpandTies returns the canonical file with a copy of each tied tensor, for trainers that do not read TiedKey. It
// returns file itself if that has every tensor, or if the copies would exceed the limits on its size.
func (manifest *Manifest) ExpandTies(file []byte) ([]byte, error) {
	expanded := &Manifest{Tensors: manifest.Tensors}
	if isTooLarge := expanded.checkSize() != nil; isTooLarge || !manifest.OmitsTiedTensors {
		return file, nil
	}
	sources, err := manifest.splitCanonical(requireValue(manifest.newLayout()), file)
	if err != nil {
		return nil, err
	}
	layout, err := expanded.newLayout()
	if err != nil {
		return nil, err
	}
	expandedFile, tensors := expanded.newFile(layout)
	for index, source := range sources {
		copy(tensors[index], source)
	}
	return expandedFile, nil
}

// ExportFile is ExpandTies for a canonical file that users save and may load strictly. With the copies it adds
// DigestKey. The result is then not canonical, so InferManifest omits the copies again and the model keeps its digest.
func ExportFile(file []byte) ([]byte, error) {
	parsed, err := safetensors.Parse(file)
	if err != nil {
		return nil, err
	}
	specs, err := readStructure(parsed)
	if err != nil {
		return nil, err
	}
	isTooLarge := (&Manifest{Tensors: specs}).checkSize() != nil
	if isTooLarge || len(specs) == len(parsed.Tensors) {
		return file, nil
	}
	sources := parsed.IndexByName()
	exported := &safetensors.File{Metadata: parsed.Metadata}
	exported.Metadata[DigestKey] = wire.HashBytes(file).String()
	for _, spec := range specs {
		tensor := *sources[spec.getSourceName()]
		tensor.Name = spec.Name
		exported.Tensors = append(exported.Tensors, tensor)
	}
	return safetensors.Encode(exported)
}
