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
	// directory is empty if nothing goes to the disk.
	directory string
	// isRequired is false for the default directory, which may be read-only.
	isRequired bool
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
		directory: config.UpdateDirectory, isRequired: config.UpdateDirectory != "",
		fileSuffix: fmt.Sprintf("-%.16s.update", config.Genesis.GetLedgerID()), regenerate: config.RegenerateUpdate,
	}
	usesDisk := !config.KeepsUpdatesInMemory && config.RegenerateUpdate == nil
	if store.isRequired && !usesDisk {
		return store, errors.New("UpdateDirectory cannot be combined with KeepsUpdatesInMemory or RegenerateUpdate")
	}
	if usesDisk && !store.isRequired && config.Key.directory != "" {
		store.directory = filepath.Join(config.Key.directory, "updates")
	}
	return store, nil
}

func (store updateStore) getPath(round uint64) string {
	return filepath.Join(store.directory, fmt.Sprintf("%09d%s", round, store.fileSuffix))
}

// listRounds returns the rounds that have a file.
func (store updateStore) listRounds() (rounds []uint64, err error) {
	if store.directory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(store.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && store.isRequired {
		return nil, fmt.Errorf("list the stored updates: %w", err)
	}
	for _, entry := range entries {
		number, hasSuffix := strings.CutSuffix(entry.Name(), store.fileSuffix)
		round, err := strconv.ParseUint(number, 10, 64)
		if hasSuffix && err == nil {
			rounds = append(rounds, round)
		}
	}
	return rounds, nil
}

// saveUpdate returns nil for an update that is synced to its file.
func (client *Client) saveUpdate(obligation *submission.Obligation, encoded []int32) (*storedUpdate, error) {
	store := client.answers.store
	if store.regenerate != nil {
		return &storedUpdate{obligation, store.regenerate}, nil
	}
	if store.directory != "" {
		err := store.writeFile(obligation, encoded)
		if err == nil {
			return nil, nil
		}
		if store.isRequired {
			return nil, fmt.Errorf("%w: %w", errNotStored, err)
		}
		client.logger.Warn("the update stays in memory, so a restart loses it: set Config.UpdateDirectory",
			"round", obligation.GetRound(), "error", err)
	}
	return newMemoryUpdate(obligation, slices.Clone(encoded)), nil
}

func newMemoryUpdate(obligation *submission.Obligation, encoded []int32) *storedUpdate {
	return &storedUpdate{obligation, func(_ context.Context, _ uint64, use func([]int32)) error {
		use(encoded)
		return nil
	}}
}

// writeFile is atomic, so that a crash leaves nothing that looks like a corrupt update.
func (store updateStore) writeFile(obligation *submission.Obligation, encoded []int32) error {
	err := durable.CreateDirectory(store.directory, 0o700)
	if err != nil {
		return err
	}
	partialPath := filepath.Join(store.directory, "partial"+store.fileSuffix)
	_ = os.Remove(partialPath) // CreateFile reports a file that remains.
	err = durable.CreateFile(partialPath, 0o600, func(file io.Writer) error {
		return obligation.WriteState(file, encoded)
	})
	if err != nil {
		return err
	}
	return durable.RenameFile(partialPath, store.getPath(obligation.GetRound()))
}

func (store updateStore) readFile(round uint64) (*storedUpdate, error) {
	path := store.getPath(round)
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
