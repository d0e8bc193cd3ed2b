package simulation

import (
	"context"
	"errors"
	"os"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire/canonical"
)

// LogCopy is the input of an offline audit.
type LogCopy struct {
	Genesis     *membership.Genesis
	Entries     [][]byte
	Checkpoint  string
	EpochProofs []auditlog.Proof
}

// ComputeStatement audits the log in a temporary directory.
func (log *LogCopy) ComputeStatement() (*audit.Statement, error) {
	content := audit.Copy{Checkpoint: log.Checkpoint, Entries: func(yield func([]byte, error) bool) {
		for _, entry := range log.Entries {
			if !yield(entry, nil) {
				return
			}
		}
	}}
	for _, proof := range log.EpochProofs {
		content.EpochProofs = append(content.EpochProofs, canonical.EncodeJSON(proof))
	}
	directory, err := os.MkdirTemp("", "fedledger-simulation-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	genesisFile, formatErr := log.Genesis.Format()
	genesis, parseErr := audit.ParseGenesis(genesisFile)
	if err := errors.Join(formatErr, parseErr, audit.WriteCopy(directory, content)); err != nil {
		return nil, err
	}
	return audit.ComputeStatement(context.Background(), genesis, directory, audit.Period{})
}
