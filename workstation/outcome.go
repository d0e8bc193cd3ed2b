package workstation

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/protocol"
)

// Outcome states how a submission ended.
type Outcome string

// Outcomes.
const (
	// OutcomeFinalized means that the contribution is on the ledger.
	OutcomeFinalized Outcome = "finalized"
	// OutcomeLate means that the check-in or the update missed its deadline.
	OutcomeLate Outcome = "late"
	// OutcomeRefused means that the request or the update is invalid.
	OutcomeRefused Outcome = "refused"
	// OutcomeRoundAborted means that the round ended without an aggregate and without this contribution.
	OutcomeRoundAborted Outcome = "round_aborted"
	// OutcomeUnknown means that the call ended before the ledger decided. Client.GetReceipt tells the outcome later.
	OutcomeUnknown Outcome = "unknown"
)

// ErrClosed ends the calls of a closed Client.
var ErrClosed = errors.New("the client is closed")

// ErrReceiptDenied reports that validators refuse to say whether a workstation is credited. The audit log says it.
var ErrReceiptDenied = errors.New("the validators refuse the request for the receipt, so the update may or may not " +
	"be credited")

// OutcomeError is a final negative answer. It rests on a local check, on an entry that a quorum has signed, or on
// the refusals of more validators than can be Byzantine; one validator's claim never causes it. Behind a firewall, the
// cause of a certified failure may be the own validator's statement, and Reason then says so. The own hospital
// is also believed that it takes no part in Config.Study.
type OutcomeError struct {
	Outcome Outcome
	Round   uint64
	Reason  string
	cause   error
}

func (failure *OutcomeError) Error() string {
	return fmt.Sprintf("round %d: %s: %s", failure.Round, failure.Outcome, failure.Reason)
}

func (failure *OutcomeError) Unwrap() error { return failure.cause }

func newOutcomeError(outcome Outcome, round uint64, cause error) *OutcomeError {
	return &OutcomeError{Outcome: outcome, Round: round, Reason: cause.Error(), cause: cause}
}

// GetOutcome returns the outcome that err, the error of a submission, stands for.
func GetOutcome(err error) Outcome {
	if err == nil {
		return OutcomeFinalized
	}
	if failure, isFinal := errors.AsType[*OutcomeError](err); isFinal {
		return failure.Outcome
	}
	return OutcomeUnknown
}

// finalOutcomes holds the refusal codes that no retry can change.
var finalOutcomes = map[protocol.RefusalCode]Outcome{
	protocol.RefusalLate:      OutcomeLate,
	protocol.RefusalInvalid:   OutcomeRefused,
	protocol.RefusalNotJoined: OutcomeRefused,
	protocol.RefusalAborted:   OutcomeRoundAborted,
}
