package gateway

import "tavora.example/fedledger/internal/protocol"

// ListTransfers returns the progress of each batch that a quorum has yet to acknowledge. gateway may be nil.
func (gateway *Gateway) ListTransfers() (transfers []protocol.TransferProgress) {
	if gateway == nil || gateway.Phase != protocol.PhaseSubmit {
		return nil
	}
	for _, sealed := range gateway.bundles.live {
		if sealed.state != bundleDelivering || len(sealed.delivery.payloads) > 0 {
			continue
		}
		progress := protocol.TransferProgress{Subject: protocol.TransferBatch}
		progress.DoneBytes, progress.TotalBytes = gateway.getSentBytes(sealed.delivery)
		transfers = append(transfers, progress)
	}
	return transfers
}

// getSentBytes returns how much of outgoing has left for the relays, or else for a quorum.
func (environment *environment) getSentBytes(outgoing *delivery) (sentBytes, totalBytes int) {
	sentBytes, totalBytes = environment.Relays.GetProgress(outgoing.subject)
	if totalBytes == 0 {
		return outgoing.disperser.GetProgress()
	}
	return sentBytes, totalBytes
}
