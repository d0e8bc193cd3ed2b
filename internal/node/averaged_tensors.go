package node

import (
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// prepareArtifactReply sizes the response to the pending GetArtifact, and returns the function that sends it.
func (session *Session) prepareArtifactReply() (sendArtifact func(data []byte)) {
	node := session.node
	request := session.pending
	reply := session.newReply()
	session.expectArtifact(*request.Digest)
	if !request.HasKeptTensors || *request.Digest != node.state.StudyState.Model {
		return func(data []byte) { reply(&protocol.Response{Body: data}) }
	}
	manifest := node.state.Snapshot.Membership.Manifest
	// Unlike the whole model, this body is a copy for one client, so it counts toward that client's memory limit.
	session.expectBulkResponse(max(request.responseSize.Bytes, manifest.GetAveragedSize()))
	return func(data []byte) {
		request.isAnswering = true
		ReplyWithAveragedTensors(node.Host, &manifest, data, reply)
	}
}

// ReplyWithAveragedTensors extracts the averaged tensors of file outside the event loop.
func ReplyWithAveragedTensors(local host.Host, manifest *model.Manifest, file []byte, reply func(*protocol.Response)) {
	local.Go(func() func() {
		averaged, err := manifest.ExtractAveraged(file)
		response := &protocol.Response{Body: averaged}
		if err != nil {
			response = protocol.Refuse(protocol.RefusalUnavailable, "the round's model: %v", err)
		}
		return func() { reply(response) }
	})
}
