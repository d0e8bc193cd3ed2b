package workstation

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// storedCheckIn has all secrets of a round. The other fields fix each input of the encoder, and Seed its rounding,
// so each process that restores it masks the same vector (journal/bug-restart-in-a-repetition.md).
type storedCheckIn struct {
	Seed, Opening, Trained, Program wire.Digest
	// Roster is zero until the first Mask.
	Roster  wire.Digest
	Request protocol.Request
}

// checkInBinding restricts the secrets of a Round to one vector.
type checkInBinding struct {
	storedCheckIn
	store func(content []byte) error
	// mutex protects Roster.
	mutex sync.Mutex
}

// getProgramDigest identifies the encoder, because another build could round differently.
var getProgramDigest = sync.OnceValues(func() (wire.Digest, error) {
	path, err := os.Executable()
	if runtime.GOOS == "linux" {
		path, err = "/proc/self/exe", nil // An upgrade may have replaced the file of this process.
	}
	if err != nil {
		return wire.Digest{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return wire.Digest{}, err
	}
	defer func() { _ = file.Close() }()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return wire.Digest(hash.Sum(nil)), err
})

func (stored *storedCheckIn) newStream(purpose string) io.Reader {
	stream := sha3.NewCSHAKE256(nil, []byte(purpose))
	_, _ = stream.Write(stored.Seed[:])
	_, _ = stream.Write(stored.Roster[:])
	return stream
}

func (round *Round) newCheckInBinding(trained []byte, store func([]byte) error) (*checkInBinding, error) {
	switch {
	case round.opening.Settings.IsDifferential():
		return nil, errors.New("privacy=differential does not allow a stored check-in")
	case round.participation.HasCheckIn():
		return nil, fmt.Errorf("round %d already has a check-in", round.GetNumber())
	}
	program, err := getProgramDigest()
	if err != nil {
		return nil, fmt.Errorf("hash the executable: %w", err)
	}
	return &checkInBinding{store: store, storedCheckIn: storedCheckIn{
		Opening: round.opening.Digest, Trained: wire.HashBytes(trained), Program: program,
	}}, nil
}

// StoreCheckIn precedes CheckIn if the update already exists, as in a repetition, and lets RestoreCheckIn resume the
// round after a restart. Mask then accepts only trained. store gets content now and in Mask, and must have synced it
// when it returns. The content reveals the update, so encrypt it, and erase it when the round has ended.
// CheckIn may follow an error too.
func (round *Round) StoreCheckIn(trained []byte, sampleCount uint32, store func(content []byte) error) error {
	binding, err := round.newCheckInBinding(trained, store)
	if err != nil {
		return err
	}
	_, _ = rand.Read(binding.Seed[:]) // It never fails.
	binding.Request, err = round.participation.MakeCheckIn(binding.newStream("check-in"), sampleCount)
	if err != nil {
		return err
	}
	round.binding.Store(binding)
	return store(wire.Encode(&binding.storedCheckIn))
}

// RestoreCheckIn replaces StoreCheckIn with the latest content that an earlier process has stored, and returns the
// sample count for CheckIn. It refuses content of another round, trained file or executable.
func (round *Round) RestoreCheckIn(
	trained, content []byte, store func(content []byte) error,
) (sampleCount uint32, err error) {
	binding, err := round.newCheckInBinding(trained, store)
	if err != nil {
		return 0, err
	}
	stored, err := wire.Decode[storedCheckIn](content)
	switch {
	case err != nil:
		return 0, fmt.Errorf("decode the stored check-in: %w", err)
	case stored.Opening != binding.Opening || stored.Request.CheckIn == nil:
		return 0, fmt.Errorf("the stored check-in is not of the opening of round %d", round.GetNumber())
	case stored.Trained != binding.Trained:
		return 0, errors.New("the stored check-in is of another trained file")
	case stored.Program != binding.Program:
		return 0, errors.New("the stored check-in is of another executable")
	}
	binding.Seed = stored.Seed
	random := binding.newStream("check-in")
	binding.storedCheckIn = *stored
	round.binding.Store(binding)
	return stored.Request.CheckIn.SampleCount, round.participation.RestoreCheckIn(random, stored.Request)
}

// hasStoredRoster reports whether any process has masked with the stored check-in. A ledger that has lost that roster
// would admit the check-in again, and release the other secret of the first upload when Mask refuses the new roster.
func (round *Round) hasStoredRoster() bool {
	binding := round.binding.Load()
	if binding == nil {
		return false
	}
	binding.mutex.Lock()
	defer binding.mutex.Unlock()
	return binding.Roster != wire.Digest{}
}

// getRoundingSource returns the randomness with which Mask encodes trained. It follows the roster's verification.
func (round *Round) getRoundingSource(trained []byte) (io.Reader, error) {
	binding := round.binding.Load()
	if binding == nil {
		return rand.Reader, nil
	}
	binding.mutex.Lock()
	defer binding.mutex.Unlock()
	roster := round.participation.GetRosterDigest()
	switch {
	case wire.HashBytes(trained) != binding.Trained:
		return nil, errors.New("the trained file differs from that of the stored check-in")
	case cmp.Or(binding.Roster, roster) != roster:
		return nil, fmt.Errorf("the stored check-in has masked for the roster %s, not for %s", binding.Roster, roster)
	}
	binding.Roster = roster
	return binding.newStream("rounding"), binding.store(wire.Encode(&binding.storedCheckIn))
}
