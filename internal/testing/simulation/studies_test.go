package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/simulation"
)

func TestStudiesUnderGeneratedFaults(t *testing.T) {
	sweepSchedules(t, 3, (*simulation.Schedule).DrawStudies,
		"studies: created", "studies: joins", "studies: probes refused", "studies: promised credits")
}

func TestChangedAndDeletedStudiesUnderGeneratedFaults(t *testing.T) {
	sweepSchedules(t, 4, func(schedule *simulation.Schedule) {
		schedule.DrawStudies()
		schedule.DrawStudyChanges()
	}, "halts", "studies: deleted", "studies: attempts to join ended or deleted studies")
}

// No machine is faulty, so each vote is applied whatever the product's timing.
func TestEachVoteOnAStudyBesideARemovalAndAHalt(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 7)
	schedule.AddChange(governance.ReplaceKey, 5)
	schedule.AddChange(governance.ReplaceKey, 4)
	schedule.AddChange(governance.RemoveHospital, 6)
	schedule.HaltRound = 6
	schedule.HaltTime = 5 * time.Second
	schedule.Studies = []simulation.Study{{
		Name: "changed", Privacy: membership.PrivacyExact, Participants: []int{0, 1, 2, 3}, CollusionLimit: 2,
		ParameterCount: 3, BudgetRoundCount: 3, IsDeleted: true,
		Votes: []governance.Kind{governance.SetModel, governance.RollBack, governance.SetSettings},
	}}
	result := runSchedule(t, schedule)
	for _, incident := range []string{
		"halts", "studies: votes: set_model", "studies: votes: roll_back", "studies: votes: set_settings",
		"studies: lowered collusion limits", "studies: deleted",
	} {
		if result.Counts[incident] == 0 {
			t.Errorf("count of %q is 0, expected more", incident)
		}
	}
	if _, err := result.Log.ComputeStatement(); err != nil {
		t.Error(err)
	}
}

// No machine is faulty, so each kind of study gets its rounds whatever the product's timing. The member joins only one.
func TestEachKindOfStudyBesideAMember(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.Members = []simulation.Hospital{{WorkstationCount: 2}}
	newStudy := func(name string, privacy membership.Privacy, participants ...int) simulation.Study {
		return simulation.Study{
			Name: name, Privacy: privacy, Participants: participants, CollusionLimit: 1, ParameterCount: len(name),
		}
	}
	idle := newStudy("idle", membership.PrivacyExact, 0, 1, 2)
	idle.IsIdle = true
	budget := newStudy("budget", membership.PrivacyDifferential, 1, 2, 3, simulation.GetMemberIndex(0))
	budget.BudgetRoundCount = 1
	revised := newStudy("revised", membership.PrivacyExact, 2, 3, 0)
	revised.TrainingTime = 2 * time.Second
	revised.NextParticipants = []int{2, 3, 1}
	led := newStudy("faulty-lead", membership.PrivacyCohort, 3, 0, 1)
	led.HasFaultyLead = true
	query := newStudy("query", membership.PrivacyExact, 0, 1, 2, 3)
	query.IsQuery = true
	query.RoundLimit = 1
	schedule.Studies = []simulation.Study{query, idle, budget, revised, led}
	result := runSchedule(t, schedule)
	for _, incident := range []string{
		"changed terms", "exact answers", "rounds beside an exhausted budget", "rounds aborted with privacy=exact",
		"attempts of a lead to exceed its authority", "probes refused", "inputs served",
	} {
		if result.Counts["studies: "+incident] == 0 {
			t.Errorf("count of %q is 0, expected more", incident)
		}
	}
	if _, err := result.Log.ComputeStatement(); err != nil {
		t.Error(err)
	}
}

func TestIdleStudyStopsNoOther(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.Studies = []simulation.Study{{
		Name: "idle", Privacy: membership.PrivacyExact, Participants: []int{0, 1, 2}, CollusionLimit: 1,
		ParameterCount: 1, IsIdle: true,
	}}
	if counts := runSchedule(t, schedule).Counts; counts["studies: rounds aborted with privacy=exact"] < 2 {
		t.Errorf("the counts are %v, expected two aborted rounds of the study", counts)
	}
}

func TestStatedDeadlinesUnderGeneratedFaults(t *testing.T) {
	sweepSchedules(t, 3, func(schedule *simulation.Schedule) {
		schedule.DrawStudies()
		schedule.DrawLongTrainingTimes(4 * time.Minute)
	}, "studies: stated deadlines checked", "studies: promised credits")
}
