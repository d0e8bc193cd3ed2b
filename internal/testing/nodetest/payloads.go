package nodetest

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
)

// SignPayload returns a payload with the validator's signature.
func (validator *Validator) SignPayload(round uint64, kind protocol.PayloadKind, body []byte) protocol.Payload {
	committee := validator.cluster.Committee
	payload := protocol.Payload{
		Epoch: committee.Epoch, Round: round, Author: identity.ValidatorIndex(validator.Index), Kind: kind, Body: body,
	}
	payload.Signature = validator.Key.Sign(payload.ComputeDigest(committee.Ledger))
	return payload
}

// InjectPayloads delivers payloads to each of targets as if the validator had sent them.
func (validator *Validator) InjectPayloads(targets []*Validator, payloads ...protocol.Payload) {
	message := consensus.NewMessage(ledger.KindPayloads, validator.cluster.Committee.Epoch, payloads)
	for _, target := range targets {
		validator.cluster.Inject(validator.Index, target.Index, message)
	}
}

// ProposePayloads sends a block of payloads in the name of validator 0, which must lead an idle ledger.
func (cluster *Cluster) ProposePayloads(payloads []protocol.Payload) {
	committee := cluster.Committee
	leader := cluster.Validators[0]
	start := len(cluster.Delivered)
	cluster.Inject(0, 1, consensus.NewMessage(consensus.KindRecoveryRequest, committee.Epoch, consensus.Nonce{}))
	cluster.RunFor(3 * Latency)
	var certificates safety.Certificates
	for _, envelope := range cluster.Delivered[start:] {
		if message := envelope.Message; message.Kind == consensus.KindRecoveryResponse {
			certificates = Decode[consensus.Envelope[consensus.RecoveryResponse]](message.Header).Value.Certificates
		}
	}
	var references []safety.Reference
	for _, payload := range payloads {
		digest := payload.ComputeDigest(committee.Ledger)
		references = append(references, safety.Reference{Digest: digest, BodyBytes: uint32(len(payload.Body))})
	}
	block := safety.NewBlock(committee, certificates.Highest.Header, certificates.GetView(), references)
	vote := safety.NewVote(committee, leader.Key, block.Header)
	proposal := consensus.Proposal{Block: *block, Justification: certificates, Signature: vote.Signature}
	leader.InjectPayloads(cluster.Validators[1:], payloads...)
	for _, target := range cluster.Validators[1:] {
		cluster.Inject(0, target.Index, consensus.NewMessage(consensus.KindProposal, committee.Epoch, proposal))
	}
	cluster.RunFor(2 * time.Second)
}
