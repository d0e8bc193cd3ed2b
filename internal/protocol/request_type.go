package protocol

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

var (
	// scalarLimits holds a request without long arrays. The largest holds a fingerprint for the most validators.
	scalarLimits = wire.Limits{MaxBytes: 4 << 10, MaxItemCount: 16}
	// countersignLimits adds the evidence of two mask layers.
	countersignLimits = wire.Limits{MaxBytes: scalarLimits.MaxBytes + layerproof.EvidenceSizeBytes, MaxItemCount: 16}
	// reportLimits adds a level of up to two bytes and a format for each tensor.
	reportLimits = wire.Limits{MaxBytes: 1<<10 + 3*model.MaxLevelCount, MaxItemCount: scalarLimits.MaxItemCount}
	// checkInLimits holds one ciphertext for each validator.
	checkInLimits = wire.Limits{MaxBytes: 32 << 10, MaxItemCount: 32 + membership.MaxValidators}
	// MemberRequestLimits holds each request of a key other than the validator's own.
	MemberRequestLimits = wire.Limits{MaxBytes: reportLimits.MaxBytes, MaxItemCount: checkInLimits.MaxItemCount}
	// OperatorRequestLimits holds any request. The largest proposes a manifest of governance.MaxManifestBytes whose
	// tensors all have the highest rank.
	OperatorRequestLimits = wire.Limits{MaxBytes: 256 << 10, MaxItemCount: 112 << 10}
	// PeerRequestLimits replaces MemberRequestLimits for a hospital's key. It holds a member's longest enrollment.
	PeerRequestLimits = wire.Limits{MaxBytes: 256 << 10, MaxItemCount: MemberRequestLimits.MaxItemCount}
)

// requestType is the wire type of one operation's requests: the array of Operation, KnownEpoch and the arguments.
type requestType struct {
	limits wire.Limits
	// listArguments returns pointers to the operation's fields of a Request. No other field is sent or accepted.
	listArguments func(*Request) []any
}

var requestTypes = map[Operation]requestType{
	GetOpening:    {scalarLimits, listOpeningArguments},
	SubmitCheckIn: {checkInLimits, listCheckIn},
	GetRoster:     {scalarLimits, listRound},
	BeginUpload:   {reportLimits, listUploadArguments},
	FinishUpload:  {scalarLimits, listRound},
	Countersign:   {countersignLimits, listCountersignature},
	GetReceipt:    {scalarLimits, listRound},
	GetResult:     {scalarLimits, listRound},
	GetArtifact: {scalarLimits, func(r *Request) []any {
		return []any{&r.Digest, &r.HasKeptTensors, &r.Start, &r.End, &r.IsPacked, &r.Study}
	}},
	GetCheckpoint:    {scalarLimits, func(r *Request) []any { return []any{&r.KnownSize} }},
	GetEntries:       {scalarLimits, listRange},
	GetProofs:        {scalarLimits, listRange},
	GetProvenEntries: {scalarLimits, listRange},
	GetHead:          {scalarLimits, func(r *Request) []any { return []any{&r.Digest} }},
	GetStatus:        {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.Phase, &r.Digest} }},
	GetGovernance:    {scalarLimits, func(r *Request) []any { return []any{&r.Proposal, &r.Study} }},
	SubmitAction:     {OperatorRequestLimits, func(r *Request) []any { return []any{&r.Action} }},
	BeginModelUpload: {OperatorRequestLimits, func(r *Request) []any { return []any{&r.Action} }},
	GetProposedModel: {scalarLimits, func(r *Request) []any { return []any{&r.Proposal} }},
	ReportFailure:    {scalarLimits, func(r *Request) []any { return []any{&r.FailureReport} }},
	ConfirmLoss:      {checkInLimits, func(r *Request) []any { return []any{&r.Hospitals} }},
	ListModels:       {scalarLimits, func(r *Request) []any { return []any{&r.Round, &r.Study} }},
	GetTask:          {scalarLimits, func(r *Request) []any { return []any{&r.Study, &r.Digest, &r.Start, &r.Round} }},
	ListStudies:      {scalarLimits, func(r *Request) []any { return []any{&r.StudyName, &r.KnownGateways} }},
	ListEnrollments:  {scalarLimits, func(*Request) []any { return nil }},
	ListStudyRecords: {scalarLimits, func(r *Request) []any { return []any{&r.Round} }},
	CheckArtifact:    {scalarLimits, func(r *Request) []any { return []any{&r.Study, &r.Digest} }},

	SubmitMemberAction: {PeerRequestLimits, func(r *Request) []any { return []any{&r.Payload, &r.Digest} }},
}

func listUploadArguments(request *Request) []any {
	return []any{&request.Round, &request.NormLevels, &request.IsRepeated, &request.TensorFormats, &request.UploadID}
}

func listRound(request *Request) []any { return []any{&request.Round} }

func listOpeningArguments(request *Request) []any {
	return []any{
		&request.Round, &request.KnownSizes, &request.IsRoundEnded, &request.Study, &request.IsAnyStudy,
		&request.KnownGateways,
	}
}

func listRange(request *Request) []any { return []any{&request.Start, &request.End} }

func listCheckIn(request *Request) []any {
	return []any{&request.Round, &request.CheckIn, &request.Ciphertexts, &request.BudgetReport}
}

func listCountersignature(request *Request) []any {
	return []any{
		&request.Round, &request.Digest, &request.Countersignature, &request.Evidence, &request.IsClipped,
		&request.Provenance,
	}
}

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
	operation, err := checkRequest(data)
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

// checkRequest checks an encoded request against the limits of its operation, without decoding it.
func checkRequest(data []byte) (operation Operation, err error) {
	// The head of an array of fewer than 24 elements is one byte, and an Operation takes one or two.
	const shortArrayHead, oneByteIntegerHead = 0x80, 24
	if len(data) < 3 || data[0] < shortArrayHead || data[0] >= shortArrayHead+24 || data[1] > oneByteIntegerHead {
		return 0, fmt.Errorf("request of %d bytes is not an array that starts with an operation", len(data))
	}
	operation = Operation(data[1])
	if data[1] == oneByteIntegerHead {
		operation = Operation(data[2])
	}
	wireType, isKnown := requestTypes[operation]
	if !isKnown {
		return 0, fmt.Errorf("operation %d is unknown", operation)
	}
	if _, err := wireType.limits.Check(data); err != nil {
		return 0, fmt.Errorf("operation %d: %w", operation, err)
	}
	return operation, nil
}
