package agent

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// checkCreditAfterPause has a new standby replace validator 0, or moves that validator, before or during a study's
// pause. It returns an error unless workstation 0, which reaches only its own hospital, earns a credit after the pause.
func checkCreditAfterPause(t *testing.T, usesStandby, isChangedDuringPause bool) error {
	const study, roundCount = "lung", 2
	cluster := newStudyCluster(t)
	address := cluster.allowNewAddress(0)
	changeGateway := func() {
		const announcementTime = 5 * time.Second
		if usesStandby {
			(&changingHospital{testCluster: cluster.testCluster}).enrollStandby(standbyIndex, address)
			time.Sleep(announcementTime)
			cluster.stopValidators[0]()
		} else {
			cluster.applyChange(newAddressChange(address))
			time.Sleep(announcementTime)
			cluster.moveValidator(address)
		}
	}
	cluster.createStudy(membership.Plan{Name: study}, map[string]string{"training_time": "5s"}, nil, 0, 1, 2, 3)
	for index := range hospitalCount {
		cluster.startStudyAgent(index, Options{Study: study})
		cluster.startStudyTrainer(index, study, func() { time.Sleep(4 * time.Second) })
	}
	cluster.waitForCredits(0, study, 1)
	if !isChangedDuringPause {
		changeGateway()
	}
	cluster.submitLeadChange(study, governance.PauseTraining)
	cluster.waitForState(0, study, statePaused)
	if isChangedDuringPause {
		changeGateway()
	}
	countCredits := func(index int) int { return len(cluster.listRecords(index, study, workstation.OutcomeFinalized)) }
	earlierCount, expectedCount := countCredits(0), countCredits(1)+roundCount
	cluster.submitLeadChange(study, governance.ResumeTraining)
	cluster.waitForCredits(1, study, expectedCount)
	if countCredits(0) == earlierCount {
		return fmt.Errorf("workstation 0 has no credit in %d rounds after the pause, expected one", roundCount)
	}
	return nil
}

func TestWaitingStudyFollowsANewStandbyOrAddress(t *testing.T) {
	t.Parallel()
	for name, usesStandby := range map[string]bool{"standby": true, "address": false} {
		t.Run(name+" before the pause", func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkCreditAfterPause(t, usesStandby, false)) })
		})
		t.Run(name+" during the pause", func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkCreditAfterPause(t, usesStandby, true)) })
		})
	}
}

func TestStudyThatIsNotJoinedFollowsANewAddress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		address := cluster.allowNewAddress(0)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
		cluster.submitConsent("lung", 0, true)
		cluster.startStudyWorkstations("lung", 0, 1, 2, 3)
		cluster.waitForState(0, "lung", "has left")
		cluster.applyChange(newAddressChange(address))
		time.Sleep(5 * time.Second)
		cluster.moveValidator(address)
		time.Sleep(5 * time.Second)
		cluster.submitConsent("lung", 0, false)
		cluster.waitForCredits(0, "lung", 1)
	})
}

// Only the agent of study 0 runs during the move, so the other study's trust.json is outdated at the restart.
func TestRestartedStudyTakesTheLaterAddressOfAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		address := cluster.allowNewAddress(0)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		_, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
		cluster.waitForState(0, "lung", stateActive)
		stop()
		_, stop = cluster.startStudyAgent(0, Options{})
		cluster.applyChange(newAddressChange(address))
		time.Sleep(5 * time.Second)
		stop()
		cluster.moveValidator(address)
		cluster.startStudyWorkstations("lung", 0)
		cluster.waitForCredits(0, "lung", 1)
	})
}

// The validator may have missed a join, so its workstations must go on to other gateways.
func TestIsolatedValidatorDoesNotRefuseAStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 1, 2, 3)
		for index := 1; index < hospitalCount; index++ {
			cluster.stopValidators[index]()
		}
		time.Sleep(10 * time.Second)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		time.Sleep(20 * time.Second)
		if state, err := cluster.getDirectory(0).GetStudyDirectory("lung").LoadStudyState(); state != "" {
			t.Errorf("the state is %q with error %v, expected none", state, err)
		}
		for index := 1; index < hospitalCount; index++ {
			cluster.startValidator(index)
		}
		cluster.waitForState(0, "lung", stateRefusedPrefix)
	})
}
