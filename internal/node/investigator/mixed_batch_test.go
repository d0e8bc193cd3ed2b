package investigator_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestMixedBatchConvictsOnlyTheSourceOfItsGarbage(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 7, 3, nodetest.InvestigateEveryRound)
	// The garbage is between the updates of hospitals 1 and 3, at the honest gateway of hospital 0.
	mixed := []*nodetest.Workstation{cluster.Workstations[3], cluster.Workstations[6], cluster.Workstations[9]}
	cluster.CheckIn(cluster.Workstations...)
	for _, workstation := range cluster.Workstations {
		if workstation == mixed[1] {
			workstation.MaskGarbage(0, 1)
		} else {
			cluster.Mask(workstation)
		}
	}
	for _, workstation := range mixed {
		workstation.StartUpload(cluster.Validators[0])
	}
	cluster.RequireSuccess(mixed...)
	if batches := cluster.ListCertifiedBatches(1); len(batches) != 1 {
		t.Fatalf("the three updates are in %d batches, expected 1", len(batches))
	}
	cluster.Upload(slices.DeleteFunc(slices.Clone(cluster.Workstations), func(other *nodetest.Workstation) bool {
		return slices.Contains(mixed, other)
	})...)
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-2")
}
