package gateway

import (
	"fmt"
	"slices"
)

type submissionState string

const (
	// submissionVerifying: a worker verifies the check-in.
	submissionVerifying submissionState = "verifying"
	// submissionQueued: the workstation waits for permission to send its update.
	submissionQueued submissionState = "queued"
	// submissionUploading: the workstation sends its update.
	submissionUploading submissionState = "uploading"
	// submissionDeferred: the update is complete, and another one of the same workstation may be ready or sealed.
	submissionDeferred submissionState = "deferred"
	// submissionReady: the check-in or update is complete and waits for the sealing rule.
	submissionReady submissionState = "ready"
	// submissionSealed: the submission is in a bundle.
	submissionSealed submissionState = "sealed"
	// submissionSuspended: the submission has timed out in a draft. It joins another one after its late answer.
	submissionSuspended submissionState = "suspended"
	// submissionDropped: the submission is finalized, refused, replaced or disconnected. What was delivered is still
	// credited.
	submissionDropped submissionState = "dropped"
)

// submissionTransitions lists the successors of each state. A check-in starts as verifying, and an update as queued.
var submissionTransitions = map[submissionState][]submissionState{
	submissionVerifying: {submissionReady, submissionDropped},
	submissionQueued:    {submissionUploading, submissionDropped},
	submissionUploading: {submissionDeferred, submissionReady, submissionDropped},
	submissionDeferred:  {submissionReady, submissionDropped},
	submissionReady:     {submissionSealed, submissionDropped},
	submissionSealed:    {submissionReady, submissionSuspended, submissionDropped},
	submissionSuspended: {submissionDeferred, submissionDropped},
}

type bundleState string

const (
	// bundleSumming: a worker sums and encodes the updates of a batch.
	bundleSumming bundleState = "summing"
	// bundleCountersigning: the submissions of a batch have its commitment, and some have not answered.
	bundleCountersigning bundleState = "countersigning"
	// bundleAssembling: a worker builds each validator's message. For a batch it first verifies the countersignatures.
	bundleAssembling bundleState = "assembling"
	// bundleDelivering: the gateway collects acknowledgements, or waits for the ledger's verdict on their certificate.
	bundleDelivering bundleState = "delivering"
	// bundleBlocked: too few validators may still acknowledge. The submissions are refused, and the delivery goes on.
	bundleBlocked bundleState = "blocked"
	// bundleFinalized: the ledger has accepted the bundle, and some validators still lack their part.
	bundleFinalized bundleState = "finalized"
	// bundleEnded: the gateway has discarded the bundle. Members that it had not dropped are ready again.
	bundleEnded bundleState = "ended"
)

// bundleTransitions lists the successors of each state. A batch starts as summing, and a group as assembling.
// A head that is restored after a restart starts as finalized.
var bundleTransitions = map[bundleState][]bundleState{
	bundleSumming:        {bundleCountersigning, bundleEnded},
	bundleCountersigning: {bundleAssembling, bundleEnded},
	bundleAssembling:     {bundleDelivering, bundleEnded},
	bundleDelivering:     {bundleBlocked, bundleFinalized, bundleEnded},
	bundleBlocked:        {bundleDelivering, bundleEnded},
	bundleFinalized:      {bundleEnded},
}

func (submission *Submission) setState(next submissionState) {
	applyTransition(submissionTransitions, &submission.state, next)
}

func (sealed *bundle) setState(next bundleState) {
	applyTransition(bundleTransitions, &sealed.state, next)
}

// applyTransition panics on a transition that is not in transitions. No input from a peer or a client causes one.
func applyTransition[State ~string](transitions map[State][]State, state *State, next State) {
	if !slices.Contains(transitions[*state], next) {
		panic(fmt.Sprintf("gateway: transition from %s to %s, expected one of %v", *state, next, transitions[*state]))
	}
	*state = next
}
