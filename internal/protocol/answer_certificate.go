package protocol

import (
	"encoding/binary"
	"iter"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// MaxAnswersPerDelivery bounds the time for which one delivery occupies a validator's worker.
const MaxAnswersPerDelivery = 256

// AnswerDelivery is the header of wire.KindAnswerDelivery. It has answers or one refutation.
type AnswerDelivery struct {
	// Round is the investigated round.
	Round      uint64
	Answers    []answer.Answer `cbor:",omitempty"`
	Refutation *EdgeRefutation `cbor:",omitempty"`
}

// EdgeRefutation is the refutation of the dispute that Workstation has with Neighbor.
type EdgeRefutation struct {
	Workstation, Neighbor uint32
	Refutation            answer.Refutation
}

// AnswerSummary is what the ledger needs of a verified AnswerDelivery. It leaves out the norm proofs.
type AnswerSummary struct {
	Round   uint64
	Answers []VerifiedAnswer `cbor:",omitempty"`
	Edge    *RecomputedEdge  `cbor:",omitempty"`
}

// ComputeDigest returns what a validator of committee signs for summary. It is the same in all rounds of the epoch.
func (summary *AnswerSummary) ComputeDigest(committee *identity.Committee) wire.Digest {
	return committee.GetDomain(summary.Round).Hash("answer-summary", summary)
}

// VerifiedAnswer is an answer without its proof.
type VerifiedAnswer struct {
	_           struct{} `cbor:",toarray"`
	Workstation uint32
	// Hospital is an index as of the investigated round.
	Hospital     identity.HospitalIndex
	MaskedSketch sketch.Sketch
	Edges        EdgeList
}

// RecomputedEdge is the correct commitment to a disputed edge.
type RecomputedEdge struct {
	Evidence   answer.Evidence
	Commitment normproof.Commitment
}

// AnswerAttestation is the header of wire.KindAnswerAttestation. It signs the digest of an AnswerSummary.
type AnswerAttestation struct {
	Digest    wire.Digest
	Signature identity.Signature
}

// AnswerCertificate has the attestations of f+1 validators, so an honest one has verified what Summary states.
type AnswerCertificate struct {
	Summary      AnswerSummary
	Attestations []identity.Attestation
}

// AnswerNotice states that its author's deadline for the answers of Round has passed, and that every
// AnswerCertificate that it knew then is finalized.
type AnswerNotice struct {
	Round uint64
}

// Edge is a commitment to the edge between a workstation and Neighbor of Hospital.
type Edge struct {
	Neighbor   uint32
	Hospital   identity.HospitalIndex
	Commitment normproof.Commitment
}

// EdgeList holds edges in a fixed-width little-endian form, because an investigation has about 140,000 of them.
type EdgeList []byte

const edgeSizeBytes = 4 + 2 + answer.CommitmentLength

// AppendEdge returns list with edge at its end.
func (list EdgeList) AppendEdge(edge Edge) EdgeList {
	list = binary.LittleEndian.AppendUint32(list, edge.Neighbor)
	list = binary.LittleEndian.AppendUint16(list, uint16(edge.Hospital))
	return append(list, edge.Commitment[:]...)
}

// IterateEdges yields the edges of a list that AppendEdge has built.
func (list EdgeList) IterateEdges() iter.Seq[Edge] {
	return func(yield func(Edge) bool) {
		for data := range slices.Chunk(list, edgeSizeBytes) {
			edge := Edge{
				Neighbor:   binary.LittleEndian.Uint32(data),
				Hospital:   identity.HospitalIndex(binary.LittleEndian.Uint16(data[4:])),
				Commitment: normproof.Commitment(data[6:]),
			}
			if !yield(edge) {
				return
			}
		}
	}
}
