package workstation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/durable"
)

// UpdateLoader calls use with exactly the encoded update that the workstation masked in round, or returns an error.
// use does not keep the slice. Any other values make a false answer, for which the hospital is found guilty.
type UpdateLoader func(ctx context.Context, round uint64, use func(encoded []int32)) error

// errNotStored marks a failure of the disk, which says nothing about the update.
var errNotStored = errors.New("store the update for an investigation")

// updateStore keeps each update until no investigation can ask about it.
type updateStore struct {
	// usesDisk is false if a restart may lose the owed answers.
	usesDisk bool
	// directories is in order of preference. An update goes to the first that can be written.
	directories []string
	// isDefault reports that the caller has not chosen them.
	isDefault bool
	// fileSuffix names the ledger, because one key may be enrolled in several.
	fileSuffix string
	regenerate UpdateLoader
}

// storedUpdate is all that an answer needs.
type storedUpdate struct {
	obligation *submission.Obligation
	load       UpdateLoader
}

func newUpdateStore(config Config) (updateStore, error) {
	store := updateStore{
		usesDisk:   !config.KeepsUpdatesInMemory && config.RegenerateUpdate == nil,
		fileSuffix: fmt.Sprintf("-%.16s.update", config.Genesis.GetLedgerID()), regenerate: config.RegenerateUpdate,
	}
	switch {
	case config.UpdateDirectory != "" && !store.usesDisk:
		return store, errors.New("UpdateDirectory cannot be combined with KeepsUpdatesInMemory or RegenerateUpdate")
	case config.UpdateDirectory != "":
		store.directories = []string{config.UpdateDirectory}
	case config.Key.isEphemeral:
		store.usesDisk = false
	case store.usesDisk:
		store.directories = listDefaultDirectories(config.Key)
		store.isDefault = true
	}
	return store, nil
}

// listObligations returns one obligation for each file.
func (store updateStore) listObligations() (map[uint64]*obligation, error) {
	obligations := map[uint64]*obligation{}
	for _, directory := range store.directories {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !store.isDefault {
			return nil, fmt.Errorf("list the stored updates: %w", err)
		}
		for _, entry := range entries {
			number, hasSuffix := strings.CutSuffix(entry.Name(), store.fileSuffix)
			round, err := strconv.ParseUint(number, 10, 64)
			if hasSuffix && err == nil {
				obligations[round] = &obligation{round: round, path: filepath.Join(directory, entry.Name())}
			}
		}
	}
	return obligations, nil
}

// saveUpdate returns once the update is synced, if the store uses the disk.
func (store updateStore) saveUpdate(secrets *submission.Obligation, encoded []int32) (*obligation, error) {
	round := secrets.GetRound()
	if store.regenerate != nil {
		return &obligation{round: round, update: &storedUpdate{secrets, store.regenerate}}, nil
	}
	if !store.usesDisk {
		return &obligation{round: round, update: newMemoryUpdate(secrets, slices.Clone(encoded))}, nil
	}
	failure := errNotStored
	if store.isDefault {
		failure = fmt.Errorf("%w: set Config.UpdateDirectory, because no default directory is writable", failure)
	}
	for _, directory := range store.directories {
		path := filepath.Join(directory, fmt.Sprintf("%09d%s", round, store.fileSuffix))
		err := store.writeFile(path, secrets, encoded)
		if err == nil {
			return &obligation{round: round, path: path}, nil
		}
		failure = fmt.Errorf("%w: %w", failure, err)
	}
	return nil, failure
}

func newMemoryUpdate(obligation *submission.Obligation, encoded []int32) *storedUpdate {
	return &storedUpdate{obligation, func(_ context.Context, _ uint64, use func([]int32)) error {
		use(encoded)
		return nil
	}}
}

// writeFile is atomic, so that a crash leaves nothing that looks like a corrupt update.
func (store updateStore) writeFile(path string, obligation *submission.Obligation, encoded []int32) error {
	directory := filepath.Dir(path)
	err := durable.CreateDirectory(directory, 0o700)
	if err != nil {
		return err
	}
	partialPath := filepath.Join(directory, "partial"+store.fileSuffix)
	_ = os.Remove(partialPath) // CreateFile reports a file that remains.
	err = durable.CreateFile(partialPath, 0o600, func(file io.Writer) error {
		return obligation.WriteState(file, encoded)
	})
	if err != nil {
		return err
	}
	return durable.RenameFile(partialPath, path)
}

func readUpdateFile(path string, round uint64) (*storedUpdate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	obligation, encoded, err := submission.ParseState(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if obligation.GetRound() != round {
		return nil, fmt.Errorf("%s holds the update of round %d, expected %d", path, obligation.GetRound(), round)
	}
	return newMemoryUpdate(obligation, encoded), nil
}
