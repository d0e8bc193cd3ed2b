package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// The ledger rejects a replacement if another gateway has credited one of its added members. Each such member can cost
// the time of a batch, so the gateway repeats the original batch alone before the bound ends
// (journal/bug-rejected-replacements.md).

func isInOriginalBatch(submission *Submission) bool { return submission.isInOriginalBatch }

func setOriginalBatch(submissions []*Submission, isMember bool) {
	for _, submission := range submissions {
		submission.isInOriginalBatch = isMember
	}
}

// recordOwnRejection is called for each bundle that is about to end.
func (list *bundleList) recordOwnRejection(sealed *bundle) {
	if list.Phase != protocol.PhaseSubmit || list.isRemote(sealed.hospital) || !sealed.isDelivered() ||
		list.Progress.GetVerdict(sealed.delivery.subject) == round.VerdictAccepted {
		return
	}
	credited := slices.DeleteFunc(slices.Clone(sealed.submissions), func(submission *Submission) bool {
		return !list.isFinalized(submission)
	})
	if len(credited) > 0 && list.isDue() {
		list.lateRejectionCount++
	}
	if slices.ContainsFunc(credited, isInOriginalBatch) {
		setOriginalBatch(sealed.submissions, false)
	}
}

// selectOriginalSubmissions returns those of ready, which is not empty, that the next batch may take.
func (list *bundleList) selectOriginalSubmissions(ready []*Submission) []*Submission {
	if list.lateRejectionCount < maxLateRejectionCount || !slices.ContainsFunc(ready, isInOriginalBatch) {
		return ready
	}
	return slices.DeleteFunc(slices.Clone(ready), func(submission *Submission) bool {
		return !submission.isInOriginalBatch
	})
}
