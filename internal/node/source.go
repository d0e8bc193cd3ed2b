package node

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
)

// logSource answers one request from the validator's state and log.
type logSource struct {
	node    *Node
	request *session.Request
	// logSize is the size of the log when the request arrived.
	logSize int64
	// task is set for a request of the operator that waits for the ledger or for a model.
	task *operatorTask
	// studyTask is that of the last result of FindStudy.
	studyTask *round.Task
}

var _ session.ValidatorSource = (*logSource)(nil)

// OpenSession returns the session of a client that has proved that it holds key.
func (node *Node) OpenSession(key identity.PublicKey) *session.Session {
	return node.sessions.OpenSession(key)
}

func (node *Node) newSource(request *session.Request) session.Source {
	source := &logSource{node: node, request: request, logSize: node.state.Frontier.Size}
	if upload := request.ModelUpload; upload != nil {
		source.task = node.newOperatorTask(&request.Action.Propose.Change)
		source.task.uploaded, upload.File = upload.File, nil
	}
	if request.IsFromOwnWorkstation() && !node.IsReady() {
		node.sessions.RecordWaitingWorkstation()
	}
	return source
}

func (source *logSource) PrepareAttempt() { source.node.roleManager.enterPhase() }

func (source *logSource) GetStatus() *protocol.Status { return source.node.GetStatus() }

func (source *logSource) GetPosition() (uint64, protocol.Phase) {
	return source.node.state.Domain.Round, source.node.state.Phase
}

func (source *logSource) GetGateway() (gateway.Progress, *gateway.Gateway) {
	return source.node.state, source.node.roleManager.roles.gateway
}

// IsRefusalDelayed reports that a replaced validator is about to get the epoch proof that names its successor.
// Its refusal waits for that proof, because the validator may be stopped before its workstation asks again.
func (source *logSource) IsRefusalDelayed() bool {
	node := source.node
	isReplaced := slices.ContainsFunc(node.state.Snapshot.Departed, func(departed auditlog.EpochValidator) bool {
		return departed.Key == node.self && departed.Hospital == node.access.GetHospital(source.request.Key)
	})
	return isReplaced && node.isEpochUnproven()
}

func (source *logSource) CheckReadiness(required session.Readiness) *protocol.Response {
	node := source.node
	switch {
	case node.history.conflict != nil:
		return protocol.Refuse(protocol.RefusalUnavailable, "the validator has halted: %s",
			node.history.conflict.Reason)
	case node.hasCaughtUp(), required == session.NeedsLedger && node.ledger.IsReady():
		return nil
	}
	answer := protocol.Refuse(protocol.RefusalUnavailable, "%s", node.describeUnreadiness())
	// The epochs name the successor of a replaced validator to workstations that reach no other hospital. They may also
	// be the only honest answer that a workstation gets when it asks all validators whether its epoch has ended.
	answer.Epochs = node.certifier.ListEpochs(source.request.KnownEpoch)
	return answer
}

func (source *logSource) IsCatchingUp() bool {
	node := source.node
	return !node.hasCaughtUp() && node.history.conflict == nil && !node.isOutsideCommittee()
}

func (source *logSource) IsAnyValidatorConnected() bool {
	return source.node.peers.IsAnyConnected(source.node.access.peerKeys)
}

func (node *Node) isOutsideCommittee() bool {
	return node.ledger.IsReady() && node.state.Committee.FindIndex(node.self) < 0
}

func (node *Node) describeUnreadiness() string {
	if node.isOutsideCommittee() {
		return fmt.Sprintf("the validator is not in the committee of epoch %d", node.state.Domain.Epoch)
	}
	return "the validator is catching up"
}

// respondFromWorker answers with what build returns outside the event loop. build gets the latest checkpoint, and
// the response gets the epoch proofs that the client needs to verify it.
func (source *logSource) respondFromWorker(build func(checkpoint string) *protocol.Response) {
	certifier := source.node.certifier
	request := source.request
	request.IsAnswering = true
	checkpoint, _ := certifier.GetLatest()
	provenEpoch := certifier.GetProvenEpoch()
	epochs := certifier.ListEpochs(request.KnownEpoch)
	size := request.ResponseSize
	size.Bytes += len(checkpoint)
	for _, proof := range epochs {
		size.Bytes += len(proof.Entry) + len(proof.Text)
	}
	request.RunWithMemory(size, func() {
		source.node.Host.Go(func() func() {
			response := request.AddEpochs(*build(checkpoint), provenEpoch, epochs)
			return func() { request.Respond(response) }
		})
	})
}

// respondWithProof adds the proof of the entry at index to response, and waits until a checkpoint covers it.
func (source *logSource) respondWithProof(index int64, response protocol.Response) {
	if node := source.node; node.isCertified(index) {
		source.request.ResponseSize.Bytes = len(response.Opening) + len(response.Roster) + len(response.Task)
		source.respondFromWorker(func(checkpoint string) *protocol.Response {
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
