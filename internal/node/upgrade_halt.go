package node

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// advanceHaltVote submits the validator's vote to end the halt, and responds once that is ordered or the halt is over.
func (source *logSource) advanceHaltVote() {
	state := source.node.state
	roles := source.node.roleManager.roles
	if state.Domain.Round != source.task.round ||
		state.HasNoticeOf(identity.ValidatorIndex(roles.self), protocol.PayloadIdleNotice) {
		source.request.Respond(&protocol.Response{Outcome: &governance.Outcome{Round: source.task.round}})
	} else if roles.timer != nil {
		roles.timer.SubmitIdleNotice()
	}
}

// describeUpgradeHalt returns nil unless the round is halted.
func (node *Node) describeUpgradeHalt() *protocol.UpgradeHalt {
	state := node.state
	if !state.Snapshot.IsHalted {
		return nil
	}
	halt := &protocol.UpgradeHalt{
		IsReady: node.snapshots.stored == state.Context && node.isCertified(state.GetOpeningIndex()) &&
			node.log.CountMissing() == 0,
	}
	for index := range state.Committee.Keys {
		if state.HasNoticeOf(identity.ValidatorIndex(index), protocol.PayloadIdleNotice) {
			halt.EndVoters = append(halt.EndVoters, state.Membership.Hospitals[index].Name)
		}
	}
	return halt
}
