// Package session serves the connections of clients at a validator and at a light gateway. It has the only table of
// operations (routes.go) and the only access check, and reads the ledger through a Source.
//
// All methods run on the event loop unless they say otherwise.
package session

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// sleepInterval separates the attempts of a request that only the next round can answer, which find that the process is
// no longer ready. Each workstation has such requests for each of its studies.
const sleepInterval = 200 * time.Millisecond

// Manager opens the sessions of one process, and holds their requests until they can be answered.
type Manager struct {
	// FailureReports holds the latest report of each of the hospital's workstations by ID, so its enrollments bound the
	// memory.
	FailureReports map[uint32]protocol.FailureReport
	// AwaitedStudies and RemoteDemand are those of peers.Status.
	AwaitedStudies membership.StudyFilter
	RemoteDemand   *peers.RemoteDemand

	host      host.Host
	getAccess func() *core.Access
	newSource func(*Request) Source
	// waiting holds the sessions whose request waits, in order of arrival.
	waiting []*Session
	// wokenAt and wokenAccess describe the last attempt to answer the sleeping requests.
	wokenAt     time.Time
	wokenAccess *core.Access
	// workstationRefusedAt is the time of the last RecordWaitingWorkstation.
	workstationRefusedAt time.Time
	downloadHold         downloadHold
	// gatewayDigest is the result of protocol.ComputeGatewayDigest in gatewayRound.
	gatewayDigest wire.Digest
	gatewayRound  *round.Context
}

// NewManager takes functions that return the access of the round in progress, and the Source of a new request.
func NewManager(local host.Host, getAccess func() *core.Access, newSource func(*Request) Source) *Manager {
	return &Manager{
		FailureReports: map[uint32]protocol.FailureReport{}, host: local, getAccess: getAccess, newSource: newSource,
	}
}

// OpenSession returns the session of a client that has proved that it holds key.
func (manager *Manager) OpenSession(key identity.PublicKey) *Session {
	return &Session{manager: manager, key: key}
}

// AnswerRequests answers the waiting requests that the state now allows.
func (manager *Manager) AnswerRequests() {
	now, access := manager.host.Now(), manager.getAccess()
	isWaking := access != manager.wokenAccess || now.Sub(manager.wokenAt) >= sleepInterval
	if isWaking {
		manager.wokenAt = now
		manager.wokenAccess = access
		manager.AwaitedStudies = 0
		manager.RemoteDemand = nil
	}
	for _, session := range slices.Clone(manager.waiting) {
		if request := session.pending; request != nil && (isWaking || !request.isSleeping) {
			session.advance()
		}
	}
	manager.waiting = slices.DeleteFunc(manager.waiting, func(session *Session) bool { return session.pending == nil })
}

// IterateRequests yields the waiting requests.
func (manager *Manager) IterateRequests(yield func(*Request) bool) {
	for _, session := range manager.waiting {
		if session.pending != nil && !yield(session.pending) {
			return
		}
	}
}

// RecordWaitingWorkstation notes that a workstation of the own hospital has found the process not ready. It may reach
// no other gateway, so the heartbeats then ask the validators to keep check-in open for it.
func (manager *Manager) RecordWaitingWorkstation() { manager.workstationRefusedAt = manager.host.Now() }

// HasWaitingWorkstations reports whether that was within contactTimeout, which covers a workstation's longest backoff
// and its requests up to the check-in.
func (manager *Manager) HasWaitingWorkstations(contactTimeout time.Duration) bool {
	return manager.host.Now().Sub(manager.workstationRefusedAt) < contactTimeout
}

// Session is one client's connection. It has at most one request pending.
type Session struct {
	// ReserveMemory, if set before the first request, delays each large response until the client's memory limit has
	// room.
	ReserveMemory protocol.MemoryReserver

	manager *Manager
	key     identity.PublicKey
	// pending is nil while no request waits.
	pending    *Request
	connection gateway.Connection
	// modelUpload is set from BeginModelUpload until the next request.
	modelUpload *ModelUpload
	isClosed    bool
	// workCharger is nil without a rate limit.
	workCharger func(cost time.Duration)
}

// HandleRequest calls reply once, now or later, unless the session is closed first.
func (session *Session) HandleRequest(message *protocol.Request, reply func(*protocol.Response)) {
	if session.isClosed {
		return
	}
	if session.pending != nil {
		reply(protocol.Refuse(protocol.RefusalInvalid, "another request is pending on this connection"))
		return
	}
	manager := session.manager
	request := &Request{Request: message, Key: session.key, session: session, reply: reply}
	request.takeModelUpload()
	request.route = routes[request.Operation]
	request.Source = manager.newSource(request)
	session.pending = request
	session.advance()
	if session.pending != nil && !slices.Contains(manager.waiting, session) {
		manager.waiting = append(manager.waiting, session)
	}
}

// advance answers the pending request if the state allows it.
func (session *Session) advance() {
	request := session.pending
	if request == nil || request.IsAnswering {
		return
	}
	request.isSleeping = false
	request.Source.PrepareAttempt()
	refusal := request.findRefusal()
	if refusal == nil && request.route.readiness == NeedsRoles {
		session.manager.downloadHold = downloadHold{}
	}
	switch {
	case refusal != nil && session.manager.holdDownload(request):
	case refusal != nil && request.route.readiness == NeedsRoles && request.Source.IsRefusalDelayed():
	case refusal != nil:
		request.Respond(refusal)
	case request.route.handle != nil:
		request.route.handle(request)
	default:
		request.route.handleAtValidator(request.Source.(ValidatorSource))
	}
}

// IsAnswering reports whether a worker builds the response to the pending request.
func (session *Session) IsAnswering() bool {
	return session.pending != nil && session.pending.IsAnswering
}

// SetWorkCharger makes the session call charge, from any goroutine, with the cost of work that the size of a request
// does not show. It does so even after Close, so a client gains nothing by disconnecting.
func (session *Session) SetWorkCharger(charge func(cost time.Duration)) { session.workCharger = charge }

// Close abandons the pending request and whatever the gateway has not yet delivered.
func (session *Session) Close() {
	session.isClosed = true
	session.pending = nil
	session.connection.Close()
}
