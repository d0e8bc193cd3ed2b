package migration

import (
	"github.com/fxamacker/cbor/v2"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// version2KindOffset is added to each kind below in version 2.
const version2KindOffset = 9

// Payload kinds, with the type of their body. Version 1 lacks the last four.
const (
	payloadCheckIns      protocol.PayloadKind = 1 + iota // checkInCertificate
	payloadRosterNotice                                  // notice
	payloadBatch                                         // batchCertificate
	payloadDropoutNotice                                 // notice
	_                                                    // recovery shares, which change no entry
	payloadResult                                        // resultVote
	payloadEquivocation                                  // protocol.Equivocation
	payloadGovernance                                    // submission
	payloadIdleNotice                                    // notice
	payloadFailureNotice                                 // notice
	payloadAnswers                                       // answerCertificate
	payloadAnswerNotice                                  // answerNotice
)

// These types are the payload bodies, with the fields of both versions. A field of type any does not affect the log.
type (
	checkInCertificate struct {
		Group struct {
			Gateway, Hospital any
			CheckIns          []checkIn
		}
		Acknowledgements []struct {
			_           struct{} `cbor:",toarray"`
			Attestation any
			Accepted    protocol.Bitmap
		}
	}
	checkIn struct {
		_                         struct{} `cbor:",toarray"`
		Workstation, SampleCount  uint32
		Commitments               []byte
		CiphertextRoot, Signature any
	}
	batchCertificate struct {
		Manifest         batchManifest
		Acknowledgements any
	}
	batchManifest struct {
		Commitment        batchCommitment
		Countersignatures []struct {
			_           struct{} `cbor:",toarray"`
			Fingerprint []byte
			Signature   identity.Signature
		}
		CumulativeFingerprint []byte `cbor:",omitempty"`
	}
	batchCommitment struct {
		Gateway, Hospital uint16
		Parent            wire.Digest `cbor:",omitzero"`
		Root              wire.Digest
		Members           []batchMember
	}
	batchMember struct {
		_            struct{} `cbor:",toarray"`
		Workstation  uint32
		UpdateDigest wire.Digest
	}
	notice struct {
		UnixMillis int64
		NormLevel  uint8
	}
	resultVote struct {
		Aggregate, Model, Seed, OptimizerState wire.Digest
		IsModelApplied                         bool
		AggregateNorm                          uint64
		MetricSums                             [16]struct{ Score, Coverage struct{ For, Against int64 } }
		HospitalSketches                       struct {
			_    struct{} `cbor:",toarray"`
			Data cbor.ByteString
		}
	}
	answerNotice      struct{ Round uint64 }
	answerCertificate struct {
		Summary      answerSummary
		Attestations any
	}
	answerSummary struct {
		Round   uint64
		Answers []verifiedAnswer
		Edge    *recomputedEdge
	}
	verifiedAnswer struct {
		_            struct{} `cbor:",toarray"`
		Workstation  uint32
		Hospital     uint16
		MaskedSketch sketch
		Edges        []byte
	}
	recomputedEdge struct {
		Evidence struct {
			_       struct{} `cbor:",toarray"`
			Dispute struct {
				Subject          cbor.RawMessage
				Member, Neighbor rosterMember
			}
			Refutation cbor.RawMessage
		}
		Commitment wire.Digest
	}
	rosterMember struct {
		Workstation   uint32
		Hospital      uint16
		MaskPublicKey []byte
	}
	submission struct {
		Index  int
		Nonce  any
		Action action
	}
	action struct {
		governance.Action
		Enroll []enrollment
	}
	enrollment governance.Enrollment
)

// UnmarshalCBOR decodes an array of the fields, which lacks the last one in version 1.
func (enrolled *enrollment) UnmarshalCBOR(data []byte) error {
	fields := *decodeCertified[wire.Tuple](data)
	targets := []any{&enrolled.Name, &enrolled.Key, &enrolled.MaxSampleCount, &enrolled.PossessionProof}
	return fields.DecodeInto(targets[:len(fields)]...)
}
