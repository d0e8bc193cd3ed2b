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

// A faulty validator could state the same without any workstation.
func TestOneValidatorDoesNotEndABackoffForHospitalsInService(t *testing.T) {
	t.Parallel()
	cluster := newPausedCluster(t)
	named, other := startStudy(cluster, "first", 5), startStudy(cluster, "second", 7)
	runUntilBackoff(t, cluster, named, other)
	if cluster.GetSnapshot().OpenStudy == named[0].Study {
		named = other
	}
	for _, workstation := range named {
		workstation.Home = cluster.Validators[3]
	}
	expected := cluster.GetSnapshot().Domain.Round
	awaitRound(cluster, named...)
	cluster.RunFor(20 * time.Second)
	if actual := cluster.GetSnapshot().Domain.Round; actual != expected {
		t.Errorf("the round is %d, expected %d", actual, expected)
	}
}
