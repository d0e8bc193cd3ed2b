package node

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	// remoteDownloadBytes is what a remote workstation's download of the round's model counts as: half of its
	// hospital's memory.
	remoteDownloadBytes = 4 << 20
	// logBytesPerWorkstation is about the size of a contribution entry.
	logBytesPerWorkstation = 600
)

// GetContext returns the round of access.
func (access *Access) GetContext() *round.Context { return access.context }

// GetHospital returns the name of the hospital whose workstation or gateway has key, or "" if there is none.
func (access *Access) GetHospital(key identity.PublicKey) string {
	members := access.context.Membership
	if id, isWorkstation := access.context.Directory.FindWorkstation(key); isWorkstation {
		return members.Workstations[id].Hospital
	}
	if gateway, isFound := access.context.FindGateway(key); isFound {
		return members.Hospitals[gateway.GetHospital()].Name
	}
	return ""
}

// expectBulkResponse makes the response to the pending request count as sizeBytes of its hospital's memory.
func (session *Session) expectBulkResponse(sizeBytes int) {
	session.pending.responseSize = protocol.ResponseSize{Bytes: sizeBytes, IsBulk: true}
}

// expectArtifact sizes the response that holds the artifact with digest. All downloads of the round's model share one
// copy. Another hospital still gets only two at a time, so that it cannot take most of the link's bandwidth.
func (session *Session) expectArtifact(digest wire.Digest) {
	node := session.node
	if digest != node.state.StudyState.Model {
		session.expectBulkResponse(node.state.MaxArtifactBytes)
	} else if node.access.GetHospital(session.key) != node.access.GetHospital(node.self) {
		session.expectBulkResponse(min(remoteDownloadBytes, node.state.MaxArtifactBytes))
	}
}

// runWithMemory calls build on the event loop once the client's memory limit has room for size.
func (session *Session) runWithMemory(size protocol.ResponseSize, build func()) {
	if session.ReserveMemory == nil || size.Bytes == 0 {
		build()
		return
	}
	session.ReserveMemory(size, build)
}

// startWorker is Host.Go for work that builds the pending request's response, with a checkpoint and epochs.
func (session *Session) startWorker(checkpointBytes int, epochs []auditlog.Proof, work func() func()) {
	size := session.pending.responseSize
	size.Bytes += checkpointBytes
	for _, proof := range epochs {
		size.Bytes += len(proof.Entry) + len(proof.Text)
	}
	session.runWithMemory(size, func() { session.node.Host.Go(work) })
}
