package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

func (world *world) drawSeed() (seed [32]byte) {
	_, _ = randomReader{world.random}.Read(seed[:]) // It never fails.
	return seed
}

// foundConsortium makes the keys, the genesis file, the validators and the workstations.
func (world *world) foundConsortium() {
	schedule := world.schedule
	manifest, initialModel := model.NewFlatModel(schedule.ParameterCount)
	members := membership.Membership{Study: membership.Study{Settings: schedule.Settings, Manifest: *manifest}}
	for _, hospitalIndex := range schedule.listInstances() {
		hospital := &schedule.Hospitals[hospitalIndex]
		if hospitalIndex < len(world.validators) {
			first := world.validators[hospitalIndex]
			world.addValidator(hospital, first.name, first.key, first.firstShareKey)
			continue
		}
		added := world.addValidator(hospital, fmt.Sprintf("hospital-%d", hospitalIndex),
			identity.NewKeyFromSeed(world.drawSeed()), escrow.DeriveShareKey(world.drawSeed()))
		if change := schedule.findJoiningChange(hospitalIndex); change != nil {
			if change.Leaving >= 0 {
				added.name = world.validators[change.Leaving].name
			}
			continue
		}
		founder := added.getMembership()
		founder.Standby = world.addStandby(added)
		members.Hospitals = append(members.Hospitals, founder)
		for range hospital.WorkstationCount {
			members.Workstations = append(members.Workstations, world.addWorkstation(added))
		}
	}
	world.addMembers(&members)
	world.initialModel, world.genesis = initialModel, &membership.Genesis{Charter: membership.Charter{
		Version:           membership.GenesisVersion,
		Name:              "simulation",
		FoundedUnixMillis: startTime.Add(-schedule.getGenesisAge()).UnixMilli(),
		Model:             wire.HashBytes(initialModel),
		Membership:        members,
	}}
	world.genesis.Signatures = map[string]identity.Signature{}
	for _, founder := range members.Hospitals {
		world.genesis.Signatures[founder.Name] = world.genesis.Sign(world.validatorsByKey[founder.Key][0].key)
	}
	requireNoError(world.genesis.Validate(), "validate the genesis file")
	world.history = newHistory(world)
	for _, description := range schedule.Studies {
		world.addStudy(description)
	}
	permanent := slices.DeleteFunc(slices.Clone(world.workstations), func(workstation *workstation) bool {
		return !schedule.isPermanent(workstation.home.index) || workstation.home.isMember() ||
			!members.NewCohortFilter()(workstation.name) ||
			schedule.hasPolicyVotes() && (!workstation.home.hospital.isCorrect() || workstation.isMalicious())
	})
	drawElement(world.random, permanent...).isAlwaysLive = true
}

func (world *world) addValidator(
	hospital *Hospital, name string, key *identity.PrivateKey, shareKey *escrow.PrivateShareKey,
) *validator {
	added := &validator{
		world: world, index: len(world.validators), hospital: hospital, name: name, key: key, firstShareKey: shareKey,
		shareKeys: []*escrow.PrivateShareKey{shareKey}, trueShards: map[wire.Digest]committedShard{},
		receivedShards: map[committedShard]bool{},
		disk:           memorystore.New(),
	}
	world.validators = append(world.validators, added)
	world.validatorsByKey[key.GetPublicKey()] = append(world.validatorsByKey[key.GetPublicKey()], added)
	return added
}

func (validator *validator) getMembership() membership.Hospital {
	return membership.Hospital{
		Name:     validator.name,
		Address:  fmt.Sprintf("validator-%d:1", validator.index),
		Key:      validator.key.GetPublicKey(),
		ShareKey: validator.firstShareKey.GetPublicKey(),
		Quota:    validator.hospital.WorkstationCount,

		LinkMbitPerSecond: validator.hospital.ApprovedMbitPerSecond,
	}
}

func (world *world) addWorkstation(home *validator) membership.Workstation {
	id := len(world.workstations)
	added := &workstation{
		client:       client{key: identity.NewKeyFromSeed(world.drawSeed()), home: home},
		id:           id,
		name:         fmt.Sprintf("workstation-%d", id),
		secretRandom: rand.New(rand.NewPCG(world.random.Uint64(), 0)),
		sampleCount:  scenario.SampleCount,
		account:      &budgetAccount{},
	}
	// Package byzantine signs for its workstations with scenario.SampleCount.
	if len(home.hospital.Behaviors) == 0 {
		added.sampleCount = 1 + world.random.Uint32N(scenario.SampleCount)
	}
	world.workstations = append(world.workstations, added)
	return membership.Workstation{
		Name: added.name, Hospital: home.name, Key: added.key.GetPublicKey(), MaxSampleCount: scenario.SampleCount,
	}
}

func (world *world) newTrust() *submission.Trust {
	return submission.NewTrust(world.history.committees[0], world.genesis.Membership.Hospitals)
}

// getGenesisAge decides which validators start by waiting for their peers' later epochs. At exactly
// auditlog.TrustPeriod their clocks disagree, so some wait while the others run the first check-in.
func (schedule *Schedule) getGenesisAge() time.Duration {
	const period = auditlog.TrustPeriod
	ages := []time.Duration{period, period, period, period / 2, 2 * period}
	return ages[schedule.Seed%uint64(len(ages))]
}
