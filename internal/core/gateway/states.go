package gateway

import (
	"fmt"
	"slices"
)

type memberState string

const (
	// memberVerifying: a worker verifies the check-in.
	memberVerifying memberState = "verifying"
	// memberQueued: the workstation waits for permission to send its update.
	memberQueued memberState = "queued"
	// memberUploading: the workstation sends its update.
	memberUploading memberState = "uploading"
	// memberDeferred: the update is complete, and another one of the same workstation may be ready or sealed.
	memberDeferred memberState = "deferred"
	// memberReady: the check-in or update is complete and waits for the sealing rule.
	memberReady memberState = "ready"
	// memberSealed: the member is in a bundle.
	memberSealed memberState = "sealed"
	// memberSuspended: the member has timed out in a draft. It joins another one after its late answer.
	memberSuspended memberState = "suspended"
	// memberDropped: the member is finalized, refused, replaced or disconnected. What was delivered is still credited.
	memberDropped memberState = "dropped"
)

// memberTransitions lists the successors of each state. A check-in starts as verifying, and an update as queued.
var memberTransitions = map[memberState][]memberState{
	memberVerifying: {memberReady, memberDropped},
	memberQueued:    {memberUploading, memberDropped},
	memberUploading: {memberDeferred, memberReady, memberDropped},
	memberDeferred:  {memberReady, memberDropped},
	memberReady:     {memberSealed, memberDropped},
	memberSealed:    {memberReady, memberSuspended, memberDropped},
	memberSuspended: {memberDeferred, memberDropped},
}

type bundleState string

const (
	// bundleSumming: a worker sums and encodes the updates of a batch.
	bundleSumming bundleState = "summing"
	// bundleCountersigning: the members of a batch have its commitment, and some have not answered.
	bundleCountersigning bundleState = "countersigning"
	// bundleAssembling: a worker builds each validator's message. For a batch it first verifies the countersignatures.
	bundleAssembling bundleState = "assembling"
	// bundleDelivering: the gateway collects acknowledgements, or waits for the ledger's verdict on their certificate.
	bundleDelivering bundleState = "delivering"
	// bundleBlocked: too few validators may still acknowledge. The members are refused, and the delivery goes on.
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

func (member *Member) setState(next memberState) {
	applyTransition(memberTransitions, &member.state, next)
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
