package protocol

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Query is the header of wire.KindQuery: a read that a light gateway asks of a validator
// over its peer connection. It replaces the sender's earlier query of the same kind.
type Query struct {
	_ struct{} `cbor:",toarray"`
	// Client is the key of the gateway, or of the workstation of its hospital whose receipt it needs.
	Client  identity.PublicKey
	Request Request
}

// QueryAnswer is the header of wire.KindQueryAnswer.
type QueryAnswer struct {
	_ struct{} `cbor:",toarray"`
	// Query is the wire.HashBytes of the query's header.
	Query    wire.Digest
	Response Response
}

// SelectBody returns the field of response that travels as the body of the answer to a query with operation. A
// validator's answers to all gateways then share its memory.
func (response *Response) SelectBody(operation Operation) *[]byte {
	switch operation {
	case GetOpening:
		return &response.Opening
	case GetRoster:
		return &response.Roster
	case GetTask:
		return &response.Task
	default:
		return &response.Body
	}
}
