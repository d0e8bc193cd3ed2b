package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/workstation"
)

// receiptFile is the input of 'audit receipt'.
type receiptFile struct {
	audit.CreditProof
	// isRecord reports a workstation's record, whose format has no proof of the round's outcome.
	isRecord bool
}

// parseReceipt accepts a receipt, the proof of a credit, or the workstation record at path that holds a receipt.
func parseReceipt(path string, content []byte) (*receiptFile, error) {
	proof := &audit.CreditProof{IsCredited: true}
	record, err := agent.DecodeRecordFile(path, content)
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return nil, err
	}
	if err := cmp.Or(err, json.Unmarshal(content, proof)); err != nil {
		return nil, fmt.Errorf("expected a receipt or a workstation's record as one JSON object: %w", err)
	}
	err = requireDistinctNames(json.NewDecoder(bytes.NewReader(content)), false)
	if err == nil && record.Receipt != nil {
		err = addRecordedReceipt(proof, record)
	}
	switch {
	case err != nil:
		return nil, err
	case !proof.IsCredited:
		return nil, errors.New(`it is no receipt: it states "credited": false`)
	case proof.Entry == "" || proof.Proof == "":
		return nil, errors.New(`it holds no receipt: expected the fields "entry" and "proof", or a "receipt" with them`)
	}
	return &receiptFile{CreditProof: *proof, isRecord: record.Receipt != nil}, nil
}

// addRecordedReceipt completes proof, which has the fields at the top level of the file of record. Those take
// precedence, so that the verification fails if they contradict the receipt.
func addRecordedReceipt(proof *audit.CreditProof, record *agent.Record) error {
	receipt := record.Receipt
	head, err := auditlog.ParseHead(auditlog.Proof{Text: receipt.Proof}.GetCheckpoint())
	isOtherLedger := err == nil && record.LedgerID != "" && record.LedgerID != head.Ledger.String()
	outcome := cmp.Or(record.Outcome, workstation.OutcomeUnknown)
	if isOtherLedger || outcome != workstation.OutcomeFinalized && outcome != workstation.OutcomeUnknown {
		return fmt.Errorf("%w: the record's ledger_id or outcome contradicts its receipt", audit.ErrTampered)
	}
	proof.Round = cmp.Or(proof.Round, receipt.Round)
	proof.Workstation = cmp.Or(proof.Workstation, receipt.Workstation)
	proof.Hospital = cmp.Or(proof.Hospital, receipt.Hospital)
	proof.SampleCount = cmp.Or(proof.SampleCount, receipt.SampleCount)
	proof.ProvenEntry = cmp.Or(proof.ProvenEntry, receipt.ProvenEntry)
	proof.Epochs = receipt.Epochs
	switch result := record.Result; {
	case result == nil:
		proof.Outcome = ""
	case result.IsPublished:
		proof.Outcome = auditlog.OutcomePublished
	case result.IsFailed:
		proof.Outcome = auditlog.OutcomeFailed
	default:
		proof.Outcome = auditlog.OutcomeAborted
	}
	return nil
}

// requireDistinctNames reads one value. It refuses an object that repeats a name, also in another case, because
// encoding/json keeps the last of them and another reader may use the first. isCaseSensitive exempts the value's own
// names from the rule on case, as the keys of a map.
func requireDistinctNames(decoder *json.Decoder, isCaseSensitive bool) error {
	first, err := decoder.Token()
	if err != nil || first != json.Delim('{') && first != json.Delim('[') {
		return err
	}
	isUsed := map[string]bool{}
	for decoder.More() {
		var name json.Token
		if first == json.Delim('{') {
			name, err = decoder.Token()
			if err != nil {
				return err
			}
			key := fmt.Sprint(name)
			if !isCaseSensitive {
				key = strings.ToLower(strings.ToUpper(key))
			}
			if isUsed[key] {
				return fmt.Errorf("%w: the field %.80q occurs twice", audit.ErrTampered, name)
			}
			isUsed[key] = true
		}
		if err := requireDistinctNames(decoder, name == "tensor_factors"); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
