package session

import (
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Source reads the ledger for one Request: a validator's from its log, and a light gateway's from the validators.
//
// A method that answers calls Request.Respond, now or from a worker's completion. If it does neither, it is called
// again at each update of the process. It is called only for a request that has passed the checks of its route.
type Source interface {
	// PrepareAttempt precedes the checks of each attempt to answer.
	PrepareAttempt()
	// CheckReadiness returns a refusal unless the process has caught up as far as required, which is not NeedsNothing.
	CheckReadiness(required Readiness) *protocol.Response
	// IsRefusalDelayed reports that the process is about to get a proof that the client needs with its refusal.
	IsRefusalDelayed() bool
	// IsCatchingUp reports that the process lacks NeedsRoles, and has neither halted nor left the consortium.
	IsCatchingUp() bool
	// IsAnyValidatorConnected disregards the process itself.
	IsAnyValidatorConnected() bool

	// GetPosition returns the round and the phase that the process has reached, or zeros.
	GetPosition() (uint64, protocol.Phase)
	GetStatus() *protocol.Status
	// GetGateway returns the state of the phase, and the gateway that serves it or nil.
	GetGateway() (gateway.Progress, *gateway.Gateway)
	// GetOpenStudy returns the study of the round. A light gateway lacks the record of one that it has not joined.
	GetOpenStudy() (membership.StudyID, *membership.Study)
	// FindStudy returns the requested study, or nil while it is fetched.
	FindStudy() *Study
	// FindArtifact returns a store that has the requested artifact, if the requested study retains that. It returns nil
	// if the request waits or is refused.
	FindArtifact() ArtifactReader

	AnswerOpening(isPublic bool)
	// AnswerEndedOpening proves the first entry of the requested round once that has ended.
	AnswerEndedOpening()
	// AnswerRoster is called only if the requested round is in progress.
	AnswerRoster()
	// RefuseEndedRound answers with gateway.RefuseAfterResult of the requested round, which has ended.
	RefuseEndedRound()
	AnswerResult()
	// AnswerReceipt proves the credit of workstation in the round in progress.
	AnswerReceipt(workstation uint32)
	// AnswerEndedReceipt proves the credit of workstation in the requested round, or says why it has none.
	AnswerEndedReceipt(workstation uint32)
	AnswerCheckpoint()
	AnswerEntries()
	AnswerModelList()
	AnswerTask()
	AnswerStudyList()
}

// ValidatorSource also answers the operations that a light gateway refuses.
type ValidatorSource interface {
	Source
	AnswerProofs()
	AnswerProvenEntries()
	AnswerHead()
	AnswerStudyRecords()
	AnswerArtifactCheck()
	AnswerLossConfirmation()
	AnswerGovernance()
	AdvanceOperatorTask()
	AdvanceMemberAction()
}

// ArtifactReader calls use with the artifact that has digest, or with nil if the disk has lost it.
type ArtifactReader interface {
	Read(digest wire.Digest, use func(data []byte))
	// ReadRange is artifact.Cache.ReadRange.
	ReadRange(digest wire.Digest, start, end int, use func(data []byte))
}
