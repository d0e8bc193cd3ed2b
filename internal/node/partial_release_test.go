package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// losePartialRelease publishes the round with credited, whose last workstation has yet to upload. Validators 0 to 3
// then lose their data, and the records of 2 and 3 return to before the close.
func losePartialRelease(
	cluster *nodetest.Cluster, directories []*validatorDirectory, credited []*nodetest.Workstation,
) {
	cluster.RunFor(200 * time.Millisecond)
	records := []nodetest.MemoryReleaseStore{directories[2].MemoryReleaseStore, directories[3].MemoryReleaseStore}
	cluster.Upload(credited[len(credited)-1])
	cluster.RequirePublished(credited...)
	for _, validator := range cluster.Validators[:4] {
		validator.Stop()
		validator.Disk = memorystore.New()
	}
	directories[2].MemoryReleaseStore = records[0]
	directories[3].MemoryReleaseStore = records[1]
	cluster.RunFor(time.Second)
	cluster.Delivered = nil
}

func startValidators(cluster *nodetest.Cluster) {
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
}

func TestPartiallyReleasedRoundIsNotClosedAgain(t *testing.T) {
	for name, isStoppedInCheckIn := range map[string]bool{"uploads": false, "check-in": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, 6, 2)
			directories := attachDirectories(cluster)
			workstations := cluster.Workstations[:8]
			cluster.CheckIn(workstations...)
			if !isStoppedInCheckIn {
				cluster.Mask(workstations...)
				cluster.Upload(workstations[:7]...)
			}
			cluster.RunFor(200 * time.Millisecond)
			cluster.Validators[4].Stop()
			cluster.Validators[5].Stop()
			if isStoppedInCheckIn {
				cluster.Mask(workstations...)
				cluster.Upload(workstations[:7]...)
			}
			losePartialRelease(cluster, directories, workstations)
			// All validators restart once more before any failure notice is ordered. Those that released stay down.
			cluster.Intercept = dropFailureNotices
			startValidators(cluster)
			stopValidators(cluster)
			cluster.Intercept = nil
			for _, validator := range cluster.Validators[2:] {
				validator.Start()
			}
			cluster.RunFor(5 * time.Second)
			result := cluster.WaitForResult(workstations[4])
			if hasReleasedShares(cluster, 4) || hasReleasedShares(cluster, 5) ||
				result.Outcome != auditlog.OutcomeAborted || !strings.Contains(result.AbortReason, "loss of data") {
				t.Fatalf("the lost round has outcome %q and reason %q, expected an abort without a release of shares",
					result.Outcome, result.AbortReason)
			}
			cluster.RunFor(time.Minute)
			cluster.RunRound(cluster.Workstations[4:]...)
		})
	}
}

func TestPartiallyReleasedRoundIsNotClosedAgainFromCopies(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 6, 2)
	directories := attachDirectories(cluster)
	workstations := cluster.Workstations[:8]
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	cluster.Upload(workstations[:7]...)
	cluster.RunFor(200 * time.Millisecond)
	cluster.Validators[4].Stop()
	cluster.Validators[5].Stop()
	copies := cloneDisks(cluster)
	losePartialRelease(cluster, directories, workstations)
	for _, validator := range cluster.Validators[2:] {
		validator.Disk = copies[validator.Index]
		validator.Start()
	}
	cluster.RunFor(5 * time.Second)
	cluster.WaitForResult(workstations[4])
	knownissue.ExpectFailure(t, "copies of the data close a partially released round again", func() error {
		if hasReleasedShares(cluster, 4) && hasReleasedShares(cluster, 5) {
			return errors.New("k validators have released the mask key of a workstation that was credited")
		}
		return nil
	})
}

// The ledger resumes in the uploads of round 1, and the lost check-in belongs to round 2.
func TestCheckInOfAPartiallyReleasedRoundIsRefused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 6, 2)
	directories := attachDirectories(cluster)
	workstations := cluster.Workstations[:8]
	credited := workstations[:7]
	dropout := workstations[7]
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	cluster.RunFor(200 * time.Millisecond)
	cluster.Validators[4].Stop()
	cluster.Validators[5].Stop()
	cluster.Upload(workstations...)
	cluster.RequirePublished(workstations...)
	cluster.CheckIn(workstations...)
	cluster.Mask(credited...)
	cluster.Upload(credited[:6]...)
	losePartialRelease(cluster, directories, credited)
	startValidators(cluster)
	waitForOpenRound(cluster, 2)
	dropout.StartCheckIn(dropout.Home)
	cluster.RunFor(time.Minute)
	if dropout.Response != nil && dropout.Response.Refusal == nil {
		t.Fatal("a check-in whose mask key was released is admitted again")
	}
	cluster.RunRound(cluster.Workstations...)
}

func TestRestartsAndOneWipeDuringTheUploadsAbortNothing(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	for _, wiped := range cluster.Validators {
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(cluster.Workstations...)
		cluster.RunFor(200 * time.Millisecond)
		stopValidators(cluster)
		wiped.Disk = memorystore.New()
		startValidators(cluster)
		cluster.Upload(cluster.Workstations...)
		cluster.RequirePublished(cluster.Workstations...)
	}
	for index, directory := range directories {
		if directory.createdCount != 0 {
			t.Errorf("validator %d has created %d share keys, expected 0", index, directory.createdCount)
		}
	}
}

func TestDropoutNoticeWaitsForTheRosterRecord(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	directory := attachDirectories(cluster)[3]
	// Validator 3 has slow jobs, and no workstation that they could delay.
	cluster.Validators[3].ExtraTimerWorkTime = 3 * time.Second
	workstations := cluster.Workstations[:6]
	noticeCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, notice := range envelope.ListPayloads(protocol.PayloadDropoutNotice) {
			if notice.Author != 3 {
				continue
			}
			noticeCount++
			if recordedRound, _, err := directory.LoadRelease(); recordedRound != 1 {
				t.Errorf("recordedRound is %d at the dropout notice, expected 1: %v", recordedRound, err)
			}
		}
	}
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	cluster.Upload(workstations[:2]...)
	cluster.Validators[0].Stop()
	cluster.Upload(workstations[2:]...)
	cluster.WaitUntil("the dropout notice of validator 3", func() bool { return noticeCount > 0 })
}
