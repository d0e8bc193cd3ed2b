package auditlog

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/wire"
)

// Prefix proves the root of the first Size entries of a log. It shows whether that log extends an earlier head, and
// unlike a failed consistency proof it also shows that it does not.
type Prefix struct {
	Size int64       `json:"size"`
	Root wire.Digest `json:"root"`
	// Path is the RFC 6962 consistency proof from Root to the root of the whole log.
	Path []wire.Digest `json:"path"`
}

// ProvePrefix returns the proof of the first size entries of the log with head. It returns ErrCorruptLog instead of
// a proof that does not lead to the root of head.
func ProvePrefix(hashes tlog.HashReader, size int64, head Head) (*Prefix, error) {
	if size < 1 || size > head.Size {
		return nil, fmt.Errorf("prefix size is %d, expected 1 to %d", size, head.Size)
	}
	if size == head.Size {
		return &Prefix{Size: size, Root: head.Root}, nil
	}
	root, err := tlog.TreeHash(size, hashes)
	if err != nil {
		return nil, fmt.Errorf("compute the root of %d entries: %w", size, err)
	}
	path, err := tlog.ProveTree(head.Size, size, hashes)
	if err != nil {
		return nil, fmt.Errorf("prove consistency of sizes %d and %d: %w", size, head.Size, err)
	}
	if tlog.CheckTree(path, head.Size, tlog.Hash(head.Root), size, root) != nil {
		return nil, fmt.Errorf("%w: the first %d entries do not lead to its root", ErrCorruptLog, size)
	}
	return &Prefix{Size: size, Root: wire.Digest(root), Path: ConvertHashes[wire.Digest](path)}, nil
}

// IsExtension reports whether the log of later extends that of earlier. prefix is of the log of later, and may be nil
// if the sizes are equal. An error means that nothing is proven.
func IsExtension(later, earlier Head, prefix *Prefix) (bool, error) {
	switch {
	case earlier.Size == 0:
		return true, nil
	case earlier.Size == later.Size:
		return earlier.Root == later.Root, nil
	case prefix == nil || prefix.Size != earlier.Size:
		return false, fmt.Errorf("the proof of the first %d of %d entries is missing", earlier.Size, later.Size)
	}
	path := ConvertHashes[tlog.Hash](prefix.Path)
	err := tlog.CheckTree(path, later.Size, tlog.Hash(later.Root), prefix.Size, tlog.Hash(prefix.Root))
	if err != nil {
		return false, fmt.Errorf("the proof of the first %d of %d entries: %w", earlier.Size, later.Size, err)
	}
	return prefix.Root == earlier.Root, nil
}

// Conflict is the evidence that quorums have certified two histories of one ledger.
type Conflict struct {
	Reason string `json:"reason"`
	// OwnCheckpoint is the latest that the finder had accepted, and OtherCheckpoint contradicts the finder's log.
	OwnCheckpoint   string `json:"own_checkpoint"`
	OtherCheckpoint string `json:"other_checkpoint"`
	// Prefix is that of the longer log at the size of the shorter one. It is nil if the sizes are equal, and if both
	// checkpoints end the same epoch.
	Prefix *Prefix `json:"prefix,omitempty"`
	// CommitProof is an encoded quorum certificate that contradicts the finder's blocks. It is the evidence only until
	// the finder has an OtherCheckpoint.
	CommitProof []byte `json:"commit_proof,omitempty"`
	// OwnEpochs and OtherEpochs prove the signers of the two checkpoints from the genesis on.
	OwnEpochs   []Proof `json:"own_epochs,omitempty"`
	OtherEpochs []Proof `json:"other_epochs,omitempty"`
}
