package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

// modelFile is a safetensors file of which only the header has been read. It may be a pipe.
type modelFile struct {
	*os.File
	header  *safetensors.File
	content bytes.Buffer
}

// readModelFile returns the safetensors file at path, or the merged shards if path is their index. It refuses a model
// that is too large, or only one shard, before it reads any tensor.
func readModelFile(path string) ([]byte, error) {
	if strings.EqualFold(filepath.Ext(path), ".json") {
		return readShards(path)
	}
	file, err := openModelFile(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if err := checkIsNoShard(path); err != nil {
		return nil, err
	}
	if err := model.CheckModelSize(file.header); err != nil {
		return nil, err
	}
	return file.readContent()
}

func openModelFile(path string) (*modelFile, error) {
	opened, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	file := &modelFile{File: opened}
	if err := file.readHeader(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return file, nil
}

func (file *modelFile) readHeader() (err error) {
	if information, err := file.Stat(); err == nil && information.IsDir() {
		return errors.New("it is a directory, expected a safetensors file or the *.index.json of its shards")
	}
	// This many bytes hold the header's size, or the signature of another format.
	const startSizeBytes = 64
	if err := file.readUpTo(startSizeBytes); err != nil {
		return err
	}
	if err := file.readUpTo(safetensors.GetHeaderEnd(file.content.Bytes())); err != nil {
		return err
	}
	file.header, err = safetensors.ParseHeader(file.content.Bytes())
	return err
}

// readUpTo extends content to sizeBytes, or to the end of the file.
func (file *modelFile) readUpTo(sizeBytes int) error {
	_, err := file.content.ReadFrom(io.LimitReader(file.File, int64(sizeBytes-file.content.Len())))
	return err
}

func (file *modelFile) readContent() ([]byte, error) {
	if information, err := file.Stat(); err == nil {
		file.content.Grow(int(information.Size()) + bytes.MinRead)
	}
	if _, err := file.content.ReadFrom(file.File); err != nil {
		return nil, fmt.Errorf("read the tensors: %w", err)
	}
	return file.content.Bytes(), nil
}
