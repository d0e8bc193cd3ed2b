package workstation

import (
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/client/submission"
)

// ErrAlreadyCredited reports a round that has credited an earlier process of the workstation. Client.GetReceipt
// returns the receipt.
var ErrAlreadyCredited = errors.New("the round has already credited this workstation")

// hasMaskedUpdate reports that only the update's submission can tell the round's outcome.
func (round *Round) hasMaskedUpdate() bool {
	_, err := round.participation.GetWeight()
	return errors.Is(err, ErrAlreadyMasked)
}

func isFinalFailure(err error) bool {
	_, isFinal := errors.AsType[*OutcomeError](err)
	return isFinal
}

// confirmFailure returns err, the error of a check-in, unless an earlier process has earned the round's credit. That
// is possible only if this client first saw the round after the roster.
func (round *Round) confirmFailure(ctx context.Context, err error) error {
	wasRosterOpen := round.isPhaseTrusted && round.WasCheckInOpen()
	// A validator that has admitted another check-in of the workstation refuses this one with its own reason.
	if !isFinalFailure(err) || wasRosterOpen || errors.Is(err, submission.ErrNotOnRoster) {
		return err
	}
	_, receiptErr := round.client.fetchReceipt(ctx, round.GetNumber(), false)
	switch {
	case receiptErr == nil:
		round.wasCredited.Store(true)
		return fmt.Errorf("round %d: %w", round.GetNumber(), ErrAlreadyCredited)
	case isFinalFailure(receiptErr):
		return err
	}
	return receiptErr
}
