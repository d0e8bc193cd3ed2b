package audit

import (
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
)

// witnessedHead is the head in one witnessed.json.
type witnessedHead struct {
	*source
	cosigners []*policyNode
	// signers holds the epochs that the file proves, up to that of the head.
	signers *auditlog.Verifier
}

// isOfEndedEpoch reports whether the head rests only on keys that trusted knows to be replaced. The fault limit does
// not cover those, so a faulty witness may hold a quorum of them.
func (witnessed witnessedHead) isOfEndedEpoch(trusted *auditlog.Verifier) bool {
	return witnessed.signers.Rewind(trusted.GetEpoch()).ComputeFingerprint() != trusted.ComputeFingerprint()
}

// listCurrentHeads returns the heads that the latest epoch of trusted, or a successor, has signed.
func (requirement witnessRequirement) listCurrentHeads(trusted *auditlog.Verifier) (heads []*source) {
	for _, witnessed := range requirement.witnessedHeads {
		if !witnessed.isOfEndedEpoch(trusted) {
			heads = append(heads, witnessed.source)
		}
	}
	return heads
}

// findEndedEpochFork compares tree, which reaches the latest epoch of trusted, with the heads of ended epochs. It
// returns one that contradicts tree if the cosigners of such heads satisfy the policy, and so include an honest one.
// With fewer cosigners, the error wraps ErrIncomplete.
func (requirement witnessRequirement) findEndedEpochFork(
	trusted *auditlog.Verifier, tree *sampledTree,
) (forked *source, err error) {
	var names []string
	cosignedSizes := map[*policyNode]int64{}
	for _, witnessed := range requirement.witnessedHeads {
		isContradicted := witnessed.head.Size > tree.Size || tree.findForkedSource([]*source{witnessed.source}) != nil
		if isContradicted && witnessed.isOfEndedEpoch(trusted) {
			forked = witnessed.source
			names = append(names, witnessed.name)
			for _, cosigner := range witnessed.cosigners {
				cosignedSizes[cosigner] = witnessed.head.Size
			}
		}
	}
	if forked == nil || requirement.quorum.computeWitnessedSize(cosignedSizes) > 0 {
		return forked, nil
	}
	return nil, &unprovenForkError{strings.Join(names, " and ")}
}

// unprovenForkError wraps ErrIncomplete.
type unprovenForkError struct{ witnesses string }

func (unproven *unprovenForkError) Error() string {
	return fmt.Sprintf("%v: %s cosigned a checkpoint of an ended epoch that contradicts the log, but too few "+
		"witnesses for the policy did, so either that file is forged or the log was rewritten; add the files of the "+
		"other witnesses or compare an earlier copy of the log, and omit that file if it is forged",
		ErrIncomplete, unproven.witnesses)
}

func (*unprovenForkError) Unwrap() error { return ErrIncomplete }
