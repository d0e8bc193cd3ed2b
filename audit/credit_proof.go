package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// VerifyCreditProof is VerifyReceiptInLog, or VerifyReceipt if directory is empty, for all fields of the proof of a
// credit. It skips a field that is zero. Without a directory it cannot check FirstIndex, and an Outcome without
// ResultProof gives ErrIncomplete.
func VerifyCreditProof(
	ctx context.Context, genesis *Genesis, directory string, proof *CreditProof,
) (report *ReceiptReport, err error) {
	if !proof.IsCredited {
		return nil, errors.New(`the proof states "credited": false, expected that of a credit`)
	}
	receipt := &Receipt{
		Round: proof.Round, Workstation: proof.Workstation, Hospital: proof.Hospital, SampleCount: proof.SampleCount,
		ProvenEntry: proof.ProvenEntry, Epochs: proof.Epochs,
	}
	if directory == "" {
		report, err = VerifyReceipt(genesis, receipt)
	} else {
		report, err = VerifyReceiptInLog(ctx, genesis, directory, receipt)
	}
	if err == nil && proof.ResultProof != nil {
		report.Outcome, err = proof.verifyResultProof()
	}
	if err != nil {
		return nil, err
	}
	if report.Outcome != "" {
		err = compareField("outcome", proof.Outcome, report.Outcome)
	} else if directory != "" && proof.Outcome != "" {
		err = fmt.Errorf("%w: the receipt states the outcome of round %d, but this copy ends before it; sync it",
			ErrIncomplete, proof.Round)
	} else if proof.Outcome != "" {
		err = fmt.Errorf("%w: the receipt states the outcome of round %d, but has no result_proof; "+
			"verify it against a copy of the log", ErrIncomplete, proof.Round)
	}
	err = cmp.Or(compareField("index", proof.Index, report.Index),
		compareField("checkpoint", proof.Checkpoint, report.Checkpoint), err)
	if err == nil && directory != "" && proof.FirstIndex != 0 {
		err = proof.verifyFirstIndex(ctx, genesis, directory)
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// verifyResultProof follows the verification of the checkpoint in proof.ProvenEntry.
func (proof *CreditProof) verifyResultProof() (outcome string, err error) {
	_, checkpoint, inclusionError := convertProof(*proof.ResultProof).VerifyInclusion()
	result, err := auditlog.ParseEntry[auditlog.RoundResult]([]byte(proof.ResultProof.Entry), auditlog.TypeRoundResult)
	if err := cmp.Or(inclusionError, err); err != nil {
		return "", fmt.Errorf("%w: result_proof: %w", ErrTampered, err)
	}
	if result.Round != proof.Round || checkpoint != convertProof(proof.ProvenEntry).GetCheckpoint() {
		return "", fmt.Errorf("%w: result_proof has another round or checkpoint than the receipt", ErrTampered)
	}
	return result.Outcome, nil
}

func (proof *CreditProof) verifyFirstIndex(ctx context.Context, genesis *Genesis, directory string) error {
	expected, err := ProveCredit(ctx, genesis, directory, proof.Workstation, proof.Round)
	if err != nil {
		return err
	}
	return compareField("first_index", proof.FirstIndex, expected.FirstIndex)
}

func compareField[T comparable](name string, stated, expected T) error {
	var absent T
	if stated == absent || stated == expected {
		return nil
	}
	return fmt.Errorf("%w: the receipt's %s is %v, expected %v", ErrTampered, name, stated, expected)
}
