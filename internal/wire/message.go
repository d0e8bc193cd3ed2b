package wire

// Kind identifies the type of a message between validators.
type Kind uint8

// Lane is one of the independent connections to a peer, so that bulk data never queues ahead of a vote.
type Lane uint8

// Lanes, from most to least urgent.
const (
	LaneConsensus Lane = iota
	LanePayload
	LaneBulk
	LaneCount
)

// Message kinds. Each lane has 64 values, of which package ledger owns the first 32.
const (
	KindLedgerConsensusBase Kind = 0
	KindLedgerPayloadBase   Kind = 64
)

// Kinds on LaneConsensus.
const (
	KindPeerStatus Kind = 32 + iota
	KindCheckpointSignature
	KindCheckpoint
	KindAcknowledgement
	KindShardRequest
	KindShardSumRequest
	KindSnapshotRequest
	KindEntriesRequest
	KindArtifactRequest
	KindStripeDigest
	KindHistoryRequest
	KindShardSumDigest
	// KindDecline has a Kind of LaneBulk as its header. The network of its recipient cancels all messages of that kind
	// that it has not finished sending to the sender.
	KindDecline
	KindEvents
	KindQuery
	KindStripeRequest
	KindParticipationRequest
	KindParticipationReport
	KindFragmentReport
	KindTaskTimeRequest
	KindTaskTimeReport
	KindReservation
	KindReservationReport
)

// Kinds on LanePayload.
const (
	KindCheckInDelivery Kind = 96 + iota
	KindCheckInProbe
)

// Kinds on LaneBulk.
const (
	KindShardDelivery Kind = 160 + iota
	KindShardProbe
	KindShardResponse
	KindShardSum
	KindSnapshot
	KindEntries
	KindArtifact
	KindStripe
	KindHistory
	KindQueryAnswer
	KindPiece
	KindFragment
)

// GetLane returns the lane that carries messages of kind.
func (kind Kind) GetLane() Lane { return min(Lane(kind>>6), LaneBulk) }

// IsLedger reports whether package ledger handles messages of kind.
func (kind Kind) IsLedger() bool { return kind&32 == 0 }

// Message is the unit of transfer between validators. Neither side modifies its slices after it is sent.
type Message struct {
	Kind Kind
	// Header is one CBOR value, whose type follows from Kind.
	Header []byte
	// Body holds raw bulk bytes, on LaneBulk only. A received Body is 4-byte aligned.
	Body []byte

	// decoded is the value of Header in a received message, after MessageTypes.DecodeMessage.
	decoded any
	// priority and transfer tell the transport how to schedule an outgoing message.
	priority Priority
	transfer *Transfer
	// maxAnswerBytes is what a light gateway reads at full rate in answer to this request.
	maxAnswerBytes int
	// scannedBytes were read and compressed for an outgoing answer. Its receiver's share of work pays for them.
	scannedBytes int
}

// NewMessage returns a message with the encoding of header and no body.
func NewMessage(kind Kind, header any) Message {
	return Message{Kind: kind, Header: Encode(header)}
}

// WithBody returns a copy of message that carries body.
func (message Message) WithBody(body []byte) Message {
	message.Body = body
	return message
}
