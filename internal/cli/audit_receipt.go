package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/agent"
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
		receipt, err := textfile.ParseFile(paths[0], func(content []byte) (*audit.Receipt, error) {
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
		if result.IsInLog {
			result.ReceiptReport, err = audit.VerifyReceiptInLog(command.Context(), genesis, paths[1], receipt)
		} else {
			result.ReceiptReport, err = audit.VerifyReceipt(genesis, receipt)
		}
		if err != nil {
			return nil, err
		}

		comparison := "not compared with a log"
		if result.IsInLog {
			comparison = "in the log, where the round is " + cmp.Or(result.Outcome, "in progress")
		}
		return newReport(result,
			"valid: %q of %q is credited with %d samples in round %d\nentry %d, signed in epoch %d; %s",
			result.Workstation, result.Hospital, result.SampleCount, result.Round, result.Index, result.Epoch,
			comparison), nil
	})
}

// parseReceipt accepts a receipt, or the workstation record at path that holds one.
func parseReceipt(path string, content []byte) (*audit.Receipt, error) {
	record, err := agent.DecodeRecordFile(path, content)
	if err == nil && record.Receipt != nil {
		content, err = json.Marshal(record.Receipt)
	}
	file := struct {
		audit.Receipt
		IsCredited bool `json:"credited"`
	}{IsCredited: true}
	switch err := cmp.Or(err, json.Unmarshal(content, &file)); {
	case err != nil:
		return nil, fmt.Errorf("expected a receipt or a workstation's record as one JSON object: %w", err)
	case !file.IsCredited:
		return nil, errors.New(`it is no receipt: it states "credited": false`)
	case file.Entry == "" || file.Proof == "":
		return nil, errors.New(`it holds no receipt: expected the fields "entry" and "proof", or a "receipt" with them`)
	}
	return &file.Receipt, nil
}
