package simulation

import (
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/wire"
)

// getEndpoint returns the machine's side of the wide-area link, which it shares with the others at its site.
func (validator *validator) getEndpoint() *ratednet.Endpoint {
	if validator.endpoint != nil {
		return validator.endpoint
	}
	world := validator.world
	site := ratednet.NewSite(validator.hospital.LinkBytesPerSecond)
	if validator.getSite() != validator {
		site = validator.site.getEndpoint().Site
	}
	validator.endpoint = ratednet.NewEndpoint(ratednet.Config{
		Clock:          &world.Clock,
		Site:           site,
		ValidatorCount: len(world.schedule.Hospitals),
		IsValidator:    validator.site == nil,
		MessageTypes:   node.MessageTypes,
		Latency:        world.schedule.MaxLatency / 2,
	})
	return validator.endpoint
}

// transferBytes calls deliver once sizeBytes have passed the uplink of from, latency, and the downlink of to.
func (world *world) transferBytes(from, to *validator, sizeBytes int, latency time.Duration, deliver func()) {
	world.countWideAreaBytes(from, to, sizeBytes)
	route := ratednet.Route{
		Clock: &world.Clock, From: from.getEndpoint().Site, To: to.getEndpoint().Site, Latency: latency,
	}
	route.TransferBytes(sizeBytes, deliver)
}

func (world *world) countWideAreaBytes(from, to *validator, sizeBytes int) {
	if from.getSite() != to.getSite() {
		world.result.Counts["wide-area bytes"] += sizeBytes
	}
}

// transferMessage is transferBytes for a message between processes. If any link has a rate, the product paces it.
func (world *world) transferMessage(from, to *validator, message wire.Message, latency time.Duration, deliver func()) {
	if world.schedule.getSlowestLink() == 0 {
		world.transferBytes(from, to, message.GetSize(), latency, deliver)
		return
	}
	sizeBytes := len(message.Header) + len(message.Body)*world.getBodyScale(message.Kind)
	from.getEndpoint().Send(to.getEndpoint(), message, sizeBytes, latency, func() {
		world.countWideAreaBytes(from, to, sizeBytes)
		deliver()
	})
}

// getBodyScale returns Schedule.BodyScale for a kind whose body grows with the model, and otherwise 1.
func (world *world) getBodyScale(kind wire.Kind) int {
	switch kind {
	case wire.KindPiece, wire.KindFragment,
		wire.KindShardDelivery, wire.KindShardResponse, wire.KindShardSum, wire.KindStripe, wire.KindArtifact:
		return max(world.schedule.BodyScale, 1)
	default:
		return 1
	}
}

// GetLinkRates implements host.Host, in the bytes of the unscaled model.
func (process *process) GetLinkRates() host.LinkRates {
	rates := process.getEndpoint().Link.GetRates()
	scale := host.Rate(process.world.getBodyScale(wire.KindShardDelivery))
	rates.Send /= scale
	rates.Receive /= scale
	rates.ProvenSend /= scale
	return rates
}

// GetProgress implements host.Host, in the bytes of the unscaled model.
func (process *process) GetProgress(from identity.PublicKey, kind wire.Kind) (total host.Progress) {
	for _, sender := range process.world.validatorsByKey[from] {
		progress := process.getEndpoint().GetProgress(sender.getEndpoint(), kind)
		total.ReceivedBytes += progress.ReceivedBytes / process.world.getBodyScale(kind)
		total.IsDownlinkFull = progress.IsDownlinkFull
	}
	return total
}

func (process *process) setAccess(access *core.Access) {
	context := access.Context
	if process.access == nil || process.access.Context.Domain.Round != context.Domain.Round {
		threshold := context.Committee.GetThreshold()
		shardBytes := field.ElementSize * process.world.getUpdateLength() / threshold
		scale := process.world.getBodyScale(wire.KindShardDelivery)
		process.getEndpoint().Link.StartRound(shardBytes * scale)
		// An unlimited link is not paced.
		if hospital := process.getSite().hospital; hospital.LinkBytesPerSecond > 0 {
			approvedRate := host.UsableShare * host.Rate(hospital.ApprovedMbitPerSecond) * 1e6 / 8
			process.getEndpoint().Link.SetApprovedRate(approvedRate * host.Rate(scale))
		}
	}
	process.access = access
}

func (world *world) recordLinks() {
	result := &world.result
	for _, validator := range world.validators {
		site := validator.getEndpoint().Site
		result.MaxQueueDelay = max(result.MaxQueueDelay, site.Uplink.MaxDelay, site.Downlink.MaxDelay)
		result.DownlinkBytes = append(result.DownlinkBytes, site.Downlink.TotalBytes)
	}
}
