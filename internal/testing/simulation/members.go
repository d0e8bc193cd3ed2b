package simulation

import (
	"fmt"
	"math/rand/v2"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// GetMemberIndex returns the element of Fault.Targets that selects the gateway of Schedule.Members[position].
func GetMemberIndex(position int) int { return int(identity.GatewayIndexLimit) + position }

// GenerateMemberSchedule adds members to a schedule with f faulty validators. Any number of the members lie, withhold,
// flood, restart or lose their disk.
func GenerateMemberSchedule(seed uint64, validatorCount int) *Schedule {
	const stream = 40
	random := rand.New(rand.NewPCG(seed, stream))
	hasCoalition := random.IntN(2) == 0
	schedule := GenerateSchedule(seed, validatorCount)
	if hasCoalition {
		schedule = GenerateCoalitionSchedule(seed, validatorCount)
	}
	sharedFaultCount := len(schedule.Faults)
	for position := range 1 + random.IntN(2*validatorCount) {
		member := schedule.drawStandby(random)
		member.WorkstationCount = drawElement(random, 1, 1, 2, 3)
		member.IsColluding = hasCoalition && !member.isCorrect() && random.IntN(2) == 0
		member.IsFlooding = len(schedule.Changes) == 0 && random.IntN(8) == 0
		member.IsFirewalled = member.isCorrect()
		schedule.Members = append(schedule.Members, *member)
		for index := range sharedFaultCount {
			fault := &schedule.Faults[index]
			losesDisk := fault.Kind == FaultWipe || fault.Kind == FaultRollback
			if random.IntN(4) == 0 && (!losesDisk || member.MayLoseDisk) {
				fault.Targets = append(fault.Targets, GetMemberIndex(position))
			}
		}
		if random.IntN(4) == 0 {
			fault := schedule.drawFault(random)
			fault.Kind = drawElement(random, FaultCrash, FaultCrashLoop, FaultWipe, FaultPause)
			fault.Targets = []int{GetMemberIndex(position)}
			schedule.Faults = append(schedule.Faults, fault)
		}
	}
	return schedule
}

// addMembers makes the gateways and the workstations of the members, and adds them to founders.
func (world *world) addMembers(founders *membership.Membership) {
	for position := range world.schedule.Members {
		description := &world.schedule.Members[position]
		key := identity.NewKeyFromSeed(world.drawSeed())
		name := fmt.Sprint("member-", position)
		addInstance := func() *validator {
			added := &validator{
				world: world, index: GetMemberIndex(position), hospital: description, name: name, key: key,
				disk: memorystore.New(),
			}
			world.standbys = append(world.standbys, added)
			world.validatorsByKey[key.GetPublicKey()] = append(world.validatorsByKey[key.GetPublicKey()], added)
			added.site = world.validatorsByKey[key.GetPublicKey()][0]
			return added
		}
		home := addInstance()
		if description.IsTwin {
			addInstance()
		}
		founders.Hospitals = append(founders.Hospitals, membership.Hospital{
			Name: name, Address: name + ":1", Key: key.GetPublicKey(), Quota: description.WorkstationCount,
			IsMember: true,
		})
		for range description.WorkstationCount {
			founders.Workstations = append(founders.Workstations, world.addWorkstation(home))
			// The workstation has no other gateway, so a faulty one may keep it waiting for ever.
			world.workstations[len(world.workstations)-1].isDone = !description.isCorrect()
		}
	}
}

func (validator *validator) isMember() bool { return validator.index >= GetMemberIndex(0) }

// floodingHost sends each validator twice a member's quota of actions in each round. No two get the same ones.
type floodingHost struct {
	host.Host
	member        *validator
	floodedRounds map[identity.PublicKey]int
}

// Send implements host.Host.
func (flooding *floodingHost) Send(to identity.PublicKey, message wire.Message) {
	flooding.Host.Send(to, message)
	world := flooding.member.world
	roundNumber := len(world.history.rounds)
	if flooding.floodedRounds[to] == roundNumber {
		return
	}
	flooding.floodedRounds[to] = roundNumber
	committee := world.history.getCurrentCommittee()
	author := membership.FindLightGateway(world.genesis.Membership.Hospitals, flooding.member.key.GetPublicKey())
	payloads := make([]protocol.Payload, 2*governance.MaxActionsPerRound)
	for index := range payloads {
		submission := governance.Submission{
			Index: 1 + index, Nonce: wire.Digest(to), Action: governance.Action{RevokeStandby: true},
		}
		payloads[index] = protocol.Payload{
			Epoch: committee.Epoch, Round: uint64(roundNumber), Author: identity.ValidatorIndex(author),
			Kind: protocol.PayloadGovernance, Body: wire.Encode(submission),
		}
		payloads[index].Signature = flooding.member.key.Sign(payloads[index].ComputeDigest(committee.Ledger))
	}
	world.count("floods by members")
	flooding.Host.Send(to, consensus.NewMessage(ledger.KindPayloads, committee.Epoch, payloads))
}
