package byzantine

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func (adversary *Adversary) findRole() {
	adversary.author = adversary.self
	index := membership.FindLightGateway(adversary.genesis.Membership.Hospitals, adversary.key.GetPublicKey())
	if index >= 0 {
		adversary.self = identity.GatewayIndex(index).GetHospital().GetValidator()
		adversary.author = identity.ValidatorIndex(index)
	}
}

func (adversary *Adversary) isLightGateway() bool {
	return adversary.committee.IsLightGateway(adversary.author.GetGateway())
}

// impersonateValidator makes a standby with one of the behaviors that need a vote or a share act as if it had them.
// With each heartbeat it sends the payloads that only a validator may submit, and a vote in its validator's name.
func (faulty *faultyHost) impersonateValidator(peer int) {
	now := faulty.Now()
	notice := protocol.Notice{UnixMillis: now.UnixMilli()}
	revocation := governance.Submission{Action: governance.Action{RevokeStandby: true}}
	attacks := []struct {
		behavior scenario.ValidatorFaultKind
		kind     protocol.PayloadKind
		body     any
	}{
		{scenario.Censor, protocol.PayloadRosterNotice, notice},
		{scenario.Censor, protocol.PayloadDropoutNotice, notice},
		{scenario.BadShares, protocol.PayloadRecovery, protocol.Recovery{Shares: make([]byte, shareSizeBytes)}},
		{scenario.Equivocate, protocol.PayloadResult, protocol.Result{}},
		{scenario.Equivocate, protocol.PayloadGovernance, revocation},
	}
	var payloads []protocol.Payload
	for _, attack := range attacks {
		if faulty.isLightGateway() && faulty.takeOpportunity(attack.behavior) {
			payloads = append(payloads, faulty.signPayload(protocol.Payload{
				Epoch: faulty.committee.Epoch, Round: faulty.status.Load().Round, Author: faulty.author,
				Kind: attack.kind,
			}, attack.body))
			faulty.countAction(attack.behavior, "payloads_of_a_validator")
		}
	}
	if len(payloads) > 0 {
		faulty.sendEnvelope(peer, consensus.KindVote, safety.Vote{Signer: faulty.self})
		faulty.sendEnvelope(peer, ledger.KindPayloads, payloads)
	}
}
