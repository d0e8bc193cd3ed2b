package governance

import (
	"cmp"

	"tavora.example/fedledger/internal/membership"
)

// UseProtocol3Rules selects the earlier form of each rule that protocol 4 has changed.
func (executor *Executor) UseProtocol3Rules() { executor.isProtocol3 = true }

// isBlocking reports whether proposal counts toward its proposer's limit of one for a model, or of one for a pin.
func (executor *Executor) isBlocking(proposal Proposal) bool {
	return proposal.Outcome == "" || executor.isProtocol3
}

// applyChange returns a valid copy of members with change. It refuses what only an earlier protocol accepted, because
// a proposal of that protocol may still be open.
func (executor *Executor) applyChange(
	members *membership.Membership, change *Change,
) (*membership.Membership, error) {
	var err error
	switch {
	case executor.isProtocol3:
	case change.IsForOtherStudy():
		return executor.applyStudyChange(members, change)
	case change.hasRequest():
		err = change.verifyRequest()
	case change.Kind == SetSettings:
		// The copy gets the default momentum of a new optimizer, which applyTo then keeps.
		members = new(*members)
		err = members.Settings.UpdateExplicitly(change.Settings)
	}
	if err != nil {
		return nil, err
	}
	changed, err := executor.attachLargeManifest(change).applyTo(members)
	if err == nil && !executor.isProtocol3 {
		err = cmp.Or(changed.CheckQuotaLimit(members), changed.CheckPrecision(members),
			checkStudiesAfter(change, members, changed))
	}
	return changed, err
}
