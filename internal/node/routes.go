package node

import (
	"fmt"

	"tavora.example/fedledger/internal/protocol"
)

// callerRole says which keys may request an operation.
type callerRole uint8

const (
	// roleMember is any enrolled workstation, auditor or hospital.
	roleMember callerRole = iota
	// roleModelReader is a member, except for an auditor that may read only the log.
	roleModelReader
	roleWorkstation
	roleLightGateway
	// roleOperator is the validator's own key.
	roleOperator
	// roleHospital is that key, or the key of a hospital without a validator.
	roleHospital
)

// readiness says how far the validator must have caught up to serve an operation.
type readiness uint8

const (
	// needsRoles is a validator that has caught up and is in the committee.
	needsRoles readiness = iota
	// needsLedger is a validator that has caught up, in the committee or not.
	needsLedger
	needsNothing
)

// route says who may request an operation, and when and how it is served.
type route struct {
	caller    callerRole
	readiness readiness
	// handle answers session.pending, or returns without an answer and is called again at each update of the node.
	handle func(*Session)
}

var routes = map[protocol.Operation]route{
	protocol.GetOpening:       {roleMember, needsRoles, (*Session).answerOpening},
	protocol.SubmitCheckIn:    {roleWorkstation, needsRoles, (*Session).advanceSubmission},
	protocol.GetRoster:        {roleMember, needsRoles, (*Session).answerRoster},
	protocol.BeginUpload:      {roleWorkstation, needsRoles, (*Session).advanceSubmission},
	protocol.FinishUpload:     {roleWorkstation, needsRoles, (*Session).advanceSubmission},
	protocol.Countersign:      {roleWorkstation, needsRoles, (*Session).advanceSubmission},
	protocol.GetReceipt:       {roleWorkstation, needsRoles, (*Session).advanceSubmission},
	protocol.GetResult:        {roleMember, needsRoles, (*Session).answerResult},
	protocol.GetArtifact:      {roleModelReader, needsRoles, (*Session).answerArtifact},
	protocol.GetCheckpoint:    {roleMember, needsRoles, (*Session).answerCheckpoint},
	protocol.GetEntries:       {roleMember, needsRoles, (*Session).answerEntries},
	protocol.ListModels:       {roleMember, needsRoles, (*Session).answerModelList},
	protocol.GetProofs:        {roleLightGateway, needsRoles, (*Session).answerProofs},
	protocol.GetProvenEntries: {roleLightGateway, needsRoles, (*Session).answerProvenEntries},
	protocol.GetHead:          {roleLightGateway, needsRoles, (*Session).answerHead},
	protocol.GetStatus:        {roleMember, needsNothing, (*Session).answerStatus},
	protocol.ConfirmLoss:      {roleOperator, needsNothing, (*Session).answerLossConfirmation},
	protocol.ReportFailure:    {roleWorkstation, needsLedger, (*Session).recordFailureReport},
	protocol.GetGovernance:    {roleHospital, needsLedger, (*Session).answerGovernance},
	protocol.SubmitAction:     {roleOperator, needsLedger, (*Session).advanceOperatorTask},
	protocol.BeginModelUpload: {roleOperator, needsLedger, (*Session).advanceOperatorTask},
	protocol.GetProposedModel: {roleOperator, needsLedger, (*Session).advanceOperatorTask},

	protocol.SubmitMemberAction: {roleHospital, needsRoles, (*Session).advanceMemberAction},
}

// checkCaller returns a refusal unless the session's key has role now. A key may lose it while its request waits.
func (session *Session) checkCaller(role callerRole) *protocol.Response {
	node := session.node
	_, isWorkstation := node.state.Directory.FindWorkstation(session.key)
	_, isMember := session.findMember()
	switch {
	case !node.access.IsClient(session.key):
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not enrolled", session.key)
	case role == roleModelReader && node.state.Membership.IsLogOnlyAuditor(session.key):
		return protocol.Refuse(protocol.RefusalInvalid, "the auditor with key %v may read only the log; "+
			"'fedledger governance propose add-auditor --models' grants more", session.key)
	case role == roleWorkstation && !isWorkstation:
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a workstation", session.key)
	case role == roleLightGateway && !node.access.IsLightPeer(session.key):
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a light gateway", session.key)
	case (role == roleOperator || role == roleHospital && !isMember) && session.key != node.self:
		operation := session.pending.Operation
		return protocol.Refuse(protocol.RefusalInvalid, "operation %d needs the validator's own key", operation)
	}
	return nil
}

// checkReadiness returns a refusal unless the validator has caught up as far as required.
func (session *Session) checkReadiness(required readiness) *protocol.Response {
	node := session.node
	switch {
	case node.history.conflict != nil && required != needsNothing:
		return protocol.Refuse(protocol.RefusalUnavailable, "the validator has halted: %s",
			node.history.conflict.Reason)
	case node.hasCaughtUp(), required == needsNothing, required == needsLedger && node.ledger.IsReady():
		return nil
	}
	answer := protocol.Refuse(protocol.RefusalUnavailable, "%s", node.describeUnreadiness())
	// The epochs name the successor of a replaced validator to workstations that reach no other hospital. They may also
	// be the only honest answer that a workstation gets when it asks all validators whether its epoch has ended.
	answer.Epochs = node.certifier.ListEpochs(session.pending.KnownEpoch)
	return answer
}

func (node *Node) describeUnreadiness() string {
	if node.ledger.IsReady() && node.state.Committee.FindIndex(node.self) < 0 {
		return fmt.Sprintf("the validator is not in the committee of epoch %d", node.state.Domain.Epoch)
	}
	return "the validator is catching up"
}

// recordUnreadiness notes a request of an own workstation that finds the node not ready. That workstation may reach no
// other gateway, so the node's heartbeats then ask the validators to keep check-in open up to its bound.
func (session *Session) recordUnreadiness() {
	if node := session.node; session.isOwnWorkstation() && !node.IsReady() {
		node.lag.recordWaitingWorkstation()
	}
}

func (session *Session) isOwnWorkstation() bool {
	enrollment := FindEnrollment(session.node.state.Context, session.key)
	return enrollment != nil && enrollment.Hospital == session.node.access.GetHospital(session.node.self)
}
