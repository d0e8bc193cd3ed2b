package operator

import (
	"bytes"
	"context"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
)

// SubmitLeadChange returns the round at whose end the ledger has applied change. It waits for that end, because the
// ledger checks a lead's change again after the round's proposals and earlier changes.
func (client *Client) SubmitLeadChange(ctx context.Context, change *governance.Change) (round uint64, err error) {
	outcome, err := client.SubmitAction(ctx, &governance.Action{Lead: change}, nil)
	if err != nil {
		return 0, err
	}
	round = outcome.Round
	if client.OnLeadChangeQueued != nil {
		client.OnLeadChangeQueued(round)
	}
	switch decision, err := client.fetchLeadDecision(ctx, round, change); {
	case err != nil:
		return 0, err
	case decision == nil:
		return 0, fmt.Errorf("the log has no decision on the change at the end of round %d", round)
	case decision.Outcome != auditlog.OutcomeApplied:
		return 0, fmt.Errorf("the ledger rejected the change at the end of round %d: %s", round, decision.Reason)
	}
	return round, nil
}

// fetchLeadDecision waits for the end of round. It returns nil if the hospital's change was not queued in that round.
func (client *Client) fetchLeadDecision(
	ctx context.Context, round uint64, change *governance.Change,
) (decision *auditlog.LeadChange, err error) {
	var entries []*auditlog.LeadChange
	err = client.WaitForRoundEnd(ctx, round)
	if err == nil {
		err = pollUntilSuccess(ctx, func() (err error) {
			entries, err = client.fetchOwnLeadChanges(ctx, round)
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the end of round %d applies or rejects the change, and 'fedledger study show' "+
			"tells", err, round)
	}
	for _, entry := range entries {
		isEqual := bytes.Equal(entry.Change, auditlog.FormatEntry(change))
		if isEqual && (decision == nil || entry.Outcome == auditlog.OutcomeApplied) {
			decision = entry
		}
	}
	return decision, nil
}

// fetchOwnLeadChanges returns the hospital's entries between the result of round and the next opening.
func (client *Client) fetchOwnLeadChanges(ctx context.Context, round uint64) (own []*auditlog.LeadChange, err error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	response, err := client.sendRequest(ctx, protocol.Request{Operation: protocol.GetResult, Round: round}, nil)
	if err != nil {
		return nil, err
	}
	index, _, err := response.Proof.VerifyInclusion()
	for err == nil {
		var lines [][]byte
		lines, err = client.fetchEntries(ctx, index, protocol.MaxEntriesPerResponse, status.Epoch)
		for _, line := range lines {
			if _, isOpening := auditlog.ParseOpenedRound(line); isOpening {
				return own, nil
			}
			entry := parseEntryOfType[auditlog.LeadChange](line, auditlog.TypeLeadChange)
			if entry != nil && entry.Hospital == status.Hospital {
				own = append(own, entry)
			}
		}
		index += int64(len(lines))
	}
	return nil, err
}
