package simulation

import (
	"slices"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/wire"
)

// staleProposer is the host of a leader that tries to fork: after a timeout it extends a block two below the highest
// certified one, and so competes with one that may be finalized. Only the lock rule stops that.
type staleProposer struct {
	host.Host
	validator *validator
}

// Send implements host.Host.
func (proposer staleProposer) Send(to identity.PublicKey, message wire.Message) {
	if message.Kind == consensus.KindProposal {
		envelope := decode[consensus.Envelope[consensus.Proposal]](message.Header)
		if proposal := &envelope.Value; proposal.Justification.Timeout != nil &&
			proposer.rewriteProposal(envelope.Epoch, proposal) {
			proposer.validator.world.count("stale proposals")
			message = consensus.NewMessage(consensus.KindProposal, envelope.Epoch, proposal)
		}
	}
	proposer.Host.Send(to, message)
}

func (proposer staleProposer) rewriteProposal(epoch uint64, proposal *consensus.Proposal) (isRewritten bool) {
	world := proposer.validator.world
	for _, certificate := range slices.Backward(world.signatures.certificates[epoch]) {
		if certificate.Header.Height+2 <= proposal.Justification.Highest.Header.Height {
			committee := world.history.getCommittee(epoch)
			proposal.Block = *safety.NewBlock(committee, certificate.Header, proposal.Block.Header.View,
				proposal.Block.References)
			proposal.Justification = safety.Certificates{Highest: certificate, Timeout: proposal.Justification.Timeout}
			proposal.Signature = safety.NewVote(committee, proposer.validator.key, proposal.Block.Header).Signature
			return true
		}
	}
	return false
}
