package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// GetStandbyIndex returns the element of Fault.Targets that selects the standby gateway of hospital.
func GetStandbyIndex(hospital int) int { return int(identity.HospitalIndex(hospital).GetStandby()) }

// GenerateStandbySchedule is GenerateSchedule with standby gateways. Any number of them lie or lose their disk, and
// they share the faults of their own and other validators.
func GenerateStandbySchedule(seed uint64, validatorCount int) *Schedule {
	const stream = 16
	schedule := GenerateSchedule(seed, validatorCount)
	random := rand.New(rand.NewPCG(seed, stream))
	for index := range validatorCount {
		if random.IntN(4) == 0 {
			continue
		}
		hospital := &schedule.Hospitals[index]
		hospital.Standby = schedule.drawStandby(random)
		if hospital.Standby.isCorrect() && hospital.IsDown && schedule.isPermanent(index) {
			hospital.IsFirewalled = true
		}
		for position := range schedule.Faults {
			fault := &schedule.Faults[position]
			losesDisk := fault.Kind == FaultWipe || fault.Kind == FaultRollback
			if random.IntN(3) == 0 && (!losesDisk || hospital.Standby.MayLoseDisk) {
				fault.Targets = append(fault.Targets, GetStandbyIndex(index))
			}
		}
	}
	return schedule
}

func (schedule *Schedule) drawStandby(random *rand.Rand) *Hospital {
	standby := &Hospital{}
	if random.IntN(2) == 0 {
		standby.drawMisbehavior(random)
	}
	if len(schedule.Changes) > 0 {
		standby.Behaviors = nil // Package byzantine needs a fixed committee.
	}
	return standby
}

// addStandby makes the standby gateway at site, if it has one, and returns its enrollment.
func (world *world) addStandby(site *validator) membership.Standby {
	description := site.hospital.Standby
	if description == nil {
		return membership.Standby{}
	}
	key := identity.NewKeyFromSeed(world.drawSeed())
	addInstance := func() {
		added := &validator{
			world: world, index: GetStandbyIndex(site.index), hospital: description, name: site.name, key: key,
			site: site, disk: memorystore.New(),
		}
		world.standbys = append(world.standbys, added)
		world.validatorsByKey[key.GetPublicKey()] = append(world.validatorsByKey[key.GetPublicKey()], added)
	}
	addInstance()
	if description.IsTwin {
		addInstance()
	}
	return membership.Standby{Key: key.GetPublicKey(), Address: fmt.Sprintf("standby-%d:1", site.index)}
}

// listMachines returns the validators and the standbys.
func (world *world) listMachines() []*validator {
	return slices.Concat(world.validators, world.standbys)
}

// getMachine returns the validator, or the first instance of the standby, that an element of Fault.Targets selects.
func (world *world) getMachine(index int) *validator {
	machines := world.listMachines()
	return machines[slices.IndexFunc(machines, func(machine *validator) bool { return machine.index == index })]
}

// getSite returns the validator whose wide-area link and side of a partition this machine shares.
func (validator *validator) getSite() *validator { return cmp.Or(validator.site, validator) }

// hasCorrectGateways reports that one gateway of the hospital is correct, and that the other is too or never starts.
func (hospital *Hospital) hasCorrectGateways() bool {
	if hospital.Standby == nil || hospital.Standby.IsDown {
		return hospital.isCorrect()
	}
	return hospital.Standby.isCorrect() && (hospital.isCorrect() || hospital.IsDown)
}
