package node

import (
	"maps"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// MessageTypes holds the header's type and the limits of each message between validators. It must not be modified.
var MessageTypes = listMessageTypes()

func listMessageTypes() wire.MessageTypes {
	// scalar holds a header without arrays, of which the largest is a checkpoint that the most validators have signed.
	scalar := wire.Limits{MaxBytes: 64 << 10, MaxItemCount: 64}
	// group and batch hold 1,024 members, with the most validators and two mask layers.
	group := wire.Limits{MaxBytes: 8 << 20, MaxItemCount: 13 << 10}
	batch := wire.Limits{MaxBytes: 14 << 20, MaxItemCount: 13 << 10}
	digests := wire.Limits{MaxBytes: scalar.MaxBytes, MaxItemCount: scalar.MaxItemCount + protocol.MaxStripeCount}
	excerpt := wire.Limits{MaxBytes: 3 << 20, MaxItemCount: 17 << 10}
	// epochs holds the proofs of all epochs.
	epochs := wire.Limits{MaxBytes: 32 << 20, MaxItemCount: 64 << 10}

	// events holds those of a hospital with 10,000 workstations.
	events := wire.Limits{MaxBytes: 4 << 20, MaxItemCount: 256 << 10}
	// tasks holds the time of each active study and of study 0.
	tasks := wire.Limits{MaxBytes: 8 << 10, MaxItemCount: 14 * (membership.MaxActiveStudies + 2)}
	const shard, large = wire.BodyShard, wire.BodyArtifact
	types := wire.MessageTypes{
		wire.KindPeerStatus:          {Decode: wire.DecodeAs[peers.Status], Limits: scalar},
		wire.KindCheckpointSignature: {Decode: wire.DecodeAs[checkpoint.Signature], Limits: scalar},
		wire.KindCheckpoint:          {Decode: wire.DecodeAs[string], Limits: scalar},
		wire.KindAcknowledgement:     {Decode: wire.DecodeAs[protocol.DeliveryReply], Limits: scalar},
		wire.KindCheckInDelivery:     {Decode: wire.DecodeAs[protocol.CheckInDelivery], Limits: group},
		wire.KindCheckInProbe:        {Decode: wire.DecodeAs[protocol.DeliveryProbe], Limits: scalar},
		wire.KindShardProbe:          {Decode: wire.DecodeAs[protocol.DeliveryProbe], Limits: scalar},
		wire.KindFragmentReport:      {Decode: wire.DecodeAs[protocol.FragmentReport], Limits: scalar},
		wire.KindShardSumDigest:      {Decode: wire.DecodeAs[protocol.ShardSumDigest], Limits: digests},
		wire.KindEvents:              {Decode: wire.DecodeAs[round.EventReport], Limits: events},
		wire.KindDecline:             {Decode: wire.DecodeAs[wire.Kind], Limits: scalar},
		wire.KindStripeDigest:        {Decode: wire.DecodeAs[protocol.StripeReference], Limits: scalar},

		wire.KindParticipationRequest: {Decode: wire.DecodeAs[statistics.Request], Limits: scalar},
		wire.KindParticipationReport:  {Decode: wire.DecodeAs[statistics.Report], Limits: statistics.ReportLimits},

		wire.KindTaskTimeRequest: {Decode: wire.DecodeAs[core.TaskTimeRequest], Limits: tasks},
		wire.KindTaskTimeReport:  {Decode: wire.DecodeAs[core.TaskTimeReport], Limits: tasks},

		wire.KindReservation:       {Decode: wire.DecodeAs[protocol.Reservation], Limits: scalar},
		wire.KindReservationReport: {Decode: wire.DecodeAs[protocol.ReservationReport], Limits: scalar},

		wire.KindShardDelivery: {Decode: wire.DecodeAs[protocol.ShardDelivery], Limits: batch, Body: shard},
		wire.KindShardSum:      {Decode: wire.DecodeAs[protocol.ShardSumReference], Limits: scalar, Body: shard},

		wire.KindPiece:    {Decode: wire.DecodeAs[protocol.Piece], Limits: scalar, Body: shard, IsRelayed: true},
		wire.KindFragment: {Decode: wire.DecodeAs[protocol.Fragment], Limits: scalar, Body: shard, IsRelayed: true},

		wire.KindEntries: {Decode: wire.DecodeAs[logstore.Excerpt], Limits: excerpt, IsSolicited: true},
		wire.KindHistory: {Decode: wire.DecodeAs[catchup.History], Limits: epochs, IsSolicited: true},
		wire.KindShardResponse: {
			Decode: wire.DecodeAs[protocol.ShardReference], Limits: scalar, Body: shard, IsSolicited: true,
		},
		wire.KindStripe: {
			Decode: wire.DecodeAs[protocol.StripeReference], Limits: scalar, Body: shard, IsSolicited: true,
		},
		wire.KindSnapshot: {
			Decode: wire.DecodeAs[catchup.SnapshotHeader], Limits: epochs, Body: large, IsSolicited: true,
		},
		wire.KindQueryAnswer: {
			Decode: wire.DecodeAs[protocol.QueryAnswer], Limits: epochs, Body: large, IsSolicited: true,
		},
		wire.KindArtifact: {
			Decode: wire.DecodeAs[artifact.Answer], Limits: scalar, Body: large, IsSolicited: true,
			MaxBodyBytes: artifact.MaxAnswerBodyBytes,
		},
	}
	// Stripes and artifacts give the own workstations their model, which a slow link must not delay.
	for kind, priority := range map[wire.Kind]wire.Priority{
		// A check-in that waited for sums would hold up the payloads behind it, and so the ledger.
		wire.KindCheckInDelivery: wire.PriorityUrgent,
		wire.KindShardDelivery:   wire.PriorityQuorum,
		wire.KindPiece:           wire.PriorityQuorum,
		wire.KindFragment:        wire.PriorityQuorum,
		wire.KindShardResponse:   wire.PriorityRound,
		wire.KindShardSum:        wire.PriorityRound,
		wire.KindArtifact:        wire.PriorityModel,
		wire.KindQueryAnswer:     wire.PriorityUrgent,
		wire.KindStripe:          wire.PriorityModel,
	} {
		messageType := types[kind]
		messageType.MaxPriority = priority
		types[kind] = messageType
	}
	addFetchRequest := func(kind, answerKind wire.Kind, decode func([]byte) (any, error)) {
		types[kind] = wire.MessageType{Decode: decode, Limits: scalar, AnswerKind: answerKind}
	}
	addFetchRequest(wire.KindShardRequest, wire.KindShardResponse, wire.DecodeAs[protocol.ShardReference])
	addFetchRequest(wire.KindShardSumRequest, wire.KindShardSum, wire.DecodeAs[protocol.ShardSumReference])
	addFetchRequest(wire.KindStripeRequest, wire.KindStripe, wire.DecodeAs[protocol.StripeReference])
	addFetchRequest(wire.KindEntriesRequest, wire.KindEntries, wire.DecodeAs[catchup.EntriesRequest])
	addFetchRequest(wire.KindHistoryRequest, wire.KindHistory, wire.DecodeAs[catchup.HistoryRequest])
	addFetchRequest(wire.KindSnapshotRequest, wire.KindSnapshot, wire.DecodeAs[catchup.SnapshotRequest])
	addFetchRequest(wire.KindArtifactRequest, wire.KindArtifact, wire.DecodeAs[artifact.Request])
	addFetchRequest(wire.KindQuery, wire.KindQueryAnswer, wire.DecodeAs[protocol.Query])
	maps.Copy(types, ledger.ListMessageTypes())
	return types
}
