// Package audit copies the log of a ledger and verifies it offline. It trusts the validators of the latest epoch
// that the genesis file or the copy proves.
//
// Sync fills a directory from the validators. Verify, ComputeStatement and ProveCredit need no network and no key.
// Verify checks the whole directory, on all cores. The state at the end of each verified segment is kept in the user's
// cache directory, so the other operations check only what is new, and read only what they need of the rest.
//
//	checkpoint     a signed note by a quorum of validators
//	segments/      the entries that it covers, compressed in files of 65,536, with the index segments.jsonl
//	entries.jsonl  the remaining ones, one a line
//	epochs.jsonl   for each change of validators, the previous quorum's proof of it; absent until the first change
//
// SubmitCheckpoint and Genesis.RequireWitnesses expose a rewrite of the log even by a quorum of validators.
package audit

import (
	"errors"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// The verdicts on a directory. Any other error, such as a failed read, is no verdict.
var (
	// ErrTampered reports content that a quorum did not sign, or that breaks a rule of the ledger.
	ErrTampered = errors.New("tampered")
	// ErrIncomplete reports that nothing is provably wrong, but data that the answer needs is missing.
	ErrIncomplete = errors.New("incomplete")
)

// Mistakes in the input, which are no verdict on the ledger.
var (
	// ErrOtherLedger reports a log, receipt or cosignature that belongs to another genesis file.
	ErrOtherLedger = errors.New("wrong genesis file")
	// ErrNewerProtocol reports a certified log with rules that this version does not know.
	ErrNewerProtocol = errors.New("the log needs a newer version of fedledger")
	// ErrConvertedFile reports a file of the log whose encoding or line ends have changed.
	ErrConvertedFile = errors.New("an editor or a transfer has converted the file")
)

// Genesis is the root of trust of a ledger.
type Genesis struct {
	parsed    *membership.Genesis
	witnessed witnessRequirement
}

// ParseGenesis parses a genesis file and verifies the signatures of all founding hospitals.
func ParseGenesis(data []byte) (*Genesis, error) {
	parsed, err := membership.ParseGenesis(data)
	if err != nil {
		return nil, err
	}
	_, err = auditlog.NewStrictGenesisVerifier(parsed)
	if err != nil {
		return nil, err
	}
	return &Genesis{parsed: parsed}, nil
}

// requireOwnLedger leaves a malformed checkpoint to the verification of its signatures.
func (genesis *Genesis) requireOwnLedger(checkpoint string) error {
	head, err := auditlog.ParseHead(checkpoint)
	if ledger := genesis.parsed.ComputeLedgerID(); err == nil && head.Ledger != ledger {
		return fmt.Errorf("%w: this is of ledger %s, but the genesis file is of ledger %s",
			ErrOtherLedger, head.Ledger, ledger)
	}
	return nil
}

// Epoch identifies a set of validators together with all changes that led to it.
type Epoch struct {
	Number uint64 `json:"number"`
	// Fingerprint is the one that `fedledger genesis export` and `fedledger doctor` print during the epoch.
	Fingerprint string `json:"fingerprint"`
}

func describeEpoch(verifier *auditlog.Verifier) Epoch {
	return Epoch{Number: verifier.GetEpoch(), Fingerprint: verifier.ComputeFingerprint().String()}
}

// Checkpoint identifies the first Size entries of a log. Unlike the file, whose signers vary, it is the same on every
// honest validator.
type Checkpoint struct {
	// Origin names the ledger.
	Origin string `json:"origin"`
	Size   int64  `json:"size"`
	// Root is the base64 Merkle root.
	Root string `json:"root"`
}

func newCheckpoint(head auditlog.Head) Checkpoint {
	return Checkpoint{Origin: auditlog.FormatOrigin(head.Ledger), Size: head.Size, Root: formatRoot(head.Root)}
}

// String returns the first three lines of the checkpoint file, joined by spaces.
func (checkpoint Checkpoint) String() string {
	return strings.Join([]string{checkpoint.Origin, fmt.Sprint(checkpoint.Size), checkpoint.Root}, " ")
}
