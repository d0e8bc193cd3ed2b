package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const minStudyRoundCount = 16

// Study describes a study that a quorum creates during the run.
type Study struct {
	Name string
	// Participants holds elements of Fault.Targets, for founders and members. The first is the lead.
	Participants   []int
	CollusionLimit int
	ParameterCount int
	Privacy        membership.Privacy
	TrainingTime   time.Duration
	// RoundLimit is that of the terms. BudgetRoundCount rounds exhaust the budget of privacy=differential.
	RoundLimit, BudgetRoundCount uint64
	HasMomentum                  bool
	// IsIdle turns all its workstations off.
	IsIdle  bool
	IsQuery bool
	// HasFaultyLead makes the lead change the study incessantly, and exceed its authority.
	HasFaultyLead bool
	// NextParticipants, if not empty, replaces Participants by a vote after the study's first round.
	NextParticipants []int
	// Votes lists the further changes that a quorum applies, each after a round: governance.SetModel, RollBack or
	// SetSettings.
	Votes []governance.Kind
	// IsDeleted lets a quorum end the study after those, and delete it.
	IsDeleted bool
}

// DrawStudies adds two to four studies. It must follow all other changes of schedule, except for DrawPolicy.
func (schedule *Schedule) DrawStudies() {
	const stream = 45
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	schedule.RoundCount = max(schedule.RoundCount, minStudyRoundCount)
	shift := random.Uint64N(minStudyRoundCount - 4)
	for index := range schedule.Faults {
		schedule.Faults[index].Round = min(schedule.Faults[index].Round+shift, schedule.RoundCount)
	}
	for index := range 2 + random.IntN(3) {
		if study, isPossible := schedule.drawStudy(random, fmt.Sprint("study-", index)); isPossible {
			schedule.Studies = append(schedule.Studies, study)
		}
	}
	// A faulty lead is faulty in all its studies.
	for _, faulty := range slices.Clone(schedule.Studies) {
		for index := range schedule.Studies {
			study := &schedule.Studies[index]
			isSameLead := study.Participants[0] == faulty.Participants[0]
			study.HasFaultyLead = study.HasFaultyLead || faulty.HasFaultyLead && isSameLead
		}
	}
}

func (schedule *Schedule) drawStudy(random *rand.Rand, name string) (study Study, isPossible bool) {
	study = Study{
		Name: name, ParameterCount: 1 + random.IntN(40), BudgetRoundCount: 1 + random.Uint64N(2),
		Privacy: drawElement(random, membership.PrivacyExact, membership.PrivacyExact, membership.PrivacyCohort,
			membership.PrivacyDifferential),
		TrainingTime: drawElement(random, 0, 0, time.Second, 3*time.Second, 8*time.Second),
		RoundLimit:   drawElement[uint64](random, 0, 0, 0, 1, 2), HasMomentum: random.IntN(3) == 0,
		IsIdle: random.IntN(6) == 0, HasFaultyLead: random.IntN(6) == 0,
	}
	if study.Privacy != membership.PrivacyCohort && random.IntN(6) == 0 {
		study.IsQuery = true
		study.RoundLimit = 1
	}
	sites := schedule.drawSites(random)
	maxLimit := min(len(sites)-membership.MinSurvivorCount, schedule.getMinFaultLimit())
	if maxLimit < 1 {
		return study, false
	}
	study.CollusionLimit = drawElement(random, 1, 1+random.IntN(maxLimit))
	minCount := study.CollusionLimit + membership.MinSurvivorCount
	count := minCount + drawElement(random, 0, random.IntN(len(sites)-minCount+1))
	study.Participants = slices.Clone(sites[:count])
	if study.Privacy == membership.PrivacyCohort || study.IsQuery {
		return study, true
	}
	if random.IntN(3) == 0 {
		// The lead stays, and one of the others is replaced if a hospital is left.
		study.NextParticipants = slices.Clone(study.Participants)
		study.NextParticipants[count-1] = sites[len(sites)-1]
	}
	for _, change := range schedule.Changes {
		if change.Leaving >= 0 && random.IntN(2) == 0 {
			study.Participants = append(study.Participants, change.Leaving)
		}
	}
	return study, true
}

// drawSites returns the permanent founders and the members in random order.
func (schedule *Schedule) drawSites(random *rand.Rand) (sites []int) {
	for index := range schedule.Hospitals {
		if schedule.isPermanent(index) {
			sites = append(sites, index)
		}
	}
	for position := range schedule.Members {
		sites = append(sites, GetMemberIndex(position))
	}
	random.Shuffle(len(sites), func(left, right int) { sites[left], sites[right] = sites[right], sites[left] })
	return sites
}

// getMinFaultLimit returns a lower bound on f in all epochs.
func (schedule *Schedule) getMinFaultLimit() int {
	validatorCount := schedule.countFounders()
	for _, change := range schedule.Changes {
		if change.Kind == governance.RemoveHospital {
			validatorCount--
		}
	}
	return max(1, identity.GetFaultLimit(validatorCount))
}
