package node

import (
	"tavora.example/fedledger/internal/node/investigator"
	"tavora.example/fedledger/internal/node/relay"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// investigationRoles outlive rounds, and act only while the node has its other roles.
type investigationRoles struct {
	// validatorRelay and standbyRelay differ in their quota. getRelay selects the one in use.
	validatorRelay, standbyRelay *relay.Relay

	attester *investigator.Attester
	notifier *investigator.Notifier
}

func (node *Node) newInvestigationRoles() investigationRoles {
	getState := func() *round.State { return node.state }
	relayConfig := relay.Config{
		Host: node.Host, GetState: getState, SubmitPayload: node.ledger.Submit,
		RequestUpdate: node.requestUpdate, TimeoutFactor: node.TimeoutFactor,
	}
	return investigationRoles{
		validatorRelay: relay.New(relayConfig),
		standbyRelay:   relay.NewForStandby(relayConfig),

		attester: &investigator.Attester{Host: node.Host, Key: node.Key, Logger: node.Logger, GetState: getState},
		notifier: &investigator.Notifier{Host: node.Host, Store: node.Store, Ledger: node.ledger, Peers: node.peers},
	}
}

// advanceAnswer hands an answer or refutations to the relay, once, and responds when the ledger needs no more of it.
func (session *Session) advanceAnswer() {
	node := session.node
	request := session.pending
	workstation, _ := node.state.Directory.FindWorkstation(session.key)
	submission := &relay.Submission{Workstation: workstation, Request: request.Request}
	if !submission.IsNeeded(node.state) {
		session.answerStanding()
		return
	}
	if !request.isForwarded {
		request.isForwarded = true
		submission.IsGuest = node.access.GetHospital(session.key) != node.access.GetHospital(node.self)
		submission.Reply = session.newReply()
		node.getRelay().AddSubmission(submission)
	}
}

// answerStanding proves to a workstation what it owes for an ended round.
func (session *Session) answerStanding() {
	state := session.node.state
	if session.pending.Round >= state.Domain.Round {
		return
	}
	workstation, _ := state.Directory.FindWorkstation(session.key)
	investigation, hospital, item := state.Investigations.FindItem(session.pending.Round, workstation)
	switch {
	case investigation == nil:
		session.respondWithProof(state.GetOpeningIndex(), protocol.Response{Opening: state.OpeningBytes})
	case hospital != nil && hospital.EntryIndex != 0:
		session.respondWithProof(hospital.EntryIndex, protocol.Response{})
	case item == nil || !item.IsAnswered():
		session.respondWithProof(investigation.EntryIndex, protocol.Response{Roster: investigation.Scope.Roster})
	case item.IsComplete():
		session.respondWithProof(item.EntryIndex, protocol.Response{})
	case session.node.isCertified(item.EntryIndex):
		session.respondWithDisputes(investigation.Scope.Roster, investigation.EntryIndex, item.EntryIndex)
	}
}

func (session *Session) respondWithDisputes(roster []byte, investigationIndex, answerIndex int64) {
	node := session.node
	session.pending.responseSize.Bytes = len(roster)
	session.respondFromWorker(func(checkpoint string) *protocol.Response {
		response := node.addProof(protocol.Response{}, answerIndex, checkpoint)
		if response.Refusal != nil {
			return response
		}
		disputes := protocol.Response{Roster: roster, AnswerProof: response.Proof}
		return node.addProof(disputes, investigationIndex, checkpoint)
	})
}
