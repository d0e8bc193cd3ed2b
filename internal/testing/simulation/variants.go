package simulation

import (
	"math/rand/v2"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
)

// InvestigateEveryRound also adds the rounds in which the first investigation reaches its verdicts.
func (schedule *Schedule) InvestigateEveryRound() {
	schedule.Settings.MaskLayerCount = 2
	schedule.Settings.InvestigationInterval = 1
	schedule.RoundCount = max(schedule.RoundCount, 3)
}

// DrawLinkRates limits each site to between 1 and 64 Mbit/s, at which the small messages of a schedule form queues.
func (schedule *Schedule) DrawLinkRates() {
	const (
		stream            = 23
		minBytesPerSecond = 125_000
	)
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].LinkBytesPerSecond = minBytesPerSecond << random.IntN(7)
	}
}

// UseRelays approves slow links for all members and n−q validators, and makes a direct dispersal seem to take over a
// second, so that their gateways use relays. It must not be combined with limited links, which that would overload.
func (schedule *Schedule) UseRelays() {
	const stream, slowMbitPerSecond, fastMbitPerSecond = 24, 10, 1000
	validatorCount := schedule.countFounders()
	slowCount := validatorCount - identity.GetQuorum(validatorCount)
	for rank, index := range rand.New(rand.NewPCG(schedule.Seed, stream)).Perm(len(schedule.Hospitals)) {
		schedule.Hospitals[index].ApprovedMbitPerSecond = fastMbitPerSecond
		if rank < slowCount {
			schedule.Hospitals[index].ApprovedMbitPerSecond = slowMbitPerSecond
		}
	}
	for index := range schedule.Members {
		schedule.Members[index].ApprovedMbitPerSecond = slowMbitPerSecond
	}
	elementCount := schedule.ParameterCount
	if schedule.Settings.UpdateBits == membership.PackedUpdateBits {
		elementCount -= packedCount / 2
	}
	shardBytes := field.ElementSize * dispersal.NewLayout(elementCount, validatorCount).GetShardLength()
	schedule.BodyScale = int(host.InitialRate) * 11 / 10 / (validatorCount * shardBytes)
}
