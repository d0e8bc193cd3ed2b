package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tavora.example/fedledger/internal/wire"
)

// Names in a machine's output directory.
const (
	PartFileName         = "part.json.gz"
	ContentDirectoryName = "contents"
)

// partFile stores each distinct checkpoint once. The proof of Events[i] lacks Checkpoints[CheckpointIndexes[i]].
type partFile struct {
	Part
	Checkpoints       []string `json:"checkpoints"`
	CheckpointIndexes []int    `json:"checkpoint_indexes"`
}

// Encode returns the content of a part file.
func (part *Part) Encode() ([]byte, error) {
	file, indexes := partFile{Part: *part}, map[string]int{}
	file.Version, file.Events = Version, slices.Clone(part.Events)
	for position, event := range part.Events {
		_, checkpoint, _ := strings.Cut(event.Proof, "\n\n")
		if _, isKnown := indexes[checkpoint]; !isKnown {
			indexes[checkpoint] = len(file.Checkpoints)
			file.Checkpoints = append(file.Checkpoints, checkpoint)
		}
		file.Events[position].Proof = strings.TrimSuffix(event.Proof, checkpoint)
		file.CheckpointIndexes = append(file.CheckpointIndexes, indexes[checkpoint])
	}
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(compressor).Encode(file), compressor.Close())
	return buffer.Bytes(), err
}

// DecodePart reads a part file.
func DecodePart(reader io.Reader) (*Part, error) {
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return nil, err
	}
	var file partFile
	if err := json.NewDecoder(decompressor).Decode(&file); err != nil {
		return nil, err
	}
	if file.Version != Version {
		return nil, fmt.Errorf("part file has version %d, expected %d", file.Version, Version)
	}
	if len(file.CheckpointIndexes) != len(file.Events) || slices.Contains(file.Validators, nil) {
		return nil, errors.New("part file lacks a checkpoint index or a validator record")
	}
	for position, index := range file.CheckpointIndexes {
		if index < 0 || index >= len(file.Checkpoints) {
			return nil, fmt.Errorf("checkpoint index is %d, expected 0 to %d", index, len(file.Checkpoints)-1)
		}
		file.Events[position].Proof += file.Checkpoints[index]
	}
	return &file.Part, nil
}

// ContentStore keeps each distinct log and aggregate once, in a file named after its digest.
type ContentStore struct {
	Directory string
	mutex     sync.Mutex
}

// GetPath returns the file that holds the content with digest, if it was added.
func (store *ContentStore) GetPath(digest wire.Digest) string {
	return filepath.Join(store.Directory, digest.String())
}

// Add returns the digest of content, and keeps content unless store is nil.
func (store *ContentStore) Add(content []byte) (wire.Digest, error) {
	digest := wire.HashBytes(content)
	if store == nil {
		return digest, nil
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if _, err := os.Stat(store.GetPath(digest)); err == nil {
		return digest, nil
	}
	if err := os.MkdirAll(store.Directory, 0o755); err != nil {
		return digest, err
	}
	return digest, os.WriteFile(store.GetPath(digest), content, 0o644)
}
