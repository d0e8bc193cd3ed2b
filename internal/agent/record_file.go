package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

// recordFile is the stored form of a Record. Version 1 has the epoch proofs in each receipt. Version 2 has them in one
// file that all records of an epoch share.
type recordFile struct {
	Record
	// EpochsDigest is the hash of that file, and names it.
	EpochsDigest wire.Digest `json:"epochs_digest,omitzero"`
}

func getEpochsPath(recordPath string, digest wire.Digest) string {
	return filepath.Join(filepath.Dir(recordPath), digest.String()+".epochs")
}

// readEpochs returns nil if the file is missing or damaged. The log and any recent genesis file hold the same proofs,
// so their loss must not make a receipt unreadable.
func readEpochs(recordPath string, digest wire.Digest) (epochs []workstation.ProvenEntry, err error) {
	content, err := os.ReadFile(getEpochsPath(recordPath, digest))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if wire.HashBytes(content) != digest {
		return nil, nil
	}
	err = json.Unmarshal(content, &epochs)
	return epochs, err
}

func writeEpochs(recordPath string, epochs []workstation.ProvenEntry) (wire.Digest, error) {
	content, err := json.Marshal(epochs)
	if err != nil {
		return wire.Digest{}, err
	}
	digest := wire.HashBytes(content)
	// An unreadable file is replaced, like a damaged one.
	if stored, err := readEpochs(recordPath, digest); err == nil && stored != nil {
		return digest, nil
	}
	return digest, durable.ReplaceFile(getEpochsPath(recordPath, digest), content, 0o600)
}

// writeRecordFile writes the epoch proofs first, so that no crash leaves a record without them.
func writeRecordFile(path string, record Record) (err error) {
	file := recordFile{Record: record, EpochsDigest: record.unreadEpochsDigest}
	file.Version = recordVersion
	if record.Receipt != nil && len(record.Receipt.Epochs) > 0 {
		file.EpochsDigest, err = writeEpochs(path, record.Receipt.Epochs)
		if err != nil {
			return err
		}
		receipt := *record.Receipt
		receipt.Epochs = nil
		file.Receipt = &receipt
	}
	content, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, append(wire.AddChecksum(content), '\n'), 0o600)
}

// DecodeRecordFile decodes the content of the file at path, and adds the epoch proofs that are stored beside it.
// A failed read of those gives an *fs.PathError.
func DecodeRecordFile(path string, content []byte) (*Record, error) {
	return requireEpochs(decodeRecord(path, content))
}

// requireEpochs turns the epochsError of record into an error.
func requireEpochs(record *Record, err error) (*Record, error) {
	if err == nil && record.epochsError != nil {
		return nil, record.epochsError
	}
	return record, err
}

func decodeRecord(path string, content []byte) (*Record, error) {
	var file recordFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, err
	}
	if file.Receipt != nil && file.EpochsDigest != (wire.Digest{}) {
		file.Receipt.Epochs, file.epochsError = readEpochs(path, file.EpochsDigest)
		if file.epochsError != nil {
			file.unreadEpochsDigest = file.EpochsDigest
		}
	}
	return &file.Record, nil
}
