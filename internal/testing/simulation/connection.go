package simulation

import (
	"bytes"
	"errors"
	"math"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// heartbeatTimeout is how long a client takes to notice that its validator is dead, paused or cut off.
const heartbeatTimeout = time.Second

// noTimeout lets a call wait as long as its validator sends heartbeats.
const noTimeout = time.Duration(math.MaxInt64)

// client is a key at the site of a validator, so a partition puts both on the same side.
type client struct {
	key   *identity.PrivateKey
	home  *validator
	trust *submission.Trust
}

// connection is a client's session with one process.
type connection struct {
	*actor
	client  *client
	process *process
	session nodetest.Session
	// timeout bounds each call.
	timeout time.Duration
	// hasTimedOut and isCanceled each make all further calls fail.
	hasTimedOut, isCanceled bool
	// attempt and the callbacks are nil outside a workstation's failover.
	attempt     *failover.Attempt
	onBodySent  func()
	onHeartbeat func(isReady bool)
}

// connect returns nil if target is unreachable.
func (actor *actor) connect(client *client, target *validator, timeout time.Duration) *connection {
	opened := &connection{actor: actor, client: client, process: target.running, timeout: timeout}
	if !opened.isAlive() {
		return nil
	}
	opened.session = nodetest.OpenSession(target.running.node, client.key.GetPublicKey())
	return opened
}

func (connection *connection) isAlive() bool {
	home, process := connection.client.home, connection.process
	return process.isResponsive() && !connection.isPartitioned(home, process.validator) &&
		!connection.isPartitioned(process.validator, home)
}

func (connection *connection) close() {
	connection.process.PostEvent(connection.schedule.MaxLatency, connection.session.Close)
}

// send delivers request, with body as the masked update if it is not nil, and later passes use the response.
func (connection *connection) send(request protocol.Request, body []byte, use func(*protocol.Response)) {
	request.KnownEpoch = connection.client.trust.GetEpoch()
	process := connection.process
	home := connection.client.home
	handleRequest := func() {
		connection.recordEvent("validator %d receives operation %d for round %d from hospital %d",
			process.index, int(request.Operation), int(request.Round), connection.client.home.index)
		if upload := connection.session.GetUpload(); upload != nil && body != nil {
			if _, err := upload.ReadFrom(bytes.NewReader(body)); err != nil {
				return // The workstation stopped during its upload.
			}
		}
		connection.session.HandleRequest(&request, func(response *protocol.Response) {
			if response.Refusal != nil {
				connection.count("refusals: " + string(response.Refusal.Code))
				connection.printTrace("validator %d refuses operation %d from hospital %d: %v",
					process.index, request.Operation, connection.client.home.index, response.Refusal)
			}
			latency := connection.drawLatency()
			connection.transferBytes(process.validator, home, len(response.Body), latency, func() { use(response) })
		})
	}
	finishTransfer := func() {
		if body != nil && connection.onBodySent != nil {
			connection.onBodySent()
		}
		process.runEvent(handleRequest)
	}
	if len(body) >= minStreamedBytes && home.getSite() != process.getSite() {
		connection.streamBody(body, finishTransfer)
		return
	}
	connection.transferBytes(home, process.validator, len(body), connection.drawLatency(), finishTransfer)
}

// call is send that waits for the response. A timeout or a broken connection gives protocol.RefusalUnavailable.
func (connection *connection) call(request protocol.Request, body []byte) *protocol.Response {
	failure := protocol.Refuse(protocol.RefusalUnavailable, "no response")
	if connection.hasTimedOut || connection.isCanceled {
		return failure
	}
	var response *protocol.Response
	knownEpoch := connection.client.trust.GetEpoch()
	connection.send(request, body, func(received *protocol.Response) {
		// As with TCP, a response outlasts an interruption that is shorter than heartbeatTimeout.
		response = received
		if connection.isAlive() && !connection.hasTimedOut && !connection.isCanceled {
			connection.resume()
		}
	})
	for start := connection.Elapsed; ; {
		connection.sleep(heartbeatTimeout)
		if crashedAt := connection.process.crashedAt; crashedAt > 0 && connection.schedule.SynchronizesCrashDetection {
			connection.sleep(max(0, crashedAt+heartbeatTimeout-connection.Elapsed))
		}
		switch {
		case connection.isCanceled:
			return failure
		case !connection.isAlive() || response == nil && connection.Elapsed-start >= connection.timeout:
			connection.hasTimedOut = true
			return failure
		case response == nil:
			if connection.onHeartbeat != nil {
				connection.onHeartbeat(connection.process.node.IsReady())
			}
		case connection.attempt != nil && connection.isProofOutdated(response, knownEpoch):
			// The real client verifies a proof within its attempt, so it also asks again.
			connection.count("failover: outdated proofs")
			return failure
		case connection.attempt != nil && connection.client.trust.FollowEpochs(response.Epochs) != nil:
			connection.fail("validator %d sends a workstation invalid epochs", connection.process.index)
		default:
			return response
		}
	}
}

// isProofOutdated reports whether the proof of response is valid in knownEpoch, that of its request, and a concurrent
// operation has since learned of the end of that epoch.
func (connection *connection) isProofOutdated(response *protocol.Response, knownEpoch uint64) bool {
	verifier := connection.client.trust.GetVerifier()
	if response.Proof == nil || verifier.GetEpoch() == knownEpoch {
		return false
	}
	_, currentErr := verifier.VerifyCheckpoint(response.Proof.GetCheckpoint())
	_, _, earlierErr := verifier.Rewind(knownEpoch).VerifyProof(*response.Proof)
	return errors.Is(currentErr, auditlog.ErrEndedEpoch) && earlierErr == nil
}

func (connection *connection) cancel() {
	connection.isCanceled = true
	connection.interruptWait()
}
