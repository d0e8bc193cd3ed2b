package investigator

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/answer"
)

// Prices in processor time, from journal/norm-design-review.md. An invalid delivery verifies each proof alone.
const (
	batchCost     = 6 * time.Millisecond
	proofCost     = time.Millisecond
	edgeCost      = 5 * time.Microsecond
	parameterCost = 6 * time.Nanosecond
	// debtFactor gives each account 1/160 of a core, so the two accounts of 19 faulty relays get a quarter of one.
	debtFactor = 160
)

// source is one of a relay's two queues. Guests choose their relay, so they must not spend its hospital's account.
type source struct {
	relay identity.PublicKey
	// hospital is that of relay, which may be a standby.
	hospital string
	isGuest  bool
}

// account limits the verification for one source.
type account struct {
	// spent is by investigated round.
	spent map[uint64]time.Duration
	// readyAt is when the debt of the last delivery is paid.
	readyAt time.Time
	// reply is the last one, so that a retransmission is not verified again.
	reply cachedReply
}

func findSource(state *round.State, relay identity.PublicKey, received *protocol.AnswerDelivery) source {
	members := state.Membership
	gateway, _ := state.FindGateway(relay) // The node passes on deliveries of gateways only.
	hospital := members.Hospitals[gateway.GetHospital()].Name
	isGuest := func(id uint32) bool {
		return int(id) >= len(members.Workstations) || members.Workstations[id].Hospital != hospital
	}
	found := source{relay: relay, hospital: hospital}
	found.isGuest = received.Refutation != nil && isGuest(received.Refutation.Workstation)
	for index := range received.Answers {
		found.isGuest = found.isGuest || isGuest(received.Answers[index].Workstation)
	}
	return found
}

func priceDelivery(received *protocol.AnswerDelivery, parameterCount int, isValid bool) time.Duration {
	if received.Refutation != nil {
		return batchCost + time.Duration(parameterCount)*parameterCost
	}
	cost := batchCost
	for index := range received.Answers {
		cost += proofCost + time.Duration(len(received.Answers[index].Commitments)/answer.CommitmentLength)*edgeCost
		if !isValid {
			cost += batchCost
		}
	}
	return cost
}

// computeAllowance returns what next.source may spend on an investigation without a debt. It covers f refutations,
// and one delivery for each workstation of the relay's hospital or, for guests, of a hospital of the mean size.
func computeAllowance(state *round.State, next *delivery) time.Duration {
	members := state.Membership
	investigation := state.Investigations.FindAnswerable(next.Round)
	answerCount := len(members.Workstations) / len(members.Hospitals)
	if !next.isGuest {
		answerCount = 0
		for id := range members.Workstations {
			if members.Workstations[id].Hospital == next.hospital {
				answerCount++
			}
		}
	}
	// Two hospitals share as many edges as the larger one has members.
	edgeCount := answerCount*len(members.Hospitals) + len(members.Workstations)
	refutation := &protocol.AnswerDelivery{Refutation: &protocol.EdgeRefutation{}}
	refutationCost := priceDelivery(refutation, investigation.Scope.Subject.ParameterCount, true)
	return time.Duration(answerCount)*(batchCost+proofCost) + time.Duration(edgeCount)*edgeCost +
		time.Duration(identity.GetFaultLimit(len(members.Hospitals)))*refutationCost
}

// chargeCost adds cost to the investigation of round. The part of it that exceeds allowance is a debt.
func (account *account) chargeCost(now time.Time, round uint64, cost, allowance time.Duration) {
	account.spent[round] += cost
	account.readyAt = now.Add(debtFactor * min(cost, account.spent[round]-allowance))
}
