package session

import (
	"tavora.example/fedledger/internal/protocol"
)

// callerRole says which keys may request an operation.
type callerRole uint8

const (
	// roleEnrolledKey is any enrolled workstation, auditor or gateway.
	roleEnrolledKey callerRole = iota
	// roleModelReader is an enrolled key, except for an auditor that may read only the log.
	roleModelReader
	roleWorkstation
	roleLightGateway
	// roleOperator is the validator's own key.
	roleOperator
	// roleHospital is that key, or the key of a hospital without a validator.
	roleHospital
)

// Readiness says how far the process must have caught up to serve an operation.
type Readiness uint8

const (
	// NeedsRoles is a process that has caught up and is a gateway of the round.
	NeedsRoles Readiness = iota
	// NeedsLedger also admits a validator that has caught up outside the committee.
	NeedsLedger
	// NeedsNothing also admits a process that catches up or has halted.
	NeedsNothing
)

// route says who may request an operation, and when and how it is served.
type route struct {
	caller    callerRole
	readiness Readiness
	// isQuery lets a light gateway send the operation in wire.KindQuery. It then must change no state.
	isQuery bool
	// handle answers a request, or returns without an answer and is called again at each update of the process.
	handle func(*Request)
	// handleAtValidator takes its place for an operation that a light gateway refuses.
	handleAtValidator func(ValidatorSource)
}

// Values of route.isQuery.
const noQuery, query = false, true

var routes = map[protocol.Operation]route{
	protocol.GetOpening:    {roleEnrolledKey, NeedsRoles, query, (*Request).answerOpening, nil},
	protocol.SubmitCheckIn: {roleWorkstation, NeedsRoles, noQuery, (*Request).advanceSubmission, nil},
	protocol.GetRoster:     {roleEnrolledKey, NeedsRoles, query, (*Request).answerRoster, nil},
	protocol.BeginUpload:   {roleWorkstation, NeedsRoles, noQuery, (*Request).advanceSubmission, nil},
	protocol.FinishUpload:  {roleWorkstation, NeedsRoles, noQuery, (*Request).advanceSubmission, nil},
	protocol.Countersign:   {roleWorkstation, NeedsRoles, noQuery, (*Request).advanceSubmission, nil},
	protocol.GetReceipt:    {roleWorkstation, NeedsRoles, query, (*Request).advanceSubmission, nil},
	protocol.GetResult:     {roleEnrolledKey, NeedsRoles, query, (*Request).answerResult, nil},
	protocol.GetArtifact:   {roleModelReader, NeedsRoles, noQuery, (*Request).answerArtifact, nil},
	protocol.GetCheckpoint: {roleEnrolledKey, NeedsRoles, query, (*Request).answerCheckpoint, nil},
	protocol.GetEntries:    {roleEnrolledKey, NeedsRoles, noQuery, (*Request).answerEntries, nil},
	protocol.ListModels:    {roleEnrolledKey, NeedsRoles, query, (*Request).answerModelList, nil},
	protocol.GetTask:       {roleEnrolledKey, NeedsRoles, query, (*Request).answerTask, nil},
	protocol.ListStudies:   {roleEnrolledKey, NeedsRoles, query, (*Request).answerStudyList, nil},
	protocol.CheckArtifact: {roleLightGateway, NeedsRoles, query, (*Request).answerArtifactCheck, nil},
	protocol.GetStatus:     {roleEnrolledKey, NeedsNothing, query, (*Request).answerStatus, nil},
	protocol.ReportFailure: {roleWorkstation, NeedsLedger, noQuery, (*Request).recordFailureReport, nil},

	protocol.ListEnrollments: {roleWorkstation, NeedsRoles, noQuery, (*Request).answerEnrollments, nil},

	protocol.GetProofs:          {roleLightGateway, NeedsRoles, query, nil, ValidatorSource.AnswerProofs},
	protocol.GetHead:            {roleLightGateway, NeedsRoles, query, nil, ValidatorSource.AnswerHead},
	protocol.ListStudyRecords:   {roleLightGateway, NeedsRoles, query, nil, ValidatorSource.AnswerStudyRecords},
	protocol.GetProvenEntries:   {roleLightGateway, NeedsRoles, query, nil, ValidatorSource.AnswerProvenEntries},
	protocol.SubmitAction:       {roleOperator, NeedsLedger, noQuery, nil, ValidatorSource.AdvanceOperatorTask},
	protocol.BeginModelUpload:   {roleOperator, NeedsLedger, noQuery, nil, ValidatorSource.AdvanceOperatorTask},
	protocol.GetProposedModel:   {roleOperator, NeedsLedger, noQuery, nil, ValidatorSource.AdvanceOperatorTask},
	protocol.GetGovernance:      {roleHospital, NeedsLedger, noQuery, nil, ValidatorSource.AnswerGovernance},
	protocol.ConfirmLoss:        {roleOperator, NeedsNothing, noQuery, nil, ValidatorSource.AnswerLossConfirmation},
	protocol.SubmitMemberAction: {roleHospital, NeedsRoles, noQuery, nil, ValidatorSource.AdvanceMemberAction},
}

// IsQuery reports whether a light gateway may send operation in wire.KindQuery.
func IsQuery(operation protocol.Operation) bool { return routes[operation].isQuery }

// findRefusal returns the first check of the route that request fails, or nil. It runs at each attempt, because a key
// may lose its role while its request waits.
func (request *Request) findRefusal() *protocol.Response {
	access := request.getAccess()
	key := request.Key
	role := request.route.caller
	_, isValidator := request.Source.(ValidatorSource)
	_, isWorkstation := access.Context.Directory.FindWorkstation(key)
	_, isMember := access.FindMember(key)
	switch {
	case !access.IsClient(key):
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not enrolled", key)
	case request.route.handle == nil && request.route.handleAtValidator == nil:
		return protocol.Refuse(protocol.RefusalInvalid, "operation %d is unknown", request.Operation)
	case request.route.handle == nil && !isValidator:
		return protocol.Refuse(protocol.RefusalInvalid, "operation %d needs a validator", request.Operation)
	case role == roleModelReader && access.Context.Membership.IsLogOnlyAuditor(key):
		return protocol.Refuse(protocol.RefusalInvalid, "the auditor with key %v may read only the log; "+
			"'fedledger governance propose add-auditor --models' grants more", key)
	case role == roleWorkstation && !isWorkstation:
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a workstation", key)
	case role == roleLightGateway && !access.IsLightPeer(key):
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a light gateway", key)
	case (role == roleOperator || role == roleHospital && !isMember) && key != access.Self:
		return protocol.Refuse(protocol.RefusalInvalid, "operation %d needs the validator's own key", request.Operation)
	case request.route.readiness == NeedsNothing:
		return nil
	}
	return request.Source.CheckReadiness(request.route.readiness)
}
