package simulation

import (
	"io"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// Tactic is how the malicious hospitals try to escape the investigation of an oversized update.
type Tactic string

// Tactics. Those that need an accomplice become TacticSilence if the source has none among its neighbors.
const (
	TacticSilence Tactic = "stays silent"
	// TacticFalseUpdate answers for the update without its excess.
	TacticFalseUpdate Tactic = "answers for another update"
	// TacticBlameNeighbor moves the excess into the edge to an honest neighbor.
	TacticBlameNeighbor Tactic = "lies about an honest neighbor"
	// TacticSharedEdge moves it into the edge to an accomplice, which commits to the same false edge.
	TacticSharedEdge Tactic = "colludes on an edge"
	// TacticLateRefutation moves it into the edge to an accomplice, which takes the strike and refutes much later.
	// The source is the same in each round, so that one suspension lifts as many strikes as possible.
	TacticLateRefutation Tactic = "is refuted late by an accomplice"
	// TacticSilentAccomplice is TacticLateRefutation with an accomplice that never answers.
	TacticSilentAccomplice Tactic = "lies about a silent accomplice"
	// TacticOfflineNeighbor has an honest neighbor that loses its update in the role of that accomplice.
	TacticOfflineNeighbor Tactic = "lies about an honest neighbor that never answers"
	// TacticLostNeighbor is TacticOfflineNeighbor with the last workstation as the neighbor in every round.
	TacticLostNeighbor Tactic = "lies about the one honest workstation that never answers"
	// TacticBelowTrigger is TacticFalseUpdate with an excess that keeps the aggregate within its budget.
	TacticBelowTrigger Tactic = "stays below the trigger"
)

const (
	// garbageValue fails the norm test of any roster, and the honest updates cannot make its sum wrap around.
	garbageValue = 1<<30 - 1<<27
	// lateAnswerRoundCount rounds let all malicious hospitals use up their strikes first.
	lateAnswerRoundCount = 16
	maxEnrollmentCount   = 8
)

// poisoning is the oversized update of one round.
type poisoning struct {
	tactic Tactic
	// accomplice is nil unless the tactic has one.
	source, accomplice *workstation
	// excess is what the source adds to its first coordinate.
	excess int32
}

func (plan *poisoning) isAccompliceSilent() bool {
	return plan.tactic == TacticSilentAccomplice || plan.isAccompliceHonest()
}

func (plan *poisoning) isAccompliceHonest() bool {
	return plan.tactic == TacticOfflineNeighbor || plan.tactic == TacticLostNeighbor
}

// hasOfflineNeighborIn reports whether plan, which may be nil, makes an honest workstation of home lose its update.
func (plan *poisoning) hasOfflineNeighborIn(home *validator) bool {
	return plan != nil && plan.isAccompliceHonest() && plan.accomplice.home == home
}

// mayBeExcluded reports that the honest workstation has lost an update, or that two of its hospital have.
func (workstation *workstation) mayBeExcluded() bool {
	hasLostUpdate := map[string]bool{}
	for _, round := range workstation.home.world.history.rounds {
		if round.poisoning.hasOfflineNeighborIn(workstation.home) {
			hasLostUpdate[round.poisoning.accomplice.name] = true
		}
	}
	return hasLostUpdate[workstation.name] || len(hasLostUpdate) >= 2
}

func (workstation *workstation) isMalicious() bool { return workstation.home.hospital.IsMalicious }

// getExcess returns what the workstation adds to its update. The first malicious one to see roster plans the round.
func (current *participation) getExcess(world *world, roster []byte) int32 {
	if !current.isMalicious() {
		return 0
	}
	round := world.history.rounds[current.round-1]
	if round.poisoning == nil {
		decoded, err := wire.Decode[protocol.Roster](roster)
		requireNoError(err, "decode a roster")
		round.poisoning = world.planPoisoning(current.obligation.Masks, decoded.Members)
	}
	if round.poisoning.source != current.workstation {
		return 0
	}
	return round.poisoning.excess
}

func (world *world) planPoisoning(masks mask.Context, members protocol.MemberList) *poisoning {
	getWorkstation := func(position int) *workstation { return world.workstations[members[position].Workstation] }
	var positions []int
	for position := range members {
		if getWorkstation(position).isMalicious() {
			positions = append(positions, position)
		}
	}
	plan := &poisoning{tactic: drawElement(world.random, world.schedule.Tactics...), excess: garbageValue}
	position := drawElement(world.random, positions...)
	switch plan.tactic {
	case TacticLateRefutation, TacticSilentAccomplice:
		position = positions[0]
	case TacticBelowTrigger:
		// The budget is above 2²⁶. This leaves room for the honest updates, which are nearly orthogonal.
		plan.excess = 3 << 24
	}
	plan.source = getWorkstation(position)
	world.result.PoisonSources[masks.Domain.Round] = plan.source.home.name
	if plan.tactic == TacticSharedEdge || plan.tactic == TacticLateRefutation || plan.isAccompliceSilent() {
		graph := mask.NewGraph(masks.Domain, masks.Roster, masks.Model, members)
		for _, neighbor := range graph.ListNeighbors(position) {
			if plan.tactic == TacticLostNeighbor && int(members[neighbor].Workstation) != len(world.workstations)-1 {
				continue
			}
			if slices.Contains(positions, neighbor) != plan.isAccompliceHonest() {
				plan.accomplice = getWorkstation(neighbor)
			}
		}
		if plan.accomplice == nil {
			plan.tactic = TacticSilence
		}
	}
	world.count("source " + string(plan.tactic))
	return plan
}

// delayAnswer reports whether the workstation answers at all, and waits for as long as its tactic says.
func (current *participation) delayAnswer(actor *actor) (isAnswering bool) {
	plan := actor.history.rounds[current.round-1].poisoning
	if plan == nil {
		return true
	}
	if plan.isAccompliceSilent() {
		return plan.accomplice != current.workstation
	}
	isLate := plan.tactic == TacticLateRefutation && plan.accomplice == current.workstation
	for isLate && uint64(len(actor.history.rounds)) < current.round+lateAnswerRoundCount {
		actor.sleep(time.Second)
	}
	return plan.tactic != TacticSilence || plan.source != current.workstation
}

// forgeAnswer returns the false answer of a source or its accomplice, or nil if the workstation answers truthfully.
func (current *participation) forgeAnswer(world *world, random io.Reader, question *answer.Question) *answer.Answer {
	plan := world.history.rounds[current.round-1].poisoning
	if plan == nil || question == nil {
		return nil
	}
	isSource := plan.source == current.workstation
	if !isSource && (plan.tactic != TacticSharedEdge || plan.accomplice != current.workstation) {
		return nil
	}
	maskKey := current.obligation.MaskKey
	witness, err := question.ComputeWitness(maskKey, func(tile []uint32, _ int) {
		field.ReduceSigned(tile, current.plaintext)
	})
	requireNoError(err, "compute a witness")
	sources := []sketch.Source{sketch.NewVectorSource([]uint32{uint32(plan.excess)})}
	excess := sketch.NewMatrix(question.Subject.Seed).ComputeSketches(sources, 0, 1)[0]
	if isSource {
		witness.Update = witness.Update.Subtract(excess)
	}
	index := slices.IndexFunc(question.Neighbors, func(member mask.Member) bool {
		neighbor := world.workstations[member.Workstation]
		return neighbor == plan.source || neighbor == plan.accomplice ||
			plan.tactic == TacticBlameNeighbor && !neighbor.isMalicious()
	})
	if index >= 0 {
		// The source's masked sketch must stay the true one, so that its hospital's answers add up.
		isSubtracted := mask.IsPairMaskSubtracted(question.Member.Workstation, question.Neighbors[index].Workstation)
		if isSubtracted == isSource {
			excess = sketch.Sketch{}.Subtract(excess)
		}
		witness.Edges[index].Sketch = witness.Edges[index].Sketch.Add(excess)
	}
	forged, err := question.CreateAnswer(random, maskKey, witness)
	requireNoError(err, "forge an answer")
	return forged
}

// enrollAgain gives a malicious workstation that was kept off a roster a new key, and waits until that is valid.
func (workstation *workstation) enrollAgain(actor *actor) {
	if workstation.enrollmentCount == maxEnrollmentCount {
		return
	}
	workstation.enrollmentCount++
	home := workstation.home
	key := identity.NewKeyFromSeed(actor.drawSeed())
	action := &governance.Action{Enroll: []governance.Enrollment{
		{Name: workstation.name, Key: key.GetPublicKey(), MaxSampleCount: scenario.SampleCount},
	}}
	opened := actor.connect(&client{key: home.key, home: home, trust: actor.newTrust()}, home, pinnedTimeout)
	outcome := opened.call(protocol.Request{Operation: protocol.SubmitAction, Action: action}, nil).Outcome
	opened.close()
	if outcome == nil || outcome.Refusal != "" {
		return
	}
	isBehind := func(target *validator) bool { return target.running.node.GetStatus().Round <= outcome.Round }
	for slices.ContainsFunc(actor.validators, isBehind) {
		actor.sleep(operatorInterval)
	}
	workstation.key = key
	actor.count("enrollments with a new key")
}
