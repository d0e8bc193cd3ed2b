package auditlog

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/wire"
)

const (
	proofHeader = "c2sp.org/tlog-proof@v1"
	indexPrefix = "index "
	extraPrefix = "extra "
)

// ErrInvalidProof reports a proof that is malformed or does not lead to the root of its checkpoint.
var ErrInvalidProof = errors.New("invalid inclusion proof")

// ErrCorruptLog reports stored entries or hashes that contradict a checkpoint.
var ErrCorruptLog = errors.New("the local log does not match the checkpoint")

// Proof shows that Entry is in the log.
type Proof struct {
	Entry string `json:"entry"`
	// Text is a C2SP tlog-proof, which ends with a signed checkpoint.
	Text string `json:"proof"`
}

// NewProof returns the proof that path leads from entry, at index, to the root of checkpoint.
func NewProof(entry []byte, index int64, path tlog.RecordProof, checkpoint string) *Proof {
	lines := []string{proofHeader, indexPrefix + strconv.FormatInt(index, 10)}
	for _, hash := range path {
		lines = append(lines, hash.String())
	}
	return &Proof{Entry: string(entry), Text: strings.Join(append(lines, "", checkpoint), "\n")}
}

// ProveEntry returns the proof of entry, which is at index, under checkpoint. It returns ErrCorruptLog instead of a
// proof that does not lead to the checkpoint's root.
func ProveEntry(hashes tlog.HashReader, entry []byte, index int64, checkpoint string) (*Proof, error) {
	head, err := ParseHead(checkpoint)
	if err != nil {
		return nil, err
	}
	path, err := tlog.ProveRecord(head.Size, index, hashes)
	if err != nil {
		return nil, fmt.Errorf("prove entry %d of %d: %w", index, head.Size, err)
	}
	if tlog.CheckRecord(path, head.Size, tlog.Hash(head.Root), index, tlog.RecordHash(entry)) != nil {
		return nil, fmt.Errorf("%w at entry %d of %d", ErrCorruptLog, index, head.Size)
	}
	return NewProof(entry, index, path, checkpoint), nil
}

// GetCheckpoint returns the checkpoint with which proof ends.
func (proof Proof) GetCheckpoint() string {
	_, checkpoint, _ := strings.Cut(proof.Text, "\n\n")
	return checkpoint
}

// VerifyInclusion checks that proof leads to the root of its checkpoint, and returns the entry's index and that
// checkpoint. It does not verify the checkpoint's signatures; Verifier.VerifyProof does both.
func (proof Proof) VerifyInclusion() (index int64, checkpoint string, err error) {
	header, checkpoint, _ := strings.Cut(proof.Text, "\n\n")
	index, path, err := parseProofHeader(header)
	if err != nil {
		return 0, "", fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	head, err := ParseHead(checkpoint)
	if err != nil {
		return 0, "", err
	}
	if err := tlog.CheckRecord(path, head.Size, tlog.Hash(head.Root), index,
		tlog.RecordHash([]byte(proof.Entry))); err != nil {
		return 0, "", fmt.Errorf("%w: index %d, log size %d: %w", ErrInvalidProof, index, head.Size, err)
	}
	return index, checkpoint, nil
}

func parseProofHeader(header string) (index int64, path tlog.RecordProof, err error) {
	firstLine, rest, _ := strings.Cut(header, "\n")
	if firstLine != proofHeader {
		return 0, nil, fmt.Errorf("first line is %.80q, expected %q", firstLine, proofHeader)
	}
	if extra, hasExtra := strings.CutPrefix(rest, extraPrefix); hasExtra {
		extra, rest, _ = strings.Cut(extra, "\n")
		if _, err := DecodeBase64(extra); err != nil {
			return 0, nil, fmt.Errorf("extra line: %w", err)
		}
	}
	indexLine, rest, _ := strings.Cut(rest, "\n")
	index, _ = strconv.ParseInt(strings.TrimPrefix(indexLine, indexPrefix), 10, 64)
	if indexLine != indexPrefix+strconv.FormatInt(index, 10) {
		return 0, nil, fmt.Errorf("index line is %.80q, expected %sNUMBER", indexLine, indexPrefix)
	}
	for line := range strings.Lines(rest) {
		hash, _ := DecodeBase64(strings.TrimSuffix(line, "\n")) // An error gives no bytes.
		if len(hash) != tlog.HashSize {
			return 0, nil, fmt.Errorf("hash %d is %.80q, expected %d bytes in canonical base64",
				len(path), line, tlog.HashSize)
		}
		path = append(path, tlog.Hash(hash))
	}
	return index, path, nil
}

// GetFrontier returns the frontier of the entries before that of proof, which consists of the left siblings on its
// path. Like VerifyInclusion, it does not verify the checkpoint's signatures.
func (proof Proof) GetFrontier() (Frontier, error) {
	index, checkpoint, err := proof.VerifyInclusion()
	if err != nil {
		return Frontier{}, err
	}
	// VerifyInclusion has parsed both parts.
	header, _, _ := strings.Cut(proof.Text, "\n\n")
	_, path, _ := parseProofHeader(header)
	head, _ := ParseHead(checkpoint)
	// From mergeLevel on, the path is also that of the log's last entry, so it has only left siblings.
	mergeLevel := bits.Len64(uint64(index ^ (head.Size - 1)))
	frontier := Frontier{Size: index}
	for level, sibling := range path {
		if level >= mergeLevel || index>>level&1 == 1 {
			frontier.Hashes = append(frontier.Hashes, wire.Digest(sibling))
		}
	}
	slices.Reverse(frontier.Hashes)
	return frontier, nil
}
