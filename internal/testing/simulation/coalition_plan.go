package simulation

import (
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// plan is what all members of the coalition do until it draws the next one.
type plan struct {
	// intensity is the probability of each tactic that sends only valid messages. Those are harmless one by one, so
	// some plans must have nearly all of them.
	intensity float64
	// bodyRate is the share of the payload kinds whose bodies are falsified, and bodySeed selects kinds and lies.
	bodyRate float64
	bodySeed uint64
	// isCensoring hides the payloads of all others from the members while one of them leads.
	isCensoring          bool
	isCensorshipDeferred bool
	// servesNoPayloads keeps the members from announcing payloads and answering requests for them or for blocks.
	// withholdsPayloads keeps them from broadcasting their own.
	servesNoPayloads, withholdsPayloads bool
	// beginAimedBurst, if not nil, waits for a batch of the first victim.
	beginAimedBurst func()
	// victims is the subset of the other validators that a rule may single out. It is not empty.
	victims []*validator
	rules   map[wire.Kind]rule
}

// rule is what the members do to a share rate of their messages of one kind.
type rule struct {
	rate             float64
	isForVictimsOnly bool
	isDropped        bool
	delay            time.Duration
	lies             []lie
	// differsByRecipient gives each recipient other false values.
	differsByRecipient bool
}

// lie is a reproducible falsification. It changes one field or, if isWide, each leaf field with probability 1/3.
type lie struct {
	fieldSeed, valueSeed uint64
	isWide               bool
}

// enterPhase keeps the plan or draws another, and may start a burst of payloads. The draws depend only on the seed and
// the phase, so a seed keeps its attack when the product's messages change.
func (coalition *coalition) enterPhase() {
	history := &coalition.world.history
	if len(coalition.members) == 0 || uint64(len(history.rounds)) > history.getLastRound() {
		return
	}
	random := rand.New(rand.NewPCG(coalition.world.schedule.Seed, uint64(history.milestone)))
	if coalition.plan.victims == nil || random.IntN(3) > 0 {
		coalition.startPlan(random)
	}
	// A burst may spend the quotas of its round, so a second one in that round would be void.
	round := uint64(len(history.rounds))
	roundRandom := rand.New(rand.NewPCG(coalition.world.schedule.Seed, uint64(newMilestone(round, 0))))
	burstPhase := drawElement(roundRandom, protocol.PhaseCheckIn, protocol.PhaseCheckIn,
		protocol.PhaseSubmit, protocol.PhaseSubmit, protocol.PhaseRecovery)
	if coalition.world.schedule.BurstDistribution != "" {
		burstPhase = protocol.PhaseSubmit
	}
	if history.milestone == newMilestone(round, burstPhase) && random.Float64() < 2*coalition.plan.intensity {
		coalition.startBurst(random)
	}
}

func (coalition *coalition) startPlan(random *rand.Rand) {
	others := coalition.drawOthers(random)
	intensity := drawElement(random, 0.05, 0.05, 0.4, 0.9, 0.9)
	if coalition.world.schedule.BurstDistribution != "" {
		intensity = 1
	}
	started := &plan{
		intensity:         intensity,
		victims:           others[:drawElement(random, 1, 1+random.IntN(len(others)))],
		rules:             map[wire.Kind]rule{},
		bodyRate:          drawElement(random, 0, 0, 0.3, 1),
		bodySeed:          random.Uint64(),
		isCensoring:       random.Float64() < intensity,
		servesNoPayloads:  random.Float64() < intensity,
		withholdsPayloads: random.Float64() < intensity/3 && intensity < 1, // It would end a member's term.
	}
	// A censor that has nothing else to propose is replaced at once, so most wait for a burst.
	started.isCensorshipDeferred = random.IntN(5) > 0
	coalition.plan = started
	// Most lies in signed messages get their sender banned, which ends the other tactics.
	kindRate := drawElement(random, 0.1, 0.3, 1)
	if random.Float64() < intensity {
		kindRate = 0
	}
	ruleSeed := random.Uint64()
	for _, kind := range messageKinds {
		ruleRandom := rand.New(rand.NewPCG(ruleSeed, uint64(kind)))
		if choice := ruleRandom.Float64(); choice < kindRate || kind == wire.KindPeerStatus && choice < intensity {
			started.rules[kind] = drawRule(ruleRandom)
		}
	}
	coalition.world.printTrace("coalition: first victim %d, %+v", others[0].index, *started)
	if random.Float64() < intensity {
		interval := drawDuration(random, 50*time.Millisecond, 200*time.Millisecond)
		coalition.repeatDuringPlan(interval, coalition.repeatHeartbeats)
	}
	if kindRate > 0 && random.IntN(2) == 0 {
		coalition.repeatDuringPlan(drawDuration(random, 20*time.Millisecond, time.Second), coalition.sendUnsolicited)
	}
}

func drawRule(random *rand.Rand) rule {
	drawn := rule{
		rate:               drawElement(random, 1, 1, 1, 1, 0.5, 0.1),
		isForVictimsOnly:   random.IntN(4) == 0,
		differsByRecipient: random.IntN(4) == 0,
	}
	switch random.IntN(8) {
	case 0:
		drawn.isDropped = true
	case 1:
		drawn.delay = drawDuration(random, 50*time.Millisecond, maxFaultDelay)
	default:
		for range 1 + random.IntN(3) {
			drawn.lies = append(drawn.lies, lie{random.Uint64(), random.Uint64(), random.IntN(2) == 0})
		}
	}
	return drawn
}
