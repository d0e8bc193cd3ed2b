package agent

import "context"

// withheldTrainerReason replaces a trainer's own message, which can name a patient's file.
const withheldTrainerReason = "run 'fedledger workstation status' on the workstation for the trainer's message"

// startFailureReport sends the outcome of record to the own validator in the background, so that an unreachable
// validator delays no check-in.
func (agent *agent) startFailureReport(ctx context.Context, record Record) {
	if record.Outcome == OutcomeTrainerFailed {
		record.Reason = withheldTrainerReason
	}
	agent.reporters.Go(func() {
		err := agent.client.ReportFailure(ctx, record.Round, record.Outcome, record.Reason)
		if err != nil {
			agent.logger.Debug("the failure report was not delivered", "round", record.Round, "error", err)
		}
	})
}
