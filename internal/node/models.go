package node

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// storeManifest makes the current manifest an artifact, so that a retained model keeps its rules after a change.
func (node *Node) storeManifest() {
	if node.isStandby() {
		return
	}
	encoding := wire.Encode(&node.state.Membership.Manifest)
	if digest := wire.HashBytes(encoding); !node.artifacts.Has(digest) {
		node.artifacts.Write(digest, encoding, func() {})
	}
}

func (session *Session) answerModelList() {
	state := session.node.state
	response := &protocol.Response{}
	for _, retained := range state.Models {
		response.Models = append(response.Models, protocol.ListedModel{
			RetainedModel: retained,
			IsPinned:      slices.Contains(state.Membership.PinnedModels, retained.Digest),
			IsStored:      session.node.artifacts.Has(retained.Digest),
		})
	}
	session.respond(response)
}
