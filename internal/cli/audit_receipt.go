package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/durable/textfile"
)

func newAuditReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receipt FILE [DIRECTORY]",
		Short: "Verify a receipt, alone or against a copy of the log",
		Long: `Verify that a quorum of validators signed the receipt in FILE: a workstation's rounds/ROUND.json, a
receipt from the dashboard, or the output of 'audit prove --json'. With DIRECTORY, also verify that copy of the log and
that it holds the receipt's entry, which decides a receipt of an ended epoch too.

Exit codes: 0 valid, 3 tampered, 4 incomplete, 6 the log contradicts a signed receipt, 1 any other error.`,
		Args: cobra.RangeArgs(1, 2),
	}
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		file, err := textfile.ParseFile(paths[0], func(content []byte) (*receiptFile, error) {
			return parseReceipt(paths[0], content)
		})
		if err != nil {
			return nil, err
		}
		result := struct {
			Verdict string `json:"verdict"`
			IsInLog bool   `json:"compared_with_log"`
			*audit.ReceiptReport
		}{Verdict: "valid", IsInLog: len(paths) == 2}
		var directory string
		if result.IsInLog {
			directory = filepath.Clean(paths[1])
		}
		proof := file.CreditProof
		if file.isRecord && proof.ResultProof == nil {
			proof.Outcome = "" // Nobody has signed it, so it cannot show who has changed what.
		}
		result.ReceiptReport, err = audit.VerifyCreditProof(command.Context(), genesis, directory, &proof)
		if err != nil {
			return nil, err
		}

		comparison := "not compared with a log"
		switch {
		case result.IsInLog && file.Outcome != "" && file.Outcome != result.Outcome:
			return nil, fmt.Errorf("%w: the credit is in the log, but round %d is %s there and %s in the record's "+
				"unsigned result; the copy is outdated, the record is altered, or the validators have lost that result",
				audit.ErrIncomplete, result.Round, cmp.Or(result.Outcome, "in progress"), file.Outcome)
		case result.IsInLog:
			comparison = "in the log, where the round is " + cmp.Or(result.Outcome, "in progress")
		case result.Outcome != "":
			comparison += "; the round is " + result.Outcome
		case file.Outcome != "":
			comparison += ", so the round's outcome in the file is not verified"
		}
		return newReport(result,
			"valid: %q of %q is credited with %d samples in round %d\nentry %d, signed in epoch %d; %s",
			result.Workstation, result.Hospital, result.SampleCount, result.Round, result.Index, result.Epoch,
			comparison), nil
	})
}
