package node

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// A member's workstations may reach only its gateway. So a gateway whose key a quorum has replaced may read the next
// opening, which names its successor. Like a departed validator, it has departureTimeout within that round.

// listReplacedGateways returns the keys that have that right now. previous may be nil.
func (node *Node) listReplacedGateways(previous *validatorAccess) (keys []identity.PublicKey) {
	context := node.state.Context
	switch {
	case previous == nil || !node.ledger.IsReady():
		return nil // The replacement may be old.
	case previous.Context != context:
	case node.Host.Now().Sub(node.openedAt) < departureTimeout:
		return previous.ReplacedKeys
	default:
		return nil
	}
	for _, hospital := range previous.Context.Membership.Hospitals {
		_, isEnrolled := context.FindGateway(hospital.Key)
		isRemoved := membership.FindHospital(context.Membership.Hospitals, hospital.Name) < 0
		if hospital.IsMember && !isEnrolled && !isRemoved {
			keys = append(keys, hospital.Key)
		}
	}
	return keys
}

// isOpeningQuery reports whether query asks only for the public opening of the current round.
func (node *Node) isOpeningQuery(query *protocol.Query) bool {
	request := query.Request
	return request.Operation == protocol.GetOpening && request.Round == node.state.Domain.Round &&
		len(request.KnownSizes) == 0 && !request.IsRoundEnded && request.Study == 0
}
