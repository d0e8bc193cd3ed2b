package agent

import "context"

// withheldTrainerReason replaces a trainer's own message, or a reason that quotes its file. Either can name a patient.
const withheldTrainerReason = "run 'fedledger workstation status' on the workstation for the reason"

// startFailureReport sends the outcome of record to the own validator in the background, so that an unreachable
// validator delays no check-in.
func (work *participation) startFailureReport(ctx context.Context, record Record) {
	if record.Outcome == OutcomeTrainerFailed || work.isFileRefused {
		record.Reason = withheldTrainerReason
	}
	work.reporters.Go(func() {
		err := work.client.ReportFailure(ctx, record.Round, record.Outcome, record.Reason)
		if err != nil {
			work.logger.Debug("the failure report was not delivered", "round", record.Round, "error", err)
		}
	})
}
