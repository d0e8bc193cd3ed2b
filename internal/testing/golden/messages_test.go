package golden_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	vectors := golden.Vectors{
		"value/evidence":     golden.NewSample[safety.Evidence](),
		"value/opening":      golden.NewSample[protocol.Opening](),
		"value/response":     golden.NewSample[protocol.Response](),
		"value/roster":       golden.NewSample[protocol.Roster](),
		"value/safety-state": golden.NewSample[safety.State](),
		"value/snapshot":     golden.NewSample[round.Snapshot](),
		"value/heartbeat":    golden.NewSample[transport.Heartbeat](),
		"value/protocol":     transport.UpgradeProtocol,
	}
	addMessages(t, vectors)
	addPayloads(t, vectors)
	addRequests(t, vectors)
	addEntries(vectors)
	addDigests(vectors)
	addSignatures(vectors)
	addMasks(vectors)
	addShards(vectors)
	addSeeds(vectors)
	golden.Compare(t, vectors)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// requireComplete requires that listed holds each value that the product accepts.
func requireComplete[T ~uint8](t *testing.T, listed []T, isAccepted func(T) bool) {
	for number := range 256 {
		if value := T(number); isAccepted(value) && !slices.Contains(listed, value) {
			t.Errorf("%T %d has no golden vector", value, number)
		}
	}
}

var messageKinds = map[string]wire.Kind{
	"Proposal":            consensus.KindProposal,
	"Vote":                consensus.KindVote,
	"Timeout":             consensus.KindTimeout,
	"Certificates":        consensus.KindCertificates,
	"Status":              consensus.KindStatus,
	"RecoveryRequest":     consensus.KindRecoveryRequest,
	"RecoveryResponse":    consensus.KindRecoveryResponse,
	"Inventory":           ledger.KindInventory,
	"Ping":                ledger.KindPing,
	"Pong":                ledger.KindPong,
	"Finalized":           ledger.KindFinalized,
	"BlockRequest":        ledger.KindBlockRequest,
	"Blocks":              ledger.KindBlocks,
	"PayloadRequest":      ledger.KindPayloadRequest,
	"Payloads":            ledger.KindPayloads,
	"PeerStatus":          wire.KindPeerStatus,
	"CheckpointSignature": wire.KindCheckpointSignature,
	"Checkpoint":          wire.KindCheckpoint,
	"Acknowledgement":     wire.KindAcknowledgement,
	"ShardRequest":        wire.KindShardRequest,
	"ShardSumRequest":     wire.KindShardSumRequest,
	"SnapshotRequest":     wire.KindSnapshotRequest,
	"EntriesRequest":      wire.KindEntriesRequest,
	"ArtifactRequest":     wire.KindArtifactRequest,
	"Decline":             wire.KindDecline,
	"ShardSumDigest":      wire.KindShardSumDigest,
	"StripeRequest":       wire.KindStripeRequest,
	"StripeDigest":        wire.KindStripeDigest,
	"HistoryRequest":      wire.KindHistoryRequest,
	"CheckInDelivery":     wire.KindCheckInDelivery,
	"CheckInProbe":        wire.KindCheckInProbe,
	"ShardDelivery":       wire.KindShardDelivery,
	"ShardProbe":          wire.KindShardProbe,
	"ShardResponse":       wire.KindShardResponse,
	"ShardSum":            wire.KindShardSum,
	"Snapshot":            wire.KindSnapshot,
	"Entries":             wire.KindEntries,
	"Artifact":            wire.KindArtifact,
	"Stripe":              wire.KindStripe,
	"Events":              wire.KindEvents,
	"Query":               wire.KindQuery,
	"QueryAnswer":         wire.KindQueryAnswer,
	"Piece":               wire.KindPiece,
	"Fragment":            wire.KindFragment,
	"FragmentReport":      wire.KindFragmentReport,
	"History":             wire.KindHistory,

	"ParticipationRequest": wire.KindParticipationRequest,
	"ParticipationReport":  wire.KindParticipationReport,
	"TaskTimeRequest":      wire.KindTaskTimeRequest,
	"TaskTimeReport":       wire.KindTaskTimeReport,
	"Reservation":          wire.KindReservation,
	"ReservationReport":    wire.KindReservationReport,
}

func addMessages(t *testing.T, vectors golden.Vectors) {
	for name, kind := range messageKinds {
		header := requireValue(node.MessageTypes[kind].Decode(wire.Encode(nil)))
		golden.FillSample(header)
		message := wire.NewMessage(kind, header)
		if node.MessageTypes[kind].Body != 0 {
			message = message.WithBody([]byte("body"))
		}
		var frame bytes.Buffer
		writer := transport.NewFrameWriter(&frame)
		requireValue(0, writer.WriteMessage(message))
		requireValue(0, writer.Flush())
		vectors["message/"+name] = frame.Bytes()
	}
	requireComplete(t, slices.Collect(maps.Values(messageKinds)), func(kind wire.Kind) bool {
		return node.MessageTypes[kind].Decode != nil
	})
}

func addPayloads(t *testing.T, vectors golden.Vectors) {
	var kinds []protocol.PayloadKind
	addPayload := func(name string, kind protocol.PayloadKind, body any) {
		kinds = append(kinds, kind)
		golden.FillSample(body)
		vectors["payload/"+name] = []any{kind, body}
	}
	addPayload("Upgrade", protocol.PayloadUpgrade, new(protocol.Upgrade))
	addPayload("CheckIns", protocol.PayloadCheckIns, new(protocol.CheckInCertificate))
	addPayload("RosterNotice", protocol.PayloadRosterNotice, new(protocol.Notice))
	addPayload("Batch", protocol.PayloadBatch, new(protocol.BatchCertificate))
	addPayload("DropoutNotice", protocol.PayloadDropoutNotice, new(protocol.Notice))
	addPayload("LayerShares", protocol.PayloadLayerShares, new(protocol.Recovery))
	addPayload("Findings", protocol.PayloadFindings, new(protocol.Findings))
	addPayload("Recovery", protocol.PayloadRecovery, new(protocol.Recovery))
	addPayload("Result", protocol.PayloadResult, new(protocol.Result))
	addPayload("Equivocation", protocol.PayloadEquivocation, new(protocol.Equivocation))
	addPayload("Governance", protocol.PayloadGovernance, new(governance.Submission))
	addPayload("EarlyNotice", protocol.PayloadEarlyNotice, new(protocol.Notice))
	addPayload("CheckInReference", protocol.PayloadCheckInReference, new(protocol.CheckInReference))
	addPayload("IdleNotice", protocol.PayloadIdleNotice, new(protocol.Notice))
	addPayload("FailureNotice", protocol.PayloadFailureNotice, new(protocol.Notice))
	requireComplete(t, kinds, func(kind protocol.PayloadKind) bool {
		committee := &identity.Committee{Keys: make([]identity.PublicKey, 4)}
		err := round.ValidatePayload(committee, &protocol.Payload{Kind: kind})
		return !strings.Contains(fmt.Sprint(err), "is unknown")
	})
}

var operations = map[string]protocol.Operation{
	"GetOpening":       protocol.GetOpening,
	"SubmitCheckIn":    protocol.SubmitCheckIn,
	"GetRoster":        protocol.GetRoster,
	"BeginUpload":      protocol.BeginUpload,
	"FinishUpload":     protocol.FinishUpload,
	"Countersign":      protocol.Countersign,
	"GetReceipt":       protocol.GetReceipt,
	"GetResult":        protocol.GetResult,
	"GetArtifact":      protocol.GetArtifact,
	"GetCheckpoint":    protocol.GetCheckpoint,
	"GetEntries":       protocol.GetEntries,
	"GetStatus":        protocol.GetStatus,
	"GetGovernance":    protocol.GetGovernance,
	"SubmitAction":     protocol.SubmitAction,
	"BeginModelUpload": protocol.BeginModelUpload,
	"GetProposedModel": protocol.GetProposedModel,
	"ConfirmLoss":      protocol.ConfirmLoss,
	"GetTask":          protocol.GetTask,
	"ListStudies":      protocol.ListStudies,
	"CheckArtifact":    protocol.CheckArtifact,
	"ListModels":       protocol.ListModels,
	"ReportFailure":    protocol.ReportFailure,
	"ListEnrollments":  protocol.ListEnrollments,

	"SubmitMemberAction": protocol.SubmitMemberAction,
	"GetProvenEntries":   protocol.GetProvenEntries,
	"GetProofs":          protocol.GetProofs,
	"GetHead":            protocol.GetHead,
	"ListStudyRecords":   protocol.ListStudyRecords,
}

func addRequests(t *testing.T, vectors golden.Vectors) {
	for name, operation := range operations {
		request := golden.NewSample[protocol.Request]()
		request.Operation = operation
		vectors["request/"+name] = request
	}
	requireComplete(t, slices.Collect(maps.Values(operations)), func(operation protocol.Operation) bool {
		_, err := wire.Decode[protocol.Request](wire.Encode(protocol.Request{Operation: operation}))
		return !strings.Contains(fmt.Sprint(err), "is unknown")
	})
}

func addEntries(vectors golden.Vectors) {
	for entryType, entry := range map[string]any{
		auditlog.TypeGenesis:          new(auditlog.Genesis),
		auditlog.TypeRoundOpen:        new(auditlog.RoundOpen),
		auditlog.TypeRoster:           new(auditlog.Roster),
		auditlog.TypeContribution:     new(auditlog.Contribution),
		auditlog.TypeRoundResult:      new(auditlog.RoundResult),
		auditlog.TypeEquivocation:     new(auditlog.Equivocation),
		auditlog.TypeEpoch:            new(auditlog.Epoch),
		auditlog.TypeProposal:         new(auditlog.Proposal),
		auditlog.TypeApproval:         new(auditlog.Approval),
		auditlog.TypeDecision:         new(auditlog.Decision),
		auditlog.TypeHospital:         new(auditlog.Hospital),
		auditlog.TypeWorkstation:      new(auditlog.Workstation),
		auditlog.TypeStandby:          new(auditlog.Standby),
		auditlog.TypeRejection:        new(auditlog.Rejection),
		auditlog.TypeConsent:          new(auditlog.Consent),
		auditlog.TypeLeadChange:       new(auditlog.LeadChange),
		auditlog.TypeStudy:            new(auditlog.Study),
		auditlog.TypeTask:             new(auditlog.Task),
		auditlog.TypeAcceptance:       new(auditlog.Acceptance),
		auditlog.TypeAuditor:          new(auditlog.Auditor),
		auditlog.TypeInvestigation:    new(auditlog.Investigation),
		auditlog.TypeEvidence:         new(auditlog.Evidence),
		auditlog.TypeHospitalSketch:   new(auditlog.HospitalSketch),
		auditlog.TypeAnswer:           new(auditlog.Answer),
		auditlog.TypeRefutation:       new(auditlog.Refutation),
		auditlog.TypeDisputeEnd:       new(auditlog.DisputeEnd),
		auditlog.TypeClearance:        new(auditlog.Clearance),
		auditlog.TypeVerdict:          new(auditlog.Verdict),
		auditlog.TypeInvestigationEnd: new(auditlog.InvestigationEnd),
		auditlog.TypeUpgrade:          new(auditlog.Upgrade),
	} {
		golden.FillSample(entry)
		vectors["entry/"+entryType] = string(auditlog.FormatEntry(entry))
	}
}
