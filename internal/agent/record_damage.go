package agent

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

func newDamagedRecord(round uint64) *Record {
	return &Record{
		Version: recordVersion, Round: round, Outcome: workstation.OutcomeUnknown, isDamaged: true,
		Reason: "the file of this record is damaged or missing; 'fedledger audit prove' gives the receipt",
	}
}

// isIntact reports whether content, which decodes to record, is as an agent wrote it. A record of an earlier release
// has no checksum, so its outcome must agree with its receipt, and that with its proof.
func (record *Record) isIntact(content []byte) bool {
	hasChecksum, err := wire.VerifyChecksum(content)
	if err != nil || record.Version < 1 || record.Round == 0 {
		return false
	}
	if hasChecksum {
		return true
	}
	if record.Version > recordVersion || record.Result != nil && record.Result.Round != record.Round {
		return false
	}
	switch record.Outcome {
	case workstation.OutcomeFinalized:
		return record.Receipt != nil && record.Receipt.Round == record.Round && isReceiptConsistent(record.Receipt)
	case workstation.OutcomeLate, workstation.OutcomeRefused, workstation.OutcomeRoundAborted,
		workstation.OutcomeUnknown, OutcomeTrainerFailed, OutcomeAbsent:
		return true
	}
	return false
}

// isReceiptConsistent checks receipt up to the root hash of its checkpoint, which needs no genesis file.
func isReceiptConsistent(receipt *workstation.Receipt) bool {
	_, _, proofErr := auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof}.VerifyInclusion()
	entry, err := auditlog.ParseEntry[auditlog.Contribution]([]byte(receipt.Entry), auditlog.TypeContribution)
	return proofErr == nil && err == nil && entry.Round == receipt.Round && entry.SampleCount == receipt.SampleCount &&
		entry.Workstation == receipt.Workstation && entry.Hospital == receipt.Hospital
}

// replaceLostRecord saves an incomplete record for round, whose receipt the saved trust shows although no record is
// that recent. The records between the last remaining one and round count as lost too.
func (agent *agent) replaceLostRecord(round uint64) (*Record, error) {
	agent.logger.Warn("the record is missing; fetching it from the ledger", "round", round)
	record := &Record{
		Version: recordVersion, LedgerID: agent.ledgerID, Round: round, Outcome: workstation.OutcomeUnknown,
		ReportedSampleCount: agent.reportedSampleCount, PendingRounds: agent.backlog.listRounds(),
		PreviousRound: round - 1, UncheckedRounds: agent.missed.listIntervals(),
	}
	agent.backlog.addRounds(round)
	return record, agent.Directory.saveRecord(record)
}
