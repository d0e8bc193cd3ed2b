package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
)

// Session is one client's connection. It has at most one request pending.
type Session struct {
	// ReserveMemory, if set before the first request, delays each large response until the client's memory limit has
	// room.
	ReserveMemory protocol.MemoryReserver

	node *Node
	key  identity.PublicKey
	// pending is nil while no request waits.
	pending    *pendingRequest
	connection gateway.Connection
	// modelUpload is set from BeginModelUpload until the next request.
	modelUpload *ModelUpload
	isClosed    bool
	// workCharger is nil without a rate limit.
	workCharger func(cost time.Duration)
}

type pendingRequest struct {
	*protocol.Request
	route route
	reply func(*protocol.Response)
	// logSize is the size of the log when the request arrived.
	logSize int64
	// isForwarded is set once the gateway has the request, and isAnswering once a worker builds the response.
	isForwarded, isAnswering bool
	// responseSize is set before the response is built. It leaves out the proofs.
	responseSize protocol.ResponseSize
	// task is set for a request of the operator that waits for the ledger or for a model.
	task *operatorTask
}

// OpenSession returns the session of a client that has proved that it holds key.
func (node *Node) OpenSession(key identity.PublicKey) *Session { return &Session{node: node, key: key} }

// HandleRequest calls reply once, now or later, unless the session is closed first.
func (session *Session) HandleRequest(request *protocol.Request, reply func(*protocol.Response)) {
	if session.isClosed {
		return
	}
	if session.pending != nil {
		reply(protocol.Refuse(protocol.RefusalInvalid, "another request is pending on this connection"))
		return
	}
	session.pending = &pendingRequest{Request: request, reply: reply, logSize: session.node.state.Frontier.Size}
	session.takeModelUpload()
	session.recordUnreadiness()
	session.pending.route = routes[session.pending.Operation]
	session.advance()
	session.node.waiting.addSession(session)
}

// GetUpload returns the receiver of the masked update after an accepted BeginUpload, and otherwise nil.
func (session *Session) GetUpload() *gateway.Upload { return session.connection.GetUpload() }

// Close abandons the pending request and whatever the gateway has not yet delivered.
func (session *Session) Close() {
	session.isClosed = true
	session.pending = nil
	session.connection.Close()
}

// sessionList holds the sessions whose request waits, in order of arrival.
type sessionList []*Session

func (sessions *sessionList) addSession(session *Session) {
	if session.pending != nil && !slices.Contains(*sessions, session) {
		*sessions = append(*sessions, session)
	}
}

func (sessions *sessionList) answerRequests() {
	for _, session := range slices.Clone(*sessions) {
		session.advance()
	}
	*sessions = slices.DeleteFunc(*sessions, func(session *Session) bool { return session.pending == nil })
}

func (sessions *sessionList) iterateOperatorTasks(yield func(*operatorTask) bool) {
	for _, session := range *sessions {
		if session.pending != nil && session.pending.task != nil && !yield(session.pending.task) {
			return
		}
	}
}

// advance answers the pending request if the state allows it.
func (session *Session) advance() {
	node := session.node
	request := session.pending
	if request == nil || request.isAnswering {
		return
	}
	node.roleManager.enterPhase()
	refusal := cmp.Or(session.checkCaller(request.route.caller), session.checkReadiness(request.route.readiness))
	switch {
	case refusal != nil && request.route.readiness == needsRoles && session.isSuccessorProofAwaited():
	case refusal != nil:
		session.respond(refusal)
	case request.route.handle == nil:
		session.refuse(protocol.RefusalInvalid, "operation %d is unknown", request.Operation)
	default:
		request.route.handle(session)
	}
}

// isSuccessorProofAwaited reports that a replaced validator is about to get the epoch proof that names its successor.
// Its refusal waits for that proof, because the validator may be stopped before its workstation asks again.
func (session *Session) isSuccessorProofAwaited() bool {
	node := session.node
	isReplaced := slices.ContainsFunc(node.state.Snapshot.Departed, func(departed auditlog.EpochValidator) bool {
		return departed.Key == node.self && departed.Hospital == node.access.GetHospital(session.key)
	})
	return isReplaced && node.isEpochUnproven()
}

// newReply returns the function that answers the pending request, and does nothing once that has been answered.
func (session *Session) newReply() func(*protocol.Response) {
	request := session.pending
	return func(response *protocol.Response) {
		if session.pending == request {
			session.pending = nil
			request.reply(session.node.access.RedactResponse(session.key, response))
		}
	}
}

func (session *Session) respond(response *protocol.Response) { session.newReply()(response) }

func (session *Session) refuse(code protocol.RefusalCode, format string, arguments ...any) {
	session.respond(protocol.Refuse(code, format, arguments...))
}

// respondFromWorker answers with what build returns outside the event loop. build gets the latest checkpoint, and
// the response gets the epoch proofs that the client needs to verify it.
func (session *Session) respondFromWorker(build func(checkpoint string) *protocol.Response) {
	certifier := session.node.certifier
	reply := session.newReply()
	session.pending.isAnswering = true
	checkpoint, _ := certifier.GetLatest()
	epochs := certifier.ListEpochs(session.pending.KnownEpoch)
	isBehindClient := session.pending.KnownEpoch > certifier.GetProvenEpoch()
	session.startWorker(len(checkpoint), epochs, func() func() {
		response := build(checkpoint)
		if isBehindClient && response.Proof != nil {
			// The client would refuse the proof, because it knows that the signers' epoch has ended.
			response = protocol.Refuse(protocol.RefusalUnavailable, "the validator has not reached the client's epoch")
		}
		response.Epochs = epochs
		return func() { reply(response) }
	})
}

// respondWithProof adds the proof of the entry at index to response, and waits until a checkpoint covers it.
func (session *Session) respondWithProof(index int64, response protocol.Response) {
	if node := session.node; node.isCertified(index) {
		session.pending.responseSize.Bytes = len(response.Opening) + len(response.Roster)
		session.respondFromWorker(func(checkpoint string) *protocol.Response {
			return node.addProof(response, index, checkpoint)
		})
	}
}

// addProof runs outside the event loop. An entry before a gap in the log has no proof until the gap is filled.
func (node *Node) addProof(response protocol.Response, index int64, checkpoint string) *protocol.Response {
	proof, err := node.log.Prove(index, checkpoint)
	switch {
	case errors.Is(err, logstore.ErrAbsent):
		return protocol.Refuse(protocol.RefusalUnavailable, "the validator is still fetching the log after entry %d",
			index)
	case err != nil:
		panic(&store.Failure{Operation: "prove a log entry", Cause: err})
	}
	response.Proof = proof
	return &response
}
