package round

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// ChainsPerValidator counts the chain of its own hospital and that of identity.RemoteHospitals. A light gateway has
// only the former. A faulty gateway can force the repair of each of its heads, so this is a factor of the close bound.
const ChainsPerValidator = 2

// ChainView is what the ledger has decided about the chains of a round.
//
// A chain is the sequence of the accepted batches of one gateway for its own hospital, or for all others. Each batch
// commits to the sum of its own members and those of all batches before it. So only the last one, the head, is summed
// or repaired.
type ChainView interface {
	// GetVerdict returns the decision on the group or batch with digest subject.
	GetVerdict(subject wire.Digest) Verdict
	// GetHead returns the head of the chain of gateway for hospital, or nil.
	GetHead(gateway identity.GatewayIndex, hospital identity.HospitalIndex) *Batch
}

type chainID struct {
	gateway  identity.GatewayIndex
	hospital identity.HospitalIndex
}

// GetHead implements ChainView.
func (state *State) GetHead(gateway identity.GatewayIndex, hospital identity.HospitalIndex) *Batch {
	return state.headsByChain[chainID{gateway, hospital}]
}

// getHeadDigest returns the digest of the head of the chain of commitment, or zero.
func getHeadDigest(view ChainView, commitment *protocol.BatchCommitment) wire.Digest {
	if head := view.GetHead(commitment.Gateway, commitment.Hospital); head != nil {
		return head.Digest
	}
	return wire.Digest{}
}

// BatchStatus is the position of a batch relative to its chain.
type BatchStatus uint8

// Batch statuses. The last two are final.
const (
	// BatchPending may yet be accepted.
	BatchPending BatchStatus = iota
	BatchHead
	// BatchSuperseded is accepted, and so is its child.
	BatchSuperseded
	// BatchUnacceptable is rejected, or would be because its parent can no longer be the head.
	BatchUnacceptable
)

// GetBatchStatus returns the status of the batch with commitment. digest is zero before it is countersigned.
func GetBatchStatus(view ChainView, digest wire.Digest, commitment *protocol.BatchCommitment) BatchStatus {
	head := getHeadDigest(view, commitment)
	verdict := view.GetVerdict(digest)
	isParentPending := commitment.HasParent() && view.GetVerdict(commitment.Parent) == VerdictPending
	switch {
	case digest == head && head != wire.Digest{}:
		return BatchHead
	case verdict == VerdictAccepted:
		return BatchSuperseded
	case verdict == VerdictPending && (commitment.Parent == head || isParentPending):
		return BatchPending
	}
	return BatchUnacceptable
}

// decideBatch accepts batch if it is a child of its chain's head. Two siblings would both be credited, but only one
// would be summed.
func (state *State) decideBatch(batch *Batch) {
	commitment := batch.GetCommitment()
	switch {
	case state.verdicts[batch.Digest] != VerdictPending:
		return
	case GetBatchStatus(state, batch.Digest, commitment) == BatchUnacceptable,
		state.hasCreditedMember(commitment):
		state.setBatchVerdict(batch, VerdictRejected)
	case commitment.Parent != getHeadDigest(state, commitment):
		// The batch waits for its parent, so that a leader gains nothing by ordering the two in reverse.
		state.earlyBatches[commitment.Parent] = append(state.earlyBatches[commitment.Parent], batch)
		return
	default:
		state.extendChain(batch)
	}
	children := state.earlyBatches[batch.Digest]
	delete(state.earlyBatches, batch.Digest)
	for _, child := range children {
		state.decideBatch(child)
	}
}

func (state *State) extendChain(batch *Batch) {
	commitment := batch.GetCommitment()
	parent := commitment.Parent
	state.headsByChain[chainID{commitment.Gateway, commitment.Hospital}] = batch
	state.setBatchVerdict(batch, VerdictAccepted)
	state.Batches = append(state.Batches, batch)
	state.Heads = slices.DeleteFunc(state.Heads, func(head *Batch) bool { return head.Digest == parent })
	state.Heads = append(state.Heads, batch)
	state.creditMembers(&batch.Certificate.Manifest)
}
