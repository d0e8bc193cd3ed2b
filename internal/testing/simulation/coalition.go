package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/wire"
)

// coalition is the one adversary that controls all nodes with Hospital.IsColluding. Its members run the product's
// code, and it changes what they send and receive by one shared plan.
type coalition struct {
	world   *world
	random  *rand.Rand
	members []*validator
	plan    *plan

	falsifier byzantine.Falsifier
	// samples holds the last message of each kind that a member has sent.
	samples map[wire.Kind]wire.Message
	// heartbeats holds the last true heartbeat of each member.
	heartbeats map[*validator]wire.Message
	// announcementTimes holds when each honest validator last sent an inventory of payloads.
	announcementTimes map[*validator]time.Duration
	// payloadCount and payloadBytes cover all payloads that the coalition has signed.
	payloadCount, payloadBytes int
	// hasSentLargeBurst limits a run to one, which takes each validator tens of megabytes.
	hasSentLargeBurst bool
}

func (world *world) startCoalition() {
	const stream = 31
	members := slices.DeleteFunc(world.listMachines(), func(machine *validator) bool {
		return !machine.hospital.IsColluding
	})
	world.coalition = &coalition{
		world: world, random: rand.New(rand.NewPCG(world.schedule.Seed, stream)), members: members, plan: &plan{},
		falsifier: byzantine.Falsifier{}, samples: map[wire.Kind]wire.Message{},
		heartbeats: map[*validator]wire.Message{}, announcementTimes: map[*validator]time.Duration{},
	}
}

// drawOthers returns the validators outside the coalition in random order.
func (coalition *coalition) drawOthers(random *rand.Rand) (others []*validator) {
	for _, index := range random.Perm(len(coalition.world.validators)) {
		if candidate := coalition.world.validators[index]; !candidate.hospital.IsColluding {
			others = append(others, candidate)
		}
	}
	return others
}

func (coalition *coalition) repeatDuringPlan(interval time.Duration, action func()) {
	current := coalition.plan
	coalition.world.RunAfter(interval, func() {
		if coalition.plan == current {
			action()
			coalition.repeatDuringPlan(interval, action)
		}
	})
}

func (coalition *coalition) repeatHeartbeats() {
	for _, member := range coalition.members {
		if heartbeat, isSent := coalition.heartbeats[member]; isSent {
			for _, target := range coalition.drawOthers(coalition.random) {
				coalition.applyPlan(member, target, heartbeat)
			}
		}
	}
}

// sendUnsolicited replays or falsifies a message of any kind, also one that the product's code would not send now.
func (coalition *coalition) sendUnsolicited() {
	random := coalition.random
	kind := drawElement(random, messageKinds...)
	message, isSampled := coalition.samples[kind]
	if !isSampled {
		message = wire.NewMessage(kind, nil) // Null decodes to the zero value of any header.
	}
	sender := drawElement(random, coalition.members...)
	for _, target := range coalition.plan.victims {
		sent := message
		if random.IntN(4) > 0 {
			told := lie{fieldSeed: random.Uint64(), valueSeed: random.Uint64()}
			sent = coalition.falsifyMessage(sender, message, told)
		}
		sender.injectMessage(target, sent, 0)
	}
}

// colludingHost is the host of a member of the coalition.
type colludingHost struct {
	host.Host
	member *validator
}

// Send implements host.Host.
func (colluding colludingHost) Send(to identity.PublicKey, message wire.Message) {
	coalition := colluding.member.world.coalition
	coalition.samples[message.Kind] = message
	switch message.Kind {
	case wire.KindPeerStatus:
		coalition.heartbeats[colluding.member] = message
	case wire.KindShardDelivery:
		coalition.world.history.noteBatch(message) // The plan may deliver its child, and only later the batch itself.
	}
	if targets := coalition.world.validatorsByKey[to]; len(targets) > 0 && !targets[0].hospital.IsColluding {
		coalition.applyPlan(colluding.member, targets[0], message)
	} else {
		colluding.Host.Send(to, message)
	}
}

func (coalition *coalition) applyPlan(sender, target *validator, message wire.Message) {
	plan := coalition.plan
	if isPayloadTraffic(message.Kind) {
		isBroadcast := message.GetPriority() == wire.PriorityUrgent
		if isBroadcast && plan.withholdsPayloads || !isBroadcast && plan.servesNoPayloads {
			return
		}
		message = coalition.falsifyBodies(sender, target, message)
	}
	rule, hasRule := plan.rules[message.Kind]
	isExempt := rule.isForVictimsOnly && !slices.Contains(plan.victims, target)
	if !hasRule || isExempt || coalition.random.Float64() >= rule.rate {
		sender.injectMessage(target, message, 0)
		return
	}
	for _, told := range rule.lies {
		if rule.differsByRecipient {
			told.valueSeed += uint64(target.index)
		}
		message = coalition.falsifyMessage(sender, message, told)
	}
	if !rule.isDropped {
		sender.injectMessage(target, message, rule.delay)
	}
}

// injectMessage makes the running process, if any, send message after delay, past the plan.
func (validator *validator) injectMessage(target *validator, message wire.Message, delay time.Duration) {
	if process := validator.running; process != nil {
		process.PostEvent(delay, func() { process.Send(target.key.GetPublicKey(), message) })
	}
}

// isCensored reports whether receiver ignores a message of kind from sender.
func (coalition *coalition) isCensored(sender, receiver *validator, kind wire.Kind) bool {
	return coalition.plan.isCensoring && receiver.hospital.IsColluding && !sender.hospital.IsColluding &&
		isPayloadTraffic(kind) && coalition.world.leader.hospital.IsColluding &&
		!coalition.plan.isCensorshipDeferred
}

// isPayloadTraffic reports whether the ledger spreads payloads or their digests with messages of kind.
func isPayloadTraffic(kind wire.Kind) bool {
	return kind.IsLedger() && kind.GetLane() == wire.LanePayload
}
