package nodetest

import (
	"io/fs"

	"tavora.example/fedledger/internal/wire"
)

// MemoryReleaseStore implements core.ReleaseStore. The zero value holds no record.
type MemoryReleaseStore struct {
	// SaveError, if not nil, is the result of SaveRelease.
	SaveError error

	isPresent bool
	round     uint64
	closure   wire.Digest
}

// LoadRelease returns the record.
func (store *MemoryReleaseStore) LoadRelease() (round uint64, closure wire.Digest, err error) {
	if !store.isPresent {
		return 0, wire.Digest{}, fs.ErrNotExist
	}
	return store.round, store.closure, nil
}

// SaveRelease replaces the record.
func (store *MemoryReleaseStore) SaveRelease(round uint64, closure wire.Digest) error {
	if store.SaveError == nil {
		*store = MemoryReleaseStore{isPresent: true, round: round, closure: closure}
	}
	return store.SaveError
}

// DeleteRelease removes the record.
func (store *MemoryReleaseStore) DeleteRelease() error {
	store.isPresent = false
	return nil
}
