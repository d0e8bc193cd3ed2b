package session

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// remoteDownloadBytes is what a remote workstation's download of the round's model counts as: half of its hospital's
// memory.
const remoteDownloadBytes = 4 << 20

// readByteCost is the processor time of reading and verifying a stored byte.
const readByteCost = time.Nanosecond

func (request *Request) answerArtifact() {
	study := request.findArtifactStudy()
	if study == nil {
		return
	}
	if !request.isRangeValid() {
		request.Refuse(protocol.RefusalInvalid,
			"start is %d and end is %d, expected 1 to %d bytes from a multiple of 4",
			request.Start, request.End, protocol.MaxArtifactRangeBytes)
		return
	}
	artifacts := request.Source.FindArtifact()
	if artifacts == nil {
		return
	}
	if request.End > 0 {
		request.IsAnswering = true
		request.ExpectBulkResponse(int(request.End - request.Start))
		request.RunWithMemory(request.ResponseSize, func() { request.answerRange(artifacts) })
		return
	}
	access := request.getAccess()
	modelDigest := study.Model
	manifest := &study.Record.Manifest
	// All downloads of a study's current model share one copy. Another hospital still gets only two at a time, so
	// that it cannot take most of the link's bandwidth.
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

// isRangeValid also accepts a request without a range.
func (request *Request) isRangeValid() bool {
	start, end := request.Start, request.End
	return start == 0 && end == 0 || 0 <= start && start < end && end <= math.MaxUint32 &&
		start%field.ElementSize == 0 && end-start <= protocol.MaxArtifactRangeBytes
}

// answerRange reads the whole artifact for the first range and after a failure, which verifies the disk's checksum.
func (request *Request) answerRange(artifacts ArtifactReader) {
	start, end := int(request.Start), int(request.End)
	respond := func(content []byte) {
		request.session.manager.host.Go(func() func() {
			// A slice of the artifact would keep all of it in memory.
			response := &protocol.Response{Body: slices.Clone(artifact.EncodePiece(content, request.IsPacked))}
			return func() { request.Respond(response) }
		})
	}
	readWhole := func() {
		artifacts.Read(*request.Digest, func(data []byte) {
			request.ChargeWork(time.Duration(len(data)) * readByteCost)
			switch {
			case data == nil:
				request.IsAnswering = false // The disk has lost it, so it is fetched again.
			case end > len(data):
				request.Refuse(protocol.RefusalInvalid, "end is %d, expected at most %d", end, len(data))
			default:
				respond(data[start:end])
			}
		})
	}
	if start == 0 {
		readWhole()
		return
	}
	artifacts.ReadRange(*request.Digest, start, end, func(content []byte) {
		if content == nil {
			readWhole()
		} else {
			respond(content)
		}
	})
}
