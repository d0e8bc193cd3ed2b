// Package investigation is the part of the ledger's state machine that finds the source of an oversized update.
//
// The result of a round with two mask layers may select one of them. At the start of the next round, the validators
// order their shares of that layer's keys, recompute its commitments, and vote on those that differ. The package is
// deterministic and has no I/O or clock. docs/investigations.md describes the protocol.
package investigation

import (
	"encoding/binary"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// Subject is all that an investigation needs of the ended round. It is immutable, and part of the next snapshot.
type Subject struct {
	Roster protocol.Roster
	// Model is the digest of the model on which the round trained.
	Model  wire.Digest
	Layout dispersal.Layout
	Layer  int
	// Holders names the hospital of each of that round's validators, whose indexes may have changed since.
	Holders []string
	// Members lists the credited workstations, in order of hospital.
	Members []Member
	// IsSampled is set, from protocol 6 on, if nothing but auditlog.TriggerSampled has selected the round.
	IsSampled bool `cbor:",omitempty"`
}

// Member is one credited workstation.
type Member struct {
	_        struct{} `cbor:",toarray"`
	Position int
	Budget   uint64
	// CheckIn is the digest under which the validators hold their shares.
	CheckIn wire.Digest
	// Commitments has the form of one mask layer, with the opened layer's key as escrow.MaskKey.
	Commitments escrow.Commitments
	Statement   layerproof.Statement
	// Challenge and FingerprintBinding are the arguments of Statement.ExtendBinding.
	Challenge, FingerprintBinding wire.Digest
}

// SharesPerMember counts a member's shares in a protocol.PayloadLayerShares: that of the opened key, and then that of
// the self-mask seed. The seed is already public, but a validator that has restarted no longer knows it.
const SharesPerMember = 2

// Policy decides whether a published round is investigated.
type Policy struct {
	// Budget is the sum of the credited members' norm budgets.
	Budget         uint64
	IsAfterFailure bool
	// Interval is the inverse of the probability of a sample.
	Interval uint64
}

// FindTrigger returns the auditlog.Investigation.Trigger of result, or "" if the round is not investigated.
func (policy Policy) FindTrigger(roster *protocol.Roster, result *protocol.Result) string {
	sample := wire.Domain{}.Hash("investigation-sample", result.Seed)
	switch {
	case !roster.HasTwoLayers():
		// Opening the only layer would unmask every update.
		return ""
	case !result.IsModelApplied:
		return auditlog.TriggerSkipped
	case result.AggregateNorm > policy.Budget:
		return auditlog.TriggerOverBudget
	case policy.IsAfterFailure:
		// Validators learn the seed before the result, so a coalition could otherwise fail just the sampled rounds.
		return auditlog.TriggerAfterFailure
	case binary.LittleEndian.Uint64(sample[:])%policy.Interval == 0:
		return auditlog.TriggerSampled
	}
	return ""
}

// ListTargets returns the secrets of a protocol.PayloadLayerShares.
func (subject *Subject) ListTargets() (targets []escrow.RecoveryTarget) {
	for _, member := range subject.Members {
		targets = append(targets, escrow.RecoveryTarget{Commitments: member.Commitments, Secret: escrow.MaskKey},
			escrow.RecoveryTarget{Commitments: member.Commitments, Secret: escrow.SelfMaskSeed})
	}
	return targets
}

func (subject *Subject) newGraph() *mask.Graph {
	return subject.Roster.NewGraph(wire.HashBytes(wire.Encode(subject.Roster)), subject.Model)
}

func (subject *Subject) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: subject.Roster.Domain.Round}
}
