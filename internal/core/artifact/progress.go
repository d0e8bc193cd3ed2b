package artifact

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// ListTransfers returns the progress of the downloads of several pieces, most urgent first.
func (downloader *Downloader) ListTransfers() (transfers []protocol.TransferProgress) {
	for _, download := range downloader.needed {
		assembly := download.assembly
		if assembly == nil {
			continue
		}
		progress := protocol.TransferProgress{
			Subject: protocol.TransferModel, DoneBytes: assembly.packedBytes, TotalBytes: assembly.sizeBytes,
		}
		isState := func(step protocol.ModelStep) bool {
			return step.State == download.request.Digest || step.BaseState == download.request.Digest
		}
		if downloader.plan.hasStep(isState) {
			progress.Subject = protocol.TransferOptimizerState
		} else if download.request.IsPacked {
			progress.Subject = protocol.TransferAggregate
		}
		if assembly.receivedBytes > 0 {
			ratio := float64(assembly.packedBytes) / float64(assembly.receivedBytes)
			progress.TotalBytes = int(ratio * float64(assembly.sizeBytes))
		}
		transfers = append(transfers, progress)
	}
	return transfers
}

// GetProgress returns how often all sources have been asked in vain for the missing artifact with digest, and whether
// it is arriving or being stored.
func (downloader *Downloader) GetProgress(digest wire.Digest) (passCount int, isArriving bool) {
	download := downloader.downloads[digest]
	if download == nil {
		return 0, downloader.Holder.IsWriting(digest)
	}
	isArriving = download.assembly != nil && download.passCount == 0
	return download.passCount, isArriving || downloader.fetcher.IsReceiving(download.request)
}

// FindDenial returns the last answer of source if that says that it lacks the artifact with digest, or else nil.
func (downloader *Downloader) FindDenial(digest wire.Digest, source identity.PublicKey) *Answer {
	if download := downloader.downloads[digest]; download != nil {
		return download.denials[source]
	}
	return nil
}

// GetProgressTime returns when a source last delivered, or stated that it is about to have the requested artifact.
func (downloader *Downloader) GetProgressTime() time.Time { return downloader.progressAt }

// GetReceivedBytes returns the size in which all verified pieces so far have traveled.
func (downloader *Downloader) GetReceivedBytes() int { return downloader.receivedBytes }
