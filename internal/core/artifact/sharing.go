package artifact

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// sharingTimeout is for how long a finished download stays in memory for the hospital's other gateway.
const sharingTimeout = 5 * time.Second

// finishedDownload is the last artifact that a Downloader with Plan.IsShared has received. A gateway stores no
// aggregate, and its standby is a few pieces behind.
type finishedDownload struct {
	request  Request
	assembly *assembly
	usedAt   time.Time
}

// recordFinished takes the complete assembly of download.
func (downloader *Downloader) recordFinished(download *download, assembly *assembly) {
	if downloader.plan.IsShared {
		downloader.finished = finishedDownload{download.request, assembly, downloader.Host.Now()}
	}
}

func (downloader *Downloader) expireFinished() {
	if downloader.Host.Now().Sub(downloader.finished.usedAt) > downloader.TimeoutFactor.Scale(sharingTimeout) {
		downloader.finished = finishedDownload{}
	}
}

// findAssembly returns the pieces that have arrived for the index request key, or nil. downloader may be nil.
func (downloader *Downloader) findAssembly(key Request) *assembly {
	if downloader == nil {
		return nil
	}
	if finished := &downloader.finished; finished.request == key {
		finished.usedAt = downloader.Host.Now()
		return finished.assembly
	}
	if download := downloader.downloads[key.Digest]; download != nil && download.request == key {
		return download.assembly
	}
	return nil
}

// isArriving reports whether the artifact with digest is being downloaded, computed or stored.
func (downloader *Downloader) isArriving(digest wire.Digest) bool {
	isNeeded := slices.ContainsFunc(downloader.needed, func(other *download) bool {
		return other.request.Digest == digest
	})
	// A validator that is still storing the artifact ends a pass, but states that it is about to have it.
	silence := downloader.Host.Now().Sub(downloader.progressAt)
	isDelivered := len(downloader.needed) == 0 || silence < downloader.TimeoutFactor.Scale(2*transfer.StallTimeout) ||
		slices.ContainsFunc(downloader.needed, func(other *download) bool { return other.passCount == 0 })
	return downloader.Holder.IsWriting(digest) ||
		isDelivered && (isNeeded || slices.Contains(downloader.plan.Digests, digest))
}

// answerFromAssembly is buildAnswer for an artifact that is still in memory.
func (server *Server) answerFromAssembly(assembly *assembly, request Request, send func(*pieceIndex, []byte)) {
	number := max(request.Number, 0)
	switch {
	case request.Number == IndexNumber && len(assembly.isReceived) > 1:
		send(assembly.pieceIndex, assembly.encodeIndex())
	case number >= len(assembly.isReceived) || !assembly.isReceived[number]:
		send(nil, nil)
	default:
		server.cache.host.Go(func() func() {
			piece := assembly.buildPiece(number, request.IsPacked, func(start, end int) []byte {
				return assembly.getContent()[start:end]
			})
			return func() { send(assembly.pieceIndex, piece) }
		})
	}
}
