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
	settings := &context.Study.Settings
	gracePeriod := time.Duration(settings.GracePeriod)
	hospital := &membership.Hospital{}
	if gateway, isEnrolled := context.FindGateway(self); isEnrolled {
		hospital = &context.Membership.Hospitals[gateway.GetHospital()]
	}
	// The batches of the hospital's bound may share its grace period.
	bounds := context.GetDrainBounds()
	batchTime := bounds.GetBatchTime(hospital)
	batchTime += gracePeriod / (bounds.GetDeliveryTime(hospital) / batchTime)
	closeShardCount := len(context.Membership.Hospitals) + context.Committee.GetThreshold()
	return protocol.LinkStatus{
		SendBytesPerSecond:    uint64(rates.Send / host.UsableShare),
		ReceiveBytesPerSecond: uint64(rates.Receive / host.UsableShare),
		IsSendMeasured:        rates.IsSendMeasured,
		IsReceiveMeasured:     rates.IsReceiveMeasured,

		RequiredSendBytesPerSecond:    computeRate(len(context.Committee.Keys)-1, batchTime),
		RequiredReceiveBytesPerSecond: computeRate(closeShardCount, gracePeriod+time.Duration(settings.CheckInTimeout)),
	}
}
