package submission

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// AbsenceClaim is one validator's evidence that an ended round has not credited a workstation.
type AbsenceClaim struct {
	Round uint64
	Key   identity.PublicKey
	// Names must have no contribution either, which a replaced key may have signed.
	Names []string
	// Opening is the proof of the round_open entry, from the refusal of protocol.GetReceipt.
	Opening *auditlog.Proof
	// Result is the answer to protocol.GetResult.
	Result *protocol.Response
	// FetchEntries returns the validator's answer to protocol.GetEntries.
	FetchEntries func(start, end int64) ([][]byte, error)
}

// VerifyAbsence reads all entries from the round's opening to its certified result, and requires that none of them is
// a contribution signed by claim.Key or credited to claim.Names. It holds one response in memory at a time.
func (trust *Trust) VerifyAbsence(claim AbsenceClaim) error {
	if _, err := trust.VerifyResult(claim.Result, claim.Round); err != nil {
		return err
	}
	if claim.Opening == nil {
		return fmt.Errorf("the refusal has no proof, expected that of the round_open entry of round %d", claim.Round)
	}
	// The opening's checkpoint needs no signatures: the entries must lead from it to the path of the result.
	frontier, startErr := claim.Opening.GetFrontier()
	expected, endErr := claim.Result.Proof.GetFrontier()
	opening, parseErr := auditlog.ParseEntry[auditlog.RoundOpen]([]byte(claim.Opening.Entry), auditlog.TypeRoundOpen)
	if err := errors.Join(startErr, endErr, parseErr); err != nil {
		return err
	}
	if opening.Round != claim.Round {
		return fmt.Errorf("the round_open entry is of round %d, expected %d", opening.Round, claim.Round)
	}
	domain := trust.GetVerifier().GetCommittee().GetDomain(claim.Round)
	domain.Epoch = opening.Epoch
	frontier.Append([]byte(claim.Opening.Entry))
	for frontier.Size < expected.Size {
		entries, err := claim.FetchEntries(frontier.Size, expected.Size)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			return fmt.Errorf("the response has no entries, expected %d to %d", frontier.Size, expected.Size)
		}
		for _, entry := range entries {
			credit, err := auditlog.ParseEntry[auditlog.Contribution](entry, auditlog.TypeContribution)
			// The key may have been enrolled at any hospital in that round.
			if err == nil &&
				(slices.Contains(claim.Names, credit.Workstation) || isSignedBy(credit, domain, claim.Key)) {
				return fmt.Errorf("entry %d credits the workstation in round %d", frontier.Size, claim.Round)
			}
			frontier.Append(entry)
		}
	}
	if frontier.Size != expected.Size || !slices.Equal(frontier.Hashes, expected.Hashes) {
		return fmt.Errorf("the entries of round %d do not lead to its result at index %d", claim.Round, expected.Size)
	}
	return nil
}
