package statistics

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// DescribeLink returns rates as nominal ones, beside those that the round of context requires of the gateway with
// key self.
func DescribeLink(rates host.LinkRates, context *round.Context, self identity.PublicKey) protocol.LinkStatus {
	computeRate := func(shardCount int, duration time.Duration) uint64 {
		sizeBytes := shardCount * field.ElementSize * context.Layout.GetShardLength()
		return uint64(float64(sizeBytes) / duration.Seconds() / host.UsableShare)
	}
	gracePeriod := time.Duration(context.Study.Settings.GracePeriod)
	hospital := &membership.Hospital{}
	if gateway, isEnrolled := context.FindGateway(self); isEnrolled {
		hospital = &context.Membership.Hospitals[gateway.GetHospital()]
	}
	// The bound must hold the batch in transit and the last one. Its third batch is the margin for the measurement.
	batchTime := (gracePeriod + context.GetDrainBounds().GetDeliveryTime(hospital)) / 2
	return protocol.LinkStatus{
		SendBytesPerSecond:    uint64(rates.Send / host.UsableShare),
		ReceiveBytesPerSecond: uint64(rates.Receive / host.UsableShare),
		IsSendMeasured:        rates.IsSendMeasured,
		IsReceiveMeasured:     rates.IsReceiveMeasured,

		RequiredSendBytesPerSecond:    computeRate(len(context.Committee.Keys)-1, batchTime),
		RequiredReceiveBytesPerSecond: computeRate(len(context.Membership.Hospitals)-1, batchTime),
	}
}
