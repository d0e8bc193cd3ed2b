package protocol

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

// HeartbeatInterval is the longest that a validator leaves a pending request without a heartbeat frame.
const HeartbeatInterval = 500 * time.Millisecond

// Operation selects what a Request asks for.
type Operation uint8

// Operations. Each gets exactly one Response, which sets Refusal or the field named here. A request waits while
// its answer is still to come, so a client that reconnects repeats it and gets the same answer.
const (
	// GetOpening waits until a round of at least Round is open, and returns the latest: Opening, Proof, Phase, and
	// Enrollment if the client is a workstation. With IsRoundEnded, it returns only the Proof of Round's own opening.
	// It also waits for a round of Study, unless Round is 0, IsAnyStudy is set, or the study has ended or has a task
	// after Round. In a round of another study, Opening is the public one.
	GetOpening Operation = 1 + iota
	// SubmitCheckIn carries CheckIn, Ciphertexts and an optional BudgetReport. It waits until the check-in is
	// finalized; the response is empty.
	SubmitCheckIn
	// GetRoster waits for the roster of Round: Roster, Proof and Remaining.
	GetRoster
	// BeginUpload returns Proof if the workstation is already credited in Round. Otherwise it waits for its turn
	// and returns ReceiptWithin and ReceivedBytes, and the next request must be FinishUpload.
	BeginUpload
	// FinishUpload has the masked update after ReceivedBytes as its body. It waits for Commitment or Proof.
	FinishUpload
	// Countersign carries the answer to the last Commitment, and its challenge as Digest. It waits for the next
	// Commitment or for Proof.
	Countersign
	// GetReceipt waits until the workstation is credited in Round (Proof) or can no longer be (Refusal).
	GetReceipt
	// GetResult waits for the round_result entry of Round: Proof.
	GetResult
	// GetArtifact returns the artifact of Study with Digest as the response's body. It waits for one that is
	// retained but still being computed or fetched.
	GetArtifact
	// GetCheckpoint returns the latest Checkpoint. It waits until the log before it is complete on the validator.
	GetCheckpoint
	// GetEntries returns Entries from Start, at least one, at most MaxEntriesPerResponse, and none from End on.
	GetEntries
	// GetStatus waits until the validator has reached Phase of Round, and returns Status. Round 0 never waits, and
	// is the only request that a validator answers while it catches up. Digest only distinguishes a query.
	GetStatus
	// GetGovernance returns the Overview of Study, with the manifest of Proposal.
	GetGovernance
	// SubmitAction carries Action, and waits until the ledger has executed it: Outcome. Closing the connection stops
	// the validator from submitting it again.
	SubmitAction
	// BeginModelUpload carries an Action that proposes a model, a trainer's archive or both. The response is empty, and
	// the next request must be FinishUpload, which is answered like SubmitAction. Its body is the model's canonical
	// file followed by the archive.
	BeginModelUpload
	// GetProposedModel returns that body for the open proposal with ID Proposal.
	GetProposedModel
	// ListModels returns the Models of Study from Round on, oldest first. The page ends with the round that reaches
	// ModelsPerResponse.
	ListModels
	// ReportFailure carries FailureReport to the workstation's own validator. The response is empty.
	ReportFailure
	// SubmitMemberAction carries the governance Payload of a member, and its nonce as Digest. It waits until the ledger
	// has executed it: Outcome. A Payload without a signature is a dry run: the response is empty unless the nonce has
	// an Outcome or the ledger would refuse the action.
	SubmitMemberAction
	// GetProofs gives a light gateway Checkpoint, and the Proofs of the entries from Start to End without it.
	GetProofs
	// GetHead gives a light gateway the Head of its chain, which it expects to have Digest.
	GetHead
	// GetProvenEntries is GetEntries for a light gateway, with the Proof of the first entry and the Prefix that ends
	// with the last. It does not wait.
	GetProvenEntries
	// ConfirmLoss lets a waiting validator go on without the data of Hospitals: Status.
	ConfirmLoss
	// GetTask waits until the latest task entry of Study has an index of at least Start and a digest other than Digest,
	// which may be nil. It returns Proof, Task, Remaining and Enrollment. Round only distinguishes a query.
	GetTask
	// ListStudies returns Studies.
	ListStudies
	// CheckArtifact tells a light gateway whether Study retains the artifact with Digest. The response is empty.
	CheckArtifact
	// ListEnrollments returns the Workstations of the gateway's own hospital to one of them, or none if they exceed
	// MaxListedEnrollments. Opening.EnrollmentDigests certifies them.
	ListEnrollments
	// ListStudyRecords waits for Round, and gives a light gateway StudyRecords.
	ListStudyRecords
)

// MaxListedEnrollments keeps the answer to ListEnrollments within ResponseLimits.
const MaxListedEnrollments = 8192

// The answer to GetEntries ends with the entry that reaches either limit.
const (
	MaxEntriesPerResponse = 4096
	MaxEntriesBytes       = 2 << 20
)

// ModelsPerResponse is the least length of an answer to ListModels that omits later models.
const ModelsPerResponse = 512

// Request is the decoded header of a client's frame. Each operation has its own wire type, which requestTypes lists,
// so only that operation's fields can be set.
type Request struct {
	Operation Operation
	// KnownEpoch is the latest epoch whose validators the client has verified.
	KnownEpoch       uint64             `cbor:",omitempty"`
	Round            uint64             `cbor:",omitempty"`
	Phase            Phase              `cbor:",omitempty"`
	Digest           *wire.Digest       `cbor:",omitempty"`
	Start            int64              `cbor:",omitempty"`
	End              int64              `cbor:",omitempty"`
	CheckIn          *CheckIn           `cbor:",omitempty"`
	Ciphertexts      [][]byte           `cbor:",omitempty"`
	BudgetReport     *BudgetReport      `cbor:",omitempty"`
	Countersignature *Countersignature  `cbor:",omitempty"`
	Action           *governance.Action `cbor:",omitempty"`
	Payload          *Payload           `cbor:",omitempty"`
	Proposal         uint64             `cbor:",omitempty"`
	// Study is the one that the request reads. Except for GetGovernance, the client must have joined it.
	Study      membership.StudyID `cbor:",omitempty"`
	IsAnyStudy bool               `cbor:",omitempty"`
	// StudyName limits ListStudies to that study, which may be deleted.
	StudyName string `cbor:",omitempty"`
	// KnownGateways makes ListStudies, and a GetOpening that waits for Study, report a change of the gateways.
	KnownGateways *KnownGateways `cbor:",omitempty"`
	// IsRoundEnded asks GetOpening for a round before the latest.
	IsRoundEnded bool `cbor:",omitempty"`
	// Evidence accompanies Countersignature in a round with two mask layers.
	Evidence *layerproof.Evidence `cbor:",omitempty"`
	// IsClipped is the argument of AddClippingFlag with which Countersignature was signed.
	IsClipped bool `cbor:",omitempty"`
	// Provenance is the argument of AddProvenance with which Countersignature was signed.
	Provenance Provenance `cbor:",omitzero"`
	// HasKeptTensors lets GetArtifact return only the averaged tensors of the current model.
	HasKeptTensors bool `cbor:",omitempty"`
	// IsPacked asks GetArtifact for the bytes from Start to End of an aggregate in the encoding of package rice.
	// Without End, it returns the whole artifact unchanged.
	IsPacked bool `cbor:",omitempty"`
	// KnownSizes asks GetOpening for the Prefixes of those sizes, which show whether the client's receipts still hold.
	KnownSizes []int64 `cbor:",omitempty"`
	// KnownSize makes a light gateway ask further validators before it answers GetCheckpoint with a smaller checkpoint.
	KnownSize int64 `cbor:",omitempty"`
	// NormLevels and TensorFormats are those of model.NormReport. Only BeginUpload at the own hospital has them.
	NormLevels    model.NormLevels    `cbor:",omitempty"`
	TensorFormats model.TensorFormats `cbor:",omitempty"`
	// IsRepeated states in BeginUpload that the submission began before the deadline, and that no other gateway is
	// working on it. Each gateway then takes it once after the deadline.
	IsRepeated bool `cbor:",omitempty"`
	// UploadID, unless it is 0, makes BeginUpload replace the workstation's earlier upload with that ID and continue
	// from its bytes. It is random, and differs between updates and between gateways.
	UploadID uint64 `cbor:",omitempty"`
	// Hospitals names the lost validators in ConfirmLoss.
	Hospitals []string `cbor:",omitempty"`
	// FailureReport has its own round.
	FailureReport FailureReport `cbor:",omitempty"`
}

// Response is the header of a validator's answer. Only what Proof and Checkpoint certify can be trusted.
type Response struct {
	Refusal *Refusal `cbor:",omitempty"`
	// Epochs proves the epoch entries after Request.KnownEpoch, in order.
	Epochs []auditlog.Proof `cbor:",omitempty"`
	Proof  *auditlog.Proof  `cbor:",omitempty"`
	// Prefix is that of the log of Checkpoint at the end of Entries.
	Prefix *auditlog.Prefix `cbor:",omitempty"`
	// Prefixes holds those of the log of Proof at Request.KnownSizes, as far as the validator can prove them.
	Prefixes []auditlog.Prefix `cbor:",omitempty"`
	// Opening, Roster and Task are the encodings whose digests the entry of Proof holds.
	Opening    []byte      `cbor:",omitempty"`
	Roster     []byte      `cbor:",omitempty"`
	Task       []byte      `cbor:",omitempty"`
	Phase      Phase       `cbor:",omitempty"`
	Enrollment *Enrollment `cbor:",omitempty"`
	// CutoffLead accompanies Opening. An update should be complete that long before the upload deadline.
	CutoffLead time.Duration `cbor:",omitempty"`
	// Remaining is the time until the validator's upload deadline or, with Opening, until the round period ends.
	// With Task it is the time until that is due.
	Remaining time.Duration `cbor:",omitempty"`
	// ReceivedBytes is the part of the update that the gateway has from earlier uploads with Request.UploadID.
	ReceivedBytes int `cbor:",omitempty"`
	// ReceiptWithin is the time, from the end of the upload, after which the workstation should try another gateway.
	ReceiptWithin time.Duration        `cbor:",omitempty"`
	Commitment    *BatchCommitment     `cbor:",omitempty"`
	Checkpoint    string               `cbor:",omitempty"`
	Entries       [][]byte             `cbor:",omitempty"`
	Status        *Status              `cbor:",omitempty"`
	Overview      *governance.Overview `cbor:",omitempty"`
	Outcome       *governance.Outcome  `cbor:",omitempty"`
	Models        []ListedModel        `cbor:",omitempty"`
	Studies       []StudyStatus        `cbor:",omitempty"`
	StudyRecords  []StudyRecord        `cbor:",omitempty"`
	Proofs        []auditlog.Proof     `cbor:",omitempty"`
	Head          *BatchCertificate    `cbor:",omitempty"`
	// MayBeOutdated accompanies the Studies of a Request.StudyName if the gateway is not ready.
	MayBeOutdated bool `cbor:",omitempty"`
	// Workstations answers ListEnrollments.
	Workstations []membership.Workstation `cbor:",omitempty"`
	// HasNewGateways replaces the answer if a later round has other gateways than Request.KnownGateways.
	HasNewGateways bool `cbor:",omitempty"`
	// Body travels after the header, as the frame's raw bytes.
	Body []byte `cbor:"-"`
	// ScannedBytes is the size of the log entries that were searched for the answer. The client is charged for them.
	ScannedBytes int `cbor:"-"`
}

// StudyStatus is one element of the answer to ListStudies. It changes rarely, so that validators agree on it.
type StudyStatus struct {
	ID   membership.StudyID
	Name string
	// IsJoined concerns the client's hospital, which may have joined without the client's workstation.
	IsJoined, IsPaused, IsEnded bool
}

// Enrollment tells a workstation what the ledger records about it.
type Enrollment struct {
	ID             uint32
	Name           string
	Hospital       string
	MaxSampleCount uint32
}
