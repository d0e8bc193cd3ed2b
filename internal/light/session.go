package light

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
)

// Session is one client's connection. It has at most one request pending.
type Session struct {
	// ReserveMemory, if set before the first request, delays each large response until the client's memory limit has
	// room.
	ReserveMemory protocol.MemoryReserver

	light *Node
	key   identity.PublicKey
	// pending is nil while no request waits.
	pending    *pendingRequest
	connection gateway.Connection
	isClosed   bool
}

type pendingRequest struct {
	*protocol.Request
	reply func(*protocol.Response)
	// isForwarded is set once the gateway has the request, and isAnswering while a worker builds the response.
	isForwarded, isAnswering bool
}

// routes holds the function that answers each operation. It returns nil to be called again at the next update.
var routes = map[protocol.Operation]func(*Session) *protocol.Response{
	protocol.GetOpening:    (*Session).answerOpening,
	protocol.SubmitCheckIn: (*Session).answerSubmission,
	protocol.GetRoster:     (*Session).answerRoster,
	protocol.BeginUpload:   (*Session).answerSubmission,
	protocol.FinishUpload:  (*Session).answerSubmission,
	protocol.Countersign:   (*Session).answerSubmission,
	protocol.GetReceipt:    (*Session).answerSubmission,
	protocol.GetResult:     (*Session).answerResult,
	protocol.GetArtifact:   (*Session).answerArtifact,
	protocol.GetCheckpoint: (*Session).answerCheckpoint,
	protocol.GetEntries:    (*Session).answerEntries,
	protocol.ListModels:    (*Session).answerModelList,
	protocol.GetStatus:     (*Session).answerStatus,
	protocol.ReportFailure: (*Session).recordFailureReport,
}

// OpenSession returns the session of a client that has proved that it holds key.
func (light *Node) OpenSession(key identity.PublicKey) *Session {
	return &Session{light: light, key: key}
}

// HandleRequest calls reply once, now or later, unless the session is closed first.
func (session *Session) HandleRequest(request *protocol.Request, reply func(*protocol.Response)) {
	if session.isClosed {
		return
	}
	if session.pending != nil {
		reply(protocol.Refuse(protocol.RefusalInvalid, "another request is pending on this connection"))
		return
	}
	session.pending = &pendingRequest{Request: request, reply: reply}
	session.advance()
	if light := session.light; session.pending != nil && !slices.Contains(light.waiting, session) {
		light.waiting = append(light.waiting, session)
	}
}

// GetUpload returns the receiver of the masked update after an accepted BeginUpload, and otherwise nil.
func (session *Session) GetUpload() *gateway.Upload { return session.connection.GetUpload() }

// Close abandons the pending request and whatever the gateway has not yet delivered.
func (session *Session) Close() {
	session.isClosed = true
	session.pending = nil
	session.connection.Close()
}

// advance answers the pending request if it can.
func (session *Session) advance() {
	if session.pending == nil || session.pending.isAnswering {
		return
	}
	reply := session.newReply()
	if response := session.findResponse(); response != nil {
		reply(response)
	}
}

func (session *Session) findResponse() *protocol.Response {
	light := session.light
	request := session.pending
	unreadiness := light.describeUnreadiness()
	_, isWorkstation := light.context.Directory.FindWorkstation(session.key)
	// The workstation may reach no other gateway, so the heartbeats ask the validators to keep check-in open for it.
	isFailedProbe := request.Operation == protocol.GetStatus && !light.IsReady()
	if isWorkstation && (unreadiness != "" || isFailedProbe || light.follower.hasLagged(transfer.StallTimeout)) {
		light.workstationRefusedAt = light.Host.Now()
	}
	switch {
	case !light.access.IsClient(session.key):
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not enrolled", session.key)
	case routes[request.Operation] == nil:
		return protocol.Refuse(protocol.RefusalInvalid, "operation %d needs a validator", request.Operation)
	case unreadiness != "" && (request.Operation != protocol.GetStatus || request.Round != 0):
		refusal := protocol.Refuse(protocol.RefusalUnavailable, "%s", unreadiness)
		if light.exclusion != nil {
			// The opening names the successor to workstations that reach no other hospital.
			refusal.Opening = light.exclusion.Opening
			refusal.Proof = light.exclusion.Proof
		}
		return session.addEpochs(*refusal)
	}
	return routes[request.Operation](session)
}

// newReply returns the function that answers the pending request, and does nothing once that has been answered.
func (session *Session) newReply() func(*protocol.Response) {
	request := session.pending
	return func(response *protocol.Response) {
		if session.pending == request {
			session.pending = nil
			request.reply(session.light.access.RedactResponse(session.key, response))
		}
	}
}

// addEpochs returns response with the epoch proofs that the client needs to verify it.
func (session *Session) addEpochs(response protocol.Response) *protocol.Response {
	verifier := session.light.trust.verifier
	if session.pending.KnownEpoch > verifier.GetEpoch() && response.Proof != nil {
		// The client would refuse the proof, because it knows that the signers' epoch has ended.
		return protocol.Refuse(protocol.RefusalUnavailable, "the gateway has not reached the client's epoch")
	}
	response.Epochs = verifier.ListEpochProofs(session.pending.KnownEpoch)
	return &response
}
