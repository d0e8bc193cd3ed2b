package node

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/protocol"
)

// advanceSubmission answers a workstation's request about its own contribution from the ledger if it can, and
// otherwise hands it to the gateway, once.
func (session *Session) advanceSubmission() {
	node := session.node
	request := session.pending
	state := node.state
	workstation, _ := state.Directory.FindWorkstation(session.key) // The route admits only workstations.
	step, response := gateway.SelectStep(state.Domain, state.Phase, state, workstation, request.Request)
	switch {
	case step == gateway.StepRespond:
		session.respond(response)
	case step == gateway.StepProveCredit:
		creditIndex, _ := state.FindCredit(workstation)
		session.respondWithProof(creditIndex, protocol.Response{})
	case step == gateway.StepSearchEndedRound:
		session.answerFromEndedRound(state.Membership.Workstations[workstation].Name)
	case step == gateway.StepForward && !request.isForwarded:
		request.isForwarded = true
		session.connection.Forward(node.roleManager.roles.gateway, workstation, request.Request, session.newReply())
	}
}

// answerFromEndedRound gives the workstation called name its receipt, or the reason why it has none.
func (session *Session) answerFromEndedRound(name string) {
	node := session.node
	request := session.pending
	search := newContributionSearch(node.state.Snapshot, session.key, name, request.Round)
	session.respondFromEndedRound(func(
		start int64, entries [][]byte, result *auditlog.RoundResult, checkpoint string,
	) *protocol.Response {
		offset := search.findOffset(entries)
		session.chargeWork(time.Duration(search.signatureCount) * signatureCost)
		if offset >= 0 && request.Operation != protocol.SubmitCheckIn {
			return node.addProof(protocol.Response{}, start+int64(offset), checkpoint)
		}
		if request.Operation == protocol.GetReceipt {
			// The round's first entry lets the workstation verify the refusal without another validator.
			return node.addProof(*gateway.RefuseAfterResult(result), start, checkpoint)
		}
		return gateway.RefuseAfterResult(result)
	})
}
