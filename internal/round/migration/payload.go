package migration

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Payload kinds of version 1, with the type of their body.
const (
	payloadCheckIns      protocol.PayloadKind = 1 + iota // checkInCertificate
	payloadRosterNotice                                  // notice
	payloadBatch                                         // batchCertificate
	payloadDropoutNotice                                 // notice
	_                                                    // recovery shares, which change no entry
	payloadResult                                        // resultVote
	payloadEquivocation                                  // equivocation
	payloadGovernance                                    // submission
)

// These types are the payload bodies of version 1. A field of type any does not affect the log.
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
		Manifest struct {
			Commitment        batchCommitment
			Countersignatures []struct {
				_           struct{} `cbor:",toarray"`
				Fingerprint []byte
				Signature   identity.Signature
			}
		}
		Acknowledgements any
	}
	batchCommitment struct {
		Gateway, Hospital uint16
		Root              wire.Digest
		Members           []batchMember
	}
	batchMember struct {
		_            struct{} `cbor:",toarray"`
		Workstation  uint32
		UpdateDigest wire.Digest
	}
	notice     struct{ UnixMillis int64 }
	resultVote struct {
		Aggregate, Model wire.Digest
		IsModelApplied   bool
	}
	equivocation struct {
		Offender uint16
		View     uint64
		Evidence []byte
	}
	submission struct {
		Index  int
		Nonce  any
		Action action
	}
	action struct {
		Propose           *motion
		Approve, Withdraw uint64
		Enroll            []enrollment
		Revoke            []string
		ShareKey          *escrow.PublicShareKey
	}
	enrollment struct {
		_              struct{} `cbor:",toarray"`
		Name           string
		Key            identity.PublicKey
		MaxSampleCount uint32
	}
)
