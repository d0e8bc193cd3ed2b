package node_test

import (
	"fmt"
	"testing"
	"time"
)

// checkBackoffEnd returns an error unless a study gets a round soon after all its workstations have returned. With
// hasFailedOver, validator 2 is down and its workstations wait at validator 3.
func checkBackoffEnd(t *testing.T, hasFailedOver bool) error {
	const timeout = time.Minute
	cluster := newPausedCluster(t)
	returning, absent := startStudy(cluster, "first", 5), startStudy(cluster, "second", 7)
	runUntilBackoff(t, cluster, returning, absent)
	if cluster.GetSnapshot().OpenStudy == returning[0].Study {
		returning = absent
	}
	if hasFailedOver {
		cluster.Validators[2].Stop()
		for _, workstation := range returning[4:] {
			workstation.Home = cluster.Validators[3]
		}
	}
	awaitRound(cluster, returning...)
	id := returning[0].Study
	if !cluster.RunUntil(timeout, func() bool { return cluster.GetSnapshot().OpenStudy == id }) {
		view, _ := cluster.GetSnapshot().GetStudy(id)
		return fmt.Errorf("study %d has no round after %v and has the schedule %+v, expected the end of its backoff",
			id, timeout, view.Schedule)
	}
	return nil
}

func TestWorkstationsThatHaveFailedOverEndTheBackoff(t *testing.T) {
	t.Parallel()
	if err := checkBackoffEnd(t, false); err != nil {
		t.Fatalf("without a failover: %v", err)
	}
	if err := checkBackoffEnd(t, true); err != nil {
		t.Fatal(err)
	}
}
