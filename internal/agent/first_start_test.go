package agent

import (
	"errors"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/workstation"
)

// checkFirstStartInAnOutage starts agent 0, which reaches only its own hospital, while only the standby runs there.
func checkFirstStartInAnOutage(t *testing.T, isInvited bool) error {
	cluster := newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
	(&changingHospital{testCluster: cluster.testCluster}).enrollStandby(standbyIndex, cluster.allowNewAddress(0))
	cluster.startStudyWorkstations("lung", 1, 2, 3)
	cluster.waitForCredits(1, "lung", 2)
	if isInvited {
		trust, err := cluster.newOperator(0).FetchTrust(t.Context())
		requireNoError(t, errors.Join(err, cluster.getDirectory(0).InstallFirstTrust(trust)))
	}
	cluster.stopValidators[0]()
	cluster.startStudyWorkstations("lung", 0)
	time.Sleep(25 * time.Second)
	if len(cluster.listRecords(0, "lung", workstation.OutcomeFinalized)) == 0 {
		return errors.New("the workstation has no credit, expected one through the standby")
	}
	return nil
}

func TestInvitedWorkstationKnowsTheStandbyAtItsFirstStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkFirstStartInAnOutage(t, true)) })
}

func TestListedWorkstationKnowsTheStandbyAtItsFirstStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		knownissue.ExpectFailure(t, "the genesis file names no later standby",
			func() error { return checkFirstStartInAnOutage(t, false) })
	})
}
