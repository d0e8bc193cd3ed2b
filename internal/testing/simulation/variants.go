package simulation

import "math/rand/v2"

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
