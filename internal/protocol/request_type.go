package protocol

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

var (
	// scalarLimits holds a request without arrays.
	scalarLimits = wire.Limits{MaxBytes: 1 << 10, MaxItemCount: 16}
	// checkInLimits holds a check-in with one ciphertext for each validator.
	checkInLimits = wire.Limits{MaxBytes: 32 << 10, MaxItemCount: 32 + membership.MaxHospitals}
	// actionLimits holds a manifest of governance.MaxManifestBytes whose tensors all have the highest rank.
	// No other operation has higher limits.
	actionLimits = wire.Limits{MaxBytes: 256 << 10, MaxItemCount: 112 << 10}
)

// requestType is the wire type of one operation's requests: the array of Operation, KnownEpoch and the arguments.
type requestType struct {
	limits wire.Limits
	// listArguments returns pointers to the operation's fields of a Request. No other field is sent or accepted.
	listArguments func(*Request) []any
}

var requestTypes = map[Operation]requestType{
	GetOpening:       {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.KnownSize} }},
	SubmitCheckIn:    {checkInLimits, func(r *Request) []any { return []any{&r.Round, &r.CheckIn, &r.Ciphertexts} }},
	GetRoster:        {scalarLimits, listRound},
	BeginUpload:      {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.QueuedFor} }},
	FinishUpload:     {scalarLimits, listRound},
	Countersign:      {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.Digest, &r.Countersignature} }},
	GetReceipt:       {scalarLimits, listRound},
	GetResult:        {scalarLimits, listRound},
	GetArtifact:      {scalarLimits, func(r *Request) []any { return []any{&r.Digest} }},
	GetCheckpoint:    {scalarLimits, listNoArguments},
	GetEntries:       {scalarLimits, func(r *Request) []any { return []any{&r.Start, &r.End} }},
	GetStatus:        {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.Phase} }},
	GetGovernance:    {scalarLimits, func(r *Request) []any { return []any{&r.Proposal} }},
	SubmitAction:     {actionLimits, func(r *Request) []any { return []any{&r.Action} }},
	BeginModelUpload: {actionLimits, func(r *Request) []any { return []any{&r.Action} }},
	GetProposedModel: {scalarLimits, func(r *Request) []any { return []any{&r.Proposal} }},
	ListModels:       {scalarLimits, listNoArguments},
}

func listRound(request *Request) []any { return []any{&request.Round} }

func listNoArguments(*Request) []any { return nil }

// listElements returns pointers to the fields that the wire type of request.Operation holds.
func (request *Request) listElements() []any {
	elements := []any{&request.Operation, &request.KnownEpoch}
	if wireType, isKnown := requestTypes[request.Operation]; isKnown {
		elements = append(elements, wireType.listArguments(request)...)
	}
	return elements
}

// MarshalCBOR encodes request in the wire type of its operation.
func (request Request) MarshalCBOR() ([]byte, error) { return wire.Encode(request.listElements()), nil }

// UnmarshalCBOR accepts only the wire type of the operation that data names, within that operation's limits.
func (request *Request) UnmarshalCBOR(data []byte) error {
	operation, _, err := InspectRequest(data)
	if err != nil {
		return err
	}
	elements, err := wire.Decode[wire.Tuple](data)
	if err != nil {
		return err
	}
	*request = Request{Operation: operation}
	return elements.DecodeInto(request.listElements()...)
}

// InspectRequest checks an encoded request against the limits of its operation, without decoding it. memoryBytes
// bounds the memory of the encoding and the decoded request together.
func InspectRequest(data []byte) (operation Operation, memoryBytes int, err error) {
	// The head of an array of fewer than 24 elements is one byte, and an Operation takes one or two.
	const shortArrayHead, oneByteIntegerHead = 0x80, 24
	if len(data) < 3 || data[0] < shortArrayHead || data[0] >= shortArrayHead+24 || data[1] > oneByteIntegerHead {
		return 0, 0, fmt.Errorf("request of %d bytes is not an array that starts with an operation", len(data))
	}
	operation = Operation(data[1])
	if data[1] == oneByteIntegerHead {
		operation = Operation(data[2])
	}
	wireType, isKnown := requestTypes[operation]
	if !isKnown {
		return 0, 0, fmt.Errorf("operation %d is unknown", operation)
	}
	itemCount, err := wireType.limits.Check(data)
	if err != nil {
		return 0, 0, fmt.Errorf("operation %d: %w", operation, err)
	}
	return operation, 2*len(data) + itemCount*wire.MaxItemBytes, nil
}
