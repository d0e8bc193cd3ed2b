package wire

import (
	"fmt"
	"time"
)

// BodySize is the class of a message's body.
type BodySize uint8

// Body sizes.
const (
	BodyNone BodySize = iota
	// BodyShard is at most a shard or a stripe of the current round.
	BodyShard
	// BodyArtifact is at most a model or a snapshot.
	BodyArtifact
)

// MessageType says what a peer may send under one Kind.
type MessageType struct {
	// Decode is DecodeAs of the header's type.
	Decode func(header []byte) (any, error)
	Limits Limits
	Body   BodySize
	// MaxBodyBytes, if not 0, further bounds the body.
	MaxBodyBytes int
	// ItemCost is the processor time that an item of the header can cause outside the event loop after its decoding.
	ItemCost time.Duration
	// AnswerKind is set for a request to fetch data.
	AnswerKind Kind
	// IsSolicited marks an answer that is read only from a peer that was asked for it.
	IsSolicited bool
	// IsRelayed marks data that passes a relay. It has a quota of its own, so that it cannot use up that of the relay.
	IsRelayed bool
	// MaxPriority is the highest that the message gets on the downlink, whatever its sender claims.
	MaxPriority Priority
}

// MessageTypes holds the type of each Kind. Other kinds are invalid.
type MessageTypes map[Kind]MessageType

// DecodeAs is Decode for MessageType.Decode.
func DecodeAs[T any](header []byte) (any, error) { return Decode[T](header) }

// DecodeMessage checks message against its limits and stores its decoded header in it, unless that is done already.
// A validator calls it on the connection's goroutine. itemCount is the work done, also if there is an error.
func (types MessageTypes) DecodeMessage(message *Message) (itemCount int, err error) {
	if message.decoded != nil {
		return 0, nil
	}
	messageType, isKnown := types[message.Kind]
	if !isKnown {
		return 0, fmt.Errorf("message kind %d is unknown", message.Kind)
	}
	itemCount, err = messageType.Limits.Check(message.Header)
	if err != nil {
		return 0, fmt.Errorf("message kind %d: %w", message.Kind, err)
	}
	decoded, err := messageType.Decode(message.Header)
	if err == nil {
		message.decoded = decoded
	}
	return itemCount, err
}

// DecodeHeader returns the header of message as a T. It takes no time after MessageTypes.DecodeMessage.
func DecodeHeader[T any](message Message) (*T, error) {
	if header, isDecoded := message.decoded.(*T); isDecoded {
		return header, nil
	}
	return Decode[T](message.Header)
}

// GetHeader returns the header that MessageTypes.DecodeMessage has stored in message. It panics unless that is a T.
func GetHeader[T any](message Message) *T { return message.decoded.(*T) }
