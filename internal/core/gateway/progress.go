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
		progress.DoneBytes, progress.TotalBytes = gateway.Relays.GetProgress(sealed.delivery.subject)
		if progress.TotalBytes == 0 {
			progress.DoneBytes, progress.TotalBytes = sealed.delivery.disperser.GetProgress()
		}
		transfers = append(transfers, progress)
	}
	return transfers
}
