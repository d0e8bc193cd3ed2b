package workstation

import (
	"context"
	"strings"

	"tavora.example/fedledger/internal/protocol"
)

// ReportFailure tells the own hospital's validator, and no other, why this workstation has no credit in round. The
// validator's dashboard shows the first 400 bytes of reason without a login, so reason must hold no patient data.
// outcome is OutcomeLate, OutcomeRefused, OutcomeRoundAborted, "absent" or "trainer_failed". The report is sent once
// and changes nothing on the ledger.
func (client *Client) ReportFailure(ctx context.Context, round uint64, outcome Outcome, reason string) error {
	reason = strings.ToValidUTF8(reason[:min(len(reason), protocol.MaxFailureReasonBytes)], "")
	own, isKnown := client.findOwnValidator()
	if !isKnown {
		return errUnknownHospital
	}
	ctx, release := client.pool.bindContext(ctx)
	defer release()
	ctx, cancel := context.WithTimeout(ctx, client.pool.silenceTimeout)
	defer cancel()
	opened, err := client.pool.dial(ctx, own)
	if err != nil {
		return err
	}
	defer opened.Close()
	single := &attempt{client: client, target: own, connection: opened}
	_, err = single.call(ctx, protocol.Request{
		Operation:     protocol.ReportFailure,
		FailureReport: protocol.FailureReport{Round: round, Outcome: string(outcome), Reason: reason},
	})
	return err
}
