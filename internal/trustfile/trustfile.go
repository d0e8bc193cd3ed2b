// Package trustfile keeps a validator's trusted epochs, the evidence of a conflict and its last release of shares
// beside its configuration, where they outlive the data directory.
package trustfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
)

// Names inside a validator directory. Neither file exists before its first use.
const (
	EpochsFileName   = "trust.json"
	ConflictFileName = "conflict.json"
)

const formatVersion = 1

// Directory is the path of a validator directory. It implements core.TrustStore and core.ReleaseStore.
type Directory string

// content is the format of both files.
type content struct {
	Version  int                `json:"version"`
	Epochs   []auditlog.Proof   `json:"epochs,omitempty"`
	Conflict *auditlog.Conflict `json:"conflict,omitempty"`
}

// LoadEpochs returns the unverified proofs of all accepted epochs after the first.
func (directory Directory) LoadEpochs() ([]auditlog.Proof, error) {
	loaded, err := directory.loadFile(EpochsFileName)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); err != nil && !isUnreadable {
		err = fmt.Errorf("%w; move the file away, and run 'fedledger genesis install' with a recent genesis file", err)
	}
	return loaded.Epochs, err
}

// SaveEpochs durably replaces the proofs.
func (directory Directory) SaveEpochs(proofs []auditlog.Proof) error {
	return directory.saveFile(EpochsFileName, content{Version: formatVersion, Epochs: proofs})
}

// LoadConflict returns the stored evidence, or nil.
func (directory Directory) LoadConflict() (*auditlog.Conflict, error) {
	loaded, err := directory.loadFile(ConflictFileName)
	return loaded.Conflict, err
}

// SaveConflict durably stores the evidence.
func (directory Directory) SaveConflict(conflict *auditlog.Conflict) error {
	return directory.saveFile(ConflictFileName, content{Version: formatVersion, Conflict: conflict})
}

func (directory Directory) loadFile(name string) (content, error) {
	path := filepath.Join(string(directory), name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return content{}, nil
	}
	if err != nil {
		return content{}, err
	}
	return parseContent(path, data)
}

// ParseEpochs checks the format of data, the content of either file at path, and returns its unverified epochs, if any.
func ParseEpochs(path string, data []byte) ([]auditlog.Proof, error) {
	parsed, err := parseContent(path, data)
	return parsed.Epochs, err
}

func parseContent(path string, data []byte) (content, error) {
	var loaded content
	err := json.Unmarshal(data, &loaded)
	switch {
	case err != nil:
		return content{}, fmt.Errorf("%s: %w", path, err)
	case loaded.Version != formatVersion:
		return content{}, fmt.Errorf("%s: version is %d, expected %d", path, loaded.Version, formatVersion)
	case loaded.Epochs == nil && loaded.Conflict == nil:
		return content{}, fmt.Errorf("%s has neither epochs nor a conflict", path)
	}
	return loaded, nil
}

func (directory Directory) saveFile(name string, saved content) error {
	data, err := json.MarshalIndent(saved, "", " ")
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(string(directory), name), append(data, '\n'), 0o644)
}
