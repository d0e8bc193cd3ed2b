package auditlog

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	originPrefix = "fedledger/v1/"
	epochPrefix  = "epoch "
	// MaxSize keeps the index arithmetic of package tlog from overflowing.
	MaxSize = 1 << 60
)

// Head is the statement that a checkpoint signs.
type Head struct {
	Ledger wire.Digest
	// Epoch is the epoch whose validators sign.
	Epoch uint64
	Size  int64
	Root  wire.Digest
}

// FormatOrigin returns the first line of each checkpoint of ledger.
func FormatOrigin(ledger wire.Digest) string { return originPrefix + ledger.String() }

// formatText returns the C2SP checkpoint body: origin, size, root and one extension line.
func (head Head) formatText() string {
	return fmt.Sprintf("%s\n%d\n%s\n%s%d\n",
		FormatOrigin(head.Ledger), head.Size, tlog.Hash(head.Root), epochPrefix, head.Epoch)
}

// Sign returns the signature of head by key.
func (head Head) Sign(key *identity.PrivateKey) identity.Signature {
	return key.SignText([]byte(head.formatText()))
}

// VerifySignature reports whether signature passes both ZIP-215, which clients use, and crypto/ed25519, which
// other signed-note verifiers use.
func (head Head) VerifySignature(key identity.PublicKey, signature identity.Signature) bool {
	return key.VerifyTextStrict([]byte(head.formatText()), signature)
}

// ParseHead returns the head that checkpoint states. It does not verify any signature.
func ParseHead(checkpoint string) (Head, error) {
	lines := strings.SplitN(checkpoint, "\n", 5)
	if len(lines) < 5 {
		return Head{}, fmt.Errorf("%w: %d lines, expected at least 5", ErrInvalidCheckpoint, len(lines))
	}
	// A field that does not parse fails the comparison with the canonical text.
	var head Head
	_ = head.Ledger.UnmarshalText([]byte(strings.TrimPrefix(lines[0], originPrefix)))
	head.Size, _ = strconv.ParseInt(lines[1], 10, 64)
	root, _ := tlog.ParseHash(lines[2])
	head.Root = wire.Digest(root)
	head.Epoch, _ = strconv.ParseUint(strings.TrimPrefix(lines[3], epochPrefix), 10, 64)
	if !strings.HasPrefix(checkpoint, head.formatText()+"\n") {
		return Head{}, fmt.Errorf("%w: text starts with %.200q, expected the lines %sLEDGER, SIZE, ROOT and "+
			"%sNUMBER, then an empty line",
			ErrInvalidCheckpoint, checkpoint, originPrefix, epochPrefix)
	}
	if head.Size < 1 || head.Size > MaxSize {
		return Head{}, fmt.Errorf("%w: size is %d, expected 1 to %d", ErrInvalidCheckpoint, head.Size, int64(MaxSize))
	}
	return head, nil
}
