package gateway

import (
	"time"

	"tavora.example/fedledger/internal/host"
)

// getEffectiveSendRate returns the rate at which a direct dispersal would take as long as the next batch. Relays get
// k shards instead of n−1.
func (sealer *sealer) getEffectiveSendRate() host.Rate {
	sendRate := sealer.Host.GetLinkRates().Send
	if sealer.Relays.IsUseful() {
		sendRate *= host.Rate(len(sealer.Round.Committee.Keys)-1) / host.Rate(sealer.Round.Layout.RowCount)
	}
	return sendRate
}

// getSlowestSendTime returns the time of one update at the lowest approved rate of a hospital that sends any.
func (sealer *sealer) getSlowestSendTime() time.Duration {
	context := sealer.Round
	rate := sealer.Peers.FindSlowestSendRate(context.Committee, context.Domain.Round)
	return rate.ComputeTime(countShardBytes(context, context.Layout.RowCount))
}
