package gateway

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/round"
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

// computeSlowestSendTime returns the time of one update at the lowest rate that is approved for a hospital of roster.
// The default rate does not count, because the link may be much faster.
func computeSlowestSendTime(context *round.Context, roster *round.Roster) (sendTime time.Duration) {
	updateBytes := countShardBytes(context, context.Layout.RowCount)
	for _, member := range roster.Members {
		if hospital := &context.Membership.Hospitals[member.Hospital]; hospital.LinkMbitPerSecond != 0 {
			sendTime = max(sendTime, host.Rate(hospital.GetLinkBytesPerSecond()).ComputeTime(updateBytes))
		}
	}
	return sendTime
}
