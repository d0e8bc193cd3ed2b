package session

import (
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// remoteDownloadBytes is what a remote workstation's download of the round's model counts as: half of its hospital's
// memory.
const remoteDownloadBytes = 4 << 20

func (request *Request) answerArtifact() {
	if request.Digest == nil {
		request.Refuse(protocol.RefusalInvalid, "the request has no digest")
		return
	}
	artifacts := request.Source.FindArtifact()
	if artifacts == nil {
		return
	}
	access := request.getAccess()
	modelDigest := request.Source.GetModel()
	manifest := &access.Context.Study.Manifest
	// All downloads of the round's model share one copy. Another hospital still gets only two at a time, so that it
	// cannot take most of the link's bandwidth.
	if *request.Digest != modelDigest {
		request.ExpectBulkResponse(access.Context.MaxArtifactBytes)
	} else if !access.IsOwnHospital(request.Key) {
		request.ExpectBulkResponse(min(remoteDownloadBytes, access.Context.MaxArtifactBytes))
	}
	isPartial := request.HasKeptTensors && *request.Digest == modelDigest
	if isPartial {
		// Unlike the whole model, this body is a copy for one client, so it counts toward that client's memory limit.
		request.ExpectBulkResponse(max(request.ResponseSize.Bytes, manifest.GetAveragedSize()))
	}
	request.IsAnswering = true
	request.RunWithMemory(request.ResponseSize, func() {
		artifacts.Read(*request.Digest, func(data []byte) {
			switch {
			case data == nil:
				request.IsAnswering = false // The disk has lost it, so it is fetched again.
			case isPartial:
				request.respondWithAveragedTensors(manifest, data)
			default:
				request.Respond(&protocol.Response{Body: data})
			}
		})
	})
}

// respondWithAveragedTensors extracts the averaged tensors of file outside the event loop.
func (request *Request) respondWithAveragedTensors(manifest *model.Manifest, file []byte) {
	request.session.manager.host.Go(func() func() {
		averaged, err := manifest.ExtractAveraged(file)
		response := &protocol.Response{Body: averaged}
		if err != nil {
			response = protocol.Refuse(protocol.RefusalUnavailable, "the round's model: %v", err)
		}
		return func() { request.Respond(response) }
	})
}
