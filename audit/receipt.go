package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/workstation"
)

// Receipt is that of a workstation. It also has the JSON form of a CreditProof that shows a credit.
type Receipt = workstation.Receipt

// ReceiptReport describes a valid receipt.
type ReceiptReport struct {
	Round       uint64 `json:"round"`
	Workstation string `json:"workstation"`
	Hospital    string `json:"hospital"`
	SampleCount uint32 `json:"sample_count"`
	// Index is that of the contribution in the log, from 0.
	Index int64 `json:"index"`
	// Checkpoint is the receipt's own, which the validators of Epoch signed.
	Checkpoint Checkpoint `json:"checkpoint"`
	Epoch      uint64     `json:"epoch"`
	// Outcome is that of the round, if the log or a CreditProof's ResultProof has its result.
	Outcome string `json:"outcome,omitempty"`
}

// VerifyReceipt checks that a quorum of validators signed what receipt states. A negative verdict wraps ErrTampered, or
// ErrIncomplete if genesis knows that their epoch has ended; VerifyReceiptInLog then decides.
func VerifyReceipt(genesis *Genesis, receipt *Receipt) (*ReceiptReport, error) {
	if genesis.witnessed.isRequired {
		return nil, errors.New("a witness policy needs a copy of the log, which links the receipt to the cosignatures")
	}
	trusted, err := auditlog.NewGenesisVerifier(genesis.parsed)
	if err != nil {
		return nil, err
	}
	report, err := verifyInclusion(receipt, genesis)
	if err != nil {
		return nil, err
	}
	if err := verifyQuorum(receipt, trusted, report.Epoch); err != nil {
		return nil, err
	}
	if _, err := trusted.VerifyCheckpoint(getReceiptCheckpoint(receipt)); errors.Is(err, auditlog.ErrEndedEpoch) {
		return nil, fmt.Errorf("%w: the receipt is of epoch %d, whose keys could sign anything since it has ended; "+
			"verify it against a copy of the log", ErrIncomplete, report.Epoch)
	}
	return report, nil
}

// VerifyReceiptInLog verifies directory as ComputeStatement does, and checks that its log extends the one of receipt,
// which may be of any epoch. The error wraps ErrFork if a quorum signed receipt and the log contradicts it.
func VerifyReceiptInLog(
	ctx context.Context, genesis *Genesis, directory string, receipt *Receipt,
) (*ReceiptReport, error) {
	report, err := verifyInclusion(receipt, genesis)
	if err != nil {
		return nil, err
	}
	err = replayDirectory(ctx, genesis, directory, nil, func(replay *replay) error {
		err := verifyQuorum(receipt, replay.trusted, report.Epoch)
		if err != nil {
			return err
		}
		return report.compareWithLog(ctx, replay, receipt.Entry)
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

// compareWithLog sets Outcome, and requires that the verified log extends that of the receipt.
func (report *ReceiptReport) compareWithLog(ctx context.Context, verified *replay, receiptEntry string) error {
	head := verified.head
	end := min(report.Index+1, head.Size)
	if results := verified.history.Results; report.Round-1 < uint64(len(results)) {
		end = max(end, results[report.Round-1].Index+1)
	}
	isContradicted := false
	err := verified.visitEntries(ctx, report.Index, end, func(replay *replay, entry entry, line []byte) {
		isContradicted = isContradicted || replay.tree.Size == report.Index+1 && string(line) != receiptEntry
		if result, isResult := entry.body.(*auditlog.RoundResult); isResult && result.Round == report.Round {
			report.Outcome = result.Outcome
		}
	})
	if err != nil {
		return err
	}
	if report.Checkpoint.Size <= head.Size {
		prefix, err := verified.provePrefix(ctx, report.Checkpoint.Size)
		if err != nil {
			return err
		}
		isContradicted = isContradicted || formatRoot(prefix.Root) != report.Checkpoint.Root
	}
	switch {
	case isContradicted:
		return fmt.Errorf("%w: a quorum of epoch %d signed the receipt, but the log, signed in epoch %d, differs "+
			"from the receipt's in its first %d entries", ErrFork, report.Epoch, head.Epoch, report.Checkpoint.Size)
	case head.Size < report.Checkpoint.Size:
		return fmt.Errorf("%w: the receipt's checkpoint has %d entries, but this copy has %d; sync it. "+
			"If the validators have no more, they have lost entries", ErrIncomplete, report.Checkpoint.Size, head.Size)
	}
	return nil
}

func convertProof(proven ProvenEntry) auditlog.Proof {
	return auditlog.Proof{Entry: proven.Entry, Text: proven.Proof}
}

func getReceiptCheckpoint(receipt *Receipt) string {
	return convertProof(receipt.ProvenEntry).GetCheckpoint()
}

// verifyInclusion checks everything but the signatures of the receipt's checkpoint.
func verifyInclusion(receipt *Receipt, genesis *Genesis) (*ReceiptReport, error) {
	if err := genesis.requireOwnLedger(getReceiptCheckpoint(receipt)); err != nil {
		return nil, fmt.Errorf("the receipt: %w", err)
	}
	index, checkpoint, inclusionError := convertProof(receipt.ProvenEntry).VerifyInclusion()
	entry, entryError := auditlog.ParseEntry[auditlog.Contribution]([]byte(receipt.Entry), auditlog.TypeContribution)
	if err := cmp.Or(inclusionError, entryError); err != nil {
		return nil, fmt.Errorf("%w: the receipt: %w", ErrTampered, err)
	}
	if entry.Round != receipt.Round || entry.Workstation != receipt.Workstation || entry.Hospital != receipt.Hospital ||
		entry.SampleCount != receipt.SampleCount {
		return nil, fmt.Errorf("%w: the receipt's round, workstation, hospital or sample_count differs from its "+
			"entry, which has %d, %q, %q and %d",
			ErrTampered, entry.Round, entry.Workstation, entry.Hospital, entry.SampleCount)
	}
	head, _ := auditlog.ParseHead(checkpoint) // VerifyInclusion has parsed it.
	return &ReceiptReport{
		Round: entry.Round, Workstation: entry.Workstation, Hospital: entry.Hospital, SampleCount: entry.SampleCount,
		Index: index, Checkpoint: newCheckpoint(head), Epoch: head.Epoch,
	}, nil
}

// verifyQuorum checks the receipt's checkpoint against the validators of its epoch, whether or not that has ended.
func verifyQuorum(receipt *Receipt, trusted *auditlog.Verifier, epoch uint64) error {
	var proofs []auditlog.Proof
	for _, proven := range receipt.Epochs {
		proofs = append(proofs, convertProof(proven))
	}
	verifier, err := trusted.Extend(proofs)
	if _, isBranch := errors.AsType[*auditlog.BranchError](err); isBranch {
		return fmt.Errorf("%w: the receipt: %w", ErrFork, err)
	}
	if err != nil {
		return fmt.Errorf("%w: the receipt: %w", ErrTampered, err)
	}
	if epoch > verifier.GetEpoch() {
		return fmt.Errorf("%w: the receipt is of epoch %d, but only the validators up to epoch %d are proven; supply "+
			"the record's .epochs file, a later genesis file or a current copy of the log",
			ErrIncomplete, epoch, verifier.GetEpoch())
	}
	if _, err := verifier.Rewind(epoch).VerifyCheckpoint(getReceiptCheckpoint(receipt)); err != nil {
		return fmt.Errorf("%w: the receipt: %w", ErrTampered, err)
	}
	return nil
}
